"""The settings in which the algorithms' alignments can differ.

docs/internals/alignment.md describes the schedule.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class AlignmentParameters:
    """The defaults are those of the newest algorithm.

    journal/design/realignment.md has their measurements.
    """

    fold_count: int = 4
    """A sweep matches each of this many subsets of the inputs, in turn, to the mean of the other subsets."""

    min_moved_fraction: float = 0.25
    """Realignment runs if this fraction of the inputs had more than this fraction of their units moved.

    With ``match_all_to_base``, it also limits the fraction of an input's matches that may be ambiguous.
    """

    align_equal_units: bool = True
    """A frozen tensor pins only the units that it tells apart, not their whole group."""

    align_reordered_tensors: bool = True
    """A tensor that all inputs share pins nothing if it holds the base's values in another order."""

    replace_distant_references: bool = True
    """In a reference, the base replaces an input that is more than twice the median distance from it."""

    match_all_to_base: bool = True
    """Every input is matched to its own base. That is final unless one has many ambiguous matches."""

    defer_refinement: bool = False
    """Without a base, and with realignment, only one last sweep runs the refinement pass.

    That needs 4 matching passes instead of 6, and no group waits for later ones before the last. It is off
    because a CNN lost 1 to 5 points; MLPs lost nothing, so it suits experiments on those. See
    journal/design/realignment.md.
    """
