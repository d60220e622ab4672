"""The result of ``simulate_federation``, as numbers, as a table and as a plot."""

import os
from collections.abc import Mapping
from dataclasses import dataclass, field
from statistics import fmean

from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array


@dataclass(frozen=True)
class RoundScores:
    """Scores on ``test_loader`` after one round: balanced accuracies in [0, 1], or those of a task's loss.

    Attributes:
        version: The round's number, which is also that of its version.
        model_digest: The SHA-256 of the version's model file.
        fedmerge: The version.
        refitted: The previous version with the classifier that this round's merge fitted to it, if any.
        fedavg: The mean of the members' models, weighted by their sample counts.
        pooled: One model that has trained on all members' data.
        standalone: Each member's model that has trained only on its own data.
        weight_factors: The factor that the merge gave each member's update; 0 if it rejected the update.
    """

    version: int
    model_digest: str
    fedmerge: float
    refitted: float | None
    fedavg: float
    pooled: float
    standalone: tuple[float, ...]
    weight_factors: tuple[float, ...]


@dataclass(frozen=True)
class MemberScores:
    """A member's accuracy after the last round, with its class prior and weighted by its own class mix."""

    standalone: float
    fedmerge: float


@dataclass(frozen=True)
class SimulationResult:
    """``model`` holds the last version, for ``load_model``. Only a classifier has ``members``."""

    rounds: tuple[RoundScores, ...]
    members: tuple[MemberScores, ...]
    model: Mapping[str, Array] = field(repr=False)

    def _list_curves(self) -> dict[str, list[float | None]]:
        curves: dict[str, list[float | None]] = {
            "fedmerge": [item.fedmerge for item in self.rounds],
            "Refitted": [item.refitted for item in self.rounds],
            "FedAvg": [item.fedavg for item in self.rounds],
            "Pooled": [item.pooled for item in self.rounds],
            "Alone, mean": [fmean(item.standalone) for item in self.rounds],
            "Alone, best": [max(item.standalone) for item in self.rounds],
        }
        return {name: scores for name, scores in curves.items() if any(s is not None for s in scores)}

    @property
    def _metric_name(self) -> str:
        return "Balanced test accuracy" if self.members else "Test score"

    def _format_score(self, score: float | None) -> str:
        return f"{'-' if score is None else format(score, '.1%' if self.members else '.4g'):>12}"

    def __str__(self) -> str:
        curves = self._list_curves()
        lines = [self._metric_name, f"{'Round':>6}" + "".join(f"{name:>12}" for name in curves)]
        for item, *scores in zip(self.rounds, *curves.values(), strict=True):
            lines.append(f"{item.version:6}" + "".join(map(self._format_score, scores)))
        if self.members:
            lines += ["", "Test accuracy on each member's class mix", f"Member{'fedmerge':>12}{'Alone':>12}"]
        for index, member in enumerate(self.members):
            lines.append(
                f"{index:6}" + "".join(map(self._format_score, (member.fedmerge, member.standalone)))
            )
        return "\n".join(lines)

    def save_plot(self, path: str | os.PathLike[str]) -> None:
        """Write each method's score by round, in the image format that the suffix of ``path`` names."""
        try:
            from matplotlib.figure import Figure
            from matplotlib.ticker import MaxNLocator, PercentFormatter
        except ImportError:
            raise InvalidInputError(
                "missing_dependency", "save_plot needs `pip install matplotlib`."
            ) from None
        figure = Figure(figsize=(7, 4), layout="constrained")
        axes = figure.subplots()
        for name, scores in self._list_curves().items():
            values = [float("nan") if score is None else score for score in scores]
            style = "o-" if name in ("fedmerge", "Refitted") else ".--"
            axes.plot([item.version for item in self.rounds], values, style, label=name)
        axes.set(xlabel="Round", ylabel=self._metric_name)
        axes.xaxis.set_major_locator(MaxNLocator(integer=True, min_n_ticks=1))
        if self.members:
            axes.yaxis.set_major_formatter(PercentFormatter(1))
        axes.grid(alpha=0.3)
        figure.legend(loc="outside right upper")
        figure.savefig(path, dpi=150)
