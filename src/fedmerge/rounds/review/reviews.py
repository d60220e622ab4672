"""Reviews versions by the members' reports, and rolls back a latest version that is withdrawn.

Each model is reviewed once, when its report count is sufficient, and later or replaced reports change
nothing. So a member sees one result of at least three reports, at a time that depends on no score.

The initial model can be untrained, so it has no review of its own. It is the reference until a version is
approved, and is approved only if it wins that comparison.
"""

from dataclasses import replace
from functools import partial

from fedmerge.protocol.messages import ErrorDetail
from fedmerge.protocol.operator_messages import Review
from fedmerge.rounds import versions
from fedmerge.rounds.administration.rollback import restore_version
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation, StoredEvaluation
from fedmerge.rounds.repository import Repository, Transaction
from fedmerge.rounds.review import version_status
from fedmerge.rounds.review.refits import approves_refit, find_deployed_refit, read_review
from fedmerge.rounds.review.reported_scores import Model, ReportedScores
from fedmerge.rounds.review.score_comparison import (
    MIN_REPORT_COUNT,
    TOLERATED_DECREASE,
    compare_scores,
    compute_absolute_change,
    get_required_report_count,
    is_refit_harmful,
)

_REVIEWED_VERSION_COUNT = 4  # Reports on older versions are stored, but decide nothing.
# If the repetition of a round fails too, the cause is systematic, and another one only costs an exchange.
MAX_WITHDRAWAL_COUNT = 2


async def review_versions(repository: Repository, name: str) -> None:
    """Review each recent version that has enough reports, the oldest first. It can be repeated."""
    federation = await repository.read_federation(name)
    for number in federation.list_version_numbers()[-_REVIEWED_VERSION_COUNT:]:
        if _is_pending(federation, number):
            await repository.run_transaction(
                partial(_review_version, repository=repository, name=name, number=number)
            )


def _is_pending(federation: Federation, number: int) -> bool:
    return (
        federation.get_version_status(number) == "unreviewed"
        and federation.get_origin(number) != 0
        and number > (federation.get_approved_number() or 0)
    )


async def _review_version(transaction: Transaction, repository: Repository, name: str, number: int) -> None:
    keys, federation = FederationKeys(name), await transaction.read_federation(name)
    origin = federation.get_origin(number)
    if not _is_pending(federation, number) or await read_review(transaction, name, origin):
        return
    assert federation.latest_version is not None
    is_latest = origin == federation.get_origin(federation.latest_version.number)
    is_round_over = not is_latest or federation.round.seal_id is not None
    active_ids = await _read_active_ids(repository, federation)
    reports = {origin: await _read_reports(repository, federation, origin)}
    if len(reports[origin]) < get_required_report_count(len(active_ids), is_round_over):
        return
    base_number = (await versions.read_version(repository, name, origin)).manifest.base_version
    base, reference, best = (
        None if item is None else federation.get_origin(item)
        for item in (base_number, federation.get_reference_number(), federation.get_best_number())
    )
    for earlier in {base, reference, best}:
        if earlier is not None:
            reports[earlier] = await _read_reports(repository, federation, earlier)
    scores = ReportedScores(federation, origin, reports, 0)
    if reference is not None:  # A member that joined after the reference can never compare with it.
        active_ids -= scores.list_members_without_score(Model(reference))
        if best is None and is_round_over:  # Few members may have scored the initial model.
            active_ids &= scores.list_members_with_score(Model(reference))
            if base is not None:  # A member that has omitted two reports in a row may never report again.
                active_ids &= {*reports[origin], *reports[base]}
    required_count = get_required_report_count(len(active_ids), is_round_over)
    scores = replace(scores, min_pair_count=get_required_report_count(len(active_ids), True))
    comparisons = [] if reference is None else scores.pair_scores(Model(origin), Model(reference))
    if reference is not None and len(comparisons) >= required_count:
        earlier_review = await read_review(transaction, name, reference) or Review(time=0)
        result = compare_scores(comparisons, _get_reference_change(earlier_review))
        is_suspended = (
            result.status == "withdrawn"
            and await _count_withdrawals(repository, federation, reference, earlier_review.time)
            >= MAX_WITHDRAWAL_COUNT
        )
        review = Review(
            time=transaction.now,
            verdict="unreviewed" if is_suspended else result.status,
            report_count=len(comparisons),
            reference_version=federation.get_reference_number(),
            change=result.change,
            absolute_change=compute_absolute_change(comparisons),
            total_change=result.total_change,
            standard_error=result.standard_error,
            is_withdrawal_suspended=is_suspended,
        )
    elif best is None and not _is_comparison_expected(scores, reference, active_ids, is_round_over):
        review = Review(time=transaction.now, verdict="approved", report_count=len(reports[origin]))
    else:
        return
    transaction.require_confirmed_clock()
    refit_pairs = [] if base is None else scores.pair_scores(Model(base, is_refitted=True), Model(base))
    review = review.model_copy(
        update={"is_refit_compared": bool(refit_pairs), "is_refit_rejected": is_refit_harmful(refit_pairs)}
    )
    transaction.put_record(keys.get_review_key(origin), review)
    read_version = partial(versions.read_version, repository)
    incumbent = reference if best is None else best
    refit_source = await find_deployed_refit(repository, read_version, federation, incumbent)
    if incumbent == base and approves_refit(review):  # The repository does not have this review yet.
        refit_source = origin
    winner = _select_best(scores, review, base, has_best_refit=refit_source is not None)
    await _apply_review(transaction, federation, origin, review, is_latest, winner, refit_source)


async def _read_active_ids(repository: Repository, federation: Federation) -> set[str]:
    """Return the ids of the current members that took part in the last merged round."""
    number = max(map(federation.get_origin, federation.list_version_numbers()))
    manifest = (await versions.read_version(repository, federation.name, number)).manifest
    return {
        federation.get_member_id(item.member)
        for item in manifest.inputs
        if item.member in federation.members and federation.is_own_round(item.member, manifest.round)
    }


def _is_comparison_expected(
    scores: ReportedScores, reference: int | None, active_ids: set[str], is_round_over: bool
) -> bool:
    """Whether a member has scored ``reference``, and outstanding reports may complete a comparison."""
    if reference is None or not (member_ids := scores.list_members_with_score(Model(reference))):
        return False
    if is_round_over:  # A member outside ``active_ids`` may never report again.
        member_ids &= scores.reports[scores.origin].keys()
    return len(member_ids | active_ids) >= MIN_REPORT_COUNT


def _get_reference_change(review: Review) -> float:
    """Return the reference's change from the best approved version.

    A decrease that the operator accepted exhausts the tolerance. Counted in full, it would withdraw every
    successor that is as good as the reference.
    """
    if review.verdict == "approved":
        return review.total_change
    return max(review.total_change, -TOLERATED_DECREASE)


async def _count_withdrawals(
    repository: Repository, federation: Federation, reference: int, start_time: float
) -> int:
    """Count the versions that reports have withdrawn since the model ``reference`` was last approved."""
    prefix = FederationKeys(federation.name).review_prefix
    reviews = await repository.history.list_records(federation.name, prefix, Review, reference + 1)
    return sum(
        review.verdict == "withdrawn" and review.time >= start_time and int(origin) > reference
        for origin, review in reviews.items()
    )


def _select_best(
    scores: ReportedScores, review: Review, base: int | None, has_best_refit: bool
) -> Model | None:
    """Return the model to deploy. ``base`` is the one that the reviewed merge refitted."""
    federation, best, refitted = scores.federation, None, None
    number = federation.get_best_number()
    if (number := review.reference_version if number is None else number) is not None:
        best = Model(federation.get_origin(number), is_refitted=True)
        # Members score the best version as they deploy it, but its classifier can be withdrawn since.
        if not has_best_refit or not scores.pair_scores(best, Model(scores.origin)):
            best = Model(best.origin)
    if (
        base is not None
        and review.verdict != "withdrawn"
        and approves_refit(review)
        and (federation.get_version_status(base) == "approved" or (best is not None and best.origin == base))
    ):
        refitted = Model(base, is_refitted=True)
    return scores.select_best_model(best, refitted, review.verdict == "approved")


async def _apply_review(
    transaction: Transaction,
    federation: Federation,
    origin: int,
    review: Review,
    is_latest: bool,
    best: Model | None,
    refit_source: int | None,
) -> None:
    """A version that was merged from a withdrawn one can have recovered, so it awaits its own review."""
    reference, changed = review.reference_version, federation
    # Members read this text, so it has no figure.
    reason = f"The members' reports preferred version {best and best.origin} to version {origin}."
    if review.verdict in ("approved", "withdrawn"):
        action = "approved" if review.verdict == "approved" else "withdrew"
        reason = f"The members' reports {action} version {origin}."
        if review.verdict == "withdrawn" and is_latest and reference is not None:
            message = f"{reason} Version {reference} was restored. Train from the latest version."
            detail = ErrorDetail(code="round_cancelled", message=message)
            changed = await restore_version(
                transaction, federation, reference, detail, reason, keeps_unused_round=True
            )
        changed = version_status.assign_status(changed, [origin], review.verdict)
    if best is not None:
        if changed.get_version_status(best.origin) != "approved":  # Only the initial model competes so.
            changed = version_status.assign_status(changed, [best.origin], "approved")
            if best.is_refitted and review.verdict == "approved":
                changed = changed.model_copy(update={"initial_refit_version": refit_source})
        incumbent = federation.get_best_number()
        is_replacement = incumbent is not None and federation.get_origin(incumbent) != best.origin
        if best.origin != changed.best_origin:
            refit_version = origin if is_replacement and best.is_refitted else None
            changed = version_status.assign_best_origin(changed, best.origin, refit_version)
    changed = version_status.revert_withdrawn_best_refit(changed)
    version_status.add_status_events(transaction, federation, changed, reason)
    transaction.put_federation(federation, changed)


async def _read_reports(
    repository: Repository, federation: Federation, origin: int
) -> dict[str, StoredEvaluation]:
    """Return each current member's report on the newest version with the model of ``origin``."""
    keys, reports = FederationKeys(federation.name), dict[str, StoredEvaluation]()
    for number in [origin, *sorted(n for n, value in federation.rollback_origins.items() if value == origin)]:
        reports |= await repository.history.list_records(
            federation.name, keys.get_evaluation_prefix(number), StoredEvaluation, number
        )
    return {key: reports[key] for key in map(federation.get_member_id, federation.members) if key in reports}
