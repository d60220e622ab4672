"""Creates the merge request of a sealed round, and reads that of a published version.

Only the federation's record and the participations can change, so the other reads need no guards.
"""

import asyncio
from collections.abc import Iterable, Sequence

from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.membership.records import NodeRecord
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.rounds import lifecycle, uploads
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, Upload
from fedmerge.rounds.repeated_merges import list_replaced_merges
from fedmerge.rounds.repository import Reader, Repository
from fedmerge.rounds.versions import read_version

_UPGRADE_NOISE_VARIANCE = 3.0
"""Algorithm 3 runs only during a rolling upgrade, while some nodes still accept unblinded repetitions."""


def select_algorithm_version(nodes: Iterable[NodeRecord]) -> int:
    """Return the newest version that every node implements. A node reports its own when it starts."""
    versions = [node.algorithm_version for node in nodes if node.is_member and node.algorithm_version]
    return min([NEWEST_ALGORITHM_VERSION, *versions])


async def create_request(
    repository: Repository, federation: Federation, accepted: Sequence[Upload], algorithm_version: int
) -> MergeRequest:
    """Return the request that merges the ``accepted`` uploads of the current round."""
    algorithm, excluded = get_algorithm(algorithm_version), federation.round.excluded_digests
    base_version = federation.latest_version.number if federation.latest_version else None
    inputs = await _describe_uploads(repository, federation, accepted, base_version)
    numbers = {item.base_version for item in inputs if item.age and algorithm.accepts_old_bases}
    old_bases = await _read_models(repository, federation.name, sorted(numbers))
    bases = await _read_models(repository, federation.name, [] if base_version is None else [base_version])
    needs_noise = algorithm.blinds_repeated_merges and list_replaced_merges(federation)
    reference = federation.reference_inputs
    return MergeRequest(
        algorithm_version=algorithm_version,
        spec_digest=federation.spec_digest,
        settings=federation.settings,
        reference_inputs=reference if reference and reference.digest not in excluded else None,
        base=bases[0] if bases else None,
        old_bases=tuple(model for model in old_bases if model.model_digest not in excluded),
        inputs=tuple(sorted(inputs, key=lambda item: item.member)),
        noise_variance=_UPGRADE_NOISE_VARIANCE if needs_noise else 0.0,
    )


async def read_request(reader: Reader, federation_name: str, digest: str) -> MergeRequest:
    request = await reader.read_record(FederationKeys(federation_name).get_request_key(digest))
    assert request is not None, "only the request of a published version is ever deleted"
    return request


async def read_version_request(repository: Repository, federation: Federation, number: int) -> MergeRequest:
    """Return the request of the merged version ``number``.

    Release 0.1.0 stored none, and a prune deletes it. It is then derived, after a prune without inputs.
    """
    version, keys = await read_version(repository, federation.name, number), FederationKeys(federation.name)
    if version.request_digest and (
        request := await repository.read_version_record(
            federation.name, number, keys.get_request_key(version.request_digest)
        )
    ):
        return request
    manifest = version.manifest
    accepted = await read_accepted_uploads(repository, federation.name, manifest.round)
    inputs = await _describe_uploads(repository, federation, accepted, manifest.base_version)
    return MergeRequest.from_manifest(manifest).model_copy(update={"inputs": tuple(inputs)})


async def read_accepted_uploads(repository: Repository, name: str, round_number: int) -> list[Upload]:
    participations = await repository.list_participations(name, round_number)
    return await asyncio.gather(
        *(uploads.read_upload(repository, name, e.accepted.upload_id) for e in participations if e.accepted)
    )


async def _describe_uploads(
    reader: Reader, federation: Federation, accepted: Sequence[Upload], base_version: int | None
) -> list[RequestInput]:
    models = await _read_models(reader, federation.name, {upload.base_version for upload in accepted})
    model_digests = {model.version: model.model_digest for model in models}
    return [
        RequestInput(
            member=upload.member,
            digest=upload.digest,
            spec_digest=federation.get_upload_spec_digest(upload),
            base_version=upload.base_version,
            base_digest=model_digests.get(upload.base_version),
            age=lifecycle.count_merges(federation, upload.base_version, base_version or 0),
            round=upload.round,
            upload_id=upload.upload_id,
        )
        for upload in accepted
    ]


async def _read_models(reader: Reader, federation_name: str, numbers: Iterable[int]) -> list[ModelReference]:
    """Omit version 0 of a federation without an initial model."""
    keys = map(FederationKeys(federation_name).get_version_key, numbers)
    manifests = [
        version.manifest for version in await asyncio.gather(*map(reader.read_record, keys)) if version
    ]
    return [
        ModelReference(version=m.version, model_digest=m.model_digest, spec_digest=m.spec_digest)
        for m in manifests
    ]
