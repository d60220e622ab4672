"""Handlers for named operators and for the rule that requires a second admin."""

from datetime import UTC, datetime
from functools import partial

from fedmerge.node.api.call import Call
from fedmerge.node.operators import administration, approvals, recovery
from fedmerge.node.operators.records import read_operator_table
from fedmerge.protocol.access_messages import AccessPolicy, NewOperator, OperatorList, PendingAction
from fedmerge.rounds.repository import Transaction


async def list_operators(call: Call) -> OperatorList:
    table, now = await read_operator_table(call.node.repository), call.node.clock.get_time()
    initial_token_hash = call.node.config.operator_token_hash
    return OperatorList(
        requires_second_admin=table.requires_second_admin,
        operators=tuple(table.describe_operators(initial_token_hash, now)),
        pending_actions=tuple(
            PendingAction(
                action=request.action,
                requested_by=request.operator,
                expires_at=datetime.fromtimestamp(int(request.expires_at), UTC),
            )
            for request in approvals.list_valid_requests(table, initial_token_hash, now)
        ),
    )


async def add_operator(call: Call) -> OperatorList:
    request, initial_token_hash = await call.read_document(NewOperator), call.node.config.operator_token_hash

    async def write_operator(transaction: Transaction) -> None:
        await call.require_upgraded(transaction, "named operators")
        await administration.add_operator(transaction, request, initial_token_hash)

    await call.run_command(write_operator)
    return await list_operators(call)


async def remove_operator(call: Call) -> OperatorList:
    name, initial_token_hash = call.request.match_info["operator"], call.node.config.operator_token_hash
    await call.run_command(
        lambda transaction: administration.remove_operator(transaction, name, initial_token_hash)
    )
    return await list_operators(call)


async def confirm_operators(call: Call) -> OperatorList:
    await call.run_command(recovery.confirm_operators)
    return await list_operators(call)


async def change_access_policy(call: Call) -> OperatorList:
    initial_token_hash = call.node.config.operator_token_hash
    await call.run_command(
        partial(administration.require_second_admin, initial_token_hash=initial_token_hash)
        if (await call.read_document(AccessPolicy)).requires_second_admin
        else partial(administration.change_policy, requires_second_admin=False)
    )
    return await list_operators(call)
