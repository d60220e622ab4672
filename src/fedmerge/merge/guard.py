"""The guard: the functions of the tasks that score models on the objective J, and select the best.

A model's J is the lower of two sums over the components: against the inputs in the unaligned unit order, and
in the aligned one. Each order's *candidate* takes a component's solution unless that scores above the plain
mean of either order, and then the best proposal. A sum is additive, so at least one candidate is no worse
than the plain unaligned mean.

A result's ``objectives`` are the terms of these models, in the task's order: the aligned candidate, the
unaligned candidate, the plain unaligned mean, and then each of ``MergePlan.scored_indices``. Its
``spread`` is that of ``Term.compute_spread``.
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
from fedmerge.merge.objective import RELATIVE_KEY, ComponentObjective
from fedmerge.merge.omission import is_omitted_by_all
from fedmerge.merge.preparation import InputPreparer
from fedmerge.merge.quantized_outputs import quantize_candidate
from fedmerge.merge.withheld_inputs import WITHHELD_KEY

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
        index = select_proposal(inputs, values)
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
            **objective.describe_term(),
            **self.preparer.report_withheld_changes(context, inputs),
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


def select_proposal(inputs: AlignedInputs, values: Sequence[float]) -> int:
    """``values`` are the terms of the solution, of the plain mean, and of any unaligned proposals."""
    if inputs.parameters.scores_uploads and values[0] <= min(values[1], values[-1]):
        return 0
    return min(range(len(values)), key=values.__getitem__)


def collect_objectives(keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return one component's ``objectives`` (orders, models) and any ``spreads`` (orders,).

    ``keys`` name its unaligned candidate and, if units can move, the aligned one and its unaligned score.
    """
    unaligned, *others = map(context.get_result, keys)
    objectives = np.array([unaligned["objectives"]] * 2)
    if any(others):
        objectives[1], objectives[0, 0] = others[0]["objectives"], others[1]["objective"]
    if "spread" not in unaligned:
        return {"objectives": objectives}
    aligned = others[0] if any(others) else unaligned
    result = {"objectives": objectives, "spreads": np.array([unaligned["spread"], aligned["spread"]])}
    for order, candidate in enumerate((unaligned, aligned)):
        result |= {f"{WITHHELD_KEY}/{order}": candidate[WITHHELD_KEY]} if WITHHELD_KEY in candidate else {}
    return result | {key: unaligned[key] for key in [RELATIVE_KEY] if key in unaligned}


def join_model_objectives(keys: Sequence[str], context: TaskContext) -> Arrays:
    """Return the result of ``keys[0]``, with each scored model's terms from its own one of the other keys."""
    result, *others = map(context.get_result, keys)
    objectives = result["objectives"].copy()
    for model, other in enumerate(others, objectives.shape[1] - len(others)):
        objectives[:, model] = other["objectives"][:, model]
    return {**result, "objectives": objectives}


def apply_guard(
    plan: MergePlan, scores_uploads: bool, outlier_key: str, keys: Sequence[str], context: TaskContext
) -> Arrays:
    """Return the merge's summary.

    If neither candidate is above the plain mean, the order with the lower spread is chosen, because their J
    differs mostly by their extrapolations. Otherwise, and in algorithm 4, the lower J is chosen.
    """
    results = list(map(context.get_result, keys))
    # The margins of the hidden layers must not hide a classifier that is worse than the plain mean.
    scale = 1 + math.fsum(result["objectives"][0, 2] for result in results if RELATIVE_KEY not in result)
    terms = [result["objectives"] * (scale if RELATIVE_KEY in result else 1) for result in results]
    aligned, unaligned, mean, *scored = (
        min(math.fsum(term[order, model] for term in terms) for order in range(2))
        for model in range(3 + len(plan.scored_indices))
    )
    is_aligned = aligned < unaligned
    if scores_uploads and max(aligned, unaligned) <= mean:
        spreads = [math.fsum(result["spreads"][order] for result in results) for order in range(2)]
        is_aligned = spreads[1] < spreads[0]
    outliers, key = context.get_result(outlier_key), f"{WITHHELD_KEY}/{int(is_aligned)}"
    withheld = [result[key] for result in results if key in result]
    return {
        **({WITHHELD_KEY: np.concatenate(withheld)} if withheld else {}),
        **({"base_weight": np.array(1 - outliers["step"])} if scores_uploads and plan.has_base else {}),
        "objective": np.array(aligned if is_aligned else unaligned),
        "unaligned_objective": np.array(mean if scores_uploads else unaligned),
        "mean_objective": np.array(mean),
        "model_objectives": np.array(scored),
        "aligned": np.array(is_aligned),
        "is_omitted": np.array([is_omitted_by_all(plan, [tensor.name]) for tensor in plan.spec.tensors]),
        **outliers,
    }
