"""A federation's files of reference inputs. Each stays stored, because versions replay with it."""

from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import ReferenceFile
from fedmerge.rounds.repository import Reader, Transaction
from fedmerge.storage.object_index import build_deletion


async def put_reference_file(transaction: Transaction, name: str, digest: str, object_id: str) -> None:
    """The committed object replaces an earlier copy, whose chunks may have been lost."""
    key = FederationKeys(name).get_reference_key(digest)
    if (previous := await transaction.read_record(key)) is not None:
        transaction.include_operations(*build_deletion(previous.object_id))
    transaction.put_record(key, ReferenceFile(object_id=object_id))


async def read_object_id(reader: Reader, name: str, digest: str) -> str:
    key, message = (
        FederationKeys(name).get_reference_key(digest),
        f"No reference inputs have the digest {digest}.",
    )
    return (await reader.require_record(key, "reference_inputs_not_found", message)).object_id
