"""The interface of a term of the objective J."""

from typing import Protocol

from fedmerge.merge.graph import Arrays


class Term(Protocol):
    """It is a function of the inputs, and no method changes it. Tensors are by name, and as published."""

    def evaluate(self, tensors: Arrays) -> float:
        """Return the term for any ``tensors``."""

    def compute_mean(self) -> Arrays:
        """Return the plain importance-weighted mean of the inputs."""

    def compute_solution(self) -> Arrays:
        """Return the tensors that the merge proposes. The guard compares them with the plain mean."""

    def compute_spread(self) -> float:
        """Return how much the inputs disagree in their unit order, in the units of the term."""
