"""After the last fault: reads back everything that a history was promised, and adds the answers to it."""

import tempfile
from functools import partial

import fedmerge
from fedmerge.client import OperatorClient
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS
from fedmerge.merge.api import OldBase
from tests.history import objective
from tests.history.checker import list_manifests, list_receipts
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR
from tests.history.workload import REALIGNMENT_COUNT, FederationSettings
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS


def audit_federation(operator_config_path, history):
    """Return ``history``, so that this can run in another process."""
    with (
        tempfile.TemporaryDirectory() as directory,
        OperatorClient(
            operator_config_path,
            history.settings["name"],
            state_directory=directory,
            retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS,
        ) as operator,
    ):
        http = HttpClient(history, OPERATOR, operator.credentials)
        status = http.repeat_request("get_status", is_final=True)
        read_final_uploads(http, history)
        latest_version = 0 if status.error else status.result["latest_version"] or 0
        for number in range(1, latest_version + 1):
            read_version(http, number)
            history.record_call(
                OPERATOR, "read_inputs", partial(_read_inputs, history, operator, number), version=number
            )
        if latest_version:
            replay = partial(operator.replay_on_cluster, latest_version)
            history.record_call(OPERATOR, "replay_on_cluster", replay, version=latest_version)
    _merge_offline(history)
    return history


def read_final_uploads(http, history):
    for upload_id in {receipt["upload_id"] for _, receipt in list_receipts(history)}:
        http.repeat_request("get_upload", upload_id=upload_id, is_final=True)


def read_version(http, number):
    for route_name in ("get_version", "download_model", *(f"download_{kind}" for kind in SIDE_OUTPUT_KINDS)):
        http.repeat_request(route_name, version=number)


def describe_merge_result(result):
    """Return the fields of a manifest that the merge determines."""
    fields = {
        name: getattr(result, name)
        for name in ("model_digest", "objective", "unaligned_objective", "aligned")
    }
    outputs = {kind: getattr(result, kind) for kind in SIDE_OUTPUT_KINDS}
    return fields | {f"{kind}_digest": output.digest if output else None for kind, output in outputs.items()}


def _read_inputs(history, operator, version):
    with tempfile.TemporaryDirectory() as directory:
        export = operator.export_version(version, directory)
        manifest = operator.get_version(version).manifest
        old_bases = [model.version for model in export.load_request(manifest).old_bases]
        history.record_fact(OPERATOR, "read_old_bases", old_bases, version=version)
        paths = [export.get_input_path(item.member) for item in manifest.inputs]
        return [fedmerge.Update.load(path).digest for path in paths if path.exists()]


def _merge_offline(history):
    """The inputs are generated again from their seeds, and each base is an earlier offline result."""
    settings = FederationSettings(**history.settings)
    created = {event.arguments["digest"]: event.arguments for event in history.list_answers("create_update")}
    old_bases = {e.arguments["version"]: e.result for e in history.list_answers("read_old_bases")}
    models = {0: None}
    for number, manifest in sorted(list_manifests(history).items()):
        inputs = [created.get(item["digest"]) for item in manifest["inputs"]]
        if None in inputs:
            return  # The checker reports the unknown input.
        updates = [settings.create_update(item["seed"], item["base_version"], models.get) for item in inputs]
        if [update.digest for update in updates] != [item["digest"] for item in manifest["inputs"]]:
            return  # An earlier offline merge, and so a base, differs from its version.
        result = fedmerge.merge_updates(
            settings.spec,
            updates,
            base_model=models.get(number - 1),
            old_bases={
                old: OldBase(number - 1 - old, models.get(old) if old in old_bases.get(number, ()) else None)
                for old in {update.base_version for update in updates} - {number - 1}
            },
            thread_count=1,
            settings=MergeSettings(importance=settings.importance, realignment_count=REALIGNMENT_COUNT),
        )
        history.record_fact(OPERATOR, "merge_offline", describe_merge_result(result), version=number)
        models[number], base = result.tensors, models.get(number - 1)
        if base and settings.is_fine_tuned and objective.is_covered(manifest, updates, result.input_reports):
            objective.record_hidden_terms(history, manifest, settings.spec, updates, base, result.tensors)
