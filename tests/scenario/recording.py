"""Records what the SDK sends and receives, in files that survive the crash of a member's process."""

import json
from functools import partial

from fedmerge.client import download
from tests.history.record import Event


class EventFile:
    """Replaces ``History.events`` in a member's process."""

    def __init__(self, path):
        self._path = path

    def append(self, event):
        with self._path.open("ab", buffering=0) as file:
            file.write(json.dumps(vars(event)).encode() + b"\n")

    def __iter__(self):
        return (Event(**json.loads(line)) for line in self._path.read_text().split("\n")[:-1])


def record_requests(client, history, actor):
    """Record every JSON document that ``client`` fetches, as an event named after its route."""
    fetch_document = client.transport.fetch_document

    def fetch_and_record(route_name, *arguments, query=None, timer=None, **path):
        fetch = partial(fetch_document, route_name, *arguments, query=query, timer=timer, **path)
        return history.trace_call(actor, route_name, fetch, **path)

    client.transport.fetch_document = fetch_and_record
    return client


def record_change_downloads(history, actor):
    """Record each model change that this process fetches, and each model that it then fetches in full."""
    download_change, download_ranges = download._download_change, download._download_missing_ranges
    changed_versions = set()

    def download_and_record_change(transport, info, *arguments):
        if path := download_change(transport, info, *arguments):
            changed_versions.add(info.number)
            history.record_fact(actor, "fetch_model_change", version=info.number)
        return path

    def download_and_record_ranges(transport, file, *arguments, **options):
        if file.kind == "model" and file.manifest.version in changed_versions:
            history.record_fact(actor, "discard_model_change", version=file.manifest.version)
        return download_ranges(transport, file, *arguments, **options)

    download._download_change = download_and_record_change
    download._download_missing_ranges = download_and_record_ranges
