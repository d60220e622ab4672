"""A federation's files of reference inputs. Each stays stored, because versions replay with it."""

from fedmerge.formats.reference import ReferenceInputs
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import ReferenceFile
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.storage.object_index import build_commit, build_deletion
from fedmerge.storage.records import StoredObject


async def set_reference_inputs(
    transaction: Transaction, name: str, description: ReferenceInputs, file: StoredObject
) -> None:
    """Use ``file`` from the next seal on. It replaces an earlier copy, whose chunks may have been lost."""
    federation = await transaction.read_federation(name)
    key = FederationKeys(name).get_reference_key(description.digest)
    if (previous := await transaction.read_record(key)) is not None:
        transaction.include_operations(*build_deletion(previous.object_id))
    transaction.include_operations(*build_commit(file))
    transaction.put_record(key, ReferenceFile(object_id=file.object_id))
    transaction.put_federation(federation, federation.model_copy(update={"reference_inputs": description}))
    transaction.add_audit_entry("federation_changed", name, reference_inputs_digest=description.digest)


async def read_object_id(reader: Reader, name: str, digest: str) -> str:
    key, message = (
        FederationKeys(name).get_reference_key(digest),
        f"No reference inputs have the digest {digest}.",
    )
    return (await reader.require_record(key, "reference_inputs_not_found", message)).object_id
