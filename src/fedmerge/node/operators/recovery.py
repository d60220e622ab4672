"""Suspends the named operators after a recovery that may have lost a removal, as members are suspended.

The initial operator needs no suspension, because its token hash is in the nodes' configuration.
"""

import math

from fedmerge.metadata.commit_log import LogContent
from fedmerge.node.operators.records import OPERATORS_KEY, OperatorTable, read_operator_table
from fedmerge.rounds.recovery.suspension import Suspension, find_added_nodes
from fedmerge.rounds.repository import Repository, Transaction


async def suspend_operators(transaction: Transaction, suspension: Suspension) -> list[str]:
    """Return the names of the suspended operators."""
    table = await read_operator_table(transaction)
    if not table.operators_by_token_hash:
        return []
    if table.suspension:  # The earlier loss is unresolved.
        suspension = suspension.model_copy(update={"required_log_count": 0})
    # A lost commit may have consumed a request.
    changed = table.assign_suspension(suspension).model_copy(update={"action_requests": ()})
    transaction.put_record(OPERATORS_KEY, changed)
    transaction.add_audit_entry("operators_suspended", None)
    return sorted(operator.name for operator in table.operators_by_token_hash.values())


async def confirm_operators(transaction: Transaction) -> None:
    table = await read_operator_table(transaction)
    if table.suspension:
        transaction.put_record(OPERATORS_KEY, table.assign_suspension(None))
        transaction.add_audit_entry("operators_confirmed", None)


async def apply_late_log(repository: Repository, node_name: str, log: LogContent) -> None:
    """Repeat the removals in a commit log from before the last recovery, also after a confirmation."""
    logged = log.snapshot.get_record(OPERATORS_KEY) or OperatorTable()
    added_names = await find_added_nodes(repository, log)

    async def apply_log(transaction: Transaction) -> None:
        table = await read_operator_table(transaction)
        changed = table.revoke_tokens(*logged.revoked_token_hashes)
        for token_hash, operator in table.operators_by_token_hash.items():
            if token_hash not in changed.operators_by_token_hash:
                transaction.add_audit_entry("operator_removed", None, operator=operator.name)
        suspension = table.suspension
        if suspension and log.snapshot.epoch.number < suspension.epoch_number:
            if log.snapshot.position > suspension.position:
                changed = _repeat_restrictions(changed, logged)
            if logged.suspension is None:  # Otherwise that log can lack removals itself.
                suspension = suspension.count_log(node_name, log, added_names)
            if suspension.is_resolved:
                changed = changed.assign_suspension(None)
                transaction.add_audit_entry("operators_confirmed", None)
            else:
                changed = changed.model_copy(update={"suspension": suspension})
        if changed != table:
            transaction.put_record(OPERATORS_KEY, changed)

    await repository.run_transaction(apply_log)


def _repeat_restrictions(table: OperatorTable, later: OperatorTable) -> OperatorTable:
    """Return ``table`` with the earlier expiry of each token, and with the second-admin rule of ``later``."""
    operators = dict(table.operators_by_token_hash)
    for token_hash in operators.keys() & later.operators_by_token_hash.keys():
        stored, logged = operators[token_hash], later.operators_by_token_hash[token_hash]
        if (logged.expires_at or math.inf) < (stored.expires_at or math.inf):
            operators[token_hash] = logged.model_copy(update={"is_suspended": stored.is_suspended})
    is_required = table.requires_second_admin or later.requires_second_admin
    changes = {"operators_by_token_hash": operators, "requires_second_admin": is_required}
    return table.model_copy(update=changes)
