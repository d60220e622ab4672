"""An upload's descriptor. It is in the metadata store, until offloading makes it the object's last chunk.

As a chunk it is verified, restored, repaired and deleted with the update, and the store does not grow by it.
"""

import asyncio
from contextlib import suppress

from fedmerge.errors import NotFoundError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.schema import encode_canonical_json
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.repository import Repository
from fedmerge.storage.service import StorageService


def encode_descriptor_chunk(descriptor: UpdateDescriptor) -> memoryview:
    """The result does not depend on the order of the tensors, so any copy of the update reproduces it."""
    tensors = tuple(sorted(descriptor.tensors, key=lambda tensor: tensor.key))
    return memoryview(encode_canonical_json(descriptor.model_copy(update={"tensors": tensors})))


async def read_descriptor(
    repository: Repository, storage: StorageService, federation_name: str, upload_id: str
) -> UpdateDescriptor:
    if descriptor := await repository.read_record(
        FederationKeys(federation_name).get_descriptor_key(upload_id)
    ):
        return descriptor
    with suppress(NotFoundError):
        if (stored_object := await storage.get_object(upload_id)).has_descriptor_chunk:
            content = await storage.open_chunk(stored_object, len(stored_object.chunks) - 1)
            return await asyncio.to_thread(UpdateDescriptor.decode_stored, bytes(content))
    raise NotFoundError("object_deleted", f"The data of upload {upload_id} was deleted.")
