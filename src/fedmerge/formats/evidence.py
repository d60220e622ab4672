"""Finds contradictions among verified statements.

Each violation follows from two statements that no honest cluster signs both. So a party that withholds
statements can hide a violation, but cannot cause one.
"""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from operator import attrgetter
from typing import Literal

from fedmerge.errors import InvalidInputError
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Digest, Identifier, Schema
from fedmerge.formats.statements import ManifestStatement, ReceiptStatement

Outcome = Literal["included", "rejected", "cancelled", "lost", "unresolved", "dropped"]

# With these codes and the prefix, the releases that record no digests reject accepted uploads.
_RECEIPT_REJECTION_CODES = frozenset(
    {
        "all_inputs_rejected",
        "duplicate_update",
        "input_lost",
        "member_erased",
        "merge_overflow",
        "rejected_by_operator",
        "round_cancelled",
    }
)
_OUTLIER_CODE_PREFIX = "outlier_"
_TRUNCATED_REJECTION_COUNT = 8  # Those releases list only a member's last rejections.


class Violation(Schema):
    code: Literal["version_forked", "epoch_mismatch", "update_not_included"]
    message: str


class ReceiptOutcome(Schema):
    """``version`` decides the outcome. ``rejection_codes`` are the update's in that version's manifest."""

    member: Identifier
    round: int
    digest: Digest
    outcome: Outcome
    version: int | None = None
    rejection_codes: tuple[str, ...] = ()


class EvidenceReport(Schema):
    """``lost_versions`` were signed, and a restore then declared them lost. ``missing_versions`` are parents
    that the evidence lacks; the histories on both sides of one are not compared.
    """

    federation: Identifier
    federation_id: Digest
    versions: tuple[int, ...]
    lost_versions: tuple[int, ...]
    missing_versions: tuple[int, ...]
    receipts: tuple[ReceiptOutcome, ...]
    violations: tuple[Violation, ...]


def compare_statements(statements: Sequence[ManifestStatement | ReceiptStatement]) -> EvidenceReport:
    federation_ids = sorted({statement.federation_id for statement in statements})
    if not federation_ids:
        raise InvalidInputError("invalid_evidence", "The evidence holds no manifest and no receipt.")
    if len(federation_ids) > 1:
        raise InvalidInputError(
            "different_federations",
            f"The evidence is of the federations with the ids {', '.join(federation_ids)}. Its holders do "
            "not share one federation, even if the names are equal.",
        )
    # A node of an earlier release signs the same manifest without rejected_receipts.
    manifest_statements = sorted(
        (s for s in statements if isinstance(s, ManifestStatement)), key=lambda s: len(s.rejected_receipts)
    )
    unique = {(s.manifest.version, s.manifest.digest, s.epoch): s for s in manifest_statements}
    manifests = [unique[key] for key in sorted(unique)]
    receipts = dict.fromkeys(s for s in statements if isinstance(s, ReceiptStatement))
    versions = {item.manifest.version for item in manifests}
    restores = [item.manifest for item in manifests if item.manifest.first_lost_version]
    lost_versions = {n for n in versions for m in restores if m.parent_version < n < m.version}
    parents = {item.manifest.parent_version for item in manifests if item.manifest.parent_digest}
    get_update_key = attrgetter("epoch", "round", "member", "digest")
    outcomes = dict.fromkeys(
        _resolve_receipts(list(group), manifests, lost_versions)
        for _, group in groupby(sorted(receipts, key=get_update_key), get_update_key)
    )
    return EvidenceReport(
        federation=manifests[0].manifest.federation if manifests else next(iter(receipts)).federation,
        federation_id=federation_ids[0],
        versions=tuple(sorted(versions)),
        lost_versions=tuple(sorted(lost_versions)),
        missing_versions=tuple(sorted(parents - versions)),
        receipts=tuple(outcomes),
        violations=(
            *_find_forks(manifests),
            *_find_wrong_epochs(manifests),
            *_find_dropped_updates(outcomes),
        ),
    )


def _find_forks(manifests: Sequence[ManifestStatement]) -> Iterator[Violation]:
    """A manifest fixes its own digest and its parent's. A version number never recurs."""
    digests: defaultdict[int, set[str]] = defaultdict(set)
    for manifest in (item.manifest for item in manifests):
        digests[manifest.version].add(manifest.digest)
        if manifest.version > 0:
            digests[manifest.parent_version].add(manifest.parent_digest or "none")
    for version, values in sorted(digests.items()):
        if len(values) > 1:
            message = (
                f"The cluster signed version {version} with the manifest digests {', '.join(sorted(values))}."
            )
            yield Violation(code="version_forked", message=message)


def _find_wrong_epochs(manifests: Sequence[ManifestStatement]) -> Iterator[Violation]:
    """Only a declared restore starts an epoch. Otherwise a new one would release the cluster's receipts."""
    epochs = {item.manifest.digest: item.epoch for item in manifests}
    for item in manifests:
        manifest = item.manifest
        inherited = epochs.get(manifest.parent_digest, item.epoch) if manifest.parent_digest else 0
        expected = manifest.version if manifest.first_lost_version else inherited
        if item.epoch != expected:
            message = (
                f"Version {manifest.version} was signed with the epoch {item.epoch}; expected {expected}."
            )
            yield Violation(code="epoch_mismatch", message=message)


def _find_dropped_updates(outcomes: Iterable[ReceiptOutcome]) -> Iterator[Violation]:
    for item in outcomes:
        if item.outcome == "dropped":
            yield Violation(
                code="update_not_included",
                message=f"The cluster accepted the update {item.digest} of member {item.member!r} in round "
                f"{item.round}, and that round's version {item.version} neither includes nor rejects it.",
            )


def _list_rejection_codes(receipts: Sequence[ReceiptStatement], statement: ManifestStatement) -> list[str]:
    """Return the codes that reject all ``receipts`` of one update, or none if a receipt has no rejection.

    A rejection without ``digests`` can stand for any number of the member's uploads, unless its code
    precedes every receipt.
    """
    member, digest = receipts[0].member, receipts[0].digest
    rejections = [item for item in statement.manifest.rejected_uploads if item.member == member]
    upload_counts = {}
    for item in rejections:
        if (digests := statement.get_rejected_digests(item)) is not None:
            upload_counts[item.code] = digests.count(digest)
        elif (
            item.code in _RECEIPT_REJECTION_CODES
            or item.code.startswith(_OUTLIER_CODE_PREFIX)
            or len(rejections) >= _TRUNCATED_REJECTION_COUNT
        ):
            upload_counts[item.code] = len(receipts)
    codes = [code for code, count in upload_counts.items() if count]
    return codes if sum(upload_counts.values()) >= len(receipts) else []


def _resolve_receipts(
    receipts: Sequence[ReceiptStatement], manifests: Sequence[ManifestStatement], lost_versions: set[int]
) -> ReceiptOutcome:
    """``receipts`` differ only in ``upload_id``: a member can send a rejected update again."""
    receipt = receipts[0]

    def describe_outcome(outcome: Outcome, version: int | None, codes: Sequence[str] = ()) -> ReceiptOutcome:
        fields = receipt.model_dump(include={"member", "round", "digest"})
        return ReceiptOutcome(**fields, outcome=outcome, version=version, rejection_codes=tuple(codes))

    # A receipt that is signed again after a restore has the later epoch, so inclusion ignores the epoch.
    including = [
        item
        for item in manifests
        if item.manifest.round == receipt.round
        and any((i.member, i.digest) == (receipt.member, receipt.digest) for i in item.manifest.inputs)
    ]
    rounds = {item.manifest.digest: item.manifest.round for item in manifests}

    def follows_earlier_round(manifest: Manifest) -> bool:
        """Whether the evidence shows that every ancestor of ``manifest`` precedes the receipt's round."""
        return not manifest.parent_digest or rounds.get(manifest.parent_digest, receipt.round) < receipt.round

    for item in manifests:
        manifest = item.manifest
        if item.epoch != receipt.epoch or manifest.round < receipt.round or item in including:
            continue
        if manifest.round == receipt.round and manifest.restores_version is None:
            codes = _list_rejection_codes(receipts, item)
            return describe_outcome("rejected" if codes else "dropped", manifest.version, codes)
        if not including and follows_earlier_round(manifest):  # A rollback ended it, or it has no version.
            return describe_outcome("cancelled", manifest.version)
    if including:
        version = including[-1].manifest.version
        return describe_outcome("lost" if version in lost_versions else "included", version)
    # A restore publishes a model again in the round that it has recovered. The earlier rounds had ended.
    epochs = {item.manifest.digest: item.epoch for item in manifests}
    for manifest in (item.manifest for item in manifests if item.manifest.restores_version is not None):
        is_same_epoch = epochs.get(manifest.parent_digest or "", 0) == receipt.epoch < manifest.version
        if is_same_epoch and manifest.round > receipt.round and follows_earlier_round(manifest):
            return describe_outcome("cancelled", manifest.version)
    # The upload is lost only if the chain of a later epoch reaches its round without a version of that round.
    for item in manifests:
        manifest = item.manifest
        if item.epoch > receipt.epoch and (
            manifest.round <= receipt.round or follows_earlier_round(manifest)
        ):
            return describe_outcome("lost", item.epoch)
    return describe_outcome("unresolved", None)
