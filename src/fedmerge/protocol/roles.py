"""The roles of callers, and the roles that each access level of the route table admits."""

from typing import Literal

OperatorRole = Literal["admin", "auditor", "viewer"]
Role = OperatorRole | Literal["member", "read_only", "metrics"]
Access = Literal[
    "public",
    "metrics",
    "member",
    "reader",
    "member_or_operator",
    "member_or_auditor",
    "viewer",
    "auditor",
    "admin",
]

ROLES_BY_ACCESS: dict[Access, tuple[Role, ...]] = {
    "public": (),  # No token is checked.
    "metrics": ("metrics",),
    "member": ("member",),
    "reader": ("read_only", "member", "viewer", "auditor", "admin"),
    "member_or_operator": ("member", "viewer", "auditor", "admin"),
    "member_or_auditor": ("member", "auditor", "admin"),
    "viewer": ("viewer", "auditor", "admin"),
    "auditor": ("auditor", "admin"),
    "admin": ("admin",),
}
