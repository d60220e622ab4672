"""A cluster's rounds without the cluster: late updates, rejections and mean steps."""

from collections.abc import Mapping
from dataclasses import dataclass, field

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.reference_file import ReferenceSource
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.merge.api import MergeResult, OldBase, merge_updates
from fedmerge.merge.graph import InputReport
from fedmerge.merge.outliers.tasks import convert_to_report

Model = Mapping[str, Array]

DUPLICATE_REPORT = InputReport(0.0, "duplicate_update", "Another member sent the same update.")


@dataclass(frozen=True)
class MergedUpdate:
    """A member's last merged update, with its base and the mean step that completes its correction."""

    update: Update
    base_model: Model | None
    mean_step: MeanStep | None
    weight_factor: float


@dataclass(frozen=True)
class MergedRound:
    """``result`` is None if every update was rejected. The dictionaries are keyed by member.

    ``reports`` covers the round's own updates, and ``merged_updates`` is the next round's input.
    """

    result: MergeResult | None = None
    reports: dict[int, InputReport] = field(default_factory=dict)
    merged_updates: dict[int, MergedUpdate] = field(default_factory=dict)


def merge_round(
    spec: ModelSpec,
    updates: Mapping[int, Update],
    base_version: int,
    models: Mapping[int, Model],
    merged_updates: Mapping[int, MergedUpdate],
    *,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    thread_count: int | None = None,
    reference_inputs: ReferenceSource | None = None,
) -> MergedRound:
    """Merge the members' valid ``updates`` into the successor of ``base_version``.

    ``models`` holds that version and the bases of ``updates``, by version. If the algorithm carries
    updates, an absent member contributes its entry of ``merged_updates``.
    """
    algorithm = get_algorithm(algorithm_version)
    if not algorithm.accepts_old_bases:
        updates = {key: update for key, update in updates.items() if update.base_version == base_version}
    carriable = dict(merged_updates) if algorithm.accepts_carried_inputs else {}
    bases = {item.update.base_version: item.base_model for item in carriable.values()} | dict(models)
    first_members = {update.digest: member for member, update in reversed([*updates.items()])}
    distinct = {
        member: update for member, update in updates.items() if first_members[update.digest] == member
    }
    reports = dict.fromkeys(updates, DUPLICATE_REPORT)
    if not distinct:
        return MergedRound(None, reports, carriable)
    carried = [item.update for member, item in carriable.items() if member not in distinct]
    old_versions = {update.base_version for update in (*distinct.values(), *carried)} - {base_version}
    try:
        result = merge_updates(
            spec,
            distinct.values(),
            base_model=bases.get(base_version),
            thread_count=thread_count,
            reference_inputs=reference_inputs,
            algorithm_version=algorithm_version,
            carried_updates=carried,
            old_bases={old: OldBase(base_version - old, bases.get(old)) for old in old_versions},
        )
    except InvalidInputError as error:
        if (report := convert_to_report(error)) is None:
            raise
        reports |= dict.fromkeys(distinct, report)
        return MergedRound(None, reports, carriable)
    for member, update in distinct.items():
        reports[member] = report = result.input_reports[update.digest]
        if not report.rejection_code:
            base_model = bases.get(update.base_version)
            mean_step = None if result.aligned else result.mean_step
            carriable[member] = MergedUpdate(update, base_model, mean_step, report.weight_factor)
    return MergedRound(result, reports, carriable)
