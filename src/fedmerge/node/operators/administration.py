"""The transactions that change the table of operators. Each does nothing when it is repeated."""

from fedmerge.errors import ConflictError, InvalidInputError, NotFoundError
from fedmerge.node.operators.records import OPERATORS_KEY, Operator, OperatorTable, read_operator_table
from fedmerge.protocol.access_messages import INITIAL_OPERATOR_NAME, NewOperator
from fedmerge.rounds.repository import Transaction

MAX_OPERATOR_COUNT = 1000


async def add_operator(transaction: Transaction, request: NewOperator, initial_token_hash: str) -> None:
    """Add an operator. One of the same name is replaced if it has expired, or with ``replaces_token``.

    The same token with another lifetime gets that lifetime, from now on.
    """
    table, name, now = await read_operator_table(transaction), request.name, transaction.now
    owner = table.find_operator(request.token_hash, initial_token_hash, now)
    if owner and owner.added_by and (owner.name, owner.role, owner.state) == (name, request.role, "active"):
        if table.operators_by_token_hash[request.token_hash].has_lifetime(request.lifetime_seconds):
            return
    elif owner or request.token_hash in table.revoked_token_hashes:
        raise InvalidInputError("duplicate_token", "token_hash belongs or has belonged to an operator.")
    else:
        table = _release_name(table, request, now)
    transaction.require_confirmed_clock()
    operator = Operator(
        name=name,
        role=request.role,
        expires_at=request.lifetime_seconds and now + request.lifetime_seconds,
        added_by=transaction.actor.name,
        lifetime_seconds=request.lifetime_seconds,
    )
    operators = table.operators_by_token_hash | {request.token_hash: operator}
    transaction.put_record(OPERATORS_KEY, table.model_copy(update={"operators_by_token_hash": operators}))
    details = operator.describe_operator(now).model_dump(mode="json", include={"role", "expires_at"})
    transaction.add_audit_entry("operator_added", None, operator=name, **details)


def _release_name(table: OperatorTable, request: NewOperator, now: float) -> OperatorTable:
    """Return ``table`` without an operator that ``request`` replaces. Raise if it cannot take a new one."""
    previous_hash = table.find_token_hash(request.name)
    if previous_hash and (
        request.replaces_token or table.operators_by_token_hash[previous_hash].get_state(now) == "expired"
    ):
        table = table.revoke_tokens(previous_hash)
    elif previous_hash or request.name == INITIAL_OPERATOR_NAME:
        raise ConflictError("operator_exists", f"Operator {request.name!r} exists. Choose another name.")
    if len(table.operators_by_token_hash) >= MAX_OPERATOR_COUNT:
        raise ConflictError("too_many_operators", f"The cluster has {MAX_OPERATOR_COUNT} named operators.")
    return table


async def remove_operator(transaction: Transaction, name: str, initial_token_hash: str) -> None:
    table = await read_operator_table(transaction)
    operators = table.describe_operators(initial_token_hash, transaction.now)
    if all(operator.name != name for operator in operators):
        raise NotFoundError("operator_not_found", f"Operator {name!r} does not exist.")
    if transaction.actor.name == name == INITIAL_OPERATOR_NAME:
        message = f"Only a named admin can remove {name!r}, which proves that another admin's token works."
        raise ConflictError("initial_operator", f"{message} Pass that admin's file as --config.")
    token_hash = table.find_token_hash(name) or initial_token_hash
    transaction.put_record(OPERATORS_KEY, table.revoke_tokens(token_hash))
    transaction.add_audit_entry("operator_removed", None, operator=name)


async def require_second_admin(transaction: Transaction, initial_token_hash: str) -> None:
    table = await read_operator_table(transaction)
    operators = table.describe_operators(initial_token_hash, transaction.now)
    admin_count = sum((operator.role, operator.state) == ("admin", "active") for operator in operators)
    if admin_count < 2 and not table.requires_second_admin:
        message = "The cluster has only one admin. Add another with `fedmerge operator add --role admin`."
        raise ConflictError("too_few_admins", message)
    await change_policy(transaction, requires_second_admin=True)


async def change_policy(transaction: Transaction, requires_second_admin: bool) -> None:
    table = await read_operator_table(transaction)
    if table.requires_second_admin == requires_second_admin:
        return
    changes = {"requires_second_admin": requires_second_admin, "action_requests": ()}
    transaction.put_record(OPERATORS_KEY, table.model_copy(update=changes))
    transaction.add_audit_entry("access_policy_changed", None, requires_second_admin=requires_second_admin)
