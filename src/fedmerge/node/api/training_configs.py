"""Handlers for the training configuration and its attachments."""

import hashlib
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial

from aiohttp import web

from fedmerge.formats.training_config import (
    Attachment,
    TrainingConfig,
    check_attachments,
)
from fedmerge.node.api.bodies import send_file
from fedmerge.node.api.call import Call
from fedmerge.node.context import NodeContext
from fedmerge.protocol.training_messages import ChangeTrainingConfig, TrainingConfigQuery
from fedmerge.rounds.administration import training_configs
from fedmerge.rounds.keys import FederationKeys
from fedmerge.storage.collection import delete_uncommitted_object
from fedmerge.storage.object_index import UNCOMMITTED_PREFIX
from fedmerge.storage.records import StoredObject


@asynccontextmanager
async def store_attachments(
    node: NodeContext, request: ChangeTrainingConfig | None
) -> AsyncIterator[training_configs.StoredChange | None]:
    """Store each attachment as an object, and delete those that the block does not commit."""
    if request is None:
        yield None
        return
    check_attachments((name, len(content)) for name, content in request.attachments.items())
    attachments = []
    objects: dict[str, StoredObject] = {}
    try:
        for name, content in request.attachments.items():
            digest = hashlib.sha256(content).hexdigest()
            attachments.append(Attachment(name=name, size=len(content), digest=digest))
            if digest not in objects:
                objects[digest] = await node.storage.store_bytes(content)
        yield training_configs.StoredChange(request, tuple(attachments), objects)
    finally:
        for item in objects.values():
            await delete_uncommitted_object(node.repository.store, UNCOMMITTED_PREFIX + item.object_id)


async def get_training_config(call: Call) -> TrainingConfig:
    query = call.parse_query(TrainingConfigQuery)
    return await training_configs.read_training_config(call.node.repository, call.federation, query)


async def download_attachment(call: Call) -> web.StreamResponse:
    node, digest = call.node, call.request.match_info["digest"]
    key = FederationKeys(call.federation.name).get_attachment_key(digest)
    record = await node.repository.require_record(
        key, "attachment_not_found", f"No attachment has the digest {digest}."
    )
    file = await node.storage.get_object(record.object_id)
    return await send_file(call.request, file.size, digest, partial(node.storage.iterate_range, file))
