"""The merge as one call: updates in, the merged model out."""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import cached_property, partial
from itertools import compress
from typing import Any

from fedmerge.errors import IntegrityError, InvalidInputError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.formats.manifest import RARE_CHANGE_CODE, Manifest
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference_file import ReferenceSource
from fedmerge.formats.refitted_classifier import RefittedClassifier
from fedmerge.formats.settings import ImportanceKind, MergeSettings
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS, FileKind, SideOutputKind, describe_kind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import TensorFile, compute_model_digest
from fedmerge.formats.update_schema import find_quantized_names
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, build_task_graph, get_algorithm
from fedmerge.merge.graph import (
    Arrays,
    InputReport,
    InputSummary,
    MergePlan,
    TaskGraph,
    join_parts,
)
from fedmerge.merge.local_executor import (
    ProgressCallback,
    run_task_graph,
)
from fedmerge.merge.request import compute_order_digest, create_plan, get_models_by_index
from fedmerge.merge.sources import (
    LoadedInput,
    LoadedInputReader,
    LoadedModel,
    LoadedReference,
    LoadedUpdate,
    ModelSource,
    UpdateSource,
    check_base,
    check_common_base,
    check_distinct,
    load_scored_model,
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
    """The merged model. ``aligned`` says whether the guard chose the aligned candidate.

    ``input_reports`` has an entry for the digest of each update. ``mean_step`` and ``refitted_classifier``
    are None if the merge has none. ``refitted_classifier.apply_to(base_model)`` gives the refitted base.
    ``omitted_names`` are the tensors that every update omitted. From algorithm 4 on, ``mean_objective`` is
    the objective of the inputs' plain unaligned mean, and ``model_objectives`` has that of each scored model.
    From algorithm 5 on, ``unaligned_objective`` equals ``mean_objective``, and the base counts in the
    objective as one more input with ``base_weight``, beside updates that share the rest.
    """

    tensors: ModelArrays
    objective: float
    unaligned_objective: float
    aligned: bool
    input_reports: dict[str, InputReport]
    mean_step: MeanStep | None = None
    refitted_classifier: RefittedClassifier | None = None
    omitted_names: frozenset[str] = frozenset()
    mean_objective: float | None = None
    input_scale: float | None = None
    model_objectives: tuple[float, ...] = ()
    model_change: TensorFile | None = None
    base_weight: float = 0.0

    @property
    def side_outputs(self) -> dict[SideOutputKind, TensorFile]:
        return {kind: output for kind in SIDE_OUTPUT_KINDS if (output := getattr(self, kind))}

    @property
    def files(self) -> dict[FileKind, Arrays]:
        """The content of each file that a cluster publishes."""
        return dict([("model", self.tensors), *self.side_outputs.items()])

    @property
    def manifest_fields(self) -> dict[str, object]:
        """What a manifest records about the merge, besides the digests of ``files``."""
        has_withheld_rows = any(report.withheld_names for report in self.input_reports.values())
        return {
            "objective": self.objective,
            "unaligned_objective": self.unaligned_objective,
            "aligned": self.aligned,
            "input_scale": self.input_scale,
            "base_weight": self.base_weight,
            "withheld_code": RARE_CHANGE_CODE if has_withheld_rows else None,
        }

    @cached_property
    def model_digest(self) -> str:
        """The SHA-256 of the model file that holds ``tensors``, computed on first use."""
        return compute_model_digest(self.tensors)

    def verify_replay(self, manifest: Manifest) -> str:
        """Return ``model_digest``. Raise ``IntegrityError`` if the model matches, but not a side output."""
        digests = {kind: output.digest for kind, output in self.side_outputs.items()}
        for kind in SIDE_OUTPUT_KINDS if self.model_digest == manifest.model_digest else ():
            if (digest := digests.get(kind)) != (expected := manifest.get_file_digest(kind)):
                message = f"The replay gave the {describe_kind(kind)} {digest}; the manifest has {expected}."
                raise IntegrityError("digest_mismatch", message)
        return self.model_digest


def create_merge_result(graph: TaskGraph, results: Mapping[str, Arrays]) -> MergeResult:
    """Assemble the results of ``graph.result_keys``, given by task key."""
    results = {
        **results,
        **{key: join_parts(parts) for key, parts in graph.list_split_results(results).items()},
    }
    summary = results[graph.summary_key]
    arrays = {name: results[key][name] for name, key in graph.output_keys.items()}
    steps = {name: array for key in graph.mean_step_keys for name, array in results[key].items()}
    refitted = {name: array for key in graph.refit_keys for name, array in results[key].items()}
    changes = {name: array for key in graph.change_keys for name, array in results[key].items()}
    return MergeResult(
        tensors=ModelArrays.from_metadata(arrays, graph.metadata, "the merged model"),
        objective=float(summary["objective"]),
        unaligned_objective=float(summary["unaligned_objective"]),
        aligned=bool(summary["aligned"]),
        input_reports=graph.read_reports(summary),
        mean_step=MeanStep(steps, graph.metadata) if steps else None,
        refitted_classifier=RefittedClassifier(refitted, graph.metadata) if refitted else None,
        model_change=TensorFile(changes, {}) if find_quantized_names(changes) else None,
        omitted_names=frozenset(compress(graph.output_keys, summary.get("is_omitted", ()))),
        input_scale=float(summary["input_scale"]) if "input_scale" in summary else None,
        mean_objective=float(summary["mean_objective"]) if "mean_objective" in summary else None,
        base_weight=float(summary.get("base_weight", 0.0)),
        model_objectives=tuple(map(float, summary.get("model_objectives", ()))),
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
    noise_variance: float = 0.0,
    scored_models: Sequence[ModelSource] = (),
    reference_inputs: ReferenceSource | None = None,
) -> MergeResult:
    """Align and merge ``updates``, which are ``Update`` objects or paths, in any order.

    ``base_model`` is the version that the members started from, as arrays by name or a path.
    ``thread_count`` defaults to the number of cores and does not affect the result. ``settings`` are those
    of a manifest, for a replay; by default the importance kind is that of the updates.
    ``realignment_count`` overrides that setting. ``on_progress(done, total)`` counts tasks.

    ``carried_updates`` are earlier updates of absent members. An update whose ``base_version`` is a key of
    ``old_bases`` was trained from that entry, and every other update from ``base_model``.
    ``noise_variance`` is that of the manifest, for a version of algorithm 3. ``scored_models`` are any models
    of ``spec``; they get ``MergeResult.model_objectives``, and do not affect the merge.
    ``reference_inputs`` is the federation's file of them, or its tensors; by default they are synthetic.

    A faulty update is discounted or left out; ``MergeResult.input_reports`` says which, and why.

    Raise ``InvalidInputError`` if an update or the base does not fit ``spec``, an update is listed twice,
    or its declared base is not the given one. Raise ``IntegrityError`` if an input changes during the call.
    """
    thread_count = _resolve_thread_count(thread_count)
    if not 0 <= noise_variance < float("inf"):
        message = f"noise_variance is {noise_variance}; expected a finite number of at least 0."
        raise InvalidInputError("invalid_argument", message)
    if noise_variance and not get_algorithm(algorithm_version).blinds_repeated_merges:
        message = f"algorithm_version {algorithm_version} takes no noise_variance."
        raise InvalidInputError("invalid_argument", message)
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
    plan = _add_reference_inputs(plan, reader, reference_inputs)
    plan, reader = _add_scored_models(replace(plan, noise_variance=noise_variance), reader, scored_models)
    reports: dict[str, InputReport] = {}
    while True:  # A cluster also removes rejected inputs and merges again, so that the manifest lists none.
        result = _run_plan(plan, reader, thread_count, on_progress)
        reports |= result.input_reports
        indices = [index for index, item in enumerate(plan.inputs) if not reports[item.digest].rejection_code]
        if len(indices) == len(plan.inputs):
            return replace(result, input_reports=reports)
        plan = replace(plan, inputs=tuple(plan.inputs[index] for index in indices))
        reader = reader.select_inputs(indices)


def run_merge_request(
    request: MergeRequest,
    specs: Mapping[str, ModelSpec],
    updates: Sequence[UpdateSource],
    base_models: Mapping[int, ModelSource],
    thread_count: int | None = None,
    on_progress: ProgressCallback | None = None,
    scored_models: Sequence[ModelSource] = (),
    reference_inputs: ReferenceSource | None = None,
) -> MergeResult:
    """Merge a stored ``request``. The caller has checked the other arguments against its digests.

    ``specs`` is keyed by digest, ``base_models`` by version, and ``updates`` follows ``request.inputs``.
    """
    thread_count = _resolve_thread_count(thread_count)
    get_algorithm(request.algorithm_version)  # Refuses a newer one before the inputs are read.
    loaded_updates = load_updates("updates", updates)
    input_specs = [specs[item.spec_digest] for item in request.inputs]
    summaries = _summarize_updates(
        input_specs, request.settings.importance, loaded_updates, thread_count, is_replay=True
    )
    bases = {
        index: LoadedModel(specs[model.spec_digest], f"Version {model.version}", base_models[model.version])
        for index, model in get_models_by_index(request).items()
    }
    plan, reader = _plan_request(request, specs[request.spec_digest], loaded_updates, summaries, bases)
    plan = _add_reference_inputs(plan, reader, reference_inputs)
    return _run_plan(*_add_scored_models(plan, reader, scored_models), thread_count, on_progress)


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
    _check_algorithm(algorithm_version, spec, bool(carried), old_bases)
    first_carried_index = len(loaded_updates)
    loaded_updates += carried
    is_replay = settings is not None
    document: dict[str, Any] = (
        settings.model_dump() if settings else {"importance": _detect_common_importance(loaded_updates)}
    )
    if realignment_count is not None:
        document["realignment_count"] = realignment_count
    settings = MergeSettings.parse_document(document, "invalid_argument", "A merge setting")
    base = None if base_model is None else LoadedModel(spec, "base_model", base_model)
    old_models = {
        version: LoadedModel(spec, f"old_bases[{version}]", old_base.model)
        for version, old_base in old_bases.items()
        if old_base.model is not None
    }
    input_specs = [spec] * len(loaded_updates)
    summaries = _summarize_updates(input_specs, settings.importance, loaded_updates, thread_count, is_replay)
    check_distinct(loaded_updates, is_replay)
    if not is_replay:
        check_common_base([item for item in loaded_updates if item.update.base_version not in old_bases])
    inputs = []
    for index, item in enumerate(loaded_updates):
        version = item.update.base_version
        own_base = old_models.get(version) if version in old_bases else base
        if own_base is not None or version not in old_bases:
            check_base(item, own_base, is_replay)
        inputs.append(
            RequestInput(
                kind="carried" if index >= first_carried_index else "current",
                member=f"input-{index}",
                digest=item.update.digest,
                spec_digest=spec.digest,
                base_version=version,
                base_digest=own_base.digest if own_base else None,
                age=old_bases[version].age if version in old_bases else 0,
            )
        )

    def describe_model(version: int, model: LoadedModel) -> ModelReference:
        return ModelReference(version=version, model_digest=model.digest, spec_digest=spec.digest)

    request = MergeRequest(
        algorithm_version=algorithm_version,
        spec_digest=spec.digest,
        settings=settings,
        base=describe_model(max(item.base_version + item.age for item in inputs), base) if base else None,
        old_bases=tuple(describe_model(version, model) for version, model in old_models.items()),
        inputs=tuple(inputs),
    )
    bases = dict(zip(get_models_by_index(request), filter(None, [base, *old_models.values()]), strict=True))
    return _plan_request(request, spec, loaded_updates, summaries, bases)


def _detect_common_importance(updates: Sequence[LoadedUpdate]) -> ImportanceKind:
    """A reduced update without Kronecker factors may fit both kinds, so the first other update decides."""
    kinds = (
        i.update.importance
        for i in updates
        if i.update.importance == "kronecker" or not i.update.omitted_names
    )
    return next(kinds, "diagonal")


def _plan_request(
    request: MergeRequest,
    spec: ModelSpec,
    updates: Sequence[LoadedUpdate],
    summaries: Sequence[InputSummary],
    bases: Mapping[int, LoadedModel],
) -> tuple[MergePlan, LoadedInputReader]:
    plan, order = create_plan(request, spec, summaries, {i: model.tensors for i, model in bases.items()})
    inputs: dict[int, LoadedInput] = {**bases, **dict(enumerate(updates[position] for position in order))}
    return plan, LoadedInputReader(inputs)


def _add_reference_inputs(
    plan: MergePlan, reader: LoadedInputReader, source: ReferenceSource | None
) -> MergePlan:
    if source is None:
        return plan
    reader.add_reference(reference := LoadedReference(plan.spec, source))
    return replace(plan, reference_inputs=reference.description)


def _add_scored_models(
    plan: MergePlan, reader: LoadedInputReader, sources: Sequence[ModelSource]
) -> tuple[MergePlan, LoadedInputReader]:
    if sources and not get_algorithm(plan.algorithm_version).scores_models:
        message = f"The objective of algorithm_version {plan.algorithm_version} cannot score a given model."
        raise InvalidInputError("invalid_argument", message)
    indices = tuple(reader.add_model(load_scored_model(plan.spec, source)) for source in sources)
    return replace(plan, scored_indices=indices), reader


def _run_plan(
    plan: MergePlan, reader: LoadedInputReader, thread_count: int, on_progress: ProgressCallback | None
) -> MergeResult:
    graph = build_task_graph(plan)
    with reader.detect_changes(thread_count):
        results = run_task_graph(graph, reader, thread_count, on_progress)
    return create_merge_result(graph, results)


def _resolve_thread_count(thread_count: int | None) -> int:
    if thread_count is not None and thread_count < 1:
        raise InvalidInputError("invalid_argument", f"thread_count is {thread_count}; expected at least 1.")
    return thread_count or get_core_count()


def _check_algorithm(
    version: int, spec: ModelSpec, has_carried_updates: bool, old_bases: Mapping[int, OldBase]
) -> None:
    algorithm = get_algorithm(version)
    for parameter, is_unsupported in (
        ("carried_updates", has_carried_updates and not algorithm.accepts_carried_inputs),
        ("old_bases", old_bases and not algorithm.accepts_old_bases),
        ("retired_class_names", spec.retired_class_names and not algorithm.retires_classes),
    ):
        if is_unsupported:
            raise InvalidInputError("invalid_argument", f"algorithm_version {version} takes no {parameter}.")
    for base_version, old_base in old_bases.items():
        if old_base.age < 0:
            raise InvalidInputError(
                "invalid_argument", f"old_bases[{base_version}].age is {old_base.age}; expected at least 0."
            )


def _summarize_updates(
    specs: Sequence[ModelSpec],
    importance: ImportanceKind,
    updates: Sequence[LoadedUpdate],
    thread_count: int,
    is_replay: bool,
) -> list[InputSummary]:
    with ThreadPoolExecutor(thread_count, thread_name_prefix="validate") as pool:
        return list(pool.map(partial(_summarize_update, importance, is_replay), specs, updates))


def _summarize_update(
    importance: ImportanceKind, is_replay: bool, spec: ModelSpec, item: LoadedUpdate
) -> InputSummary:
    update = item.update
    try:
        (update.validate_stored if is_replay else update.validate)(spec, importance)
    except InvalidInputError as error:
        raise InvalidInputError(error.code, f"{item.name}: {error.message}") from None
    order_digest = compute_order_digest(spec, DescriptorSummary.from_descriptor(update.describe()))
    return InputSummary(
        update.digest, update.sample_count, frozenset(update.arrays), order_digest=order_digest
    )
