"""The constants of the alignment. docs/internals/alignment.md describes the schedule."""

from dataclasses import dataclass


@dataclass(frozen=True)
class AlignmentParameters:
    """journal/design/realignment.md has their measurements."""

    fold_count: int = 4
    """A sweep matches each of this many subsets of the inputs, in turn, to the mean of the other subsets."""

    min_moved_fraction: float = 0.25
    """Realignment runs if this fraction of the inputs had more than this fraction of their units moved.

    With a base, the units with an ambiguous match count instead of the moved ones.
    """

    max_class_count: int = 16384
    """With a base, a classifier with more rows is matched on a sample of at most this many."""

    defer_refinement: bool = False
    """Without a base, and with realignment, only one last sweep runs the refinement pass.

    That needs 4 matching passes instead of 6, and no group waits for later ones before the last. It is off
    because a CNN lost 1 to 5 points; MLPs lost nothing, so it suits experiments on those. See
    journal/design/realignment.md.
    """
