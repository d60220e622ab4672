"""The result of ``Member.compare_versions``: whether the federation's versions help a member."""

from collections.abc import Mapping
from dataclasses import dataclass, field

_MAX_PRINTED_CLASS_COUNT = 5

ClassKey = str | int
"""A class's name, or its label in a federation without a catalog."""


@dataclass(frozen=True)
class ModelScores:
    """One model on the member's held-out samples.

    Attributes:
        score: A classifier's accuracy on all samples, with the member's class prior. With ``loss_function``,
            the score that the member reports.
        class_accuracies: The accuracy on the samples of each class, under the same conditions.
        class_sample_counts: The number of samples of each class.
    """

    score: float
    class_accuracies: Mapping[ClassKey, float] = field(default_factory=dict)
    class_sample_counts: Mapping[ClassKey, int] = field(default_factory=dict)


@dataclass(frozen=True)
class VersionComparison:
    """The scores of ``baseline_model``, if the member has one, and of the versions by number.

    The versions in ``refitted_numbers`` were scored with their refitted classifiers.
    """

    baseline: ModelScores | None
    versions: Mapping[int, ModelScores]
    refitted_numbers: frozenset[int] = frozenset()

    def list_worse_classes(self, version_number: int) -> list[ClassKey]:
        """List the classes on which the version is less accurate than the baseline, the worst first."""
        accuracies = self.versions[version_number].class_accuracies
        baseline_accuracies = self.baseline.class_accuracies if self.baseline else {}
        gains = {
            key: accuracies[key] - value for key, value in baseline_accuracies.items() if key in accuracies
        }
        return sorted((key for key, gain in gains.items() if gain < 0), key=gains.__getitem__)

    def __str__(self) -> str:
        notes = (f"Version {number} has its refitted classifier." for number in sorted(self.refitted_numbers))
        return "\n".join([*notes, self._format_table()])

    def _format_table(self) -> str:
        if self.baseline is None:
            rows = (f"version {number:<6}{item.score:8.4f}" for number, item in self.versions.items())
            return "\n".join([f"{'Model':14}{'Score':>8}", *rows])
        lines = [
            f"{'Model':14}{'Score':>8}{'Gain':>9}  Worse classes",
            f"{'baseline':14}{self.baseline.score:8.4f}",
        ]
        for number, item in self.versions.items():
            keys = self.list_worse_classes(number)
            names = ", ".join(map(str, keys[:_MAX_PRINTED_CLASS_COUNT]))
            if len(keys) > _MAX_PRINTED_CLASS_COUNT:
                names += f" and {len(keys) - _MAX_PRINTED_CLASS_COUNT} more"
            gain = item.score - self.baseline.score
            lines.append(f"version {number:<6}{item.score:8.4f}{gain:+9.4f}  {names}".rstrip())
        return "\n".join(lines)
