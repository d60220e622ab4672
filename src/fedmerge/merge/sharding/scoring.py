"""The classifier's term of J, as sums over blocks. The guard's choice is the same for all blocks.

A block's result has the rows of each proposal, in the order of ``ComponentGuard.select_candidate``, those of
the refit, and its *scores*: the ``squares`` of each scored model, and its rows of the classes
whose error is estimated.
"""

from collections.abc import Sequence

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.component import REFIT_PREFIX
from fedmerge.merge.classifier.estimated_error import ErrorEstimator
from fedmerge.merge.classifier.heads import round_as_stored
from fedmerge.merge.classifier.pooled_arrays import UNFITTED_KEY
from fedmerge.merge.classifier.term import ErrorModel, compute_distance, read_head_rows, sum_squares
from fedmerge.merge.graph import BASE_INDEX, Arrays
from fedmerge.merge.guard import ComponentGuard, select_proposal
from fedmerge.merge.kernels.floats import sum_rows
from fedmerge.merge.objective import RELATIVE_KEY
from fedmerge.merge.sharding.fitting import ERROR_MODEL_PREFIX

_DISCRIMINANT_INDEX, _MEAN_INDEX = 0, 1
LIKELY_DECISION: Arrays = {"index": np.array(_DISCRIMINANT_INDEX)}
_SCORE_KEYS = ("squares", "pair_indices", "pair_rows")


def score_block(
    inputs: AlignedInputs,
    rows: slice,
    fit: Arrays,
    fitted: tuple[Arrays, Arrays, Arrays],
    unaligned: Sequence[Arrays],
) -> Arrays:
    """``fitted`` is the result of ``fit_block``.

    In the aligned order, ``unaligned`` has the other order's result for the block, and its decision.
    """
    *proposals, refitted = fitted
    if unaligned:
        block, decision = unaligned
        proposals += [_get_proposal(block, index) for index in (int(decision["index"]), _MEAN_INDEX)]
    models = [
        {name: inputs.context.read_tensor(index, WEIGHT_PREFIX + name, rows) for name in proposals[0]}
        for index in inputs.plan.scored_indices
    ]
    published = [_round_proposal(inputs, rows, item) for item in proposals]
    return {
        **_compute_scores(inputs.plan.spec, rows, fit, proposals[_DISCRIMINANT_INDEX], [*published, *models]),
        **{f"{index}/{name}": array for index, item in enumerate(proposals) for name, array in item.items()},
        **refitted,
    }


def rescore_block(
    rows: slice, inputs: AlignedInputs, fit: Arrays, block: Arrays, candidate: Arrays
) -> Arrays:
    """Return the scores of the aligned ``candidate`` in the unaligned order of ``fit`` and ``block``."""
    discriminant = _get_proposal(block, _DISCRIMINANT_INDEX)
    tensors = {name: candidate[WEIGHT_PREFIX + name] for name in discriminant}
    return _compute_scores(
        inputs.plan.spec, rows, fit, discriminant, [_round_proposal(inputs, rows, tensors)]
    )


def _round_proposal(inputs: AlignedInputs, rows: slice, tensors: Arrays) -> Arrays:
    """A block with the base's weight, as in a frozen head, is published with the base's bits."""
    name, rounded = inputs.plan.spec.classifier_head.weight, round_as_stored(inputs.plan, tensors)
    if rounded is tensors or np.array_equal(tensors[name], inputs.read_stored_rows(BASE_INDEX, name, rows)):
        return tensors
    return rounded


def _get_proposal(block: Arrays, index: int) -> Arrays:
    prefix = f"{index}/"
    return {key.removeprefix(prefix): array for key, array in block.items() if key.startswith(prefix)}


def _compute_scores(
    spec: ModelSpec, rows: slice, fit: Arrays, discriminant: Arrays, models: Sequence[Arrays]
) -> Arrays:
    """The catalog determines the rows of retired classes, so they count as those of ``discriminant``."""
    is_retired = np.isin(np.arange(rows.start, rows.stop), spec.retired_rows)

    def replace_retired_rows(name: str, array: Array) -> Array:
        if is_retired.any() and array is not discriminant[name]:
            array = array.copy()
            array[is_retired] = discriminant[name][is_retired]
        return array

    classes = fit.get(f"{ERROR_MODEL_PREFIX}classes", np.empty(0, int))
    indices, squares, pair_rows = np.flatnonzero((rows.start <= classes) & (classes < rows.stop)), [], []
    for model in models:
        tensors = {name: replace_retired_rows(name, array) for name, array in model.items()}
        squares.append(sum_squares(spec, tensors, discriminant))
        pair_rows.append(read_head_rows(spec, tensors, classes[indices] - rows.start))
    return dict(zip(_SCORE_KEYS, (np.array(squares), indices, np.array(pair_rows)), strict=True))


def select_scores(inputs: AlignedInputs, block: Arrays) -> Arrays:
    """Return the small part of a block's result, so that the rest stays on its node."""
    return {key: block[key] for key in _SCORE_KEYS}


def _compute_distances(scores: Sequence[Arrays]) -> list[float]:
    return list(map(compute_distance, sum_rows(np.array([item["squares"] for item in scores]))))


def _gather_rows(scores: Sequence[Arrays]) -> Array:
    """Return each model's rows of the classes whose error is estimated."""
    order = np.argsort(np.concatenate([item["pair_indices"] for item in scores]), kind="stable")
    return np.concatenate([item["pair_rows"] for item in scores], 1)[:, order]


def _read_estimator(fit: Arrays) -> ErrorEstimator:
    return ErrorEstimator(*(fit[ERROR_MODEL_PREFIX + name] for name in ErrorEstimator._fields))


def _compute_terms(inputs: AlignedInputs, fit: Arrays, scores: Sequence[Arrays]) -> list[float]:
    """Return the term of each model in ``scores``. Without a fit, it is the distance from the plain mean."""
    distances, weight = _compute_distances(scores), inputs.parameters.classifier_error_weight
    if UNFITTED_KEY in fit:
        return distances
    if inputs.parameters.scores_uploads:
        return [weight * excess for excess in map(_read_estimator(fit).compute_excess, _gather_rows(scores))]
    model = ErrorModel(*(fit[ERROR_MODEL_PREFIX + name] for name in ErrorModel._fields))
    errors = map(model.predict_error, _gather_rows(scores))
    return [distance + weight * error for distance, error in zip(distances, errors, strict=True)]


def _describe_term(inputs: AlignedInputs, fit: Arrays, scores: Sequence[Arrays]) -> Arrays:
    """Return what ``ComponentObjective.describe_term`` does."""
    if not inputs.parameters.scores_uploads:
        return {}
    if UNFITTED_KEY in fit:
        return {"spread": np.array(0.0)}
    error = _read_estimator(fit).estimate_error(_gather_rows(scores)[_DISCRIMINANT_INDEX])
    return {
        "spread": np.array(inputs.parameters.classifier_error_weight * error),
        RELATIVE_KEY: np.array(True),
    }


def choose_proposal(
    guard: ComponentGuard, inputs: AlignedInputs, fit: Arrays, scores: Sequence[Arrays]
) -> Arrays:
    """Return the guard's ``objectives``, the ``index`` of the best proposal, and the fit's side outputs."""
    terms = _compute_terms(inputs, fit, scores)
    values = terms[: len(terms) - len(inputs.plan.scored_indices)]
    # The distance of a tensor that is not finite is not finite either.
    guard.check_range(inputs, {}, values + _compute_distances(scores)[: len(values)])
    index = select_proposal(inputs, values)
    objectives = [values[index], values[-2] if guard.is_aligned else values[index], values[-1]]
    side_tensors = {key: array for key, array in fit.items() if key.startswith(WEIGHT_PREFIX)}
    decision = {"objectives": np.array(objectives + terms[len(values) :]), "index": np.array(index)}
    return side_tensors | decision | _describe_term(inputs, fit, scores)


def sum_rescored_blocks(inputs: AlignedInputs, fit: Arrays, scores: Sequence[Arrays]) -> Arrays:
    return {"objective": np.array(_compute_terms(inputs, fit, scores)[0])}


def select_block_candidate(inputs: AlignedInputs, decision: Arrays, block: Arrays) -> Arrays:
    """Return the block's part of what ``ComponentGuard.select_candidate`` returns."""
    tensors = _get_proposal(block, int(decision["index"]))
    tensors |= {key: array for key, array in block.items() if key.startswith(REFIT_PREFIX)}
    return {WEIGHT_PREFIX + name: array for name, array in tensors.items()}
