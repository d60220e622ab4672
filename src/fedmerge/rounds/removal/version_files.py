"""Deletes the stored files of versions."""

from collections.abc import Set

from fedmerge.rounds.repository import Transaction
from fedmerge.storage.object_index import OBJECT_PREFIX, build_deletion, find_replacement_id


async def delete_version_file(
    transaction: Transaction, object_id: str, kept_ids: Set[str] = frozenset()
) -> None:
    """Write the tombstone of the object, and that of the copy with which the operator has repaired it."""
    replacement_id = find_replacement_id(await transaction.read_entry(OBJECT_PREFIX + object_id))
    for deleted_id in {object_id, replacement_id or object_id} - kept_ids:
        transaction.include_operations(*build_deletion(deleted_id))
