"""Chooses the noise of a repeated merge, by making each member's least-squares fit on sampled changes.

A residual is the squared norm of the part of a change that the fit misses. The merge request stores the
result, so its bits need not be reproducible. See journal/design/cross-version-privacy.md.
"""

from collections import defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate, pairwise
from typing import NamedTuple

import numpy as np

from fedmerge.formats.dtypes import Array
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT

NOISE_VARIANCES = (0.0, 0.25, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, 8.0, 12.0, 16.0, 24.0)
"""The values are coarse, because the manifest publishes the chosen one."""

_FIRST_RESIDUAL_MARGIN = 1.1
"""The first noisy merge stays above the bound by this factor, so that a second one needs similar noise."""
_MIN_RESIDUAL_FACTOR = 0.97
"""No finite noise leaves a residual unchanged, so a merge may always lower one by this factor."""
_MAX_CHANGE_MAGNITUDE = 1e60
"""The products of a larger float64 change could overflow, so it counts as unknown."""
_MIN_REPEATED_SAMPLE_SIZE = 256
_MAX_REPEATED_DIFFERENCE = 1e-4
"""A change counts as repeated if it differs from an earlier one by at most this part of its squared norm."""
_MIN_EXPOSED_SAMPLE_SIZE = 1024
_EXPOSED_LIMIT_FACTOR = 0.6
"""A residual below this factor of its limit exposes a tensor. Training with new seeds stays above it."""


class SampledInput(NamedTuple):
    """``change`` holds the same elements for every input, or is None if the update is no longer stored.

    ``block_digests`` are those of all of the update's weights, sampled or not.
    """

    size_weight: float = 2.0
    change: Array | None = None
    block_digests: tuple[str, ...] = ()


class SampledMerge(NamedTuple):
    """``inputs`` are by member."""

    inputs: Mapping[str, SampledInput]
    noise_variance: float = 0.0


def assume_lost_merge(successor: SampledMerge) -> SampledMerge:
    """Return the worst case of a merge that a restore lost: the inputs of ``successor``, and one more."""
    inputs = {member: SampledInput(item.size_weight) for member, item in successor.inputs.items()}
    return SampledMerge(inputs | {"": SampledInput()})


def choose_noise_variance(merges: Sequence[SampledMerge], sample_sizes: Sequence[int] = ()) -> float:
    """Return the least variance for the last of ``merges`` that keeps every residual above its bound.

    Each change concatenates one sample per tensor, of ``sample_sizes`` elements. A tensor also gets its own
    fit if its changes are repeated, or if the variance for all tensors together leaves it exposed.
    """
    if len(merges[-1].inputs) < MIN_CONTRIBUTOR_COUNT:
        return 0.0
    joint_variance = variance = _choose_joint_variance(merges)
    for start, stop in pairwise(accumulate(sample_sizes, initial=0)):
        tensor_merges = [_slice_changes(merge, start, stop) for merge in merges]
        is_repeated = stop - start >= _MIN_REPEATED_SAMPLE_SIZE and _is_repeated(tensor_merges)
        if is_repeated or (
            stop - start >= _MIN_EXPOSED_SAMPLE_SIZE and _is_exposed(tensor_merges, joint_variance)
        ):
            variance = max(variance, _search_noise_variance(tensor_merges))
    return variance


def _slice_changes(merge: SampledMerge, start: int, stop: int) -> SampledMerge:
    inputs = {
        member: item if item.change is None else item._replace(change=item.change[start:stop])
        for member, item in merge.inputs.items()
    }
    return merge._replace(inputs=inputs)


def _get_nonzero_changes(merge: SampledMerge) -> dict[str, Array]:
    changes = {member: _get_known_change(item) for member, item in merge.inputs.items()}
    return {member: change for member, change in changes.items() if change is not None and change.any()}


def _is_repeated(merges: Sequence[SampledMerge]) -> bool:
    """Return whether most members that the last of ``merges`` shares with another repeat their change."""
    *replaced, current = map(_get_nonzero_changes, merges)
    for earlier in replaced:
        matches = [
            np.square(change - earlier[member]).sum() <= _MAX_REPEATED_DIFFERENCE * np.square(change).sum()
            for member, change in current.items()
            if member in earlier
        ]
        if 2 * sum(matches) > len(matches):
            return True
    return False


def _is_exposed(merges: Sequence[SampledMerge], noise_variance: float) -> bool:
    """Return whether ``noise_variance`` leaves a residual far below its limit. A frozen tensor has none."""
    is_changed = bool(_get_nonzero_changes(merges[-1]))
    return is_changed and _search_noise_variance(merges, _EXPOSED_LIMIT_FACTOR) > noise_variance


def _choose_joint_variance(merges: Sequence[SampledMerge]) -> float:
    variances, extended_merges = [_search_noise_variance(merges)], {}
    for index, merge in enumerate(merges[:-1]):
        weights = [
            item.size_weight
            for member, item in merges[-1].inputs.items()
            if member in merge.inputs and not _is_difference_sampled(merge.inputs[member], item)
        ]
        if weights:  # In the worst case, the unsampled differences amount to exactly one input's change.
            extended = merge._replace(inputs={**merge.inputs, "": SampledInput(max(weights))})
            variances.append(_search_noise_variance([*merges[:index], extended, *merges[index + 1 :]]))
            extended_merges[index] = extended
    if len(extended_merges) > 1:  # The replaced merges may equal each other, and differ only from the last.
        variances.append(_search_noise_variance([extended_merges.get(*item) for item in enumerate(merges)]))
    return max(variances)


def _get_known_change(item: SampledInput) -> Array | None:
    is_known = item.change is not None and float(np.abs(item.change).max(initial=0)) < _MAX_CHANGE_MAGNITUDE
    return item.change if is_known else None


def _is_difference_sampled(earlier: SampledInput, later: SampledInput) -> bool:
    """Return whether the samples of two inputs of one member show how its changes differ."""
    first, second = _get_known_change(earlier), _get_known_change(later)
    if first is None or second is None:
        return False
    return earlier.block_digests == later.block_digests or not np.array_equal(first, second)


def _search_noise_variance(merges: Sequence[SampledMerge], limit_factor: float = 1.0) -> float:
    fit, variance_index = _MemberFit(merges), 0
    bound_ratios = np.concatenate(list(map(_compute_bound_ratios, merges)))
    earlier_variances = {index: merge.noise_variance for index, merge in enumerate(merges[:-1])}
    margin = 1 if any(earlier_variances.values()) else _FIRST_RESIDUAL_MARGIN
    tolerances = 1e-6 * np.diag(fit.gram_matrix)
    for member in set(fit.members):
        separate = [fit.compute_residuals(member, {index: 0.0}) for index in range(len(merges))]
        bounds = bound_ratios * np.array(separate)[fit.merge_indices, range(len(fit.members))]
        previous = fit.compute_residuals(member, earlier_variances)
        limits = limit_factor * np.minimum(margin * bounds, _MIN_RESIDUAL_FACTOR * previous) - tolerances
        while variance_index < len(NOISE_VARIANCES) - 1:
            variances = earlier_variances | {len(merges) - 1: NOISE_VARIANCES[variance_index]}
            if (fit.compute_residuals(member, variances) >= limits).all():
                break
            variance_index += 1
    return NOISE_VARIANCES[variance_index]


def _compute_bound_ratios(merge: SampledMerge) -> Array:
    """Return each input's residual in a merge of three, divided by that in ``merge`` alone.

    Beside m unknown changes, the residual is proportional to m / (m + r) for the squared relative weight r.
    A merge of three is at the bound already, so it gets the ratio of a merge of four.
    """
    squares = np.square([item.size_weight for item in merge.inputs.values()])
    ratios, other_count = np.maximum(squares / squares.mean(), 1), max(squares.size - 2, 2)
    bound_ratios: Array = (other_count + ratios) / (other_count * (1 + ratios))
    return bound_ratios


class _MemberFit:
    """The arrays have one entry for each input of each merge. A merge counts as its mean step."""

    def __init__(self, merges: Sequence[SampledMerge]) -> None:
        self.members = np.array([member for merge in merges for member in merge.inputs])
        self.merge_indices = np.repeat(range(len(merges)), [len(merge.inputs) for merge in merges])
        self.gram_matrix, sources = _compute_gram_matrix(merges)
        weights = [item.size_weight for merge in merges for item in merge.inputs.values()]
        self._weights = (self.merge_indices == np.arange(len(merges))[:, None]) * np.array(weights)[sources]
        self._sum_products = self._weights @ self.gram_matrix
        other_counts = np.maximum(np.bincount(self.merge_indices) - 1, 1)[:, None]
        self._unit_noise_norms = np.square(self._weights) * np.diag(self.gram_matrix) / other_counts

    def compute_residuals(self, member: str, noise_variances: Mapping[int, float]) -> Array:
        """Fit each change by those of ``member`` and by the merges that ``noise_variances`` indexes."""
        indices, is_own = list(noise_variances), self.members == member
        products = np.vstack([self._sum_products[indices], self.gram_matrix[is_own]])
        known = np.hstack([products @ self._weights[indices].T, products[:, is_own]])
        noise_norms = self._unit_noise_norms[indices] @ ~is_own * list(noise_variances.values())
        known[np.diag_indices(len(indices))] += noise_norms
        explained = (products * (np.linalg.pinv(known, 1e-12, hermitian=True) @ products)).sum(axis=0)
        residuals: Array = np.diag(self.gram_matrix) - explained
        return residuals


def _compute_gram_matrix(merges: Sequence[SampledMerge]) -> tuple[Array, Array]:
    """Return the matrix, and for each input the index of the one that supplies its change and size weight.

    An unknown change hides no other if it equals its member's next known one, or else the last.
    If the member has none, its changes equal each other and are orthogonal to all others. Samples that are
    all 0 count as unknown, since the members changed only other elements.
    """
    items = [(member, _get_known_change(item)) for merge in merges for member, item in merge.inputs.items()]
    known = {row: change for row, (_, change) in enumerate(items) if change is not None}
    gram_matrix = np.eye(len(items))
    if any(change.any() for change in known.values()):
        changes = np.array(list(known.values()), np.float64)
        products = changes @ changes.T
        gram_matrix *= np.diag(products).mean()
        gram_matrix[np.ix_(list(known), list(known))] = products
    else:
        known = {}
    rows_by_member = defaultdict(list)
    for row, (member, _) in enumerate(items):
        rows_by_member[member].append(row)
    sources = np.arange(len(items))
    for rows in rows_by_member.values():
        candidates = np.array([row for row in rows if row in known] or rows[-1:])
        sources[rows] = candidates.take(np.searchsorted(candidates, rows), mode="clip")
    return gram_matrix[np.ix_(sources, sources)], sources
