"""The aggregates of the members' scores.

The difference of two aggregates of one model reveals the reports between them. So members get one aggregate
per model, which is stored when it is first read and never changes. The operator's follows every report.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from functools import partial
from statistics import fmean, median

from fedmerge.protocol.messages import Evaluation, EvaluationSummary
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, PublicEvaluation
from fedmerge.rounds.repository import Repository, Transaction

# A member subtracts its own report, and the others must not look unanimous then.
MIN_PUBLIC_OUTCOME_COUNT = 2
# With fewer reports, the clamped count is a constant.
MIN_PUBLIC_REPORT_COUNT = 2 * MIN_PUBLIC_OUTCOME_COUNT + 1


def compute_public_evaluation(reports: Collection[Evaluation]) -> PublicEvaluation:
    """Return clamp(gains, 2, n - 2) / n, which leaves both outcomes possible for every other member."""
    gain_count = min(
        max(_count_gains(reports), MIN_PUBLIC_OUTCOME_COUNT), len(reports) - MIN_PUBLIC_OUTCOME_COUNT
    )
    return PublicEvaluation(report_count=len(reports), gain_share=gain_count / len(reports))


async def summarize_for_operator(
    repository: Repository, federation_name: str, is_best_effort: bool = False
) -> tuple[EvaluationSummary, ...]:
    reports_by_version = await _list_reports(repository, federation_name, is_best_effort)
    return tuple(_summarize_reports(version, reports.values()) for version, reports in reports_by_version)


def _summarize_reports(version: int, reports: Collection[Evaluation]) -> EvaluationSummary:
    scores, gain_count = [report.published_score for report in reports], _count_gains(reports)
    own_scores = [report.own_score for report in reports if report.own_score is not None]
    adjusted_scores = [report.adjusted_score for report in reports if report.adjusted_score is not None]
    return EvaluationSummary(
        version=version,
        report_count=len(reports),
        gain_share=gain_count / len(own_scores) if own_scores else None,
        mean_published_score=fmean(scores),
        mean_own_score=fmean(own_scores) if own_scores else None,
        median_published_score=median(scores),
        median_own_score=median(own_scores) if own_scores else None,
        median_adjusted_score=median(adjusted_scores) if adjusted_scores else None,
        own_score_count=len(own_scores),
        gain_count=gain_count,
        tie_count=sum(_get_comparable_score(report) == report.own_score for report in reports),
    )


async def summarize_for_member(
    repository: Repository, federation: Federation, member: str
) -> tuple[EvaluationSummary, ...]:
    """A version's aggregate is stored once all members have reported, or a later version exists."""
    keys = FederationKeys(federation.name)
    stored = await repository.history.list_records(
        federation.name, keys.public_evaluation_prefix, PublicEvaluation
    )
    member_ids = set(map(federation.get_member_id, federation.members))
    latest_number = federation.latest_version.number if federation.latest_version else 0
    summaries = []
    for version, reports in await _list_reports(repository, federation.name):
        current_reports = [reports[member_id] for member_id in member_ids & reports.keys()]
        complete_reports = [report for report in current_reports if report.own_score is not None]
        public = stored.get(str(version))
        if (
            public is None
            and len(complete_reports) >= MIN_PUBLIC_REPORT_COUNT
            and (version < latest_number or len(current_reports) == len(member_ids))
            and version not in federation.rollback_origins  # That model has its own aggregate.
        ):
            public = await repository.run_transaction(
                partial(
                    _store_once,
                    name=federation.name,
                    version=version,
                    candidate=compute_public_evaluation(complete_reports),
                )
            )
        summaries.append(
            EvaluationSummary(
                version=version,
                report_count=public.report_count if public else len(current_reports),
                gain_share=public.gain_share if public else None,
                own=reports.get(federation.get_member_id(member)),
            )
        )
    return tuple(summaries)


async def _store_once(
    transaction: Transaction, name: str, version: int, candidate: PublicEvaluation
) -> PublicEvaluation:
    await transaction.read_federation(name)  # No write may follow its deletion.
    key = FederationKeys(name).get_public_evaluation_key(version)
    if stored := await transaction.read_version_record(name, version, key):
        return stored
    transaction.put_record(key, candidate)
    return candidate


async def _list_reports(
    repository: Repository, federation_name: str, is_best_effort: bool = False
) -> list[tuple[int, dict[str, Evaluation]]]:
    """Return each version, in ascending order, with its reports by member id."""
    prefix = FederationKeys(federation_name).evaluation_prefix
    reports: defaultdict[int, dict[str, Evaluation]] = defaultdict(dict)
    stored = await repository.history.list_records(
        federation_name, prefix, Evaluation, is_best_effort=is_best_effort
    )
    for path, evaluation in stored.items():
        version, member_id = path.split("/")
        reports[int(version)][member_id] = evaluation
    return sorted(reports.items())


def _count_gains(reports: Iterable[Evaluation]) -> int:
    return sum(
        item.own_score is not None and _get_comparable_score(item) > item.own_score for item in reports
    )


def _get_comparable_score(report: Evaluation) -> float:
    """Return the version's score under the conditions of ``own_score``."""
    return report.published_score if report.adjusted_score is None else report.adjusted_score
