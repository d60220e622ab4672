"""The table of named operators, which is one record of the metadata store."""

from datetime import UTC, datetime
from typing import Literal

from pydantic import Field

from fedmerge.errors import AuthenticationError
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key
from fedmerge.metadata.transactions import StoreReader
from fedmerge.protocol.access_messages import INITIAL_OPERATOR_NAME, OperatorInfo
from fedmerge.protocol.roles import OperatorRole
from fedmerge.rounds.recovery.suspension import Suspension

INITIAL_OPERATOR = OperatorInfo(name=INITIAL_OPERATOR_NAME, role="admin")


class Operator(StoredRecord):
    name: str
    role: OperatorRole
    expires_at: float | None
    added_by: str
    is_suspended: bool = False
    lifetime_seconds: float | None = None

    def get_state(self, now: float) -> Literal["active", "expired", "suspended"]:
        if self.expires_at is not None and now >= self.expires_at:
            return "expired"
        return "suspended" if self.is_suspended else "active"

    def has_lifetime(self, seconds: float | None) -> bool:
        """Release 0.4.0 stored only ``expires_at``."""
        return self.lifetime_seconds == seconds and (self.expires_at is None) == (seconds is None)

    def describe_operator(self, now: float) -> OperatorInfo:
        return OperatorInfo(
            name=self.name,
            role=self.role,
            state=self.get_state(now),
            expires_at=None if self.expires_at is None else datetime.fromtimestamp(int(self.expires_at), UTC),
            added_by=self.added_by,
        )


class ActionRequest(StoredRecord):
    """The first admin's request for ``action``. ``federation_id`` excludes a successor of the same name."""

    action: str
    federation: str | None
    federation_id: str | None
    operator: str
    token_hash: str
    expires_at: float


class OperatorTable(StoredRecord):
    """``revoked_token_hashes`` only grows, so the union with any other copy of the table is safe."""

    operators_by_token_hash: dict[str, Operator] = Field(default_factory=dict)
    revoked_token_hashes: tuple[str, ...] = ()
    requires_second_admin: bool = False
    action_requests: tuple[ActionRequest, ...] = ()
    suspension: Suspension | None = None

    def find_operator(self, token_hash: str, initial_token_hash: str, now: float) -> OperatorInfo | None:
        """Return the owner of ``token_hash``, in any state.

        The table precedes ``initial_token_hash``: ``cluster add-node`` copies that from ``operator.toml``,
        which someone may have replaced with a named operator's file.
        """
        if operator := self.operators_by_token_hash.get(token_hash):
            return operator.describe_operator(now)
        is_initial = token_hash == initial_token_hash and token_hash not in self.revoked_token_hashes
        return INITIAL_OPERATOR if is_initial else None

    def describe_operators(self, initial_token_hash: str, now: float) -> list[OperatorInfo]:
        """Return the initial operator, unless it was removed, and then the named ones by name."""
        named = sorted(self.operators_by_token_hash.values(), key=lambda operator: operator.name)
        has_initial = self.find_operator(initial_token_hash, initial_token_hash, now) is INITIAL_OPERATOR
        return [*[INITIAL_OPERATOR] * has_initial, *(operator.describe_operator(now) for operator in named)]

    def find_token_hash(self, name: str) -> str | None:
        return next((key for key, item in self.operators_by_token_hash.items() if item.name == name), None)

    def revoke_tokens(self, *token_hashes: str) -> "OperatorTable":
        revoked = dict.fromkeys((*self.revoked_token_hashes, *token_hashes))
        operators = {key: item for key, item in self.operators_by_token_hash.items() if key not in revoked}
        return self.model_copy(
            update={"operators_by_token_hash": operators, "revoked_token_hashes": tuple(revoked)}
        )

    def assign_suspension(self, suspension: Suspension | None) -> "OperatorTable":
        """Suspend all named operators, or with None accept them again."""
        operators = {
            key: item.model_copy(update={"is_suspended": suspension is not None})
            for key, item in self.operators_by_token_hash.items()
        }
        return self.model_copy(update={"operators_by_token_hash": operators, "suspension": suspension})


OPERATORS_KEY = Key("operators", OperatorTable)


async def read_operator_table(reader: StoreReader) -> OperatorTable:
    return await reader.read_record(OPERATORS_KEY) or OperatorTable()


def check_operator_active(operator: OperatorInfo) -> None:
    if operator.state == "expired":
        message = f"The token of operator {operator.name!r} expired at {operator.expires_at:%F %T} UTC."
        raise AuthenticationError("token_expired", f"{message} Ask an admin for a new one.")
    if operator.state == "suspended":
        raise AuthenticationError(
            "token_suspended",
            f"After a recovery, the token of operator {operator.name!r} is suspended until the nodes' commit "
            "logs or `fedmerge operator confirm` show that it was not revoked.",
        )
