"""Decides which inputs stay on the nodes' disks."""

from fedmerge.protocol.retention_messages import RetentionPolicy
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import get_retention_key, read_retention
from fedmerge.rounds.versions import read_version


async def change_policy(transaction: Transaction, name: str, policy: RetentionPolicy) -> None:
    """The caller has read the federation in ``transaction``, because no write may follow its deletion."""
    retention, changes = await read_retention(transaction, name), policy.model_dump(exclude_none=True)
    transaction.put_record(get_retention_key(name), retention.apply_policy(policy))
    transaction.add_audit_entry("retention_changed", name, **changes)


async def prune_inputs(transaction: Transaction, name: str, through_version: int) -> int:
    """Mark the inputs for the coordinator's clean-up. Return the highest pruned version."""
    federation = await transaction.read_federation(name)
    if through_version <= federation.pruned_through_version:
        return federation.pruned_through_version
    await read_version(transaction, name, through_version)
    transaction.put_federation(
        federation, federation.model_copy(update={"pruned_through_version": through_version})
    )
    transaction.add_audit_entry("inputs_pruned", name, through_version=through_version)
    return through_version
