"""Handlers for published versions: download, evaluation, rollback, prune and replay."""

import asyncio
from contextlib import suppress
from functools import partial

from aiohttp import web
from pydantic import JsonValue

from fedmerge.errors import ConflictError, NotFoundError
from fedmerge.formats.side_outputs import FileKind
from fedmerge.node import queries
from fedmerge.node.api.bodies import send_file
from fedmerge.node.api.call import Call
from fedmerge.node.coordinator.election import read_lease
from fedmerge.protocol.messages import (
    BestVersion,
    Evaluation,
    EvaluationList,
    LatestVersion,
    LatestVersionQuery,
    ModelRange,
    VersionInfo,
    WaitQuery,
)
from fedmerge.protocol.operator_messages import (
    ChangeVersionStatus,
    Prune,
    PruneResult,
    ReplayStatus,
    Rollback,
    VersionInput,
    VersionInputs,
    VersionList,
)
from fedmerge.rounds import merge_requests, replays
from fedmerge.rounds.administration import retention, rollback
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, StoredEvaluation
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.retention import VersionRemovedError
from fedmerge.rounds.review import evaluations, reviews, version_status
from fedmerge.rounds.review.refits import find_refitting_version, is_refit_approved, is_refit_required
from fedmerge.rounds.versions import read_merged_version
from fedmerge.storage.composition import needs_any_chunk
from fedmerge.storage.read_balance import rank_holders
from fedmerge.storage.records import StoredObject

_REPLAY_POLL_INTERVAL_SECONDS = 0.1


async def get_latest_version(call: Call) -> LatestVersion:
    query = call.parse_query(LatestVersionQuery)

    def has_newer_version(federation: Federation) -> bool:
        return federation.latest_version is not None and federation.latest_version.number > query.newer_than

    await call.wait_until(has_newer_version, query.wait)
    latest = call.federation.latest_version
    return LatestVersion(version=await _describe_version(call, latest.number) if latest else None)


async def get_approved_version(call: Call) -> LatestVersion:
    number = call.federation.get_approved_number()
    return LatestVersion(version=None if number is None else await _describe_version(call, number))


async def get_best_version(call: Call) -> BestVersion:
    federation, number = call.federation, call.federation.get_best_number()
    info = None if number is None else await _describe_version(call, number)
    if info is not None and info.refitted_by is None:
        source = await find_refitting_version(call.node.get_version, federation, info.number)
        # The model has won only with a classifier that is lost.
        if source is not None and is_refit_required(federation, source):
            excluded_origin = 0 if source == federation.initial_refit_version else None
            numbers = federation.list_approved_numbers()
            number = max((n for n in numbers if federation.get_origin(n) != excluded_origin), default=None)
            info = None if number is None else await _describe_version(call, number)
    return BestVersion(version=info, is_refitted=info is not None and info.is_refit_approved)


async def list_versions(call: Call) -> VersionList:
    versions = await queries.read_versions(call.node, call.federation, call.member)
    if call.member is None:
        health = await call.node.storage.add_offloaded_chunks(await call.node.storage.get_recorded_health())
        versions = await call.node.availability.mark_versions(call.federation.name, versions, health)
    return VersionList(versions=versions)


async def get_version(call: Call) -> VersionInfo:
    return await _describe_version(call, get_version_number(call))


async def get_manifest(call: Call) -> web.Response:
    version = await call.node.get_version(call.federation.name, get_version_number(call))
    return web.json_response(body=version.manifest.content)


async def download_model(call: Call) -> web.StreamResponse:
    return await _send_version_file(call, "model")


async def download_mean_step(call: Call) -> web.StreamResponse:
    return await _send_version_file(call, "mean_step")


async def download_model_change(call: Call) -> web.StreamResponse:
    return await _send_version_file(call, "model_change")


async def download_refitted_classifier(call: Call) -> web.StreamResponse:
    return await _send_version_file(call, "refitted_classifier")


async def report_evaluation(call: Call) -> None:
    report = await call.read_document(Evaluation)
    evaluation = StoredEvaluation(**dict(report), spec_digest=call.federation.spec_digest)

    async def write_evaluation(transaction: Transaction) -> None:
        name, number = call.federation.name, get_version_number(call)
        key = FederationKeys(name).get_evaluation_key(
            number, call.federation.get_member_id(call.get_member())
        )
        if (stored := await transaction.read_version_record(name, number, key)) != evaluation:
            if stored is not None:
                call.require_client_request_id(
                    "The report would replace another, which may be the later one."
                )
            transaction.put_record(key, evaluation)

    await call.run_command(write_evaluation)
    await reviews.review_versions(call.node.repository, call.federation.name)


async def list_evaluations(call: Call) -> EvaluationList:
    repository, federation = call.node.repository, call.federation
    if call.member is None:
        return EvaluationList(
            evaluations=await evaluations.summarize_for_operator(repository, federation.name)
        )
    return EvaluationList(
        evaluations=await evaluations.summarize_for_member(repository, federation, call.member)
    )


async def roll_back(call: Call) -> VersionInfo:
    request = await call.read_document(Rollback)
    with suppress(NotFoundError, VersionRemovedError):  # The transaction reports these.
        model = await _require_model(call, request.version)
        await call.node.storage.archive_source.require_readable(model)  # The next round needs its base.
    number = await call.run_federation_command(rollback.roll_back, request)
    return await _describe_changed_version(call, number)


async def change_version_status(call: Call) -> VersionInfo:
    request = await call.read_document(ChangeVersionStatus)
    if request.status == "approved":
        with suppress(NotFoundError, VersionRemovedError):  # The transaction reports these.
            await _require_model(call, get_version_number(call))
    lease = await read_lease(call.node.repository)

    async def change_status(transaction: Transaction, name: str) -> None:
        await version_status.change_status(
            transaction, call.node.get_version, name, get_version_number(call), request, lease.time
        )

    await call.run_federation_command(change_status)
    return await _describe_changed_version(call, call.get_integer("version"))


async def prune_inputs(call: Call) -> PruneResult:
    request = await call.read_document(Prune)
    pruned_through_version = await call.run_federation_command(
        retention.prune_inputs, request.through_version
    )
    return PruneResult(pruned_through_version=pruned_through_version)


async def list_inputs(call: Call) -> VersionInputs:
    repository, name = call.node.repository, call.federation.name
    manifest = await read_merged_version(repository, name, call.get_integer("version"))
    request = await merge_requests.read_version_request(repository, call.federation, manifest.version)
    inputs = tuple(
        VersionInput(member=item.member, digest=item.digest, upload_id=str(item.upload_id))
        for item in request.inputs
    )
    return VersionInputs(version=manifest.version, inputs=inputs, request=request)


async def start_replay(call: Call) -> ReplayStatus:
    async def write_replay(transaction: Transaction, name: str) -> JsonValue:
        replay = await replays.start_replay(transaction, name, call.get_integer("version"))
        return replay.model_dump(mode="json")

    return ReplayStatus.model_validate(await call.run_federation_command(write_replay))


async def get_replay(call: Call) -> ReplayStatus:
    repository, number = call.node.repository, call.get_integer("version")
    key, wait_seconds = (
        FederationKeys(call.federation.name).get_replay_key(number),
        call.parse_query(WaitQuery).wait,
    )
    while True:
        replay = await repository.require_record(key, "replay_not_found", f"Version {number} has no replay.")
        if replay.state != "running":
            return replay
        if call.get_remaining_seconds(wait_seconds) <= 0:
            activity = (await read_lease(repository)).activities.get(replay.replay_id)
            return replay.model_copy(update={"progress": activity.progress if activity else None})
        await asyncio.sleep(_REPLAY_POLL_INTERVAL_SECONDS)
        call.node.watcher.check_running()


def get_version_number(call: Call) -> int:
    """Decide existence from the federation record: a cached lookup could predate the publication."""
    number, latest = call.get_integer("version"), call.federation.latest_version
    if call.federation.is_lost_version(number):
        raise NotFoundError(
            "version_lost", f"Version {number} was lost or skipped in a restore of the cluster."
        )
    if latest is None or number > latest.number or (number == 0 and not call.federation.has_initial_model):
        raise NotFoundError("version_not_found", f"Version {number} does not exist.")
    return number


async def _require_model(call: Call, number: int) -> StoredObject:
    """Return the model of version ``number``, unless one of its chunks is lost."""
    call.node.get_file_object.cache_clear()  # Another node can just have repaired the model.
    model = await call.node.get_file_object(call.federation.name, number, "model")
    if _has_lost_chunk(model):
        message = f"The model of version {number} is lost. Put back a copy of it first, "
        raise ConflictError("model_lost", message + "with `fedmerge cluster repair --from-file`.")
    return model


def _has_lost_chunk(file: StoredObject) -> bool:
    return needs_any_chunk(file, {item.object_id: {*item.missing_indices} for item in file.sources or [file]})


async def _find_intact_refit(call: Call, number: int) -> int | None:
    """Return the refitting version of ``number``, unless its classifier is lost."""
    if (source := await find_refitting_version(call.node.get_version, call.federation, number)) is not None:
        with suppress(NotFoundError, VersionRemovedError):
            file = await call.node.get_file_object(call.federation.name, source, "refitted_classifier")
            return None if _has_lost_chunk(file) else source
    return None


async def _send_version_file(call: Call, kind: FileKind) -> web.StreamResponse:
    node, name, number = call.node, call.federation.name, get_version_number(call)
    version, file = await node.get_version(name, number), await node.get_file_object(name, number, kind)
    digest = str(version.manifest.get_file_digest(kind))
    return await send_file(call.request, file.size, digest, partial(node.storage.iterate_range, file))


async def _describe_changed_version(call: Call, number: int) -> VersionInfo:
    call.federation = await call.node.repository.read_federation(call.federation.name)
    return await _describe_version(call, number)


def _list_ranges(call: Call, stored_object: StoredObject) -> tuple[ModelRange, ...]:
    node, chunks = call.node, stored_object.chunks
    # A composed chunk is assembled and cached by each node that serves it, so all callers get the same node.
    seed = stored_object.object_id + ("" if stored_object.sources else call.member or "")
    holders = [node.storage.get_chunk_nodes(stored_object, index) for index in range(len(chunks))]
    rankings = rank_holders(holders, [chunk.size for chunk in chunks], node.membership.is_link_slow, seed)
    ranges, offset = [], 0
    for chunk, names in zip(chunks, rankings, strict=True):
        urls = node.list_node_urls(names)
        ranges.append(ModelRange(offset=offset, size=chunk.size, digest=chunk.digest, urls=urls))
        offset += chunk.size
    return tuple(ranges)


async def _describe_version(call: Call, number: int) -> VersionInfo:
    node, name = call.node, call.federation.name
    version = await node.get_version(name, number)
    files: dict[FileKind, StoredObject] = {}
    with suppress(VersionRemovedError):  # A member that returns late still learns its upload's version.
        files["model"] = await node.get_file_object(name, number, "model")
        for kind in version.object_ids.keys() - files.keys():
            with suppress(NotFoundError):  # A restore can revert a removal without the side outputs.
                files[kind] = await node.get_file_object(name, number, kind)
    manifest, ranges = version.manifest, {kind: _list_ranges(call, file) for kind, file in files.items()}
    source = await _find_intact_refit(call, number)
    return VersionInfo(
        number=number,
        status=call.federation.get_version_status(number),
        model_digest=manifest.model_digest,
        model_size=files["model"].size if files else 0,
        manifest=manifest,
        ranges=ranges.get("model", ()),
        mean_step_ranges=ranges.get("mean_step", ()),
        refitted_classifier_ranges=ranges.get("refitted_classifier", ()),
        model_change_ranges=ranges.get("model_change", ()),
        refitted_by=source,
        is_refit_approved=await is_refit_approved(node.repository, call.federation, source),
        unchanged_mask=version.unchanged_mask,
    )
