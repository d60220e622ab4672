"""Checks a history against each promise of docs/reference/guarantees.md. It imports nothing from fedmerge."""

import hashlib
import json
import re
from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate
from typing import NamedTuple

# Errors that the load provokes. Any other failure of an SDK call breaks the promise of availability.
_EXPECTED_SDK_ERRORS = {
    "sdk_upload": {
        "already_uploaded",
        "rejected_by_operator",
        "round_closed",
        "round_not_open",
        "upload_superseded",
    },
    "wait_for_version": {"rejected_by_operator"},
}
_OBJECTIVE_TOLERANCE = 1e-3
_NINE_DIGITS = re.compile(r"(?<![\w.])[0-9]{9}(?![\w.])")
_HEXADECIMAL_ID = re.compile(r"\b[0-9a-f]{32}\b")


class Violation(NamedTuple):
    promise: str
    federation: str
    message: str


def check_history(history, checks=None):
    """``checks`` maps each promise to a function that yields the messages of its violations."""
    return [
        Violation(promise, history.settings["name"], message)
        for promise, check in (checks or _CHECKS).items()
        for message in dict.fromkeys(check(history))
    ]


def list_receipts(history):
    """Return (event, receipt) for every receipt in any answer."""
    pairs = [(e, e.result) for e in history.list_answers("sdk_upload", "commit_upload", "upload_file")]
    pairs += [(e, e.result["receipt"]) for e in history.list_answers("start_upload", "get_upload")]
    return [(event, receipt) for event, receipt in pairs if receipt]


def list_manifests(history):
    """Return the first observed manifest of each version, by number."""
    return {manifest["version"]: manifest for _, manifest in reversed(_list_observed_manifests(history))}


def _list_observed_manifests(history):
    operations = ("get_version", "sdk_latest_version", "wait_for_version")
    pairs = [(event, event.result) for event in history.list_answers(*operations)]
    pairs += [(event, event.result["version"]) for event in history.list_answers("get_latest_version")]
    return [(event, version["manifest"]) for event, version in pairs if version]


def list_final_uploads(history):
    events = history.list_answers("get_upload")
    return {event.result["upload_id"]: event.result for event in events if event.arguments.get("is_final")}


def list_inputs(manifest, field="inputs"):
    return [(item["member"], item["digest"]) for item in manifest.get(field, [])]


def _is_rejection_requested(history, upload):
    """The load has no outlier and declares no node lost, so only the operator has a reason."""
    members = {e.arguments["member"] for e in history.events if e.operation == "reject_input"}
    return upload["reason"]["code"] == "rejected_by_operator" and upload["member"] in members


def check_durability(history, is_rejection_justified=_is_rejection_requested):
    final_uploads, manifests = list_final_uploads(history), list_manifests(history)
    for event, receipt in list_receipts(history):
        upload = final_uploads.get(receipt["upload_id"])
        if upload is None:
            yield f"The acknowledged upload {receipt} is unknown at the end"
        elif upload["state"] == "rejected":
            if not is_rejection_justified(history, upload):
                yield f"The acknowledged upload {receipt} was rejected without cause: {upload['reason']}"
        elif (manifest := manifests.get(upload["version"])) is None:
            yield f"The acknowledged upload {receipt} is still {upload['state']}"
        elif manifest["round"] != receipt["round"] or (
            (upload["member"], receipt["digest"]) not in list_inputs(manifest)
        ):
            yield f"Version {manifest['version']} does not include {receipt} in its round"
        if event.arguments.get("digest", receipt["digest"]) != receipt["digest"]:
            yield f"{event.actor} sent {event.arguments['digest']} and got {receipt}"
    for census in history.list_answers("count_replicas"):
        for event, receipt in list_receipts(history):
            replica_count = census.result.get(receipt["upload_id"], 0)
            is_rejected = final_uploads.get(receipt["upload_id"], {}).get("state") == "rejected"
            if event.end < census.start and replica_count < 2 and not is_rejected:
                yield f"After a power loss, a chunk of {receipt} had {replica_count} replicas; expected 2"


def check_counted_once(history):
    manifests = list_manifests(history).values()
    for (member, digest), count in Counter(i for m in manifests for i in list_inputs(m)).items():
        if count > 1:
            yield f"The update {digest} of {member} was merged {count} times"
    for manifest in manifests:
        if len(dict(list_inputs(manifest))) < len(manifest["inputs"]):
            yield f"Version {manifest['version']} has two inputs of one member"
    final_uploads, receipts = list_final_uploads(history), defaultdict(set)
    for _, receipt in list_receipts(history):
        upload = final_uploads.get(receipt["upload_id"])
        if upload and upload["state"] != "rejected":
            for key in (receipt["digest"], (upload["member"], receipt["round"])):
                receipts[key].add(tuple(sorted(receipt.items())))
    for key, distinct_receipts in receipts.items():
        if len(distinct_receipts) > 1:
            yield f"{key} has {len(distinct_receipts)} different receipts"
    for event in history.events:
        upload = final_uploads.get(event.arguments.get("upload_id"))
        if event.status == 422 and upload and upload["state"] == "published":
            yield f"Upload {upload['upload_id']} was published although it was rejected with {event.error}"


def check_published_versions(history):
    """All callers see one hash chain, whose versions equal the offline merges of what members sent."""
    manifests = list_manifests(history)
    for event, manifest in _list_observed_manifests(history):
        if manifest != manifests[manifest["version"]]:
            yield f"{event.actor} saw another manifest for version {manifest['version']}"
    created = {(event.actor, event.arguments["digest"]) for event in history.list_answers("create_update")}
    offline = {event.arguments["version"]: event.result for event in history.list_answers("merge_offline")}
    downloads = {
        kind: {event.arguments["version"]: event.result for event in history.list_answers(f"download_{kind}")}
        for kind in ("mean_step", "refitted_classifier", "model_change")
    }
    for number, manifest in sorted(manifests.items()):
        parent = manifests.get(manifest.get("first_lost_version", number) - 1)
        canonical_json = json.dumps(parent, sort_keys=True, separators=(",", ":")).encode()
        expected = {
            "parent_digest": parent and hashlib.sha256(canonical_json).hexdigest(),
            **offline.get(number, {"model_digest": "the result of an offline merge"}),
        }
        if manifest["inputs"]:
            expected["base_digest"] = parent and parent["model_digest"]
        for field, value in expected.items():
            if manifest.get(field) != value:
                yield f"Version {number} has the {field} {manifest.get(field)}; expected {value}"
        for kind, digests in downloads.items():
            if manifest.get(f"{kind}_digest") != digests.get(number):
                yield f"The download of the {kind} of version {number} gave {digests.get(number)}"
        if unknown_inputs := set(list_inputs(manifest)) - created:
            yield f"Version {number} has inputs that their members did not send: {unknown_inputs}"
    for event in history.list_answers("download_model", "sdk_download", "replay_on_cluster"):
        if event.result != manifests.get(event.arguments["version"], {}).get("model_digest"):
            yield f"{event.operation} of version {event.arguments['version']} gave the digest {event.result}"


def _check_reproducibility(history):
    """The load neither cancels a round, nor rolls one back, nor deletes an input."""
    yield from check_published_versions(history)
    stored = {event.arguments["version"]: event.result for event in history.list_answers("read_inputs")}
    for number, manifest in list_manifests(history).items():
        if manifest["round"] != number:
            yield f"Version {number} has the round {manifest['round']}; expected {number}"
        inputs = list_inputs(manifest) + list_inputs(manifest, "carried_inputs")
        if stored.get(number) != [digest for _, digest in inputs]:
            yield f"The inputs of version {number} cannot be read back unchanged"


def check_monotonic_versions(history):
    """Linearizability: a read returns at least what any caller had seen before the read began."""
    statuses = history.list_answers("get_status")
    reads = [(event, event.result["latest_version"] or 0) for event in statuses]
    for event in history.list_answers("get_latest_version", "sdk_latest_version"):
        version = event.result["version"] if event.operation == "get_latest_version" else event.result
        reads.append((event, version["manifest"]["version"] if version else 0))
    observations = reads + [(e, manifest["version"]) for e, manifest in _list_observed_manifests(history)]
    rounds = [(event, event.result["round"]) for event in statuses]
    yield from _find_stale_reads("version", reads, observations)
    yield from _find_stale_reads(
        "round", rounds, rounds + [(e, r["round"]) for e, r in list_receipts(history)]
    )
    for event in history.events:
        if event.error in (
            "version_regressed",
            "version_forked",
            "version_not_found",
            "unknown_base_version",
        ):
            yield f"{event.operation} of {event.actor} failed with {event.error}"


def _find_stale_reads(subject, reads, observations):
    ordered = sorted((event.end, number) for event, number in observations)
    end_times = [end for end, _ in ordered]
    maxima = list(accumulate((number for _, number in ordered), max, initial=0))
    for event, number in reads:
        if number < (known := maxima[bisect_left(end_times, event.start)]):
            node = event.arguments.get("node", "the SDK")
            yield f"{event.operation} on {node} returned {subject} {number} after {subject} {known} was seen"


def _is_repeated_rejection(history, request):
    """Whether ``request`` follows a successful one for its member and round, with no upload in between."""
    member, round_number = request.arguments["member"], request.arguments["round"]
    start_times = [
        event.start
        for event in history.list_answers("reject_input")
        if (event.arguments["member"], event.arguments["round"]) == (member, round_number)
        and event.end < request.start
    ]
    return bool(start_times) and not any(
        event.end > max(start_times) and event.start < request.end
        for event in history.events
        if event.actor == member
        and event.operation in ("sdk_upload", "commit_upload", "upload_file")
        and event.status not in range(400, 500)
    )


def _count_inputs_rejected_after_seal(history, manifest):
    """Count the missing members that the operator rejected after the round was last known to be open."""
    inputs = dict(list_inputs(manifest))
    creation_times = {e.arguments["digest"]: e.start for e in history.list_answers("create_update")}
    open_times = [creation_times.get(digest, 0) for digest in inputs.values()] + [
        event.start
        for event in history.list_answers("get_status")
        if (event.result["round"], event.result["state"]) == (manifest["round"], "open")
    ]
    requested_members = {
        event.arguments["member"]
        for event in history.events
        if event.operation == "reject_input"
        and event.arguments["round"] == manifest["round"]
        and event.status not in range(400, 500)  # A refused request has rejected nothing.
        and event.end > max(open_times, default=0)
        and not _is_repeated_rejection(history, event)
    }
    rejected_members = {
        upload["member"]
        for upload in list_final_uploads(history).values()
        if (upload["round"], upload["state"]) == (manifest["round"], "rejected")
        and upload["reason"]["code"] == "rejected_by_operator"
    }
    return len((requested_members & rejected_members) - inputs.keys())


def _check_quorum(history):
    settings = history.settings
    last_end = max(event.end for event in history.list_answers("wait_for_version", "create_update"))
    is_deadline_unreached = last_end - history.events[0].start < settings["deadline_seconds"] / 2
    for number, manifest in list_manifests(history).items():
        expected_count = settings["quorum"]
        if is_deadline_unreached:  # A sealed round stays sealed after a rejection that leaves its quorum.
            rejected_count = _count_inputs_rejected_after_seal(history, manifest)
            expected_count = max(expected_count, settings["member_count"] - rejected_count)
        if len(manifest["inputs"]) < expected_count:
            yield f"Version {number} has {len(manifest['inputs'])} inputs; expected at least {expected_count}"


def check_objective(history):
    for number, manifest in list_manifests(history).items():
        if manifest["inputs"] and not manifest["objective"] <= manifest["unaligned_objective"]:
            yield f"Version {number} has a higher objective than the unaligned merge"
    for event in history.list_answers("compute_objective"):  # See objective.py.
        manifest, terms = list_manifests(history)[number := event.arguments["version"]], event.result["terms"]
        if any(not term <= (1 + _OBJECTIVE_TOLERANCE) * mean_term for term, mean_term in terms):
            yield f"Version {number} has a layer above the plain mean of the uploads: {terms}"
        for index, field in enumerate(("objective", "unaligned_objective")):
            total = sum(pair[index] for pair in terms)
            excess = manifest[field] - total  # The classifier's term, which is 0 for a fitted one.
            if (abs(excess) if event.result["is_complete"] else -excess) > _OBJECTIVE_TOLERANCE * total:
                yield f"Version {number} has the {field} {manifest[field]}; the uploads give {total}"


def _check_missing_members(history):
    members = {event.actor for event in history.list_answers("create_update")}
    manifests = list_manifests(history)
    for number, manifest in manifests.items():
        if set(manifest["missing_members"]) != members - dict(list_inputs(manifest)).keys():
            yield f"Version {number} names the missing members {manifest['missing_members']}"
    for event in history.list_answers("get_status"):
        status = event.result
        if sorted(status["accepted_members"] + status["missing_members"]) != sorted(members):
            yield f"The status of round {status['round']} omits a member"
        if status["state"] == "delayed" and len(status["accepted_members"]) >= history.settings["quorum"]:
            yield f"Round {status['round']} was delayed although it had its quorum"
        missing_members = manifests.get(status["latest_version"], {}).get("missing_members", [])
        if status["previously_missing_members"] != missing_members:
            yield f"The status of round {status['round']} disagrees with the last manifest"
        expected_header = str(status["latest_version"]) if event.actor in missing_members else None
        if event.status and event.arguments["missed_round_header"] != expected_header:
            yield f"{event.actor} was not told of its part in round {status['round'] - 1}"
    if len(manifests) < history.settings["round_count"]:
        yield f"Only {len(manifests)} of {history.settings['round_count']} rounds were published"


def check_single_use(history):
    first_numbers = {}
    for number, manifest in sorted(list_manifests(history).items()):
        for item in list_inputs(manifest) + list_inputs(manifest, "carried_inputs"):
            if item in first_numbers:
                yield f"Versions {first_numbers[item]} and {number} both merged {item}"
            first_numbers.setdefault(item, number)


def check_privacy(history):
    owners = {str(e.arguments["sample_count"]): e.actor for e in history.list_answers("create_update")}
    owners |= {upload_id: upload["member"] for upload_id, upload in list_final_uploads(history).items()}
    for event in history.events:
        if "probe" in event.arguments:
            refusals = (401,) if event.arguments["probe"] == "revoked_token" else (401, 403, 404)
            if event.status not in (0, 503, *refusals):
                yield f"The {event.arguments['probe']} probe {event.operation} got the status {event.status}"
        if event.actor == "operator":
            continue
        text = json.dumps(event.result)
        for secret in _NINE_DIGITS.findall(text) + _HEXADECIMAL_ID.findall(text):
            if owners.get(secret, event.actor) != event.actor and secret != event.arguments.get("upload_id"):
                yield f"{event.operation} showed {event.actor} the value {secret} of {owners[secret]}"
    for event in history.list_answers("get_status"):
        for rejection in event.result["rejected_uploads"]:
            if rejection["message"] and event.actor not in ("operator", rejection["member"]):
                yield f"{event.actor} saw the rejection message of {rejection['member']}"
        for discount in event.result["discounts"]:
            if event.actor not in ("operator", discount["member"]):
                yield f"{event.actor} saw the discount of {discount['member']}"
    for number, manifest in list_manifests(history).items():
        if list_inputs(manifest) != sorted(list_inputs(manifest)):
            yield f"The inputs of version {number} are not sorted by member name"


def _check_weekly_limit(history):
    opened = {
        e.result["round"] for e in history.list_answers("get_status") if e.result["state"] != "scheduled"
    }
    opened |= {receipt["round"] for _, receipt in list_receipts(history)}
    for subject, count in (("opened", len(opened)), ("were published", len(list_manifests(history)))):
        if count > history.settings["round_count"]:
            yield f"{count} rounds {subject}; the weekly limit is {history.settings['round_count']}"


def _check_availability(history):
    created = [event.arguments for event in history.list_answers("create_update")]
    digests_without_base = {item["digest"] for item in created if item["base_version"] is None}
    for event in history.events:
        # The load has no rollback and lasts less than a week, so every declared base is accepted.
        if event.error == "base_version_too_old" and event.arguments.get("digest") in digests_without_base:
            continue
        if event.status is None:
            if event.error and event.error not in _EXPECTED_SDK_ERRORS.get(event.operation, ()):
                yield f"{event.operation} of {event.actor} failed with {event.error}: {event.result}"
        # No member of the load exceeds the documented request rate, so a 429 is a violation too.
        elif event.status == 429 or (event.status >= 500 and event.status != 503):
            yield f"{event.operation} on {event.arguments['node']} got the status {event.status}"


_CHECKS = {
    "durability": check_durability,
    "counted_once": check_counted_once,
    "reproducibility": _check_reproducibility,
    "monotonic_versions": check_monotonic_versions,
    "quorum": _check_quorum,
    "objective": check_objective,
    "missing_members": _check_missing_members,
    "single_use": check_single_use,
    "privacy": check_privacy,
    "weekly_limit": _check_weekly_limit,
    "availability": _check_availability,
}
