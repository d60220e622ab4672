"""Views of a scenario's history that several checks share."""

import math

from tests.history.checker import list_manifests


def list_merges(history):
    return {number: item for number, item in sorted(list_manifests(history).items()) if item["inputs"]}


def list_created_updates(history):
    """Return the description of each update by digest. Its first event has the job that trained it."""
    return {e.arguments["digest"]: e.arguments for e in reversed(history.list_answers("create_update"))}


def list_final_statuses(history):
    return {event.result["round"]: event.result for event in history.list_answers("get_status")}


def list_erased_digests(history, time=math.inf):
    indices = {i for e in history.list_answers("list_erased_members") if e.end < time for i in e.result}
    return {key for key, item in list_created_updates(history).items() if item["member_index"] in indices}


def find_source_manifest(manifests, number):
    """Return the manifest of the version that merged the model of version ``number``."""
    restored = manifests[number]["restores_version"]
    return manifests[number] if restored is None else find_source_manifest(manifests, restored)
