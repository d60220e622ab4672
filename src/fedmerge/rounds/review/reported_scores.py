"""The scores in the members' reports on one version, paired by member, and the best model among them."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

from fedmerge.protocol.messages import LOSS_METRIC, MAX_SCORE
from fedmerge.rounds.records import Federation, StoredEvaluation
from fedmerge.rounds.review.score_comparison import Comparison, can_replace, is_refit_preferred


class Model(NamedTuple):
    """The model that version ``origin`` first published, or that model with its refitted classifier."""

    origin: int
    is_refitted: bool = False


@dataclass(frozen=True)
class ReportedScores:
    """``reports[origin][member_id]`` has those on the reviewed version ``origin`` and on earlier ones."""

    federation: Federation
    origin: int
    reports: Mapping[int, Mapping[str, StoredEvaluation]]
    min_pair_count: int

    def pair_scores(self, model: Model, reference: Model) -> list[Comparison]:
        """Return a comparison for each member that scored both models; none if too few members did."""
        comparisons = []
        for member_id in self.reports[self.origin]:
            found, found_reference = (self._find_score(member_id, item) for item in (model, reference))
            if found and found_reference:
                (score, report), (reference_score, reference_report) = found, found_reference
                # -MAX_SCORE stands for a non-finite score.
                is_conclusive = score == -MAX_SCORE or self._is_conclusive(report, reference_report)
                comparisons.append(Comparison(score, reference_score, report.sample_count, is_conclusive))
        return comparisons if len(comparisons) >= self.min_pair_count else []

    def list_members_without_score(self, model: Model) -> set[str]:
        """Return the ids of the members that reported on ``origin``, but never scored ``model``."""
        return {key for key in self.reports[self.origin] if self._find_score(key, model) is None}

    def list_members_with_score(self, model: Model) -> set[str]:
        """Return the ids of the members that scored ``model``, in a report on it or on ``origin``."""
        reporting_ids = {*self.reports[self.origin], *self.reports[model.origin]}
        return reporting_ids - self.list_members_without_score(model)

    def select_best_model(
        self, best: Model | None, refitted: Model | None, is_approved: bool
    ) -> Model | None:
        """Choose among the ``best`` model so far, the ``refitted`` base and the reviewed version."""
        candidate = Model(self.origin) if is_approved else None
        comparisons = self.pair_scores(refitted, Model(self.origin)) if refitted else []
        if comparisons and (candidate is None or is_refit_preferred(comparisons)):
            candidate = refitted
        if candidate is None or (best is not None and not can_replace(self.pair_scores(candidate, best))):
            candidate = best
        return candidate

    def _find_score(self, member_id: str, model: Model) -> tuple[float, StoredEvaluation] | None:
        """Prefer a score on the data of the reviewed version to the member's earlier report on ``model``."""
        report = self.reports[self.origin][member_id]
        for item in filter(None, (report.reference, *report.alternatives)):
            if (
                Model(self.federation.get_origin(item.version), item.is_refitted)
                == model
                != Model(self.origin)
            ):
                return item.score, report
        own = None if model.is_refitted else self.reports[model.origin].get(member_id)
        return None if own is None else (own.published_score, own)

    def _is_conclusive(self, report: StoredEvaluation, reference_report: StoredEvaluation) -> bool:
        """Another metric, new classes or, for a loss, another calibration can explain a lower score too."""
        # A report that release 0.1.0 stored has no spec_digest, so the upgrade itself withdraws nothing.
        reference_digest = reference_report.spec_digest or self.federation.migrated_spec_digest
        return (
            report.spec_digest == reference_digest and report.metric == reference_report.metric != LOSS_METRIC
        )
