"""Checks a scenario against each promise of docs/reference/guarantees.md.

It imports nothing from fedmerge.
"""

import math
from datetime import datetime
from functools import partial

from tests.history import checker
from tests.history.checker import list_final_uploads, list_inputs, list_manifests, list_receipts
from tests.scenario.feature_checks import (
    check_quantization,
    check_reference_inputs,
    check_retention,
    is_beyond_keep_versions,
    list_retention_codes,
)
from tests.scenario.model_checks import (
    check_catalog,
    check_deployment,
    check_merge_accuracy,
    check_retirement,
    check_withdrawals,
)
from tests.scenario.queries import (
    find_source_manifest,
    list_created_updates,
    list_erased_digests,
    list_final_statuses,
    list_merges,
)

_WEEK_SECONDS = 7 * 86400
_CLOCK_SKEW_SECONDS = 2 * 3600
# The outcomes that evidence may give a receipt, by the upload's final state.
_EVIDENCE_OUTCOMES = {
    "published": {"included"},
    "rejected": {"rejected", "cancelled"},
    "after the last version": {"unresolved", "lost"},
}


def check_scenario(history):
    """An aborted scenario has no audit, without which the other checks would report false violations."""
    is_aborted = history.list_answers("abort_scenario")
    return checker.check_history(history, {"availability": _check_availability} if is_aborted else _CHECKS)


def _parse_time(text):
    return datetime.fromisoformat(text).timestamp()


def _is_rejection_justified(history, upload):
    def has_call(operation, **arguments):
        return any(
            arguments.items() <= e.arguments.items() for e in history.events if e.operation == operation
        )

    code, round_number = upload["reason"]["code"], upload["round"]
    if code == "rejected_by_operator":
        return has_call("operator.reject_input", member=upload["member"], round_number=round_number)
    if code == "member_erased":
        return upload["digest"] in list_erased_digests(history)
    if code == "round_cancelled":
        rollbacks = [
            item for item in list_manifests(history).values() if item["restores_version"] is not None
        ]
        is_rolled_back = any(item["round"] == round_number for item in rollbacks)
        is_published = any(item["round"] == round_number for item in list_merges(history).values())
        return not is_published and (
            is_rolled_back or has_call("operator.cancel_round", round_number=round_number)
        )
    is_outlier = code.startswith("outlier_") or code in ("merge_overflow", "all_inputs_rejected")
    return is_outlier and list_created_updates(history)[upload["digest"]]["accident"] is not None


def _check_replays(history):
    """A version replays unless its inputs were pruned or erased, and then the error names that cause."""
    manifests = list_manifests(history)

    def list_deletion_codes(number, time):
        source = find_source_manifest(manifests, number)
        digests = {digest for _, digest in list_inputs(source) + list_inputs(source, "carried_inputs")}
        prunes = [e.arguments for e in history.list_answers("operator.prune_inputs") if e.end < time]
        causes = {
            "version_not_merged": source["version"] == 0,
            "inputs_pruned": any(source["version"] <= item["through_version"] for item in prunes),
            "inputs_erased": digests & list_erased_digests(history, time),
        }
        return {code for code, is_cause in causes.items() if is_cause}

    for event in history.events:
        if event.operation in ("replay_on_cluster", "replay_export"):
            number = event.arguments["version"]
            codes = list_deletion_codes(number, event.start) or {None}
            if event.error not in (codes := codes | list_retention_codes(history, number, event)):
                yield f"The replay of version {number} gave the error {event.error}; expected {codes}"


def _check_quorum(history):
    statuses, quorum = list_final_statuses(history), history.settings["quorum"]
    for number, manifest in list_merges(history).items():
        if len(manifest["inputs"]) < quorum:
            yield f"Version {number} has {len(manifest['inputs'])} inputs; expected at least {quorum}"
        uploaders = {
            e.actor for e, receipt in list_receipts(history) if receipt["round"] == manifest["round"]
        }
        deadline = statuses[manifest["round"]]["deadline"]
        is_early = _parse_time(manifest["published_at"]) < _parse_time(deadline) - _CLOCK_SKEW_SECONDS
        if is_early and (absent := set(manifest["missing_members"]) - uploaders):
            yield f"Version {number} was published before its deadline without {absent}"


def _check_missing_members(history):
    """A change of the members may or may not affect the rounds that were current during its call."""
    initial_members = history.list_answers("create_federation")[0].result["members"]
    changes = history.list_answers("operator.add_member", "operator.remove_member")
    merges = list_merges(history)
    for number, manifest in merges.items():
        expected, undecided = set(initial_members), set()
        for event in changes:
            name, (first_round, last_round) = event.arguments["member"], event.arguments["rounds"]
            if manifest["round"] > last_round:
                expected ^= {name}
            elif manifest["round"] >= first_round:
                undecided.add(name)
        expected -= dict(list_inputs(manifest)).keys()
        if set(manifest["missing_members"]) - undecided != expected - undecided:
            yield f"Version {number} has missing_members {manifest['missing_members']}; expected {expected}"
    for event in history.list_answers("get_status"):
        if manifest := merges.get(event.result["latest_version"]):
            # A removal ends the notice, also for a new member with the same name.
            changed = {
                e.arguments["member"]
                for e in changes
                if e.start < event.end and e.arguments["rounds"][1] >= manifest["round"]
            }
            noticed = event.result["previously_missing_members"]
            if set(noticed) - changed != set(manifest["missing_members"]) - changed:
                yield f"The status of round {event.result['round']} disagrees with the last manifest"
            header = str(manifest["round"]) if event.actor in noticed else None
            if event.status and event.arguments["missed_round_header"] != header:
                yield f"{event.actor} was not told of its part in round {manifest['round']}"


def _check_noise_variances(history):
    """Only a member adds noise, and only for a merge whose depth, the merges in its ancestry, recurs.

    After a restore from the archive, nothing proves that the skipped version numbers were unused.
    """
    depths, repeating_bases, updates = {0: 0}, set(), list_created_updates(history)
    for number, manifest in sorted(list_manifests(history).items()):
        if variance := manifest.get("noise_variance"):
            yield f"The server added noise of the variance {variance} to the inputs of version {number}"
        for member, digest in list_inputs(manifest):
            update = updates[digest]
            if update["is_blinded"] and update["base_version"] > max(repeating_bases, default=-1):
                yield f"The input of {member} to version {number} has noise although it repeats no merge"
        if manifest["inputs"]:
            depths[number] = depths[manifest["base_version"] or 0] + 1
        else:
            depths[number] = depths[manifest["restores_version"] or 0]
        if depths[number] + 1 in depths.values() or "first_lost_version" in manifest:
            repeating_bases.add(number)


def _check_privacy(history):
    yield from checker.check_privacy(history)
    yield from _check_noise_variances(history)
    for event in history.list_answers("find_exposed_tensors"):
        if event.result:
            yield f"Version {event.arguments['version']} publishes a member's own rows of {event.result}"


def _bound_cluster_time(history, event):
    """Return the first reading of the cluster clock after ``event``."""
    return next((e.result for e in history.list_answers("read_clock") if e.start > event.end), math.inf)


def _list_acceptance_bounds(history):
    """For each round, bound its first acceptance from above and its last one from below."""
    readings, bounds = history.list_answers("read_clock"), {}
    start_times = {
        e.result["upload_id"]: e.start
        for e in history.list_answers("start_upload")
        if not e.result["receipt"]
    }
    for event, receipt in list_receipts(history):
        start_time = start_times.get(receipt["upload_id"], -math.inf)
        first_time, last_time = bounds.get(key := receipt["round"], (math.inf, -math.inf))
        bounds[key] = (
            min([first_time, *(e.result for e in readings if e.start > event.end)]),
            max([last_time, *(e.result for e in readings if e.end < start_time)]),
        )
    return [(first_time, last_time) for first_time, last_time in bounds.values() if last_time > -math.inf]


def check_accepting_rounds(history):
    bounds = _list_acceptance_bounds(history)
    for _, start_time in bounds:
        count = sum(first < start_time + _WEEK_SECONDS and last >= start_time for first, last in bounds)
        if count > history.settings["max_rounds_per_week"]:
            yield f"{count} rounds accepted uploads within 7 days"


def _check_weekly_limit(history):
    """A round without an accepted upload is no exchange."""
    limit = history.settings["max_rounds_per_week"]
    last_times = {}  # For each opening time, an upper bound of the time of the round's last receipt.
    statuses = list_final_statuses(history)
    first_receipts = {
        receipt["upload_id"]: (e, receipt) for e, receipt in reversed(list(list_receipts(history)))
    }
    for event, receipt in sorted(first_receipts.values(), key=lambda item: item[0].end):
        if status := statuses.get(receipt["round"]):
            last_times[status["opened_at"]] = _bound_cluster_time(history, event)
    exchanges = [(_parse_time(opened_at), time) for opened_at, time in last_times.items()]
    for manifest in list_manifests(history).values():
        if "first_lost_version" in manifest:  # A restore from the archive always counts one lost round.
            exchanges.append((_parse_time(manifest["published_at"]),) * 2)
    rounds = {receipt["round"] for _, receipt in list_receipts(history)} & statuses.keys()
    opening_times = {_parse_time(statuses[number]["opened_at"]) for number in rounds}
    publication_times = {_parse_time(item["published_at"]) for item in list_merges(history).values()}
    for subject, times in (("opened", sorted(opening_times)), ("were published", sorted(publication_times))):
        for first_time, last_time in zip(times, times[limit:], strict=False):
            if last_time - first_time < _WEEK_SECONDS:
                yield f"{limit + 1} rounds {subject} within {(last_time - first_time) / 86400:.2f} days"
    yield from check_accepting_rounds(history)
    for status in (event.result for event in history.list_answers("get_status")):
        if status["state"] == "scheduled" and status["not_before"]:
            end_time = _parse_time(status["not_before"])
            ages = (end_time - time for opening_time, time in exchanges if opening_time < end_time)
            if (count := sum(age <= _WEEK_SECONDS + 2 * _CLOCK_SKEW_SECONDS for age in ages)) < limit:
                yield f"Round {status['round']} waits for the weekly limit after {count} exchanges"


def _check_resumption(history):
    """After a crash, ``start_round`` continues with the same base, unless a rollback has followed that."""
    base_versions = {}
    rollbacks = [
        number for number, item in list_manifests(history).items() if item["restores_version"] is not None
    ]
    for event in history.list_answers("start_round"):
        old, new = base_versions.get(event.actor), event.arguments["base_version"]
        if event.arguments["resumes"] and new != old and not any(old < n <= new for n in rollbacks):
            yield f"{event.actor} started from version {old}, and resumed from version {new}"
        base_versions[event.actor] = new


def _check_evidence(history):
    states = {(u["round"], u["digest"]): u["state"] for u in list_final_uploads(history).values()}
    last_round = max(item["round"] for item in list_manifests(history).values())
    states |= {key: "after the last version" for key in states if key[0] > last_round}
    states |= {(m["round"], d): "published" for m in list_merges(history).values() for _, d in list_inputs(m)}
    for report in (event.result for event in history.list_answers("verify_evidence")):
        for violation in report["violations"]:
            yield f"The evidence accuses an honest cluster: {violation}"
        if set(report["versions"]) != list_manifests(history).keys():
            yield f"The evidence holds the versions {report['versions']}"
        if report["lost_versions"]:
            yield f"The evidence has the lost versions {report['lost_versions']}"
        for receipt in report["receipts"]:
            state = states[receipt["round"], receipt["digest"]]
            if receipt["outcome"] not in _EVIDENCE_OUTCOMES[state]:
                yield f"The evidence gives {receipt} for an upload that is {state}"


def _check_deletion(history):
    """A ``complete`` erasure or deletion has left no chunk on any disk."""
    for census in history.list_answers("list_remaining_objects"):
        if census.result:
            yield f"The objects {census.result} have outlasted the deletion of their federation"
    for census in history.list_answers("list_stored_objects", "list_archived_objects"):
        erased_digests = list_erased_digests(history, census.start)
        for upload_id, upload in list_final_uploads(history).items():
            if upload["digest"] in erased_digests and upload_id in census.result:
                yield f"The erased upload {upload_id} of {upload['member']} is still on a disk"


def _is_base_too_old(history, event):
    """Return whether a rollback has followed the member's last base, or a week has passed, by ``event``."""
    uses = history.list_answers("start_round", "create_update")
    base_version = [e for e in uses if e.actor == event.actor and e.end < event.end][-1].arguments[
        "base_version"
    ]
    if is_beyond_keep_versions(history, base_version, event):
        return True
    status = next(e for e in history.list_answers("get_status") if e.start > event.end)
    successors = [
        manifest
        for number, manifest in sorted(list_manifests(history).items())
        if base_version < number <= status.result["latest_version"]
    ]
    if any(manifest["restores_version"] is not None for manifest in successors):
        return True
    cluster_time = next(e.result for e in history.list_answers("read_clock") if e.start > event.end)
    return len(successors) > 1 and (
        cluster_time - _parse_time(successors[0]["published_at"]) > _WEEK_SECONDS - _CLOCK_SKEW_SECONDS
    )


def _is_error_expected(history, event):
    match event.error:
        case "crashed":
            return event.arguments["crash_point"] is not None
        case "non_finite_value":
            return event.arguments["accident"] in ("nan_weights", "scaled_weights")
        case "base_version_too_old" | "unknown_base_version":
            return _is_base_too_old(history, event)
        case "round_not_current":
            return event.arguments["rounds"][0] < event.arguments["rounds"][-1]
    return False


def _check_availability(history):
    aborts = history.list_answers("abort_scenario")
    for event in aborts:
        yield f"The scenario ended early: {event.result}"
    for event in () if aborts else history.events:
        is_call = event.operation in ("train_model", "finish_round", "deploy_model", "verify_evidence")
        if (
            event.error
            and (is_call or event.operation.startswith("operator."))
            and not _is_error_expected(history, event)
        ):
            yield f"{event.operation} of {event.actor} failed with {event.error}: {event.result}"
        if event.status and event.status >= 500 and event.status != 503:
            yield f"{event.operation} on {event.arguments['node']} got the status {event.status}"


_CHECKS = {
    "durability": partial(checker.check_durability, is_rejection_justified=_is_rejection_justified),
    "counted_once": checker.check_counted_once,
    "reproducibility": checker.check_published_versions,
    "single_use": checker.check_single_use,
    "replays": _check_replays,
    "monotonic_versions": checker.check_monotonic_versions,
    "quorum": _check_quorum,
    "objective": checker.check_objective,
    "missing_members": _check_missing_members,
    "privacy": _check_privacy,
    "weekly_limit": _check_weekly_limit,
    "catalog": check_catalog,
    "retirement": check_retirement,
    "deployment": check_deployment,
    "merge_accuracy": check_merge_accuracy,
    "withdrawals": check_withdrawals,
    "resumption": _check_resumption,
    "evidence": _check_evidence,
    "deletion": _check_deletion,
    "retention": check_retention,
    "quantization": check_quantization,
    "reference_inputs": check_reference_inputs,
    "availability": _check_availability,
}
