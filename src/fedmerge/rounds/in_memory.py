"""A cluster's rounds without the cluster: screening, carried updates, rejections and mean steps."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace

from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.formats.values import validate_values
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.merge.api import MergeResult, OldBase, merge_updates
from fedmerge.merge.graph import InputReport
from fedmerge.rounds import screening
from fedmerge.rounds.records import UpdateStatistics

Model = Mapping[str, Array]


@dataclass(frozen=True)
class MergedUpdate:
    """A member's last merged update, with its base and the mean step of the version that merged it."""

    update: Update
    base_model: Model | None
    mean_step: MeanStep | None
    weight_factor: float


@dataclass(frozen=True)
class RoundOutcome:
    """``result`` is None if every update was rejected. The dictionaries are keyed by member.

    ``reports`` covers the round's own updates, and ``merged_updates`` is the next round's input.
    """

    result: MergeResult | None = None
    reports: dict[int, InputReport] = field(default_factory=dict)
    merged_updates: dict[int, MergedUpdate] = field(default_factory=dict)


@dataclass(frozen=True)
class _ScreenedUpdate:
    upload_id: str
    base_version: int
    statistics: UpdateStatistics


def merge_round(
    spec: ModelSpec,
    updates: Mapping[int, Update],
    base_version: int,
    models: Mapping[int, Model],
    merged_updates: Mapping[int, MergedUpdate],
    *,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    thread_count: int | None = None,
) -> RoundOutcome:
    """Merge the members' valid ``updates`` into the successor of ``base_version``.

    ``models`` holds that version and the bases of ``updates``, by version. An absent or rejected member
    contributes its entry of ``merged_updates``, so a rejection by the merge repeats the merge.
    """
    algorithm = get_algorithm(algorithm_version)
    if not algorithm.accepts_old_bases:
        updates = {key: update for key, update in updates.items() if update.base_version == base_version}
    carriable = dict(merged_updates) if algorithm.accepts_carried_inputs else {}
    bases = {item.update.base_version: item.base_model for item in carriable.values()} | dict(models)
    rejections = _screen_updates(spec, updates)
    while accepted := {member: update for member, update in updates.items() if member not in rejections}:
        carried = [item.update for member, item in carriable.items() if member not in accepted]
        old_versions = {update.base_version for update in (*accepted.values(), *carried)} - {base_version}
        result = merge_updates(
            spec,
            accepted.values(),
            base_model=bases.get(base_version),
            thread_count=thread_count,
            algorithm_version=algorithm_version,
            carried_updates=carried,
            old_bases={old: OldBase(base_version - old, bases.get(old)) for old in old_versions},
        )
        reports = {member: result.input_reports[update.digest] for member, update in accepted.items()}
        if not any(report.rejection_code for report in reports.values()):
            for member, update in accepted.items():
                base_model, weight_factor = bases.get(update.base_version), reports[member].weight_factor
                carriable[member] = MergedUpdate(update, base_model, result.mean_step, weight_factor)
            return RoundOutcome(result, reports | rejections, carriable)
        rejections |= {member: report for member, report in reports.items() if report.rejection_code}
    return RoundOutcome(None, rejections, carriable)


def _screen_updates(spec: ModelSpec, updates: Mapping[int, Update]) -> dict[int, InputReport]:
    """Return the rejections that precede the seal: outliers, and copies of another member's update."""
    tensor, rejected = screening.find_signature_tensor(spec), InputReport(weight_factor=0.0)
    screened: dict[str, _ScreenedUpdate] = {}
    rejections = {}
    for member, update in updates.items():
        if update.digest in screened:
            message = "Another member sent the same update."
            rejections[member] = replace(rejected, rejection_code="duplicate_update", message=message)
            continue
        sums = {key: validate_values(spec, key, array) for key, array in update.arrays.items()}
        statistics = screening.compute_statistics(
            spec,
            screening.scale_to_catalog(spec, update.describe(), sums),
            screening.compute_signature(update.tensors[tensor.name]) if tensor else (),
        )
        screened[update.digest] = _ScreenedUpdate(str(member), update.base_version, statistics)
    for upload_id, reason in screening.find_outliers(list(screened.values())).items():
        rejections[int(upload_id)] = replace(rejected, rejection_code=reason.code, message=reason.message)
    return rejections
