"""Reads a component's inputs as the objective defines them, in the aligned or the unaligned unit order."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedmerge.merge.alignment import Alignment
from fedmerge.merge.averaging.components import Component, needs_equal_shares
from fedmerge.merge.averaging.importance_sources import assign_importance_sources
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.late_inputs import rebase_late_inputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.averaging.substituted_rows import SubstitutedRowContext
from fedmerge.merge.classifier.layer import supports_discriminant
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.outliers.exclusive_classes import has_unfamiliar_input, hide_unusable_rows
from fedmerge.merge.outliers.tasks import SINGLE_CLASSES_KEY, TRAINED_BACKBONE_KEY
from fedmerge.merge.permutation import find_common_permutations, get_tensor_groups, is_identity
from fedmerge.merge.rare_changes import hide_rare_changes, measure_withheld_mismatch
from fedmerge.merge.rules import MergeRules
from fedmerge.merge.shares import compute_size_weights, normalize_weights
from fedmerge.merge.step import scale_changes
from fedmerge.merge.subset import SubsetContext, select_inputs
from fedmerge.merge.withheld_inputs import find_withheld_changes

STABLE_FEATURES_KEY = "has_stable_features"


def read_accepted_inputs(
    plan: MergePlan, parameters: AveragingParameters, outliers: Arrays, context: TaskContext
) -> AlignedInputs:
    """Return the inputs that the result ``outliers`` accepts, with their shares, as they are stored."""
    indices = np.flatnonzero(outliers["weight_factors"]).tolist()
    factors, plan = outliers["weight_factors"][indices].tolist(), select_inputs(plan, indices)
    return AlignedInputs(
        SubsetContext(hide_unusable_rows(context, outliers), indices),
        plan,
        parameters,
        normalize_weights([w * f for w, f in zip(compute_size_weights(plan), factors, strict=True)]),
        [{}] * len(indices),
        step=float(outliers["step"]),
        has_stable_features=bool(outliers.get(STABLE_FEATURES_KEY, False)),
        has_single_classes=bool(outliers[SINGLE_CLASSES_KEY]),
        has_trained_backbone=bool(outliers[TRAINED_BACKBONE_KEY]),
        has_unfamiliar_input=has_unfamiliar_input(outliers),
    )


class InputPreparer:
    """Its methods need the results of the task ``outlier_key`` and of ``alignment_keys``."""

    def __init__(
        self,
        plan: MergePlan,
        rules: MergeRules,
        alignment: Alignment,
        outlier_key: str,
        component: Component,
        other_names: Sequence[str] = (),
        keeps_mean: bool = False,
    ) -> None:
        """The component's term also depends on the unit order of the tensors ``other_names``.

        With ``keeps_mean``, another task reads the plain unaligned mean even if no unit moved.
        """
        self.keeps_mean = keeps_mean
        self.plan, self.component, self.outlier_key = plan, component, outlier_key
        self._rules, self._alignment = rules, alignment
        self._groups = get_tensor_groups(
            plan.spec.tensors_by_name[name] for name in (*component.tensor_names, *other_names)
        )
        self.alignment_keys = alignment.get_dependencies(self._groups)

    def _list_accepted_inputs(self, context: TaskContext) -> list[int]:
        indices: list[int] = np.flatnonzero(context.get_result(self.outlier_key)["weight_factors"]).tolist()
        return indices

    def has_moved_units(self, context: TaskContext) -> bool:
        """Return whether the two unit orders differ in this component."""
        return not all(
            is_identity(permutation)
            for index in self._list_accepted_inputs(context)
            for permutation in self._alignment.read_permutations(context, index, self._groups).values()
        )

    def read_inputs(self, context: TaskContext, is_aligned: bool) -> AlignedInputs:
        """Both orders get the shares and importance that the aligned inputs determine.

        The unaligned order applies one permutation to all inputs, which matches none to another. It restores
        the base's order if most inputs share another one.
        """
        outliers, indices = context.get_result(self.outlier_key), self._list_accepted_inputs(context)
        factors = outliers["weight_factors"][indices].tolist()
        stored = replace(
            read_accepted_inputs(self.plan, self._rules.parameters, outliers, context),
            permutations=[self._alignment.read_permutations(context, i, self._groups) for i in indices],
        )
        inputs = self._define_term(self._resolve_bases(stored, factors), factors)
        if is_aligned or not any(inputs.permutations):
            return inputs
        common = find_common_permutations(inputs.permutations) if self.plan.has_base else {}
        inputs = replace(inputs, context=stored.context, permutations=[common] * len(indices))
        inputs = self._hide_changes(self._resolve_bases(inputs, factors))
        return replace(inputs, withheld_mismatch=measure_withheld_mismatch(inputs, stored))

    def report_withheld_changes(self, context: TaskContext, inputs: AlignedInputs) -> Arrays:
        """Return the result of ``find_withheld_changes`` for ``inputs``, which ``read_inputs`` returned."""
        if not inputs.parameters.scores_uploads or not any(m.any() for m in inputs.withheld_rows.values()):
            return {}
        outliers, indices = context.get_result(self.outlier_key), self._list_accepted_inputs(context)
        stored = read_accepted_inputs(self.plan, self._rules.parameters, outliers, context)
        stored = replace(stored, permutations=inputs.permutations)
        rebased = self._resolve_bases(stored, outliers["weight_factors"][indices].tolist())
        return find_withheld_changes(rebased, inputs.withheld_rows, indices)

    def _resolve_bases(self, inputs: AlignedInputs, weight_factors: Sequence[float]) -> AlignedInputs:
        """Add the views that combine an input with a base's values, and so depend on its permutations."""
        if any(inputs.permutations) and inputs.plan.has_base:
            context = SubstitutedRowContext(inputs.context, inputs.plan, inputs.permutations)
            inputs = replace(inputs, context=context)
        return scale_changes(rebase_late_inputs(inputs, self.component), self.component, weight_factors)

    def _hide_changes(self, inputs: AlignedInputs) -> AlignedInputs:
        """The classifier does that only in those of its tasks that read all of the inputs' rows."""
        if supports_discriminant(self.plan, self.component):
            return inputs
        names = self.component.tensor_names
        return hide_rare_changes(self._rules.withhold_buffers(inputs, names), names)

    def _define_term(self, inputs: AlignedInputs, weight_factors: Sequence[float]) -> AlignedInputs:
        """Decide every property of J that depends on which tensors are equal."""
        if needs_equal_shares(inputs, self.component):
            inputs = replace(inputs, shares=normalize_weights(weight_factors))
        inputs = self._hide_changes(assign_importance_sources(inputs, self.component))
        if self.component.layers and (weight := self.component.layers[0].weight):
            inputs = replace(inputs, has_frozen_weight=inputs.is_frozen(weight))
        return inputs
