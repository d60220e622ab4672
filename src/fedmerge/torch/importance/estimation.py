"""Accumulating the diagonal Fisher and the Kronecker factors over batches, on the model's device."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import nullcontext

import numpy as np
import torch
from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import FISHER_PREFIX, list_weighted_names
from fedmerge.importance import KroneckerFactors, compute_probe
from fedmerge.importance.factors import MAX_FACTOR_ROW_COUNT
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.importance.classification import validate_targets
from fedmerge.torch.importance.classifier_fisher import sum_squared_gradients
from fedmerge.torch.importance.observation import GradientObserver, ObservedCall
from fedmerge.torch.importance.parameter_uses import (
    ParameterUse,
    SampleLayout,
    add_squared_rows,
    unfold_patches,
)
from fedmerge.torch.importance.verification import verify_closed_forms
from fedmerge.torch.model.gradient_graph import compute_gradients, create_leaves
from fedmerge.torch.model.head import OperandRecorder, measure_head
from fedmerge.torch.model.inference import add_log_prior, compute_logits
from fedmerge.torch.model.operations import CONVOLUTIONS, Call, OperationMode
from fedmerge.torch.model.state import convert_to_numpy

# Elements of per-sample gradients that exist at once: they fit a CPU's cache, or saturate a GPU.
_CPU_CHUNK_ELEMENT_COUNT = 2**20
_GPU_CHUNK_ELEMENT_COUNT = 2**26
# Single-sample passes that only frozen parameters need, such as a backbone's interpolated position table.
_MAX_FROZEN_PASS_COUNT = 64


class ImportanceSums:
    """The sums behind an update's importance arrays. ``sample_count`` samples will be added.

    No work is spent on a layer whose importance the update drops along with ``omitted_names``.
    """

    def __init__(
        self,
        tensors: Mapping[str, Tensor],
        spec: ModelSpec,
        importance: ImportanceKind,
        sample_count: int,
        generator: np.random.Generator,
        omitted_names: Collection[str] = (),
    ) -> None:
        self._generator = generator
        self._rows_per_sample = math.ceil(MAX_FACTOR_ROW_COUNT / sample_count)
        self._added_count = 0
        # Layers of one resolution share a batch's subset, because each copy to a GPU stalls its queue.
        self._row_indices: dict[tuple[torch.Size, torch.device], tuple[Tensor, ...]] = {}
        skipped_names = {
            name
            for layer in spec.layers
            if all(name in omitted_names for name in list_weighted_names(spec, layer))
            for name in layer.tensor_names
        }
        self._parameters = {
            tensor.name: tensors[tensor.name]
            for tensor in spec.tensors
            if tensor.has_importance and tensor.name not in skipped_names
        }
        self._factors: dict[str, KroneckerFactors] = {}
        # Both are keyed by the id of the second argument of a call: a weight, or a BatchNorm's running mean.
        self._input_factors: dict[int, KroneckerFactors] = {}
        self._gradient_factors: dict[int, KroneckerFactors] = {}
        self._factored_names = self._create_factors(tensors, spec) if importance == "kronecker" else set()
        self._fisher = {
            name: torch.zeros(parameter.numel(), dtype=torch.float32, device=parameter.device)
            for name, parameter in self._parameters.items()
            if name not in self._factored_names
        }

    def _create_factors(self, tensors: Mapping[str, Tensor], spec: ModelSpec) -> set[str]:
        """Return the names of the tensors that the factors cover."""
        folded_means = {
            layer.source_layer: layer.running_mean for layer in spec.layers if layer.is_only_consumer
        }
        factored_names: set[str] = set()
        for layer in spec.layers:
            if layer.supports_kronecker and layer.weight in self._parameters:
                weight = tensors[layer.weight]
                factors = self._factors[layer.name] = KroneckerFactors(
                    math.prod(weight.shape[1:]),
                    len(weight),
                    lambda array, device=weight.device: torch.from_numpy(array).to(device),  # type: ignore[misc]
                    convert_to_numpy,
                    is_classifier=layer.name == spec.classifier,
                )
                self._input_factors[id(weight)] = factors
                self._gradient_factors[id(tensors[folded_means.get(layer.name) or layer.weight])] = factors
                factored_names.update(layer.tensor_names)
        return factored_names

    def compute_arrays(self) -> dict[str, Array]:
        """Return the mean Fisher in bfloat16 and the Kronecker factors, under their update keys."""
        arrays = {
            FISHER_PREFIX + name: convert_to_numpy(
                (total / self._added_count).bfloat16().view(self._parameters[name].shape)
            )
            for name, total in self._fisher.items()
        }
        for name, factors in self._factors.items():
            arrays.update(factors.compute_arrays(name))
        return arrays

    def _add_input_rows(self, call: Call, batch_size: int) -> None:
        """``call`` is a linear layer's or a convolution's."""
        features, weight = call.args[0].detach(), call.get_argument(1, "weight")
        if factors := self._input_factors.get(id(weight)):
            features = features if call.name == "linear" else unfold_patches(call, features)
            factors.inputs.add_rows(self._select_rows(features, weight.ndim - 1, batch_size))

    def _add_gradient_rows(self, call: Call, gradient: Tensor, batch_size: int) -> None:
        factors = self._gradient_factors.get(id(call.get_argument(1, "weight")))
        if factors and call.name in ("linear", "batch_norm", *CONVOLUTIONS):
            rows = gradient if call.name == "linear" else gradient.movedim(1, -1)
            factors.output_gradients.add_rows(self._select_rows(rows, 1, batch_size))

    def _select_rows(self, tensor: Tensor, row_ndim: int, batch_size: int) -> Tensor:
        """Return float32 [rows, D]. The last ``row_ndim`` axes of ``tensor`` form one row."""
        shape = tensor.shape[:-row_ndim]
        row_count, row_limit = math.prod(shape), self._rows_per_sample * batch_size
        if row_count > row_limit:
            key = (shape, tensor.device)
            if key not in self._row_indices:
                positions = np.sort(self._generator.choice(row_count, row_limit, replace=False))
                indices = torch.from_numpy(np.stack(np.unravel_index(positions, shape)))
                self._row_indices[key] = indices.to(tensor.device).unbind()
            tensor = tensor[self._row_indices[key]]
        return tensor.reshape(-1, math.prod(tensor.shape[-row_ndim:])).float()


class ImportanceEstimator(ImportanceSums):
    """Estimates the importance of a classifier from one backward pass per batch.

    ``pair`` is any batch of two samples, and ``sample_count`` the number of samples that will be added.
    """

    def __init__(
        self,
        model: nn.Module,
        tensors: Mapping[str, Tensor],
        spec: ModelSpec,
        importance: ImportanceKind,
        pair: Batch,
        sample_count: int,
        log_prior: Array | None,
        generator: np.random.Generator,
        omitted_names: Collection[str] = (),
    ) -> None:
        super().__init__(tensors, spec, importance, sample_count, generator, omitted_names)
        self._model, self._log_prior = model, log_prior
        self._frozen_stride = math.ceil(sample_count / _MAX_FROZEN_PASS_COUNT)
        self._layouts, self._invalid_names = verify_closed_forms(model, self._parameters, pair)
        for name in sorted(self._invalid_names & self._factored_names):
            if tensors[name].ndim > 1:  # The spec requires the factors, so there is no exact alternative.
                raise InvalidInputError(
                    "unsupported_model",
                    f"The gradient of {name!r} differs from the product of its layer's input and output "
                    'gradient, so it has no Kronecker factors. Use a federation with importance="diagonal".',
                )
        self._tensors = tensors
        self._head = measure_head(model, spec, tensors, pair.inputs) if spec.classifier else None
        self._head_names = set(spec.head.tensor_names if spec.head else ()) & self._fisher.keys()

    def add_batch(self, batch: Batch) -> Tensor | None:
        """Add the batch's samples. Return the classifier's features [N, D], if the model has a classifier."""
        self._row_indices.clear()
        observer = GradientObserver(self._parameters)
        recorder = OperandRecorder(self._tensors[self._head.head.weight]) if self._head else None
        with torch.enable_grad(), recorder or nullcontext():
            logits = compute_logits(self._model, batch, observer)
        probe = self._create_probe(logits)
        validate_targets(batch.labels, logits)
        irregular_names = observer.unobserved_names | self._invalid_names
        features = None
        if self._head and recorder and recorder.operand is not None:
            features = self._head.convert_operand(recorder.operand)
            sums = (
                sum_squared_gradients(self._head, self._tensors, features, probe) if self._head_names else {}
            )
            for name in self._head_names:
                self._fisher[name] += sums[name]
        for observed in observer.calls:
            call = observed.call
            for key in observed.uses:
                layout = self._layouts.get(key)
                shape = observed.output_shape
                if layout is None or shape[layout.axis : layout.axis + 1] != (layout.row_count * len(batch),):
                    irregular_names.add(key[0])
            if call.name == "linear" or call.name in CONVOLUTIONS:
                self._add_input_rows(call, len(batch))
        shared_uses: dict[str, list[tuple[ParameterUse, Tensor, SampleLayout]]] = defaultdict(list)

        def receive(observed: ObservedCall, gradient: Tensor) -> None:
            self._add_gradient_rows(observed.call, gradient, len(batch))
            for key, use in observed.uses.items():
                name = key[0]
                if name not in self._fisher or name in irregular_names or name in self._head_names:
                    continue
                if observer.use_counts[name] == 1:
                    use.add_squares(
                        self._fisher[name], gradient, self._layouts[key], self._get_chunk_size(name)
                    )
                else:  # The uses' gradients are summed before squaring. Autograd may reuse the buffer.
                    shared_uses[name].append((use, gradient.clone(), self._layouts[key]))

        observer.backpropagate(logits, probe, receive)
        for name, uses in shared_uses.items():
            chunk_size = self._get_chunk_size(name)
            streams = [use.compute_gradients(gradient, layout, chunk_size) for use, gradient, layout in uses]
            chunks = (torch.stack(parts).sum(dim=0) for parts in zip(*streams, strict=True))
            add_squared_rows(self._fisher[name], chunks)
        if names := sorted((irregular_names & self._fisher.keys()) - self._head_names):
            self._add_single_samples(batch, probe, names)
        self._added_count += len(batch)
        return features

    def _create_probe(self, logits: Tensor) -> Tensor:
        values = add_log_prior(logits, self._log_prior)
        if not np.isfinite(values.max(axis=1)).all():  # A masked class has the logit -inf.
            raise InvalidInputError("non_finite_value", "The model's logits hold NaN or infinity.")
        return torch.from_numpy(compute_probe(values, self._generator)).to(logits)

    def _get_chunk_size(self, name: str) -> int:
        total = self._fisher[name]
        return max(
            1, (_CPU_CHUNK_ELEMENT_COUNT if total.is_cpu else _GPU_CHUNK_ELEMENT_COUNT) // max(len(total), 1)
        )

    def _add_single_samples(self, batch: Batch, probe: Tensor, names: list[str]) -> None:
        """Use one autograd pass per sample for the parameters ``names``, which have no closed form."""
        leaves = create_leaves({name: self._parameters[name] for name in names})
        is_frozen = not any(self._parameters[name].requires_grad for name in names)
        stride = self._frozen_stride if is_frozen else 1
        for row in range(-self._added_count % stride, len(batch), stride):
            with torch.enable_grad():
                logits = compute_logits(self._model, batch.select_rows([row]), OperationMode(), leaves)
            gradients = compute_gradients(logits, list(leaves.values()), probe[[row]])
            for name, gradient in zip(names, gradients, strict=True):
                if gradient is not None:
                    self._fisher[name] += stride * gradient.to_dense().flatten().float().square()
