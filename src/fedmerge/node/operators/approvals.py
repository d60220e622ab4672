"""The rule that a route with an ``approval_action`` takes effect only when two admins have requested it."""

from fedmerge.errors import ConflictError
from fedmerge.metadata.request_log import Refusal
from fedmerge.metadata.store import Put
from fedmerge.node.operators.records import OPERATORS_KEY, ActionRequest, OperatorTable, read_operator_table
from fedmerge.rounds.repository import Transaction

REQUEST_LIFETIME_SECONDS = 86400
_MAX_REQUEST_COUNT_PER_ADMIN = 256


def list_valid_requests(table: OperatorTable, initial_token_hash: str, now: float) -> list[ActionRequest]:
    """A request lapses with the token of the admin that made it."""
    return [
        request
        for request in table.action_requests
        if now < request.expires_at
        and (operator := table.find_operator(request.token_hash, initial_token_hash, now))
        and operator.state == "active"
    ]


async def review_action(
    transaction: Transaction, request: ActionRequest, initial_token_hash: str
) -> Refusal | None:
    """Keep the action's writes if another admin has requested it. Otherwise store only ``request``."""
    table = await read_operator_table(transaction)
    # The number of admins grants no exemption, because one admin can remove all the others.
    if not table.requires_second_admin:
        return None
    earlier = list_valid_requests(table, initial_token_hash, transaction.now)
    first = next((item for item in earlier if _has_same_action(item, request)), None)
    others = tuple(item for item in earlier if item is not first)
    if first is not None and first.operator != request.operator:
        if isinstance(
            write := transaction.writes.get(OPERATORS_KEY.path), Put
        ):  # The action changes the table.
            table = OPERATORS_KEY.decode_record(write.value)
        transaction.put_record(OPERATORS_KEY, table.model_copy(update={"action_requests": others}))
        transaction.add_audit_entry(
            "action_approved", request.federation, summary=request.action, requested_by=first.operator
        )
        return None
    transaction.require_confirmed_clock()
    transaction.discard_writes()
    if sum(item.operator == request.operator for item in others) >= _MAX_REQUEST_COUNT_PER_ADMIN:
        return Refusal(
            code="too_many_pending_actions",
            message=f"The request is not recorded: {_MAX_REQUEST_COUNT_PER_ADMIN} requests of "
            f"{request.operator!r} wait for a second admin. Repeat it once some of them have been approved.",
            http_status=ConflictError.http_status,
        )
    changes = {"action_requests": (*others, request)}
    transaction.put_record(OPERATORS_KEY, table.model_copy(update=changes))
    transaction.add_audit_entry("action_requested", request.federation, summary=request.action)
    return Refusal(
        code="second_admin_required",
        message=f"Nothing has changed yet: a second admin must agree to {request.action}. It takes effect "
        f"when an admin other than {request.operator!r} runs the same command within "
        f"{REQUEST_LIFETIME_SECONDS // 3600} hours.",
        http_status=ConflictError.http_status,
    )


def _has_same_action(first: ActionRequest, second: ActionRequest) -> bool:
    return (first.action, first.federation_id) == (second.action, second.federation_id)
