"""Creating a member's update from its trained model and its data."""

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from functools import partial
from itertools import chain
from typing import Any, get_args

import numpy as np
import torch
from numpy.typing import ArrayLike
from torch import Tensor, nn

from fedmerge.client.noise_seed import read_noise_seed
from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.file_maps import find_mapped_path
from fedmerge.formats.integers import parse_sample_count
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.omission import omit_tensors
from fedmerge.formats.reference_file import ReferenceSource
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array
from fedmerge.formats.update import Update, encode_row_names
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    WEIGHT_PREFIX,
    require_class_names,
    validate_model_entries,
)
from fedmerge.formats.values import validate_values
from fedmerge.importance import (
    IMPORTANCE_SAMPLE_COUNT,
    compute_log_prior,
)
from fedmerge.importance.probe import holds_frequencies, validate_class_counts
from fedmerge.system import get_memory_limit
from fedmerge.torch.data.batches import (
    LOSS_FUNCTION_HINT,
    Batch,
    BatchUnpacker,
    LabeledBatches,
    SelectedSamples,
    merge_batches,
    read_item_labels,
    sample_loader,
    share_statistics,
    uses_batch_statistics,
)
from fedmerge.torch.data.class_mapping import ClassNames, predict_samples, resolve_mapping
from fedmerge.torch.data.input_scale import InputScale
from fedmerge.torch.data.samplers import can_rebuild_loader, is_indexed_loader
from fedmerge.torch.data.stratification import create_stratified_loader, select_class_samples
from fedmerge.torch.data.streams import limit_stream
from fedmerge.torch.importance.classification import refuse_embedding_output
from fedmerge.torch.importance.classifier_features import FeatureCollector
from fedmerge.torch.importance.estimation import ImportanceEstimator
from fedmerge.torch.importance.loss_estimation import estimate_loss_importance
from fedmerge.torch.importance.reference_features import compute_reference_arrays
from fedmerge.torch.importance.screening import SampleScreen
from fedmerge.torch.model.classifier_rows import get_recorded_classes
from fedmerge.torch.model.inference import convert_class_counts
from fedmerge.torch.model.input_hook import list_tensors
from fedmerge.torch.model.losses import (
    LossFunction,
    count_batch_samples,
    refuse_classifier_options,
    sample_batches,
    split_batches,
)
from fedmerge.torch.model.memory import BatchSizeLimit
from fedmerge.torch.model.state import (
    ModelSource,
    get_first_parameter,
    get_state_tensors,
    isolate_with_weights,
    read_model_arrays,
    read_model_source,
)
from fedmerge.torch.spec.heads import add_head
from fedmerge.torch.spec.layers import describe_layers
from fedmerge.torch.spec.tracing import Trace, trace_model
from fedmerge.torch.update_base import NumberedVersion, find_base_digest, select_omitted_names

# A batch holds at most this many activations, unless the member trains with larger batches anyway.
_BATCH_ELEMENT_COUNT = 2**24
_MAX_BATCH_SIZE = 512
_MAX_INHERITED_BATCH_SIZE = 32
_MAX_REUSED_BYTES = 31 * 2**20  # From 32 MiB on, glibc maps new pages for each allocation.
_MIN_INFERENCE_BATCH_SIZE = 4


def create_update(
    model: nn.Module,
    loader: Iterable[Any],
    *,
    base_version: NumberedVersion | int | None = None,
    base_model: ModelSource | None = None,
    importance: ImportanceKind = DEFAULT_IMPORTANCE,
    class_counts: ArrayLike | Tensor | None = None,
    sample_count: int | None = None,
    unpack_batch: BatchUnpacker | None = None,
    importance_sample_count: int = IMPORTANCE_SAMPLE_COUNT,
    class_names: ClassNames | None = None,
    spec: ModelSpec | None = None,
    sample_labels: ArrayLike | Tensor | None = None,
    noise_seed: int | None = None,
    loss_function: LossFunction | None = None,
    reference_inputs: ReferenceSource | None = None,
) -> Update:
    """Copy the model's tensors and estimate their importance. The model is left unchanged.

    The update omits the tensors that are bit-identical in a published ``base_model``, and their importance.

    Args:
        model: A classifier. It returns logits [samples, classes], or an object with ``logits``.
        loader: A re-iterable of ``(inputs, labels)`` or of dictionaries, over the member's training data.
        base_version: The version that training started from, or its number.
        base_model: That version's model, as a path or as NumPy arrays by name. ``base_version`` needs it.
        importance: The federation's importance kind.
        class_counts: Samples or frequency per class. Pass it if training added the log prior to the logits.
        sample_count: The member's weight in the merge; by default the sum of ``class_counts``, or else the
            number of distinct labelled samples in ``loader``.
        unpack_batch: Returns ``(inputs, labels)`` for a batch of any other format.
        importance_sample_count: How many samples, drawn from the whole loader, the estimate uses at most.
        class_names: The class of each of the loader's labels, or the result of ``map_classes``. A federation
            with a catalog requires it. ``class_counts`` is indexed by label too.
        spec: The federation's current spec, for its catalog; by default that of ``base_model`` is used.
        sample_labels: The label of each index of ``loader.dataset``, if it has no ``targets`` or ``labels``.
            Without them, finding samples of every class may read the whole data set.
        noise_seed: A secret integer that stays the same in every round; see ``ClassStatistics``. By default
            it comes from the state directory that holds the file of ``base_model``, if any.
        loss_function: For any model but a single-label classifier. ``loss_function(model, batch)`` returns
            the mean training loss of one item of ``loader``, which may then have any format.
        reference_inputs: The result of ``Client.download_reference_inputs``. With ``spec`` and
            ``base_model``, a large model's update holds its features on those, or else on synthetic inputs.
    """
    if importance not in get_args(ImportanceKind):
        raise InvalidInputError(
            "wrong_importance", f"importance is {importance!r}; expected one of {get_args(ImportanceKind)}."
        )
    if importance_sample_count < 1:
        raise InvalidInputError(
            "invalid_sample_count",
            f"importance_sample_count is {importance_sample_count}; expected at least 1.",
        )
    if loss_function is not None:
        refuse_classifier_options(
            class_counts=class_counts, class_names=class_names, unpack_batch=unpack_batch
        )
    counts = None if class_counts is None else validate_class_counts(convert_class_counts(class_counts))
    version_number: Any = getattr(base_version, "number", base_version)
    sample_count = None if sample_count is None else parse_sample_count(sample_count)
    Update({}, 1, version_number)  # Fails before the long work.
    # The number 0 also stands for independent starts, but a Version always has a model.
    if base_model is None and (version_number or hasattr(base_version, "number")):
        raise InvalidInputError(
            "missing_base_model",
            f"base_version is {version_number}, but base_model is None; "
            "pass base_model=client.download_model(base_version).",
        )

    if spec is not None and class_names is None:
        require_class_names(spec, ())
    published = None if base_model is None else read_model_source(base_model)
    if noise_seed is None and published is not None:
        path = published.path or find_mapped_path(published)
        noise_seed = read_noise_seed(path, getattr(base_version, "state_directory", None))

    if isinstance(class_names, Iterator):
        class_names = list(class_names)  # Each attempt reads them.
    size_limit = BatchSizeLimit()
    builder = _UpdateBuilder(
        model=model,
        loader=loader,
        base_version=base_version,
        base_model=base_model,
        published=published,
        importance=importance,
        class_counts=counts,
        sample_count=sample_count,
        unpack_batch=unpack_batch,
        importance_sample_count=importance_sample_count,
        class_names=class_names,
        spec=spec,
        sample_labels=sample_labels,
        noise_seed=noise_seed,
        loss_function=loss_function,
        reference_inputs=reference_inputs,
        size_limit=size_limit,
        screen=SampleScreen(size_limit),
    )
    unit = "samples" if loss_function is None else "batches"
    return size_limit.run_attempts(partial(builder.screen.run_attempts, builder.build_update, unit))


@dataclass(frozen=True)
class _UpdateBuilder:
    """The validated arguments of ``create_update``. After a failure, ``build_update`` can be called again."""

    model: nn.Module
    loader: Iterable[Any]
    base_version: NumberedVersion | int | None
    base_model: ModelSource | None
    published: ModelArrays | None
    importance: ImportanceKind
    class_counts: Array | None
    sample_count: int | None
    unpack_batch: BatchUnpacker | None
    importance_sample_count: int
    class_names: ClassNames | None
    spec: ModelSpec | None
    sample_labels: ArrayLike | Tensor | None
    noise_seed: int | None
    loss_function: LossFunction | None
    reference_inputs: ReferenceSource | None
    size_limit: BatchSizeLimit
    screen: SampleScreen

    @property
    def _version_number(self) -> Any:
        return getattr(self.base_version, "number", self.base_version)

    def build_update(self) -> Update:
        generator = np.random.default_rng(self._version_number or 0)  # Each round draws other samples.
        # A forward pass may change tensors, so they are copied before the first one.
        with isolate_with_weights(self.model, self.loader) as (root, weights):
            if self.loss_function is None:
                return self._build_classifier_update(root, weights, generator)
            return self._build_loss_update(root, weights, generator, self.loss_function)

    def _build_loss_update(
        self,
        root: nn.Module,
        weights: Mapping[str, Array],
        generator: np.random.Generator,
        loss_function: LossFunction,
    ) -> Update:
        base_version, base_model, spec = self.base_version, self.base_model, self.spec
        tensors = get_state_tensors(root)
        arrays = {WEIGHT_PREFIX + name: weight for name, weight in weights.items()}
        if spec is not None:
            validate_model_entries(spec, [describe_array(*item) for item in weights.items()])
        base_arrays = None if base_model is None else read_model_arrays(base_model, tensors)
        loader = limit_stream(
            self.loader, lambda item: np.zeros(count_batch_samples(item)), self.sample_count
        )
        sample = sample_batches(loader, self.importance_sample_count, generator)
        batches = split_batches(sample.batches, self.size_limit)
        sample = sample._replace(batches=self.screen.select_batches(root, loss_function, batches))
        base_digest = find_base_digest(base_version, base_model, base_arrays, arrays, None)
        select_names = partial(select_omitted_names, base_version, base_model, base_digest, weights)
        layout, omitted_names, importance_arrays = estimate_loss_importance(
            root, tensors, loss_function, sample, self.importance, spec, generator, select_names
        )
        _validate_arrays(layout, arrays | importance_arrays)
        arrays = omit_tensors(layout, arrays | importance_arrays, omitted_names)
        return Update(arrays, self.sample_count or sample.total_count, self._version_number, base_digest)

    def _build_classifier_update(
        self, root: nn.Module, weights: Mapping[str, Array], generator: np.random.Generator
    ) -> Update:
        base_version, base_model, spec = self.base_version, self.base_model, self.spec
        counts, sample_count, unpack_batch = self.class_counts, self.sample_count, self.unpack_batch
        tensors = get_state_tensors(root)
        arrays = {WEIGHT_PREFIX + name: weight for name, weight in weights.items()}
        # Only a sum above 100 is certain to count samples, and not to add up frequencies or percentages.
        known_count = sample_count or (
            round(counts.sum()) if counts is not None and counts.sum() > 101 else None
        )
        read_labels = partial(read_item_labels, root, unpack_batch)
        loader = limit_stream(self.loader, read_labels, known_count, counts, 2 * self.importance_sample_count)
        sample = sample_loader(root, loader, unpack_batch, self.importance_sample_count, generator)
        if counts is not None:
            if holds_frequencies(counts, sample_count or sample.total_count):
                counts = counts * ((sample_count or sample.total_count) / float(counts.sum()))
            elif sample_count is None:
                sample_count = round(float(counts.sum()))
        uniform_batches = self.screen.select_samples(root, sample.batches)
        first_batch = next(uniform_batches, None)
        if first_batch is None:
            raise InvalidInputError("invalid_loader", "loader yielded no samples when it was read again.")
        pair = first_batch.select_rows([0, len(first_batch) - 1])
        try:
            trace = trace_model(root, tensors, pair.inputs)
        except TypeError as error:  # For example, forward also takes the labels.
            error.add_note(LOSS_FUNCTION_HINT)
            raise
        refuse_embedding_output(trace)
        layout = describe_layers(root, tensors, trace)
        _validate_arrays(layout, arrays)
        if spec is None or spec.classifier is not None:
            layout = add_head(layout, root, tensors, trace, pair.inputs)
        row_names, mapping = get_recorded_classes(root)[0], None
        if self.class_names is not None:
            read_samples = partial(predict_samples, root, loader, unpack_batch)
            mapping = resolve_mapping(
                root, layout.class_tensor_names, self.class_names, spec, self.published, read_samples
            )
            row_names = mapping.row_names
            counts = None if counts is None else mapping.map_class_counts(counts)
            arrays[CLASS_NAMES_KEY] = encode_row_names(row_names)
        log_prior = None if counts is None else compute_log_prior(counts)
        base_arrays = None if base_model is None else read_model_arrays(base_model, tensors, row_names, spec)
        base_digest = find_base_digest(base_version, base_model, base_arrays, arrays, row_names)
        omitted_names = select_omitted_names(base_version, base_model, base_digest, weights, layout)

        estimator = ImportanceEstimator(
            root,
            tensors,
            layout,
            self.importance,
            pair,
            sample.selected_count,
            log_prior,
            generator,
            omitted_names,
        )
        collector = None
        if layout.classifier is not None:
            collector = FeatureCollector(root, tensors, layout, pair, base_arrays, log_prior, omitted_names)
        batch_size = _choose_batch_size(trace, sample.loader_batch_size, get_first_parameter(root).device)
        batch_size = self.size_limit.limit_size(batch_size)
        inference_size = _choose_inference_batch_size(root, trace, batch_size)

        def prepare_batches(batches: Iterable[Batch]) -> Iterable[Batch]:
            return batches if mapping is None else mapping.map_batches(batches)

        largest_batch = pair
        input_scale = InputScale()
        for batch in merge_batches(prepare_batches(chain([first_batch], uniform_batches)), batch_size):
            largest_batch = max(largest_batch, batch, key=len)
            input_scale.add_batch(list_tensors(batch.inputs))
            features = estimator.add_batch(batch)
            if collector is not None and features is not None:
                collector.add_uniform_batch(batch, features)
        sample_count = sample.total_count if sample_count is None else sample_count
        importance_arrays = estimator.compute_arrays() | input_scale.compute_arrays()
        if collector is not None:
            missing_counts = collector.finish_uniform_sample(counts)
            stratified: Iterable[Batch] = ()
            fraction = sample.selected_count / sample.total_count
            if (fraction < 1 or isinstance(loader, SelectedSamples)) and missing_counts.any():
                items = create_stratified_loader(
                    loader, self.sample_labels, fraction, generator, shuffle=uses_batch_statistics(root)
                )
                candidates = prepare_batches(LabeledBatches(root, items, unpack_batch, is_subset=True))
                selected = self.screen.select_samples(root, select_class_samples(candidates, missing_counts))
                stratified = share_statistics(root, merge_batches(selected, inference_size), largest_batch)
            # Samples that are not read by index can be augmented copies of one image.
            distinct_counts = None if is_indexed_loader(loader) and can_rebuild_loader(loader) else counts
            importance_arrays |= collector.compute_arrays(
                stratified, sample_count, self.noise_seed, distinct_counts
            )
        _validate_arrays(layout, importance_arrays)
        arrays = omit_tensors(layout, arrays | importance_arrays, omitted_names)
        if collector is not None and spec is not None:
            arrays |= compute_reference_arrays(
                spec, self.reference_inputs, arrays, collector, pair, inference_size
            )
        return Update(arrays, sample_count, self._version_number, base_digest)


def _validate_arrays(spec: ModelSpec, arrays: Mapping[str, Array]) -> None:
    for key, array in arrays.items():
        validate_values(spec, key, array)


def _choose_batch_size(pair_trace: Trace, loader_batch_size: int, device: torch.device) -> int:
    outputs = [output for operation in pair_trace.operations for output in operation.outputs]
    element_count = max(1, sum(math.prod(output.shape) for output in outputs) // 2)
    inherited_size = min(loader_batch_size, _MAX_INHERITED_BATCH_SIZE)
    element_limit = _BATCH_ELEMENT_COUNT
    if device.type == "cuda":  # Calls cost more than arithmetic there: use a quarter of the free memory.
        element_limit = torch.cuda.mem_get_info(device)[0] // 4 // torch.float32.itemsize
    else:  # The kernel kills a process that exceeds its memory, so the batch could not be repeated.
        memory_size = get_memory_limit() // 4 // torch.float32.itemsize // element_count
        inherited_size = max(1, min(inherited_size, memory_size))
    return min(max(element_limit // element_count, inherited_size), _MAX_BATCH_SIZE)


def _choose_inference_batch_size(model: nn.Module, pair_trace: Trace, batch_size: int) -> int:
    """Return at most ``batch_size``, so that a CPU's passes without gradients reuse their memory."""
    if get_first_parameter(model).device.type != "cpu" or uses_batch_statistics(model):
        return batch_size
    shapes = (output.shape for operation in pair_trace.operations for output in operation.outputs)
    sample_bytes = max(map(math.prod, shapes), default=0) * torch.float32.itemsize // 2
    size = _MAX_REUSED_BYTES // max(sample_bytes, 1)
    return size if _MIN_INFERENCE_BATCH_SIZE <= size < batch_size else batch_size
