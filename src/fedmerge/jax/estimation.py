"""Estimates the importance and the class statistics of a JAX classifier."""

import math
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, Protocol

import jax
import numpy as np
from jax import numpy as jnp

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import CLASS_COUNTS_KEY, FISHER_PREFIX
from fedmerge.importance import (
    IMPORTANCE_SAMPLE_COUNT,
    ClassStatistics,
    KroneckerFactors,
    OverconfidenceCurve,
    compute_accuracy_gain,
    compute_log_prior,
    compute_probe,
    select_sample_indices,
)
from fedmerge.importance.factors import MAX_FACTOR_ROW_COUNT
from fedmerge.importance.input_scale import InputStatistics
from fedmerge.jax.tracing import Apply, Tensors, TracedModel

_MAX_BATCH_SIZE = 32
_MAX_GRADIENT_ELEMENT_COUNT = 2**26  # Of the per-sample gradients of one batch.
_ROWS_PER_SAMPLE = MAX_FACTOR_ROW_COUNT // IMPORTANCE_SAMPLE_COUNT


class IndexedInputs(Protocol):
    """An array, a memory map, or any object that loads the inputs of an ascending array of indices."""

    def __getitem__(self, indices: Array, /) -> Any: ...


@dataclass(frozen=True)
class Samples:
    """``rows`` [N] has the classifier's row for each input. A sample with a negative row is ignored."""

    inputs: IndexedInputs
    rows: Array

    def read_batches(
        self, indices: Array, batch_size: int = _MAX_BATCH_SIZE
    ) -> Iterator[tuple[Array, Array]]:
        for start in range(0, len(indices), batch_size):
            selected = indices[start : start + batch_size]
            yield np.asarray(self.inputs[selected]), self.rows[selected]

    def select_class_samples(self, counts: Array, generator: np.random.Generator) -> Array:
        """Return the ascending indices of up to ``counts[row]`` random samples of each row."""
        shuffled = generator.permutation(np.flatnonzero(self.rows >= 0))
        indices = shuffled[np.argsort(self.rows[shuffled], kind="stable")]
        rows = self.rows[indices]
        return np.sort(indices[np.arange(len(rows)) - np.searchsorted(rows, rows) < counts[rows]])


class ImportanceEstimator:
    """Raises at its creation, and so before any training, if ``apply`` does not fit ``spec``."""

    def __init__(
        self, apply: Apply, spec: ModelSpec, importance: ImportanceKind, tensors: Tensors, samples: Samples
    ) -> None:
        if spec.classifier is None or spec.head is not None:
            raise InvalidInputError(
                "unsupported_model", "fedmerge.jax needs a spec with a linear classifier."
            )
        self._spec, self._samples = spec, samples
        layers = [layer for layer in spec.layers if layer.supports_kronecker and importance == "kronecker"]
        self._layers = {str(layer.weight): layer for layer in layers}
        factored_names = {name for layer in layers for name in layer.tensor_names}
        self._diagonal_names = [
            t.name for t in spec.tensors if t.has_importance and t.name not in factored_names
        ]
        aliases = {tensor.name: tensor.tied_to for tensor in spec.tensors if tensor.tied_to}
        self._indices = np.flatnonzero(samples.rows >= 0)
        weight_names = {*self._layers, spec.classifier_head.weight}
        self._model = TracedModel(
            lambda values, inputs: apply(
                {**values, **{a: values[name] for a, name in aliases.items()}}, inputs
            ),
            tensors,
            next(samples.read_batches(self._indices, 1))[0][0],
            weight_names,
        )
        used_names = [use.name for use in self._model.uses]
        for name in sorted(weight_names.difference(used_names)):
            raise InvalidInputError(
                "unsupported_model",
                f"apply does not use {name!r} in a product or a convolution with its first axis as the "
                "outputs. It may transpose, reshape and cast it, but not slice, scale or scan over it.",
            )
        self._classifier_index = used_names.index(spec.classifier_head.weight)
        self._compute_features = jax.jit(jax.vmap(self._compute_sample_features, (None, 0)))
        self._compute_gradients = jax.jit(self._compute_batch_gradients)
        self._check_logits(tensors)

    def _check_logits(self, tensors: Tensors) -> None:
        """After a softmax or a scale, the class statistics would describe another model."""
        head = self._spec.classifier_head
        features, logits = self._evaluate_model(
            tensors, next(self._samples.read_batches(self._indices, 2))[0]
        )
        expected = features @ np.asarray(tensors[head.weight], np.float32).T
        expected += np.asarray(tensors[head.bias], np.float32) if head.bias else 0
        if logits.shape != expected.shape or np.abs(logits - expected).max() > 0.05 * np.abs(expected).max():
            raise InvalidInputError(
                "unsupported_output",
                f"apply must return the output of layer {self._spec.classifier!r}, without a softmax.",
            )

    def _compute_sample_features(self, tensors: Tensors, sample: Any) -> tuple[Any, Any]:
        logits, operands = self._model.compute_logits(tensors, sample)
        index = self._classifier_index
        return self._model.uses[index].arrange_inputs(operands[index], slice(None)).mean(axis=0), logits

    def _evaluate_model(self, tensors: Tensors, inputs: Array) -> tuple[Array, Array]:
        """Return the float32 features [N, D] and logits [N, C]."""
        features, logits = self._compute_features(dict(tensors), inputs)
        return np.asarray(features), np.asarray(logits, np.float32)

    def measure_accuracy(self, tensors: Tensors) -> float:
        """Return the mean top-1 accuracy of the samples' classes."""
        tensors, batches = jax.device_put(dict(tensors)), self._samples.read_batches(self._indices)
        hits = [self._evaluate_model(tensors, inputs)[1].argmax(axis=1) == rows for inputs, rows in batches]
        _, classes, counts = np.unique(
            self._samples.rows[self._indices], return_inverse=True, return_counts=True
        )
        return float(np.mean(np.bincount(classes, np.concatenate(hits)) / counts))

    def _compute_batch_gradients(self, tensors: Tensors, inputs: Any, probes: Any, rows: list[Any]) -> Any:
        """Return the summed squared gradients, and each use's inputs and output gradients at ``rows``."""
        uses = self._model.uses

        def backpropagate_probe(sample: Any, probe: Any) -> Any:
            def compute_logits(parameters: Tensors, offsets: list[Any]) -> Any:
                return self._model.compute_logits({**tensors, **parameters}, sample, offsets)

            offsets = [jnp.zeros(use.output_type.shape, use.output_type.dtype) for use in uses]
            parameters = {name: tensors[name] for name in self._diagonal_names}
            logits, pull_back, operands = jax.vjp(compute_logits, parameters, offsets, has_aux=True)
            gradients, output_gradients = pull_back(probe.astype(logits.dtype))
            return gradients, [
                (use.arrange_inputs(operand, selected), use.arrange_outputs(gradient, selected))
                for use, operand, gradient, selected in zip(
                    uses, operands, output_gradients, rows, strict=True
                )
            ]

        gradients, pairs = jax.vmap(backpropagate_probe)(inputs, probes)
        return {name: (g.astype(jnp.float32) ** 2).sum(axis=0) for name, g in gradients.items()}, pairs

    def _compute_output_scales(self, tensors: Tensors) -> dict[str, Array]:
        """Return, by layer, the factors from its output's gradient to that of a BatchNorm folded into it."""
        scales = {}
        for layer in self._spec.layers:
            if layer.is_only_consumer and layer.source_layer and layer.running_var:
                gain = np.asarray(tensors[layer.weight], np.float32) if layer.weight else np.float32(1)
                deviation = np.sqrt(np.asarray(tensors[layer.running_var], np.float32) + layer.epsilon)
                scales[layer.source_layer] = np.divide(deviation, gain, out=0 * deviation, where=gain != 0)
        return scales

    def compute_arrays(
        self, tensors: Tensors, base: Tensors | None, generator: np.random.Generator, noise_seed: int
    ) -> dict[str, Array]:
        """Return an update's arrays other than its weights. ``base`` has the rows of ``tensors``."""
        spec, samples, uses = self._spec, self._samples, self._model.uses
        scales, model_bytes = self._compute_output_scales(tensors), sum(t.nbytes for t in tensors.values())
        tensors, base = jax.device_put((dict(tensors), base and dict(base)))
        log_prior = compute_log_prior(np.bincount(samples.rows[self._indices], minlength=spec.class_count))
        indices = self._indices[select_sample_indices(len(self._indices), IMPORTANCE_SAMPLE_COUNT, generator)]
        factors = {
            name: KroneckerFactors(
                math.prod(tensors[name].shape[1:]),
                len(tensors[name]),
                is_classifier=layer.name == spec.classifier,
            )
            for name, layer in self._layers.items()
        }
        fisher = {name: jnp.zeros(tensors[name].shape) for name in self._diagonal_names}
        gradient_size = sum(item.size for item in fisher.values()) + 1
        batch_size = max(1, min(_MAX_BATCH_SIZE, _MAX_GRADIENT_ELEMENT_COUNT // gradient_size))
        curve, input_statistics, columns = OverconfidenceCurve(spec.class_count), InputStatistics(), []
        for inputs, labels in samples.read_batches(indices, batch_size):
            features, logits = self._evaluate_model(tensors, inputs)
            if not np.isfinite(logits).all():
                raise InvalidInputError("non_finite_value", "The model's logits hold NaN or infinity.")
            rows = [select_sample_indices(use.row_count, _ROWS_PER_SAMPLE, generator) for use in uses]
            squares, pairs = self._compute_gradients(
                tensors, inputs, compute_probe(logits + log_prior, generator), rows
            )
            fisher = {name: total + squares[name] for name, total in fisher.items()}
            for use, pair in zip(uses, pairs, strict=True):
                if use.name in factors:
                    operands, gradients = (np.asarray(item).reshape(-1, item.shape[-1]) for item in pair)
                    factors[use.name].inputs.add_rows(operands)
                    factors[use.name].output_gradients.add_rows(
                        gradients * scales.get(self._layers[use.name].name, 1)
                    )
            input_statistics.add_array(inputs)
            columns.append([labels, features])
            if base:
                base_features, base_logits = self._evaluate_model(base, inputs)
                curve.add_samples(base_logits, labels)
                columns[-1] += [
                    base_features,
                    (logits + log_prior).argmax(axis=1),
                    base_logits.argmax(axis=1),
                ]

        arrays = input_statistics.compute_arrays()
        for name, total in fisher.items():
            arrays[FISHER_PREFIX + name] = (np.asarray(total) / len(indices)).astype(NUMPY_DTYPES["BF16"])
        for name, layer in self._layers.items():
            arrays |= factors[name].compute_arrays(layer.name)
        labels, features, *base_columns = map(np.concatenate, zip(*columns, strict=True))
        statistics = ClassStatistics(features, labels, spec.class_count, *base_columns[:1])
        if len(indices) < len(self._indices):
            self._add_class_samples(statistics, curve, tensors, base, generator)
        if base:
            arrays |= compute_accuracy_gain(base_columns[1], base_columns[2], labels) | curve.compute_arrays()
        if class_arrays := statistics.compute_arrays(noise_seed, model_bytes):
            arrays |= class_arrays | {CLASS_COUNTS_KEY: statistics.estimate_class_counts(len(self._indices))}
        return arrays

    def _add_class_samples(
        self,
        statistics: ClassStatistics,
        curve: OverconfidenceCurve,
        tensors: Tensors,
        base: Tensors | None,
        generator: np.random.Generator,
    ) -> None:
        indices = self._samples.select_class_samples(statistics.count_missing_samples(), generator)
        for inputs, labels in self._samples.read_batches(indices):
            base_features = None
            if base:
                base_features, base_logits = self._evaluate_model(base, inputs)
                rows = curve.select_missing_samples(labels)
                curve.add_samples(base_logits[rows], labels[rows])
            statistics.add_samples(self._evaluate_model(tensors, inputs)[0], labels, base_features)
