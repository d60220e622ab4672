"""Finds the versions and uploads that have the digest of a file, and restores their chunks from it."""

import asyncio
import hashlib
from collections.abc import AsyncIterator
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np

from fedmerge.errors import InvalidInputError, NotFoundError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.layout import ChunkLayout, plan_chunks
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import get_array_bytes, read_tensor_file
from fedmerge.formats.update import Update
from fedmerge.node.context import NodeContext
from fedmerge.node.descriptors import encode_descriptor_chunk
from fedmerge.protocol.node_messages import REPAIR_SPEC_KEY, FileRepair, RepairedObject
from fedmerge.rounds.keys import FederationKeys, get_deletion_key
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.required_objects import VersionFile, find_required_objects
from fedmerge.rounds.specs import get_catalog_base_key, get_spec_record_key
from fedmerge.storage.composition import list_own_parts, needs_any_chunk
from fedmerge.storage.service import StorageService
from fedmerge.storage.version_files import set_object_owner


async def repair_objects(node: NodeContext, path: Path) -> FileRepair:
    """A deleted object has no record, so no file brings it back."""
    names = await node.repository.list_federation_names()
    federations = list(filter(None, await asyncio.gather(*map(node.repository.find_federation, names))))
    digest = await asyncio.to_thread(compute_file_digest, path)
    objects = [item for f in federations async for item in _repair_versions(node, f, path, digest)]
    if not objects and (update := await asyncio.to_thread(_load_update, path)):
        digest = update.digest
        objects = [item for f in federations async for item in _repair_uploads(node, f, update)]
    if not objects and (content := await asyncio.to_thread(_load_spec_content, path)):
        digest = hashlib.sha256(content).hexdigest()
        objects = [item for f in federations async for item in _repair_spec(node, f, content, digest)]
    if not objects:
        message = f"No stored model, side output, spec or accepted update has the file's digest {digest}."
        raise NotFoundError("unknown_file", message)
    return FileRepair(digest=digest, objects=tuple(objects))


def _load_update(path: Path) -> Update | None:
    with suppress(InvalidInputError):
        update = Update.load(path)
        update.describe()  # Hashes the tensors in this thread, and keeps the result.
        return update
    return None


def _load_spec_content(path: Path) -> memoryview | None:
    with suppress(InvalidInputError, KeyError):
        return get_array_bytes(read_tensor_file(path)[1][REPAIR_SPEC_KEY])
    return None


async def _repair_spec(
    node: NodeContext, federation: Federation, content: memoryview, digest: str
) -> AsyncIterator[RepairedObject]:
    record = await node.repository.read_record(get_spec_record_key(federation.name, digest))
    base = await node.repository.read_record(get_catalog_base_key(federation.name))
    if record is not None and record.difference is not None and base is not None:
        spec = await asyncio.to_thread(ModelSpec.decode_stored, bytes(content))
        if len(spec.class_names or ()) >= base.difference.name_count:
            spec = await asyncio.to_thread(base.difference.rebuild_spec, spec, base.digest)
            record = await node.repository.read_record(get_spec_record_key(federation.name, base.digest))
            content = memoryview(spec.content)
    if record is not None and record.object_id is not None:
        count = await node.storage.reimporter.restore_file(record.object_id, [content])
        yield RepairedObject(federation=federation.public_name, kind="spec", restored_chunk_count=count)


async def _repair_versions(
    node: NodeContext, federation: Federation, path: Path, digest: str
) -> AsyncIterator[RepairedObject]:
    required = await find_required_objects(node.repository, federation.name)
    for number, files in sorted(required.files.items()):
        manifest = (await node.get_version(federation.name, number)).manifest
        for kind in (kind for kind in files if manifest.get_file_digest(kind) == digest):
            try:
                with set_object_owner(get_deletion_key(federation.id).path):
                    count = await _restore_file(
                        node.storage, files[kind], np.memmap(path, np.uint8, "r").data
                    )
            except NotFoundError:
                continue
            node.get_file_object.cache_clear()
            yield RepairedObject(
                federation=federation.public_name, kind=kind, version=number, restored_chunk_count=count
            )


async def _restore_file(storage: StorageService, file: VersionFile, content: memoryview) -> int:
    """The file's own object is restored first, because later versions can share its tensors."""
    own_parts = list_own_parts(file.layout, content) if file.layout else [content]
    await storage.reimporter.recreate_record(file.object_id, own_parts)
    count = await storage.reimporter.restore_file(file.object_id, own_parts)
    if file.layout is None:
        return count
    with suppress(NotFoundError):  # Earlier releases deleted lost sources, and repaired copies.
        record = await storage.get_composed_object(file.layout)
        if not record.sources:
            return count + await storage.reimporter.restore_file(record.object_id, [content])
        missing = {
            source.object_id: set(await storage.reimporter.find_missing_chunks(source))
            for source in record.sources
        }
        if not needs_any_chunk(record, missing):
            return count
    # A shared chunk also has bytes that only an earlier version uses, so this file cannot restore it.
    replacement = await storage.store_parts([content], retry_key="replacement")
    await storage.reimporter.replace_composed_file(file.object_id, replacement)
    return len(replacement.chunks)


async def _repair_uploads(
    node: NodeContext, federation: Federation, update: Update
) -> AsyncIterator[RepairedObject]:
    """The file's descriptor replaces the stored one, which can be among the lost chunks."""

    def read_payload(layouts: tuple[ChunkLayout, ...], index: int) -> memoryview:
        if index == len(layouts):
            return encode_descriptor_chunk(update.describe())
        return memoryview(b"".join(block.get_bytes(update.arrays) for block in layouts[index].blocks))

    uploads = await node.repository.list_records(FederationKeys(federation.name).upload_prefix, Upload)
    for upload in (upload for upload in uploads.values() if upload.digest == update.digest):
        try:
            await node.storage.get_object(upload.upload_id)  # Only an accepted update matches its spec.
            spec = await node.get_spec(federation.name, federation.get_upload_spec_digest(upload))
            count = await node.storage.reimporter.restore_chunks(
                upload.upload_id, partial(read_payload, plan_chunks(spec, update.describe().entries))
            )
        except NotFoundError:
            continue
        yield RepairedObject(
            federation=federation.public_name,
            kind="update",
            round=upload.round,
            member=upload.member,
            restored_chunk_count=count,
        )
