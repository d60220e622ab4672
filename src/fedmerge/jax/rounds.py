"""One round of a JAX member, without a cluster: starting point, loss, optimizer and update."""

from collections.abc import Callable
from copy import deepcopy
from typing import Any

import jax
import numpy as np
import optax
from jax import numpy as jnp

from fedmerge.client import Version
from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.integers import parse_integer
from fedmerge.formats.mean_step import LOGIT_SCALE_KEY, MOMENTUM_KEY, MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array
from fedmerge.formats.update import Update, encode_row_names
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    DRIFT_CORRECTED_KEY,
    SCALES_LOGITS_KEY,
    STEP_COUNT_KEY,
    WEIGHT_PREFIX,
    validate_model_entries,
)
from fedmerge.importance import compute_log_prior
from fedmerge.jax.estimation import ImportanceEstimator, Samples
from fedmerge.jax.tracing import Apply, Tensors
from fedmerge.member import recipe
from fedmerge.member.drift import DriftState, arrange_rows, name_rows
from fedmerge.member.lifecycle import NewerBase
from fedmerge.member.rebasing import list_rebased_tensors, rebase_array
from fedmerge.member.state import RecipeUsage


class Round:
    """``parameters`` and ``buffers`` are the starting point by name. The logits follow the catalog.

    ``label_rows`` has the logit of each of the member's labels, or -1 for a retired class. ``usage`` is that
    of the round's earlier processes, and ``record_usage`` stores each change of it.
    """

    def __init__(
        self,
        apply: Apply,
        spec: ModelSpec,
        importance: ImportanceKind,
        samples: Samples,
        label_rows: Array,
        version: Version,
        base: ModelArrays,
        mean_step: MeanStep | None,
        drift: DriftState,
        usage: RecipeUsage,
        record_usage: Callable[[RecipeUsage], None],
    ) -> None:
        self.version, self.spec, self.label_rows, self._base = version, spec, label_rows, base
        self.parameters = {t.name: np.array(base[t.name]) for t in spec.tensors if t.has_importance}
        self.buffers = {name: np.array(array) for name, array in base.items() if name not in self.parameters}
        self._logit_scale = 1.0
        if mean_step is not None:
            self._logit_scale = float(mean_step.get(LOGIT_SCALE_KEY, 1))
            momentum = float(mean_step.get(MOMENTUM_KEY, recipe.ROUND_MOMENTUM))
            for name, parameter in self.parameters.items():
                if (step := mean_step.read_change(name)) is not None:
                    change = momentum * self._arrange_classes(name, step, mean_step)
                    self.parameters[name] = (parameter + change).astype(parameter.dtype)
        self._start_parameters = {} if mean_step is None else deepcopy(self.parameters)
        age_factor = drift.compute_age_factor(version.number)
        self._corrections = {
            name: age_factor * self._arrange_classes(name, array, drift.corrections)
            for name, array in drift.corrections.items()
            if drift.pending_digest is None
        }
        counts = np.bincount(samples.rows[samples.rows >= 0], minlength=spec.class_count)
        self._sample_count, self._log_prior = (
            int(counts.sum()),
            compute_log_prior(counts, recipe.PRIOR_OFFSET),
        )
        self._estimator = ImportanceEstimator(apply, spec, importance, base, samples)
        self._usage, self._record_usage = usage, record_usage

    def _update_usage(self, **changes: object) -> None:
        if (usage := self._usage.model_copy(update=changes)) != self._usage:
            self._record_usage(usage)
            self._usage = usage

    def _arrange_classes(self, name: str, array: Array, source: MeanStep | ModelArrays) -> Array:
        if self.spec.class_names is None or name not in self.spec.class_tensor_names:
            return array
        return arrange_rows(
            array, source.class_names or self.spec.class_names[: len(array)], self.spec.class_names
        )

    def compute_loss(self, logits: Any, labels: Any) -> Any:
        """Return the recipe's mean loss of ``logits`` [N, classes], for the member's own ``labels`` [N]."""
        self._update_usage(uses_loss=True)
        labels = jnp.asarray(labels, jnp.int32).reshape(len(logits))
        rows = jnp.where(labels < 0, -1, jnp.asarray(self.label_rows)[labels])
        targets = jax.nn.one_hot(rows, self.spec.class_count)  # The row -1 has no target.
        logits = self._logit_scale * logits.astype(jnp.float32) + self._log_prior
        log_probabilities = jax.nn.log_softmax(logits - recipe.select_margin(self.spec) * targets)
        return -(targets * log_probabilities).sum() / jnp.maximum(targets.sum(), 1)

    def wrap_optimizer(self, optimizer: Any, step_count: int) -> Any:
        """Add clipping to an Optax ``optimizer``, and the drift correction over ``step_count`` steps.

        It updates a dictionary with the names of ``parameters``, or with some of them.
        """
        step_count = parse_integer("step_count", step_count, 1, 2**31 - 1)
        self._update_usage(step_count=step_count)

        def create_state(parameters: Tensors) -> Any:
            return jnp.zeros((), jnp.int32), jax.tree.map(lambda _: jnp.zeros((), jnp.int32), parameters)

        def add_correction(updates: Tensors, state: Any, parameters: Any = None) -> tuple[Tensors, Any]:
            """A part waits for the parameter's next update, so a frozen parameter gets none."""
            if not isinstance(updates, dict) or not updates.keys() <= self.parameters.keys():
                message = "The optimizer needs a dictionary with the names of Round.parameters."
                raise InvalidInputError("invalid_argument", message)
            step, part_counts, corrected = jnp.minimum(state[0] + 1, step_count), dict(state[1]), {}
            for name, update in updates.items():
                added_count = jnp.any(update) * (step - part_counts[name])
                part_counts[name] += added_count
                change = added_count / step_count * self._corrections.get(name, 0)
                corrected[name] = (update + change).astype(update.dtype)
            return corrected, (step, part_counts)

        correction = optax.GradientTransformation(create_state, add_correction)
        return optax.chain(optax.clip_by_global_norm(recipe.MAX_GRADIENT_NORM), optimizer, correction)

    def create_update(
        self, trained: Tensors, noise_seed: int, newer: NewerBase | None = None
    ) -> tuple[Update, DriftState]:
        """An untrained or absent tensor keeps the version's value. The change is moved onto ``newer``."""
        spec, base = self.spec, self._base
        tensors = {**base, **{name: np.array(tensor) for name, tensor in trained.items()}}
        for name, start in self._start_parameters.items():
            if np.array_equal(tensors[name], start):  # The merge would count its momentum as a change.
                tensors[name] = base[name]
        for tensor in spec.tensors:  # JAX narrows 64-bit types.
            tensors[tensor.name] = tensors[tensor.tied_to or tensor.name].astype(
                NUMPY_DTYPES[tensor.dtype], copy=False
            )
        validate_model_entries(spec, [describe_array(*item) for item in tensors.items()])
        version, update_base, weights = self.version, base, dict(tensors)
        if newer is not None:
            version, update_base = newer.version, newer.model.arrange_classes(spec.class_names, spec)
            update_base.path = newer.model.path
            for tensor in list_rebased_tensors(spec):
                name = tensor.name
                rebased = rebase_array(tensor, tensors[name], base[name], update_base[name], newer.age)
                weights[name] = rebased.astype(tensors[name].dtype)
        arrays = self._estimator.compute_arrays(
            weights, update_base, np.random.default_rng(version.number), noise_seed
        )
        arrays |= {WEIGHT_PREFIX + name: tensor for name, tensor in weights.items()}
        if spec.class_names is not None:
            arrays[CLASS_NAMES_KEY] = encode_row_names(spec.class_names)
        if self._usage.uses_loss:
            arrays[SCALES_LOGITS_KEY] = np.array(True)
        if self._usage.step_count:
            arrays[DRIFT_CORRECTED_KEY] = np.array(True)
            arrays[STEP_COUNT_KEY] = np.array(self._usage.step_count, np.float32)
        update = Update(arrays, self._sample_count, version).omit_unchanged_tensors(
            spec, str(update_base.path)
        )
        pending = {
            name: np.asarray(
                np.subtract(base[name], tensors[name], dtype=np.float32)
                + recipe.CORRECTION_DECAY * self._corrections.get(name, 0)
            )
            for name in self.parameters.keys() - update.omitted_names
            if self._usage.step_count
        }
        corrections = name_rows(pending, spec.class_names, spec.class_tensor_names)
        return update, DriftState(
            corrections, dict.fromkeys(pending, 0.0), update.digest, update.base_version
        )
