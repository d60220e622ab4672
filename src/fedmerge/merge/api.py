"""The merge as one call: updates in, the merged model out."""

import os
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property, partial
from typing import Any

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.settings import ImportanceKind, MergeSettings
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest, describe_array, read_tensor_file
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import WEIGHT_PREFIX, validate_model_entries
from fedmerge.formats.values import validate_values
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
    TensorReader,
    run_task_graph,
)
from fedmerge.system import get_core_count

UpdateSource = Update | str | os.PathLike[str]
ModelSource = Mapping[str, Array] | str | os.PathLike[str]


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

    tensors: dict[str, Array]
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
    return MergeResult(
        tensors={name: results[key][name] for name, key in graph.output_keys.items()},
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

    Raise ``InvalidInputError`` if an update or the base does not fit ``spec``.
    """
    if thread_count is None:
        thread_count = get_core_count()
    if thread_count < 1:
        raise InvalidInputError("invalid_argument", f"thread_count is {thread_count}; expected at least 1.")
    plan, read_tensor = prepare_merge(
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
    return create_merge_result(graph, run_task_graph(graph, read_tensor, thread_count, on_progress))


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
) -> tuple[MergePlan, TensorReader]:
    """Validate, hash and sort the arguments of ``merge_updates``; return the plan and its tensor reader."""
    named_updates = _load_updates("updates", updates)
    if not named_updates:
        raise InvalidInputError("invalid_argument", "updates is empty; expected at least one update.")
    carried = _load_updates("carried_updates", carried_updates)
    old_bases = old_bases or {}
    _check_algorithm(algorithm_version, bool(carried), old_bases)
    first_carried_index = len(named_updates)
    named_updates += carried
    document: dict[str, Any] = (
        settings.model_dump() if settings else {"importance": named_updates[0][1].importance}
    )
    if realignment_count is not None:
        document["realignment_count"] = realignment_count
    settings = MergeSettings.parse_document(document, "invalid_argument", "A merge setting")
    arrays = {BASE_INDEX: {} if base_model is None else _load_base_model(spec, "base_model", base_model)}
    base_indices = {}
    for version, old_base in old_bases.items():
        if old_base.model is not None:
            base_indices[version] = min(arrays) - 1
            arrays[base_indices[version]] = _load_base_model(spec, f"old_bases[{version}]", old_base.model)

    with ThreadPoolExecutor(thread_count, thread_name_prefix="validate") as pool:
        summaries = list(pool.map(partial(_summarize_update, spec, settings.importance), named_updates))
    for index, (_, update) in enumerate(named_updates):
        summary = replace(summaries[index], is_carried=index >= first_carried_index)
        if (version := update.base_version) in old_bases:
            summary = replace(summary, age=old_bases[version].age, base_index=base_indices.get(version))
        summaries[index] = summary
    order = sorted(range(len(summaries)), key=lambda index: get_canonical_sort_key(summaries[index]))
    arrays |= {input_index: named_updates[index][1].arrays for input_index, index in enumerate(order)}
    inputs = tuple(summaries[index] for index in order)
    plan = MergePlan(spec, settings, inputs, base_model is not None, algorithm_version)
    return plan, lambda input_index, key: arrays[input_index][key]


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


def _load_updates(parameter: str, updates: Iterable[UpdateSource]) -> list[tuple[str, Update]]:
    """Return each update with the name by which error messages call it."""
    if isinstance(updates, Update | str | os.PathLike):
        raise InvalidInputError(
            "invalid_argument", f"{parameter} is a single value; expected a list of updates."
        )
    named_updates = []
    for index, source in enumerate(updates):
        if isinstance(source, Update):
            named_updates.append((f"{parameter}[{index}]", source))
        elif isinstance(source, str | os.PathLike):
            named_updates.append((os.fspath(source), Update.load(source)))
        else:
            raise InvalidInputError(
                "not_an_update",
                f"{parameter}[{index}] is a {type(source).__name__}; expected an Update or a path.",
            )
    return named_updates


def _summarize_update(
    spec: ModelSpec, importance: ImportanceKind, named_update: tuple[str, Update]
) -> InputSummary:
    name, update = named_update
    try:
        update.validate(spec, importance)
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{name}: {error.message}") from None
    return InputSummary(update.digest, update.sample_count, frozenset(update.arrays))


def _load_base_model(spec: ModelSpec, parameter: str, source: ModelSource) -> Arrays:
    tensors = source if isinstance(source, Mapping) else read_tensor_file(source)[1]
    arrays = {name: np.asarray(tensor, order="C") for name, tensor in tensors.items()}
    try:
        validate_model_entries(spec, [describe_array(name, array) for name, array in arrays.items()])
        for name, array in arrays.items():
            validate_values(spec, WEIGHT_PREFIX + name, array)
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{parameter}: {error.message}") from None
    return {WEIGHT_PREFIX + name: array for name, array in arrays.items()}
