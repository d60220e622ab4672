"""The checks of the retention policy, the 8-bit changes and the reference inputs."""

from tests.history.checker import list_inputs, list_manifests
from tests.scenario.queries import find_source_manifest, list_created_updates, list_merges

_MIN_KEPT_VERSION_COUNT = 5
_QUANTIZED_WIDTH = 128
_DOWNLOADS = ("download_model", "download_mean_step", "download_refitted_classifier", "download_model_change")


def _list_later_manifests(history, number, event):
    """Return the manifests after version ``number`` that can have been published by the end of ``event``."""
    statuses = [e.result for e in history.list_answers("get_status") if e.start > event.end]
    latest_number = statuses[0]["latest_version"] if statuses else max(list_manifests(history))
    return [item for key, item in list_manifests(history).items() if number < key <= latest_number]


def is_beyond_keep_versions(history, number, event):
    if (keep_versions := history.settings["keep_versions"]) == "all":
        return False
    return len(_list_later_manifests(history, number, event)) >= max(keep_versions, _MIN_KEPT_VERSION_COUNT)


def list_retention_codes(history, number, event):
    """Return the errors that the policy permits for a replay. With an archive, it deletes nothing."""
    settings, source = history.settings, find_source_manifest(list_manifests(history), number)
    later_merges = [m for m in _list_later_manifests(history, source["version"], event) if m["inputs"]]
    kept_merge_count = 1 if settings["keep_inputs"] == "all" else settings["keep_inputs"]
    if settings["has_archive"] or len(later_merges) < kept_merge_count:
        return set()
    causes = {
        "inputs_pruned": settings["keep_inputs"] != "all",
        # The base of a late input can be any earlier version.
        "version_removed": is_beyond_keep_versions(history, 0, event),
    }
    return {code for code, is_cause in causes.items() if is_cause}


def check_retention(history):
    """Only the policy removes a version's files, and it spares the last approved model."""
    manifests = list_manifests(history)

    def is_removable(number, event):
        return not history.settings["has_archive"] and is_beyond_keep_versions(history, number, event)

    for event in history.events:
        if event.operation in _DOWNLOADS and event.error and event.status not in (0, 503):
            number, kind = event.arguments["version"], event.operation.removeprefix("download_")
            is_removed = event.error == "version_removed" and is_removable(number, event)
            if manifests[number].get(f"{kind}_digest") and not is_removed:
                yield f"{event.operation} of version {number} failed with {event.error}"
    first_removals = {
        version["version"]: event
        for event in reversed(history.list_answers("list_versions"))
        for version in event.result["versions"]
        if version["is_removed"]
    }
    for number, event in first_removals.items():
        if not is_removable(number, event):
            yield f"Version {number} was removed although the policy keeps it"
    versions = history.list_answers("list_versions")[-1].result["versions"]
    approved_digests = [item["model_digest"] for item in versions if item["status"] == "approved"]
    if approved_digests and all(
        i["is_removed"] for i in versions if i["model_digest"] == approved_digests[-1]
    ):
        yield "The last approved model was removed"


def check_quantization(history):
    """A wide layer that members train is sent as 8-bit changes, in both directions."""
    for event in history.list_answers("discard_model_change"):
        yield f"{event.actor} could not build version {event.arguments['version']} from its model change"
    settings, merges = history.settings, list_merges(history).values()
    if settings["hidden_width"] < _QUANTIZED_WIDTH or settings["tuning_method"] == "adapters":
        return
    updates = list_created_updates(history)
    inputs = [updates[digest] for manifest in merges for _, digest in list_inputs(manifest)]
    if 2 * (count := sum(item["is_quantized"] for item in inputs)) < len(inputs):
        yield f"Only {count} of {len(inputs)} inputs are quantised"
    if settings["importance"] == "kronecker" and not history.list_answers("fetch_model_change"):
        yield "No member downloaded a model change"


def check_reference_inputs(history):
    """A merge uses the last file that was set before its round, or one that was set during it."""
    changes = history.list_answers("operator.change_federation")
    digests = [event.result for event in history.list_answers("write_reference_inputs")]
    digests = [None, *digests][-len(changes) - 1 :]
    for number, manifest in list_merges(history).items():
        earlier_count = sum(e.arguments["rounds"][1] < manifest["round"] for e in changes)
        possible_count = sum(e.arguments["rounds"][0] <= manifest["round"] for e in changes)
        expected = digests[earlier_count : possible_count + 1]
        if (digest := manifest.get("reference_inputs_digest")) not in expected:
            yield f"Version {number} has the reference inputs {digest}; expected one of {expected}"
