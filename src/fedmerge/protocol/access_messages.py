"""The JSON documents of named operators and of the rule that requires a second admin."""

from typing import Literal

from pydantic import AwareDatetime, Field

from fedmerge.formats.schema import Digest, Identifier, Schema
from fedmerge.protocol.roles import OperatorRole

INITIAL_OPERATOR_NAME = "operator"

_MAX_LIFETIME_SECONDS = 100 * 365 * 86400


class NewOperator(Schema):
    """``token_hash`` is the SHA-256 of the token. With a null ``lifetime_seconds``, it never expires.

    With ``replaces_token``, the token of an operator of the same name is revoked.
    """

    name: Identifier
    role: OperatorRole
    token_hash: Digest
    lifetime_seconds: float | None = Field(gt=0, le=_MAX_LIFETIME_SECONDS)
    replaces_token: bool = False

    @property
    def summary(self) -> str:
        """What two admins must agree on. With an admin's hash in it, the second cannot choose the token."""
        text = f"add {self.role} {self.name} with lifetime_seconds={self.lifetime_seconds}"
        text += ", replacing its token" * self.replaces_token
        return f"{text} and token_hash={self.token_hash}" if self.role == "admin" else text


class OperatorInfo(Schema):
    """``added_by`` is null for the initial operator, whose token hash is in the nodes' configuration."""

    name: Identifier
    role: OperatorRole
    state: Literal["active", "expired", "suspended"] = "active"
    expires_at: AwareDatetime | None = None
    added_by: Identifier | None = None


class PendingAction(Schema):
    """An action that takes effect if another admin than ``requested_by`` repeats it before ``expires_at``."""

    action: str
    requested_by: Identifier
    expires_at: AwareDatetime


class AccessPolicy(Schema):
    requires_second_admin: bool


class OperatorList(AccessPolicy):
    operators: tuple[OperatorInfo, ...]
    pending_actions: tuple[PendingAction, ...]


class MetricsToken(Schema):
    token: str
