"""Records in the audit log who has read an update."""

import hashlib

from fedmerge.metadata.keys import get_audit_key
from fedmerge.rounds.records import Upload
from fedmerge.rounds.repository import Transaction

_ENTRY_INTERVAL_SECONDS = 3600


async def record_read(
    transaction: Transaction, federation_name: str, upload: Upload, is_operator: bool
) -> None:
    """The requests of one actor in one hour share an entry, so that ranges cannot fill the log."""
    actor, address = transaction.actor
    identity = f"{upload.upload_id}/{actor}/{transaction.now // _ENTRY_INTERVAL_SECONDS}"
    if is_operator:  # A second address can show that the token has leaked.
        identity += f"/{address}"
    entry_id = hashlib.sha256(identity.encode()).hexdigest()[:32]
    federation = await transaction.read_federation(federation_name)  # No write may follow its deletion.
    if await transaction.read_record(get_audit_key(entry_id)) is None:
        details = upload.model_dump(include={"member", "round", "upload_id"})
        transaction.put_audit_entry(
            entry_id, "update_read", federation.public_name, details | {"reader": actor, "address": address}
        )
