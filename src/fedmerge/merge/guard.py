"""The guard: the functions of the tasks that score models on the objective J, and select the best.

A model's J is the lower of two sums over the components: against the inputs in the unaligned unit order, and
in the aligned one. A sum is additive, so each order's *candidate* takes the best proposal for every
component. The proposals of both orders include the plain mean, so the better candidate is never worse.

A result's ``objectives`` are the terms of these models, in the task's order: the aligned candidate, the
unaligned candidate, the plain unaligned mean, and then each of ``MergePlan.scored_indices``.
"""

import math
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.graph import Arrays, MergePlan, TaskContext
from fedmerge.merge.mean_step import compute_mean_step
from fedmerge.merge.objective import ComponentObjective
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.preparation import InputPreparer
from fedmerge.merge.quantized_outputs import quantize_candidate

MEAN_PREFIX = "plain_mean/"


@dataclass(frozen=True)
class ComponentGuard:
    """Scores one component in one unit order. ``part_keys`` names the tasks of its parts in that order."""

    preparer: InputPreparer
    parameters: ClassifierParameters
    is_aligned: bool
    part_keys: Mapping[str, str]

    def read_inputs(self, context: TaskContext) -> AlignedInputs | None:
        """Return None for the aligned order if it equals the unaligned one."""
        if self.is_aligned and not self.preparer.has_moved_units(context):
            return None
        return replace(self.preparer.read_inputs(context, self.is_aligned), part_keys=self.part_keys)

    def select_candidate(self, unaligned_key: str, context: TaskContext) -> Arrays:
        """Return ``objectives``, the candidate as ``weight/<name>``, and the tensors of the side outputs."""
        if (inputs := self.read_inputs(context)) is None:
            return {}
        objective = ComponentObjective(inputs, self.preparer.component, self.parameters)
        proposals = [objective.solution, objective.compute_mean()]
        if self.is_aligned:
            unaligned = context.get_result(unaligned_key)
            proposals += [self._get_tensors(unaligned, prefix) for prefix in (WEIGHT_PREFIX, MEAN_PREFIX)]
        values = [objective.evaluate_proposal(tensors) for tensors in proposals]
        index = min(range(len(values)), key=values.__getitem__)
        self.check_range(inputs, proposals[index], values)
        tensors, changes = quantize_candidate(inputs.plan, context, proposals[index])
        if not changes or not (value := objective.evaluate(tensors)) <= min(values[1], values[-1]):
            tensors, changes, value = proposals[index], {}, values[index]  # It stays below the plain mean.
        objectives = [value, values[-2] if self.is_aligned else value, values[-1]]
        objectives += [objective.evaluate(self._read_model(context, i)) for i in inputs.plan.scored_indices]
        needs_mean = not self.is_aligned and (
            self.preparer.keeps_mean or self.preparer.has_moved_units(context)
        )
        return {
            "objectives": np.array(objectives),
            **{WEIGHT_PREFIX + name: a for name, a in (tensors | objective.side_tensors).items()},
            **changes,
            **{MEAN_PREFIX + name: array for name, array in proposals[1].items() if needs_mean},
            **compute_mean_step(inputs, self.preparer.component),
        }

    def score_candidate(self, candidate_key: str, context: TaskContext) -> Arrays:
        """Return the ``objective`` of the other order's candidate, if there is one."""
        if not (candidate := context.get_result(candidate_key)) or not (inputs := self.read_inputs(context)):
            return {}
        objective = ComponentObjective(inputs, self.preparer.component, self.parameters)
        return {
            "objective": np.array(objective.evaluate_proposal(self._get_tensors(candidate, WEIGHT_PREFIX)))
        }

    def _get_tensors(self, result: Arrays, prefix: str) -> Arrays:
        return {name: result[prefix + name] for name in self.preparer.component.tensor_names}

    def _read_model(self, context: TaskContext, index: int) -> Arrays:
        names = self.preparer.component.tensor_names
        return {name: context.read_tensor(index, WEIGHT_PREFIX + name) for name in names}

    def check_range(self, inputs: AlignedInputs, tensors: Arrays, objectives: Sequence[float]) -> None:
        computed = (array for name, array in tensors.items() if inputs.get_tensor_spec(name).role != "buffer")
        if not all(np.isfinite(array).all() for array in (np.array(objectives), *computed)):
            raise InvalidInputError(
                "merge_overflow",
                f"Merging {self.preparer.component.name} overflowed the floating-point range; "
                "an update has exploded values.",
            )


def collect_objectives(keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return one component's ``objectives`` (orders, models).

    ``keys`` name its unaligned candidate and, if units can move, the aligned one and its unaligned score.
    """
    unaligned, *others = map(context.get_result, keys)
    objectives = np.array([unaligned["objectives"]] * 2)
    if any(others):
        objectives[1], objectives[0, 0] = others[0]["objectives"], others[1]["objective"]
    return {"objectives": objectives}


def apply_guard(plan: MergePlan, outlier_key: str, keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return the merge's summary. The aligned candidate is chosen only if its J is strictly lower."""
    terms = [context.get_result(key)["objectives"] for key in keys]
    aligned, unaligned, mean, *scored = (
        min(math.fsum(term[order, model] for term in terms) for order in range(2))
        for model in range(3 + len(plan.scored_indices))
    )
    return {
        "objective": np.array(min(aligned, unaligned)),
        "unaligned_objective": np.array(unaligned),
        "mean_objective": np.array(mean),
        "model_objectives": np.array(scored),
        "aligned": np.array(aligned < unaligned),
        "is_omitted": np.array([is_omitted_by_all(plan, [tensor.name]) for tensor in plan.spec.tensors]),
        **context.get_result(outlier_key),
    }
