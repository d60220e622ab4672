"""Judges versions by the members' reports, and rolls back a latest version that is withdrawn.

Each model is judged once, when its report count is sufficient, and later or replaced reports change nothing.
So a member sees one result of at least three reports, at a time that depends on no score.
"""

from collections.abc import Iterator, Mapping
from functools import partial

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import Review
from fedmerge.rounds import administration, verdicts, version_status
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, StoredEvaluation
from fedmerge.rounds.repository import Repository, Transaction

_REVIEWED_VERSION_COUNT = 4  # Reports on older versions are stored, but decide nothing.


async def review_versions(repository: Repository, name: str) -> None:
    """Judge each recent version that has enough reports, the oldest first. It can be repeated."""
    federation = await repository.read_federation(name)
    for number in federation.list_version_numbers()[-_REVIEWED_VERSION_COUNT:]:
        if _is_pending(federation, number):
            await repository.run_transaction(
                partial(_review_version, repository=repository, name=name, number=number)
            )


def _is_pending(federation: Federation, number: int) -> bool:
    approved_number = federation.get_approved_number()
    return federation.get_version_status(number) == "unreviewed" and (
        approved_number is None or number > approved_number
    )


async def _review_version(transaction: Transaction, repository: Repository, name: str, number: int) -> None:
    keys, federation = FederationKeys(name), await transaction.read_federation(name)
    origin, reference = federation.get_origin(number), federation.get_approved_number()
    if not _is_pending(federation, number) or await transaction.read_record(keys.get_review_key(origin)):
        return
    assert federation.latest_version is not None
    is_latest = origin == federation.get_origin(federation.latest_version.number)
    required_count = verdicts.get_required_report_count(
        len(federation.members), is_round_over=not is_latest or federation.round.seal_id is not None
    )
    reports = await _read_reports(repository, federation, origin)
    if len(reports) < required_count:
        return
    review = Review(time=transaction.now, verdict="approved", report_count=len(reports))
    if reference is not None:
        reference_reports = await _read_reports(repository, federation, federation.get_origin(reference))
        comparisons = list(_pair_reports(federation, reference, reports, reference_reports))
        if len(comparisons) < required_count:
            return
        earlier = await transaction.read_record(keys.get_review_key(federation.get_origin(reference)))
        verdict = verdicts.judge_version(
            comparisons, earlier.total_change if earlier and earlier.verdict == "approved" else 0.0
        )
        review = Review(
            time=transaction.now,
            verdict=verdict.status,
            report_count=len(comparisons),
            reference_version=reference,
            change=verdict.change,
            total_change=verdict.total_change,
            standard_error=verdict.standard_error,
        )
    transaction.put_record(keys.get_review_key(origin), review)
    await _apply_verdict(transaction, federation, origin, review, is_latest)


async def _apply_verdict(
    transaction: Transaction, federation: Federation, number: int, review: Review, is_latest: bool
) -> None:
    """A version that was merged from a withdrawn one can have recovered, so it awaits its own verdict."""
    if review.verdict in (None, "unreviewed"):
        return
    reference = review.reference_version
    # Members read this text, so it has no figure.
    action = "approved" if review.verdict == "approved" else "withdrew"
    reason, changed = f"The members' reports {action} version {number}.", federation
    if review.verdict == "withdrawn" and is_latest and reference is not None:
        message = (
            f"{reason} Round {federation.round.number} was cancelled, and version {reference} restored. "
            "Train from the latest version."
        )
        detail = ErrorDetail(code="round_cancelled", message=message)
        changed = await administration.restore_version(transaction, federation, reference, detail, reason)
    changed = version_status.assign_status(changed, [number], review.verdict)
    version_status.add_status_events(transaction, federation, changed, reason)
    transaction.put_federation(federation, changed)


async def _read_reports(
    repository: Repository, federation: Federation, origin: int
) -> dict[str, StoredEvaluation]:
    """Return each current member's report on the newest version with the model of ``origin``."""
    keys, reports = FederationKeys(federation.name), dict[str, StoredEvaluation]()
    for number in [origin, *sorted(n for n, value in federation.rollback_origins.items() if value == origin)]:
        reports |= await repository.list_records(keys.get_evaluation_prefix(number), StoredEvaluation)
    return {key: reports[key] for key in map(federation.get_member_id, federation.members) if key in reports}


def _pair_reports(
    federation: Federation,
    reference: int,
    reports: Mapping[str, StoredEvaluation],
    reference_reports: Mapping[str, StoredEvaluation],
) -> Iterator[verdicts.Comparison]:
    """Prefer a score of the reference on the same data to the member's earlier report on it."""
    for member_id, report in reports.items():
        paired, earlier = report.reference, reference_reports.get(member_id)
        if paired is not None and federation.get_origin(paired.version) == federation.get_origin(reference):
            yield verdicts.Comparison(report.published_score, paired.score, report.sample_count)
        elif earlier is not None:
            # A report that release 0.1.0 stored has no spec_digest, so the upgrade itself withdraws nothing.
            earlier_digest = earlier.spec_digest or federation.migrated_spec_digest
            yield verdicts.Comparison(
                report.published_score,
                earlier.published_score,
                report.sample_count,
                is_same_catalog=report.spec_digest == earlier_digest,
            )
