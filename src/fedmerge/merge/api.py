"""The merge as one call: updates in, the merged model out."""

from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Any

from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.settings import ImportanceKind, MergeSettings
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, build_task_graph, get_algorithm
from fedmerge.merge.graph import (
    BASE_INDEX,
    Arrays,
    InputReport,
    InputSummary,
    MergePlan,
    TaskGraph,
    get_canonical_sort_key,
)
from fedmerge.merge.local_executor import (
    ProgressCallback,
    run_task_graph,
)
from fedmerge.merge.sources import (
    LoadedInput,
    LoadedInputReader,
    LoadedModel,
    LoadedUpdate,
    ModelSource,
    UpdateSource,
    check_base,
    check_common_base,
    check_distinct,
    load_updates,
)
from fedmerge.system import get_core_count


@dataclass(frozen=True)
class OldBase:
    """A version that an update was trained from, ``age`` merged versions before the merge's base.

    ``model`` is None if that version has no model, as before the first round from independent starts.
    """

    age: int
    model: ModelSource | None


@dataclass(frozen=True, eq=False)
class MergeResult:
    """The merged model. ``aligned`` says whether the aligned candidate had the lower objective.

    ``input_reports`` has an entry for the digest of each update.
    """

    tensors: ModelArrays
    objective: float
    unaligned_objective: float
    aligned: bool
    input_reports: dict[str, InputReport]

    @cached_property
    def model_digest(self) -> str:
        """The SHA-256 of the model file that holds ``tensors``, computed on first use."""
        return compute_model_digest(self.tensors)


def create_merge_result(graph: TaskGraph, results: Mapping[str, Arrays]) -> MergeResult:
    """Assemble the results of ``graph.summary_key`` and ``graph.output_keys``, given by task key."""
    summary = results[graph.summary_key]
    arrays = {name: results[key][name] for name, key in graph.output_keys.items()}
    return MergeResult(
        tensors=ModelArrays.from_metadata(arrays, graph.metadata, "the merged model"),
        objective=float(summary["objective"]),
        unaligned_objective=float(summary["unaligned_objective"]),
        aligned=bool(summary["aligned"]),
        input_reports=graph.read_reports(summary),
    )


def merge_updates(
    spec: ModelSpec,
    updates: Iterable[UpdateSource],
    *,
    base_model: ModelSource | None = None,
    thread_count: int | None = None,
    realignment_count: int | None = None,
    settings: MergeSettings | None = None,
    on_progress: ProgressCallback | None = None,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    carried_updates: Iterable[UpdateSource] = (),
    old_bases: Mapping[int, OldBase] | None = None,
) -> MergeResult:
    """Align and merge ``updates``, which are ``Update`` objects or paths, in any order.

    ``base_model`` is the version that the members started from, as arrays by name or a path.
    ``thread_count`` defaults to the number of cores and does not affect the result. ``settings`` are those
    of a manifest, for a replay; by default the importance kind is that of the updates.
    ``realignment_count`` overrides that setting. ``on_progress(done, total)`` counts tasks.

    ``carried_updates`` are earlier updates of absent members. An update whose ``base_version`` is a key of
    ``old_bases`` was trained from that entry, and every other update from ``base_model``.

    Raise ``InvalidInputError`` if an update or the base does not fit ``spec``, an update is listed twice,
    or its declared base is not the given one. Raise ``IntegrityError`` if an input changes during the call.
    """
    if thread_count is None:
        thread_count = get_core_count()
    if thread_count < 1:
        raise InvalidInputError("invalid_argument", f"thread_count is {thread_count}; expected at least 1.")
    plan, reader = prepare_merge(
        spec,
        updates,
        base_model,
        thread_count,
        realignment_count,
        settings,
        algorithm_version=algorithm_version,
        carried_updates=carried_updates,
        old_bases=old_bases,
    )
    graph = build_task_graph(plan)
    with reader.detect_changes(thread_count):
        results = run_task_graph(graph, reader, thread_count, on_progress)
    return create_merge_result(graph, results)


def prepare_merge(
    spec: ModelSpec,
    updates: Iterable[UpdateSource],
    base_model: ModelSource | None = None,
    thread_count: int = 1,
    realignment_count: int | None = None,
    settings: MergeSettings | None = None,
    *,
    algorithm_version: int = NEWEST_ALGORITHM_VERSION,
    carried_updates: Iterable[UpdateSource] = (),
    old_bases: Mapping[int, OldBase] | None = None,
) -> tuple[MergePlan, LoadedInputReader]:
    """Validate, hash and sort the arguments of ``merge_updates``; return the plan and its tensor reader."""
    loaded_updates = load_updates("updates", updates)
    if not loaded_updates:
        raise InvalidInputError("invalid_argument", "updates is empty; expected at least one update.")
    carried = load_updates("carried_updates", carried_updates)
    old_bases = old_bases or {}
    _check_algorithm(algorithm_version, bool(carried), old_bases)
    first_carried_index = len(loaded_updates)
    loaded_updates += carried
    is_replay = settings is not None
    document: dict[str, Any] = (
        settings.model_dump() if settings else {"importance": loaded_updates[0].update.importance}
    )
    if realignment_count is not None:
        document["realignment_count"] = realignment_count
    settings = MergeSettings.parse_document(document, "invalid_argument", "A merge setting")
    bases = {} if base_model is None else {BASE_INDEX: LoadedModel(spec, "base_model", base_model)}
    base_indices = {}
    for version, old_base in old_bases.items():
        if old_base.model is not None:
            base_indices[version] = min(bases, default=BASE_INDEX) - 1
            bases[base_indices[version]] = LoadedModel(spec, f"old_bases[{version}]", old_base.model)

    with ThreadPoolExecutor(thread_count, thread_name_prefix="validate") as pool:
        summaries = list(
            pool.map(partial(_summarize_update, spec, settings.importance, is_replay), loaded_updates)
        )
    check_distinct(loaded_updates, is_replay)
    if not is_replay:
        check_common_base([item for item in loaded_updates if item.update.base_version not in old_bases])
    for index, item in enumerate(loaded_updates):
        summary = replace(summaries[index], is_carried=index >= first_carried_index)
        if (version := item.update.base_version) in old_bases:
            summary = replace(summary, age=old_bases[version].age, base_index=base_indices.get(version))
        if summary.base_index is not None:
            check_base(item, bases.get(summary.base_index), is_replay)
        summaries[index] = summary
    order = sorted(range(len(summaries)), key=lambda index: get_canonical_sort_key(summaries[index]))
    loaded_inputs: dict[int, LoadedInput] = {
        **bases,
        **dict(enumerate(loaded_updates[index] for index in order)),
    }
    inputs = tuple(summaries[index] for index in order)
    plan = MergePlan(spec, settings, inputs, base_model is not None, algorithm_version)
    return plan, LoadedInputReader(loaded_inputs)


def _check_algorithm(version: int, has_carried_updates: bool, old_bases: Mapping[int, OldBase]) -> None:
    algorithm = get_algorithm(version)
    for parameter, is_unsupported in (
        ("carried_updates", has_carried_updates and not algorithm.accepts_carried_inputs),
        ("old_bases", old_bases and not algorithm.accepts_old_bases),
    ):
        if is_unsupported:
            raise InvalidInputError("invalid_argument", f"algorithm_version {version} takes no {parameter}.")
    for base_version, old_base in old_bases.items():
        if old_base.age < 0:
            raise InvalidInputError(
                "invalid_argument", f"old_bases[{base_version}].age is {old_base.age}; expected at least 0."
            )


def _summarize_update(
    spec: ModelSpec, importance: ImportanceKind, is_replay: bool, item: LoadedUpdate
) -> InputSummary:
    update = item.update
    try:
        (update.validate_stored if is_replay else update.validate)(spec, importance)
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{item.name}: {error.message}") from None
    return InputSummary(update.digest, update.sample_count, frozenset(update.arrays))
