"""Decides which inputs stay on the nodes' disks."""

from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.versions import read_version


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
