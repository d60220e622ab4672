"""One member's side of a round, without a cluster: starting point, optimizer hooks, loss and update."""

from collections.abc import Callable, Iterable, Sequence
from contextlib import ExitStack
from dataclasses import dataclass, field, replace
from functools import partial
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames, match_class_names, parse_class_names
from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import LOGIT_SCALE_KEY, MOMENTUM_KEY, MeanStep
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, ImportanceKind, is_extrapolating_merge
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import (
    DRIFT_CORRECTED_KEY,
    LEARNING_RATE_KEY,
    SCALES_LOGITS_KEY,
    STEP_COUNT_KEY,
    can_fit_classifier,
    require_class_names,
)
from fedmerge.member.drift import DriftState, arrange_rows, name_rows
from fedmerge.torch.data.class_mapping import ClassMapping, parse_label_names
from fedmerge.torch.member.label_hook import LabelHook, add_label_hook, remove_label_hook
from fedmerge.torch.member.label_logits import remove_logit_hooks
from fedmerge.torch.member.margin_warmup import measure_untrained_margin
from fedmerge.torch.member.optimizer_hooks import CorrectionSchedule, StepHooks
from fedmerge.torch.member.own_weights import LabelOrderTest, read_own_weights
from fedmerge.torch.member.rebasing import rebase_model
from fedmerge.torch.member.running_statistics import recompute_statistics, repair_statistics
from fedmerge.torch.member.spec_dtypes import use_spec_dtypes
from fedmerge.torch.member.untrained_parameters import compute_checksums, reset_untrained_parameters
from fedmerge.torch.model.classifier_rows import arrange_classifier_rows
from fedmerge.torch.model.inference import expand_logits, extract_logits
from fedmerge.torch.model.losses import LossFunction
from fedmerge.torch.model.modes import use_training_mode
from fedmerge.torch.model.state import (
    ModelSource,
    convert_to_tensor,
    get_state_tensors,
    load_model,
    read_model_arrays,
    read_model_source,
    unwrap_model,
)
from fedmerge.torch.recipe import Recipe, compute_log_prior, compute_loss, extrapolate_model, select_margin
from fedmerge.torch.update_base import NumberedVersion, quantize_update
from fedmerge.torch.updates import create_update

_ABSENT_LOG_PRIOR = -1e4
"""Excludes a class from the softmax. With -inf, the loss of an ignored label could be NaN."""


@dataclass(frozen=True)
class StartingPoint:
    """The version that a round starts from. Without ``model``, the member keeps its own initial weights.

    ``previous_model`` is the model that the version was merged from. With diagonal importance, it replaces
    a missing ``mean_step``.
    """

    spec: ModelSpec
    version: NumberedVersion | int | None = None
    model: ModelSource | None = None
    mean_step: MeanStep | None = None
    previous_model: ModelSource | None = None


@dataclass(frozen=True)
class NewerVersion:
    """A version that ``age`` merges separate from the one that the round started from."""

    version: NumberedVersion | int
    model: ModelSource
    age: int


@dataclass
class _Round:
    """``mapping`` has the model's row order. ``corrections`` and the update always have the catalog's."""

    start: StartingPoint
    mapping: ClassMapping | None
    corrections: dict[str, Array]
    schedule: CorrectionSchedule
    freezes_absent_rows: bool
    follows_unfrozen_round: bool
    cancelled_margin: float | None = 0.0
    """None until the round's first batch has measured it."""
    class_counts: Array | None = None
    log_prior: Tensor | None = None
    label_hook: LabelHook | None = None
    start_checksums: dict[str, int] = field(default_factory=dict)
    """Of the parameters that can hold the round momentum, before the training."""


def _find_present_classes(logits: Tensor, targets: Tensor, row_counts: Array) -> Tensor:
    """Return a mask of the classes that have samples in ``row_counts`` or ``targets``."""
    if targets.shape == logits.shape:
        is_target = (targets > 0).any(dim=0)
    else:
        if targets.is_floating_point():  # A soft binary label is a target of both classes.
            targets = torch.cat([targets, targets.ceil()])
        is_target = torch.isin(torch.arange(logits.shape[1], device=logits.device), targets.long())
    has_samples = torch.as_tensor(row_counts > 0, device=logits.device)
    return has_samples | is_target


class RoundTrainer:
    """``count_labels`` returns the number of samples of each label, up to at least the largest that occurs.

    The caller keeps ``state`` between rounds, and completes it with ``DriftState.add_mean_step``. With
    ``loss_function``, labels are not counted, and gradients are not clipped, since their scale is unknown.
    Nor is drift corrected, which lowered the scores of such tasks; see journal/design/loss-functions.md.
    """

    def __init__(
        self,
        model: nn.Module,
        loader: Iterable[Any],
        count_labels: Callable[[], Array],
        class_names: Iterable[str] | None = None,
        recipe: Recipe | None = None,
        loss_function: LossFunction | None = None,
    ) -> None:
        self.loss_function = loss_function
        self.model, self.loader, self.recipe = model, loader, recipe or Recipe()
        self.class_names = None if class_names is None else parse_class_names(class_names)
        self.state = DriftState()
        self._count_labels = count_labels
        self._round: _Round | None = None
        self.hooks = StepHooks(model, self.recipe.max_gradient_norm if loss_function is None else None)

    @property
    def is_in_round(self) -> bool:
        return self._round is not None

    def copy_without_round(self) -> "RoundTrainer":
        """Return a trainer of the same model, whose ``load_model`` does not end this one's round."""
        return RoundTrainer(
            self.model, self.loader, self._count_labels, self.class_names, self.recipe, self.loss_function
        )

    def check_class_names(self, spec: ModelSpec) -> None:
        if self.class_names is None:
            require_class_names(spec, ())
        else:
            parse_label_names(self.class_names, spec)

    def load_model(self, spec: ModelSpec, source: ModelSource | None) -> ClassMapping | None:
        """Load ``source``, if there is one. Return the mapping from the labels to the classifier's rows."""
        self.check_class_names(spec)
        return self._load_rows(spec, source)

    def map_classes(self, spec: ModelSpec) -> ClassMapping | None:
        """The rows always follow the catalog. The label of a missing or retired class is ignored."""
        if self.class_names is None or spec.class_names is None:
            return None
        label_names = match_class_names(self.class_names, spec.class_names)
        return ClassMapping(label_names, spec.class_names, frozenset(spec.retired_class_names))

    def _load_rows(
        self, spec: ModelSpec, source: ModelSource | None, has_label_order: LabelOrderTest | None = None
    ) -> ClassMapping | None:
        self._round = self.hooks.schedule = None
        remove_label_hook(self.model)
        remove_logit_hooks(self.model)
        mapping = self.map_classes(spec)
        if source is None and spec.class_names is not None:
            source = read_own_weights(self.model, spec, mapping, has_label_order)
        if source is not None:
            load_model(self.model, source, spec=spec)
        return mapping

    def start_round(
        self,
        start: StartingPoint,
        importance: ImportanceKind = DEFAULT_IMPORTANCE,
        has_label_order: LabelOrderTest | None = None,
    ) -> None:
        """Load the version, add the round momentum, and schedule the corrections of ``state``.

        Without a version, ``has_label_order`` decides the row order of a classifier with one row per label.
        """
        mapping = self._load_rows(start.spec, start.model, has_label_order)
        with unwrap_model(self.model) as root:
            head_names = start.spec.head.tensor_names if start.spec.head else ()  # They never have a step.
            parameters = {name: item for name, item in root.named_parameters() if name not in head_names}

        def arrange_classes(name: str, array: Array, class_names: RowNames | None) -> Array:
            if mapping is None or name not in start.spec.class_tensor_names:
                return array
            catalog_prefix = (start.spec.class_names or ())[: len(array)]
            return arrange_rows(array, class_names or catalog_prefix, mapping.row_names)

        has_momentum = True
        if start.mean_step is not None:
            momentum = float(start.mean_step.get(MOMENTUM_KEY, self.recipe.round_momentum))
            with unwrap_model(self.model) as root, use_training_mode(root), torch.no_grad():
                for name, parameter in parameters.items():
                    if parameter.requires_grad and (step := start.mean_step.read_change(name)) is not None:
                        change = convert_to_tensor(arrange_classes(name, step, start.mean_step.class_names))
                        parameter.add_(change.to(parameter.device), alpha=momentum)
        elif start.previous_model is not None and not is_extrapolating_merge(importance):
            previous_model = read_model_source(start.previous_model).apply_catalog(start.spec)
            extrapolate_model(self.model, previous_model, self.recipe.round_momentum, spec=start.spec)
        else:
            has_momentum = False

        number: Any = getattr(start.version, "number", start.version)
        corrections = {}
        if start.model is not None and self.state.pending_digest is None:
            age_factor = self.state.compute_age_factor(number or 0)
            for name, array in self.state.corrections.items():
                correction = arrange_classes(name, array, self.state.corrections.class_names)
                if name in parameters and parameters[name].shape == correction.shape:
                    corrections[name] = correction if age_factor == 1 else np.asarray(age_factor * correction)
        schedule = self.hooks.schedule = CorrectionSchedule(corrections, self.state.rate_sums)
        # Without a fitted classifier, the merge averages the trained rows. Freezing them already in the
        # initial model lowers the accuracy of version 1; see journal/bugs/averaged-classifier-rows.md.
        freezes_rows = bool(number) and not can_fit_classifier(start.spec)
        self._round = _Round(start, mapping, corrections, schedule, freezes_rows, number == 1)
        if has_momentum:
            self._round.start_checksums = compute_checksums(self.model)
        if self.recipe.margin_warmup and start.spec.has_unit_rows and not number:
            self._round.cancelled_margin = None
        if mapping is not None and start.spec.head is not None:
            self._round.label_hook = add_label_hook(self.model, mapping)

    def get_round_mapping(self) -> ClassMapping | None:
        return self._get_round("get_round_mapping").mapping

    def get_cancelled_margin(self) -> float | None:
        return None if self._round is None else self._round.cancelled_margin

    def restore_cancelled_margin(self, margin: float | None) -> None:
        """Use a checkpoint's ``margin``, because a measurement on its trained rows would give 0."""
        if self._round is not None and margin is not None and self.recipe.margin_warmup:
            self._round.cancelled_margin = margin

    def arrange_rows(self, row_order: Sequence[int]) -> None:
        """Before the round's first step, move the catalog's row ``row_order[i]`` to row i of the model."""
        current = self._get_round("arrange_rows")
        spec, mapping = current.start.spec, current.mapping
        assert mapping is not None and mapping.row_names == spec.class_names
        row_names = tuple(mapping.row_names[row] for row in row_order)
        with unwrap_model(self.model) as root:
            arrange_classifier_rows(root, spec.class_tensor_names, mapping.row_names, row_names)
        current.schedule.permute_rows(spec.class_tensor_names, torch.tensor(row_order, device="cpu"))
        current.mapping, current.log_prior = replace(mapping, row_names=row_names), None
        if spec.head is not None:
            remove_label_hook(self.model)
            current.label_hook = add_label_hook(self.model, current.mapping)

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Install the step hooks, once for each optimizer. They serve every later round."""
        self.hooks.attach_optimizer(optimizer)

    def _get_round(self, caller: str) -> _Round:
        if self._round is None:
            raise InvalidInputError("round_not_started", f"Call start_round before {caller}.")
        return self._round

    def _count_classes(
        self, mapping: ClassMapping | None, row_count: int, label_counts: Array | None = None
    ) -> Array:
        """Return the number of samples of each label, including those that have none."""
        counts = self._count_labels() if label_counts is None else label_counts
        label_count = len(mapping.label_names) if mapping else row_count
        if counts[label_count:].any():
            raise InvalidInputError(
                "invalid_labels",
                f"loader yields the label {np.flatnonzero(counts)[-1]}; expected 0 to {label_count - 1}.",
            )
        return np.pad(counts[:label_count], (0, max(label_count - len(counts), 0)))

    def compute_log_prior(
        self, mapping: ClassMapping | None, row_count: int, label_counts: Array | None = None
    ) -> Tensor:
        """Return the log prior of each of the classifier's rows, by default that of the training batches."""
        counts = self._count_classes(mapping, row_count, label_counts)
        return compute_log_prior(
            mapping.map_class_counts(counts) if mapping else counts, self.recipe.prior_offset
        )

    def refresh_prior(self) -> None:
        """Make the next ``compute_loss`` call ``count_labels`` again."""
        if self._round is not None:
            self._round.log_prior = None

    def compute_loss(self, logits: Any, labels: Tensor, label_smoothing: float | None = None) -> Tensor:
        """Return the recipe's loss of the model's output, for the member's own labels."""
        if self.loss_function is not None:
            raise InvalidInputError(
                "invalid_argument", "compute_loss is a classifier's loss; call loss_function(model, batch)."
            )
        if label_smoothing is None:
            label_smoothing = self.recipe.label_smoothing
        elif not 0 <= label_smoothing <= 1:
            raise InvalidInputError(
                "invalid_argument", f"label_smoothing is {label_smoothing}; expected a value from 0 to 1."
            )
        current = self._get_round("compute_loss")
        logits, mapping = expand_logits(extract_logits(logits), len(labels)), current.mapping
        if current.log_prior is None:
            current.class_counts = self._count_classes(mapping, logits.shape[1])
            current.log_prior = self.compute_log_prior(mapping, logits.shape[1]).to(logits.device)
        labels = labels.to(logits.device)
        if (mean_step := current.start.mean_step) is not None and LOGIT_SCALE_KEY in mean_step:
            logits = logits * float(mean_step[LOGIT_SCALE_KEY])
        targets = mapping.map_labels(labels) if mapping else labels
        if current.label_hook is not None:
            current.label_hook.refuse_mapped_labels(labels, targets)
            current.label_hook = None
        if current.cancelled_margin is None:
            current.cancelled_margin = measure_untrained_margin(logits, targets)
        log_prior = current.log_prior
        # The prior leaves a class without samples a tiny gradient, which Adam would scale to full steps.
        if current.freezes_absent_rows and (counts := current.class_counts) is not None:
            row_counts = mapping.map_class_counts(counts) if mapping else counts
            is_present = _find_present_classes(logits, targets, row_counts)
            if current.follows_unfrozen_round:
                # That round's drift correction raises the absent logits, so they must stay in the softmax.
                logits = torch.where(is_present, logits, logits.detach())
            else:  # Detaching in every round diverges; see journal/bugs/detached-logits-diverge.md.
                log_prior = log_prior.to(logits.device).masked_fill(~is_present, _ABSENT_LOG_PRIOR)
        return compute_loss(
            logits,
            targets,
            log_prior,
            label_smoothing=label_smoothing,
            margin=select_margin(current.start.spec, self.recipe.margin) - current.cancelled_margin,
        )

    def finish_round(self, *arguments: Any, **options: Any) -> Update:
        """Return the update of ``create_update``, end the round, and leave ``state`` pending."""
        update, state = self.create_update(*arguments, **options)
        self.end_round(state)
        return update

    def end_round(self, state: DriftState) -> None:
        self.state, self._round, self.hooks.schedule = state, None, None
        remove_label_hook(self.model)

    def create_update(
        self,
        newer: NewerVersion | None = None,
        loader: Iterable[Any] | None = None,
        scales_logits: bool | None = None,
        /,
        *,
        quantize_changes: bool = True,
        **update_options: Any,
    ) -> tuple[Update, DriftState]:
        """Return the round's update and its pending state. The function ``create_update`` gets the options.

        With ``newer``, the update holds the member's change moved onto that version. The model is unchanged.
        ``loader`` replaces the training loader as the source of the update's samples. ``scales_logits`` tells
        whether the training used ``compute_loss``; by default, whether this object's was called. Without
        ``quantize_changes``, the update holds its exact weights.
        """
        current = self._get_round("finish_round")
        start, schedule = current.start, current.schedule
        schedule.discard_undone_steps()
        loader = self.loader if loader is None else loader
        mapping = self.map_classes(start.spec)
        options = {
            "class_counts": current.class_counts,
            "class_names": mapping,
            "loss_function": self.loss_function,
            **update_options,
        }
        with use_spec_dtypes(self.model, start.spec), unwrap_model(self.model) as root, ExitStack() as stack:
            if mapping and current.mapping and current.mapping.row_names != mapping.row_names:
                arrange = partial(arrange_classifier_rows, root, start.spec.class_tensor_names)
                arrange(current.mapping.row_names, mapping.row_names)
                stack.callback(arrange, mapping.row_names, current.mapping.row_names)
            repair_statistics(root, loader, options.get("unpack_batch"), options["loss_function"])
            row_names = mapping.row_names if mapping else None
            read_arrays = partial(read_model_arrays, tensors=get_state_tensors(root), row_names=row_names)
            base = {} if start.model is None else read_arrays(start.model, spec=start.spec)
            stack.enter_context(reset_untrained_parameters(root, current.start_checksums, base))
            # The cluster takes an omitted base_version for a mistake once version 2 exists.
            version, model, weights = 0 if start.version is None else start.version, start.model, None
            if base and newer is not None:
                version, model = newer.version, newer.model
                new_base = read_arrays(model, spec=start.spec)
                weights = stack.enter_context(rebase_model(root, start.spec, base, new_base, newer.age))
                # Their change includes the shift to the members' data, which the new base has already.
                changed_names = {name for name in weights if not np.array_equal(weights[name], base[name])}
                recompute_statistics(
                    root, changed_names, loader, options.get("unpack_batch"), options["loss_function"]
                )
            update = create_update(
                root,
                loader,
                base_version=version,
                base_model=model,
                spec=start.spec,
                **options,
            )
        state, weights = DriftState(), weights or (update.resolve_tensors(base) if base else {})
        if quantize_changes:
            update = quantize_update(update, start.spec, version, model)
        if start.model is not None and schedule.rate_sums:
            arrays = update.arrays | {DRIFT_CORRECTED_KEY: np.array(True)}
            if current.class_counts is not None if scales_logits is None else scales_logits:
                arrays[SCALES_LOGITS_KEY] = np.array(True)
            if schedule.step_count:
                arrays[STEP_COUNT_KEY] = np.array(schedule.step_count, np.float32)
                mean_rate = max(schedule.rate_sums.values()) / max(schedule.step_count, 1)
                arrays[LEARNING_RATE_KEY] = np.array(mean_rate, np.float32)
            update = Update(arrays, update.sample_count, update.base_version, update.base_digest)
            pending = {}
            for name in schedule.rate_sums if self.loss_function is None else ():
                # This frees each weight that the update holds only as a quantised change.
                pending[name] = np.asarray(np.subtract(base[name], weights.pop(name), dtype=np.float32))
                if fraction := schedule.get_applied_fraction(name):
                    pending[name] += self.recipe.correction_decay * fraction * current.corrections[name]
            corrections = name_rows(pending, update.class_names, start.spec.class_tensor_names)
            state = DriftState(corrections, schedule.rate_sums, update.digest, update.base_version)
        return update, state
