"""A request takes effect at most once, and never over a later one."""

import asyncio
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, nullcontext, suppress
from functools import partial

import numpy as np
import pytest
from safetensors.numpy import save, save_file

from fedmerge import Client, create_mlp_spec
from fedmerge.client.archive import ArchiveClient
from fedmerge.client.connection import ConnectionFailedError, Endpoint
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.operator_access import AccessClient
from fedmerge.client.transport import RetryTimeoutError
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError
from fedmerge.metadata.request_log import MAX_MEMBER_ENTRY_COUNT
from fedmerge.node.operators.recovery import suspend_operators
from fedmerge.protocol.archive_messages import ArchiveSettings
from fedmerge.protocol.node_messages import CertificateSerials, ChangeNodeState, NewNode, Topology
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from fedmerge.protocol.routes import ROUTES
from fedmerge.rounds.keys import get_staged_model_key
from fedmerge.rounds.recovery.suspension import Suspension, suspend_members
from fedmerge.rounds.repository import Repository
from tests.api.federation import Federation, create_tensors, create_update, get_error
from tests.formats.test_backbone import parse_spec
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

NAMED_SPEC = create_mlp_spec([6, 8, 3], class_names=["x", "y", "z"])


class AttemptRecorder:
    """Keeps the SDK's writing request, so that a test can deliver it later, as a resumed node reads it."""

    def __init__(self, is_delivered, is_answered):
        self.is_delivered, self.is_answered = is_delivered, is_answered

    @contextmanager
    def record_attempt(self):
        open_response = Endpoint.open_response

        @contextmanager
        def intercept_request(endpoint, method, path, headers, body, *arguments):
            is_recorded = REQUEST_ID_HEADER in headers and path != ROUTES["stage_model"].path
            if is_recorded:
                body = body if isinstance(body, bytes | None) else b"".join(body)
                self.attempt = {
                    "method": method,
                    "url": endpoint.url + path,
                    "headers": headers,
                    "body": body,
                }
            if self.is_delivered or not is_recorded:
                with open_response(endpoint, method, path, headers, body, *arguments) as response:
                    if self.is_answered or not is_recorded:
                        yield response
                        return
            raise RetryTimeoutError("cluster_unreachable", "No response arrived.")

        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(Endpoint, "open_response", intercept_request)
            with nullcontext() if self.is_answered else pytest.raises(RetryTimeoutError):
                yield

    def deliver_attempt(self, federation):
        return federation.pool.request(**self.attempt)


@contextmanager
def overtake_request(client, route_name, send_other):
    """Call ``send_other`` after ``client`` has read the id of its first request to ``route_name``."""
    open_response, pending_calls = client.transport.open_response, [send_other]

    def open_after_other(name, *arguments, **options):
        if name == route_name and pending_calls:
            pending_calls.pop()()
        return open_response(name, *arguments, **options)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(client.transport, "open_response", open_after_other)
        yield
    assert not pending_calls


def fetch_id_headers(federation, caller=None):
    return {REQUEST_ID_HEADER: federation.send("get_member_request_id", caller).json()["request_id"]}


def delete_federation(federation):
    if federation.name in federation.operator.list_federations():
        federation.operator.delete_federation(confirm=federation.name, wait_seconds=0)


def create_successor(federation, **options):
    return federation.operator.create_federation(
        federation.name,
        federation.spec,
        list("abc"),
        3,
        3600,
        federation.directory,
        importance="diagonal",
        **options,
    )


def replace_federation(federation):
    delete_federation(federation)
    federation.members = {name: Client(path) for name, path in create_successor(federation).items()}


def replace_and_publish(federation):
    replace_federation(federation)
    federation.publish_round()


def remove_member(federation, name="c"):
    federation.send("remove_member", member=name)


def replace_member(federation):
    remove_member(federation)
    federation.operator.add_member("c", federation.directory)


def remove_successor_member(federation):
    replace_member(federation)
    federation.operator.cancel_round()
    remove_member(federation)


def set_reference_inputs(federation, sample_count):
    path = federation.directory / "reference.safetensors"
    path.write_bytes(save({"inputs": np.ones((sample_count, 6), np.float32)}))
    federation.operator.change_federation(reference_inputs=path)


def correct_upload(federation):
    federation.send("reject_input", body={"member": "a"}, round=1)
    federation.upload("a", seed=9)


def upload_in_chunks(federation):
    federation.members["a"]._max_single_request_bytes = 0
    federation.upload("a")


def fill_request_log(federation):
    for _ in range(MAX_MEMBER_ENTRY_COUNT + 1):
        federation.members["a"].report_evaluation(1, 0.5)


def add_webhook(federation):
    url = federation.urls[0] + "/events"
    MonitoringClient(federation.operator).add_webhook("chat", url, ["round_delayed"])


def remove_webhook(federation):
    federation.operator.transport.send_request("remove_webhook", webhook="chat")


def add_node(federation):
    request = NewNode(url=federation.urls[0].replace("127.0.0.1", "localhost"), peer_url=federation.urls[0])
    federation.operator.transport.send_request("add_node", request, node="node-4")


def change_node_state(federation, state):
    federation.operator.transport.send_request(
        "change_node_state", ChangeNodeState(state=state), node="node-3"
    )


def add_node_serial(federation, serial):
    request = CertificateSerials(serials=(serial,))
    federation.operator.transport.send_request("add_node_serials", request, node="node-3")


def change_replicas(federation, count):
    federation.operator.transport.send_request("change_topology", Topology(replicas=count))


def confirm_erasure(federation):
    federation.operator.transport.send_request("forget_absent_volumes", node="node-3")


def configure_archive(federation):
    settings = ArchiveSettings(url=(federation.directory / "archive").as_uri(), key="ab" * 32)
    ArchiveClient(federation.operator).configure_archive(settings)


def disable_archive(federation):
    ArchiveClient(federation.operator).disable_archive()


def add_admin(federation):
    AccessClient(federation.operator).add_operator("ana", "admin", federation.directory / uuid.uuid4().hex)


def remove_admin(federation):
    with suppress(NotFoundError):
        AccessClient(federation.operator).remove_operator("ana")


def require_second_admin(federation, is_required=True):
    AccessClient(federation.operator).change_policy(requires_second_admin=is_required)


FILE_ROUTES = ("stage_model", "repair_from_file", "verify_archive")  # They override no decision.
# By route: the setup, the delayed call, and a later call that the delayed one would override.
SCENARIOS = {
    "start_upload": (None, upload_in_chunks, lambda f: (f.upload("a"), f.operator.reject_input("a"))),
    "upload_file": (None, lambda f: f.upload("a"), lambda f: (f.upload("a"), f.operator.reject_input("a"))),
    "report_evaluation": (
        Federation.publish_round,
        lambda f: f.members["a"].report_evaluation(1, 0.8),
        lambda f: f.members["a"].report_evaluation(1, 0.1),
    ),
    "add_webhook": (None, add_webhook, remove_webhook),
    "remove_webhook": (add_webhook, remove_webhook, lambda f: (remove_webhook(f), add_webhook(f))),
    "add_operator": (None, add_admin, lambda f: (remove_admin(f), add_admin(f), remove_admin(f))),
    "remove_operator": (add_admin, remove_admin, lambda f: (remove_admin(f), add_admin(f))),
    "confirm_operators": (None, lambda f: AccessClient(f.operator).confirm_operators(), remove_admin),
    "change_access_policy": (
        add_admin,
        lambda f: require_second_admin(f, False),
        require_second_admin,
    ),
    "configure_archive": (None, configure_archive, lambda f: (configure_archive(f), disable_archive(f))),
    "disable_archive": (configure_archive, disable_archive, configure_archive),
    "add_node": (
        None,
        add_node,
        lambda f: f.send("change_node_state", body={"state": "lost"}, parameters={"node": "node-4"}),
    ),
    "change_node_state": (
        None,
        lambda f: change_node_state(f, "draining"),
        lambda f: change_node_state(f, "active"),
    ),
    "change_topology": (None, lambda f: change_replicas(f, 3), lambda f: change_replicas(f, 2)),
    "forget_absent_volumes": (None, confirm_erasure, confirm_erasure),
    "change_federation/retention": (
        None,
        lambda f: f.operator.change_retention(keep_inputs=1),
        lambda f: f.operator.change_retention(keep_inputs="all"),
    ),
    "add_node_serials": (None, lambda f: add_node_serial(f, "a"), lambda f: add_node_serial(f, "b")),
    "create_federation": (
        delete_federation,
        create_successor,
        lambda f: (replace_federation(f), delete_federation(f)),
    ),
    "change_federation/reference_inputs": (
        None,
        lambda f: set_reference_inputs(f, 1),
        lambda f: set_reference_inputs(f, 2),
    ),
    "change_federation/training": (
        None,
        lambda f: f.operator.change_training_config({"rate": 1}),
        lambda f: f.operator.change_training_config({"rate": 2}),
    ),
    "change_federation": (
        None,
        lambda f: f.operator.change_federation(deadline_seconds=60),
        lambda f: f.operator.change_federation(deadline_seconds=3600),
    ),
    "delete_federation": (
        None,
        delete_federation,
        lambda f: remove_member(f) if f.name in f.operator.list_federations() else create_successor(f),
    ),
    "add_classes": (
        None,
        lambda f: f.operator.add_classes(["x"]),
        lambda f: f.operator.retire_classes(["x"]),
    ),
    "retire_classes": (
        None,
        lambda f: f.operator.retire_classes(["x"]),
        lambda f: f.operator.add_classes(["x"]),
    ),
    "name_classes": (None, lambda f: f.operator.name_classes(["x", "y", "z"]), replace_federation),
    "add_member": (None, lambda f: f.operator.add_member("d", f.directory), lambda f: remove_member(f, "d")),
    "remove_member": (None, lambda f: f.operator.remove_member("c"), replace_member),
    "erase_member": (
        remove_member,
        lambda f: f.operator.erase_member("c", confirm="c", wait_seconds=0),
        remove_successor_member,
    ),
    "replace_token": (None, *[lambda f: f.operator.rotate_token("c", f.directory)] * 2),
    "add_read_only_token": (
        None,
        lambda f: f.operator.add_read_only_token("c", f.directory),
        lambda f: f.operator.remove_read_only_tokens("c"),
    ),
    "remove_read_only_tokens": (
        None,
        lambda f: f.operator.remove_read_only_tokens("c"),
        lambda f: f.operator.add_read_only_token("c", f.directory),
    ),
    "confirm_members": (
        None,
        lambda f: f.operator.confirm_members(),
        lambda f: f.operator.rotate_token("c", f.directory),
    ),
    "change_round": (
        None,
        lambda f: f.operator.change_round(deadline_seconds=900),
        lambda f: f.operator.change_round(deadline_seconds=1800),
    ),
    "cancel_round": (None, lambda f: f.operator.cancel_round(), replace_federation),
    "reject_input": (lambda f: f.upload("a"), lambda f: f.operator.reject_input("a"), correct_upload),
    "roll_back": (Federation.publish_round, lambda f: f.operator.roll_back(1), replace_and_publish),
    "change_version_status": (
        lambda f: (f.publish_round(), f.publish_round(5)),
        lambda f: f.operator.approve_version(1),
        lambda f: f.operator.withdraw_version(1),
    ),
    "prune_inputs": (Federation.publish_round, lambda f: f.operator.prune_inputs(1), replace_and_publish),
    "start_replay": (
        Federation.publish_round,
        lambda f: f.operator.replay_on_cluster(1),
        lambda f: f.operator.replay_on_cluster(1),
    ),
}


def read_state(cluster, federation):
    """Return the audit log and the records that requests write, without the background steps' changes."""
    prefixes = ("receipts", "participations", "evaluations")

    async def list_entries():
        async with cluster.nodes["node-1"].config.create_store() as store:
            replays = await store.list_prefix(f"replays/{federation.name}/")
            listings = [
                await store.list_prefix(f"federation-data/{federation.name}/{item}/") for item in prefixes
            ]
            return [listing.entries for listing in (replays, *listings)]

    audit_entries = [
        entry
        for entry in federation.operator.list_audit_entries()
        if entry.federation in (None, federation.name) and entry.action != "deletion_completed"
    ]
    is_purging = any(entry.action == "federation_deleted" for entry in audit_entries)
    return audit_entries, None if is_purging else asyncio.run(list_entries())


# That of a recovery without commit logs.
SUSPENSION = Suspension(position=(0, 0), epoch_number=0, missing_logs=(), required_log_count=0)


async def run_transaction(cluster, prepare):
    async with cluster.nodes["node-1"].config.create_store() as store:
        await Repository(store, time.time).run_transaction(prepare)


def is_staged(cluster, model_id):
    async def read_entry():
        async with cluster.nodes["node-1"].config.create_store() as store:
            return await store.get(get_staged_model_key(model_id).path)

    return asyncio.run(read_entry()) is not None


def test_every_writing_route_takes_a_request_id_or_names_an_upload():
    names = {
        name for name, route in ROUTES.items() if route.method != "GET" and "{upload_id}" not in route.path
    }
    assert names == {name for name, route in ROUTES.items() if route.subjects}
    assert names == {*(scenario.partition("/")[0] for scenario in SCENARIOS), *FILE_ROUTES}


@pytest.mark.parametrize("is_delivered", [True, False], ids=["completed_elsewhere", "caller_gave_up"])
@pytest.mark.parametrize("scenario", SCENARIOS)
def test_delayed_attempt_changes_nothing_after_a_later_request(request, tmp_path, scenario, is_delivered):
    route_name, _, field = scenario.partition("/")
    needs_own_cluster = any(
        word in route_name for word in ("node", "webhook", "topology", "archive", "operator", "policy")
    )
    cluster = (
        request.getfixturevalue("start_cluster")()
        if needs_own_cluster
        else request.getfixturevalue("shared_cluster")
    )
    options = {"spec": NAMED_SPEC} if route_name in ("add_classes", "retire_classes") else {}
    options |= {"spec": parse_spec()} if field == "reference_inputs" else {}
    federation, recorder = (
        Federation(cluster, tmp_path, **options),
        AttemptRecorder(is_delivered, is_delivered),
    )
    set_up, send_first, send_later = SCENARIOS[scenario]
    if route_name == "confirm_members":
        prepare = partial(suspend_members, name=federation.name, suspension=SUSPENSION, keeps_approvals=True)
        asyncio.run(run_transaction(cluster, prepare))
    if route_name == "confirm_operators":
        add_admin(federation)
        asyncio.run(run_transaction(cluster, partial(suspend_operators, suspension=SUSPENSION)))
    if set_up:
        set_up(federation)
    with recorder.record_attempt():
        send_first(federation)
    send_later(federation)
    state = read_state(cluster, federation)

    response = recorder.deliver_attempt(federation)

    assert read_state(cluster, federation) == state
    if is_delivered:
        expected = {"start_upload": 422, "upload_file": 422, "create_federation": 404, "roll_back": 404}
        assert response.status == expected.get(route_name, 200 if ROUTES[route_name].response else 204)
    else:
        code = "upload_replaced" if route_name == "reject_input" else "request_superseded"
        assert get_error(response) == (409, code)

    if route_name != "start_replay":  # A replay changes no decision.
        del recorder.attempt["headers"][REQUEST_ID_HEADER]
        assert get_error(recorder.deliver_attempt(federation)) == (428, "request_id_required")
        assert read_state(cluster, federation) == state


def test_refused_request_stays_refused(create_federation):
    federation, recorder = create_federation(), AttemptRecorder(True, True)
    with pytest.raises(NotFoundError), recorder.record_attempt():
        federation.operator.prune_inputs(1)
    federation.publish_round()

    assert get_error(recorder.deliver_attempt(federation)) == (404, "version_not_found")
    assert federation.send("list_inputs", version=1).status == 200


@pytest.mark.parametrize("outcome", ["accepted", "already_uploaded", "invalid"])
def test_repeated_upload_adds_no_rejection_to_the_next_round(create_federation, outcome):
    federation, recorder = create_federation(), AttemptRecorder(True, True)
    if outcome == "already_uploaded":
        federation.upload("a")
    update = create_update(9, spec=create_mlp_spec([6, 4, 3]) if outcome == "invalid" else federation.spec)
    with nullcontext() if outcome == "accepted" else pytest.raises(FedmergeError), recorder.record_attempt():
        federation.members["a"].upload(update)
    assert len(federation.operator.get_status().rejected_uploads) == (outcome != "accepted")
    federation.operator.cancel_round(round_number=1)

    assert recorder.deliver_attempt(federation).status in (400, 422)

    assert federation.operator.get_status().rejected_uploads == ()


def test_repeated_upload_keeps_the_reason_of_a_later_rejection(create_federation):
    federation, recorder = create_federation(), AttemptRecorder(True, True)
    with recorder.record_attempt():
        federation.upload("a")
    federation.operator.reject_input("a", "first")
    federation.upload("a", seed=9)
    rejections = federation.operator.reject_input("a", "second").rejected_uploads

    assert get_error(recorder.deliver_attempt(federation)) == (422, "rejected_by_operator")

    assert federation.operator.get_status().rejected_uploads == rejections


def test_rejection_spares_an_upload_that_the_caller_cannot_have_meant(create_federation):
    federation = create_federation()
    early_headers = fetch_id_headers(federation)
    for headers, seed, expected in (
        (early_headers, 0, (409, "upload_replaced")),
        (None, 1, (428, "request_id_required")),
    ):
        federation.upload("a", seed)
        response = federation.send(
            "reject_input", body={"member": "a"}, headers=headers, has_id=False, round=1
        )
        assert get_error(response) == expected
        assert federation.operator.reject_input("a").accepted_members == ()


@pytest.mark.parametrize("rotates_token", [False, True])
def test_request_without_an_id_does_not_override_one_that_completed_during_its_body(
    create_federation, rotates_token
):
    federation = create_federation()
    federation.publish_round()
    member = federation.members["a"]
    connection = federation.pool.connection_from_url(federation.urls[0])._new_conn()
    body = b'{"published_score": 0.1}'
    headers = {"Authorization": f"Bearer {member.credentials.token}", "Content-Length": str(len(body))}
    path = ROUTES["report_evaluation"].format_path(federation=federation.name, version=1)
    connection.request("PUT", path, headers=headers | {"Expect": "100-continue"})
    assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100")
    # The node serves reads in order, so this request ends after the first one has been assigned its id.
    fetch_id_headers(federation, "a")
    if rotates_token:
        member = Client(federation.operator.rotate_token("a", federation.directory))
    else:
        member.report_evaluation(1, 0.9)
    evaluations = member.list_evaluations()

    connection.send(body)

    assert get_error(connection.getresponse()) == (
        (401, "invalid_token") if rotates_token else (428, "request_id_required")
    )
    assert member.list_evaluations() == evaluations
    connection.close()


def test_request_id_expires_when_the_log_has_dropped_its_position(create_federation):
    federation = create_federation()
    federation.publish_round()
    headers = fetch_id_headers(federation, "a")

    def report_score(score, headers=None):
        return federation.send(
            "report_evaluation", "a", {"published_score": score}, headers=headers, has_id=True, version=1
        )

    assert report_score(0.1, headers).status == 204
    for _ in range(MAX_MEMBER_ENTRY_COUNT):
        assert report_score(0.1, headers).status == report_score(0.9).status == 204
    assert get_error(report_score(0.1, headers)) == (409, "request_expired")
    assert get_error(report_score(0.1, {REQUEST_ID_HEADER: "1"})) == (400, "invalid_request")
    assert federation.members["a"].list_evaluations()[0].own.published_score == 0.9


def test_concurrent_independent_requests_all_succeed(create_federation):
    federation = create_federation(spec=NAMED_SPEC)
    operator, names = federation.operator, [f"new-{index}" for index in range(12)]
    with ThreadPoolExecutor(len(names)) as pool:
        list(pool.map(lambda name: operator.add_member(name, federation.directory), names))
        assert {
            change.added_count for change in pool.map(lambda name: operator.add_classes([name]), names)
        } == {1}
    assert set(names) <= set(operator.get_federation().members) & set(operator.get_catalog().class_names)


@pytest.mark.parametrize(
    "send_later",
    [
        replace_federation,
        lambda f: f.operator.add_classes(["w", "x"]),
        lambda f: f.operator.add_classes(["x", *map(str, range(200))]),
    ],
    ids=["successor", "short_list", "long_list"],
)
def test_catalog_call_in_progress_does_not_override_a_later_command(create_federation, send_later):
    federation = create_federation(spec=NAMED_SPEC)
    with (
        overtake_request(federation.operator, "retire_classes", lambda: send_later(federation)),
        pytest.raises(ConflictError) as error,
    ):
        federation.operator.retire_classes(["x"])
    assert error.value.code == "request_superseded"
    assert federation.operator.get_catalog().retired_class_names == ()


def test_overtaken_commands_succeed_unless_they_conflict(create_federation):
    federation = create_federation()
    operator = federation.operator
    federation.publish_round()
    federation.publish_round(5)
    for change_limits in (operator.change_federation, operator.change_round):
        with overtake_request(operator, change_limits.__name__, partial(change_limits, deadline_seconds=900)):
            assert change_limits(quorum=3).quorum == 3
    with overtake_request(operator, "prune_inputs", lambda: operator.prune_inputs(1)):
        assert operator.prune_inputs(2) == 2
    operator.name_classes(["x", "y", "z"])
    with overtake_request(operator, "retire_classes", lambda: operator.add_classes(["w"])):
        assert operator.retire_classes(["x"]).retired_count == 1
    with overtake_request(operator, "add_classes", lambda: operator.add_classes([*map(str, range(200))])):
        assert operator.add_classes(["0", "v"]).added_count == 1


def test_upload_continues_after_its_id_has_expired(create_federation):
    federation = create_federation()
    federation.publish_round()
    with overtake_request(federation.members["a"], "upload_file", lambda: fill_request_log(federation)):
        assert federation.upload("a", seed=9, base_version=1)["a"].round == 2


@pytest.mark.parametrize("has_arrived", [False, True])
def test_upload_continues_after_a_failed_attempt_and_the_expiry_of_its_id(
    create_federation, monkeypatch, has_arrived
):
    federation = create_federation()
    federation.publish_round()
    open_response = Endpoint.open_response

    def fail_attempt(endpoint, method, *arguments):
        if method == "GET":
            return open_response(endpoint, method, *arguments)
        monkeypatch.setattr(Endpoint, "open_response", open_response)
        if has_arrived:
            with open_response(endpoint, method, *arguments) as response:
                response.read()
        fill_request_log(federation)
        raise ConnectionFailedError("cluster_unreachable", "No response arrived.")

    monkeypatch.setattr(Endpoint, "open_response", fail_attempt)
    assert federation.upload("a", seed=9, base_version=1)["a"].round == 2
    assert federation.operator.get_status().accepted_members == ("a",)


def test_expired_id_is_not_renewed_after_a_lost_response(create_federation, monkeypatch):
    federation = create_federation()
    federation.publish_round()
    open_response = Endpoint.open_response

    def discard_response(endpoint, method, *arguments):
        if method == "GET":
            return open_response(endpoint, method, *arguments)
        monkeypatch.setattr(Endpoint, "open_response", open_response)
        with open_response(endpoint, method, *arguments) as response:
            response.read()
        federation.operator.reject_input("a", round_number=2)
        fill_request_log(federation)
        raise ConnectionFailedError("cluster_unreachable", "No response arrived.")

    monkeypatch.setattr(Endpoint, "open_response", discard_response)
    with pytest.raises(ConflictError) as error:
        federation.upload("a", seed=9, base_version=1)
    assert error.value.code == "request_expired"
    assert federation.operator.get_status().accepted_members == ()


def test_upload_continues_after_another_one_has_started(create_federation):
    federation = create_federation()
    start_other = partial(federation.start_upload, "a", create_update(9))
    with overtake_request(federation.members["a"], "upload_file", start_other):
        assert federation.upload("a")["a"].round == 1


def test_creation_survives_the_deletion_of_a_federation_with_its_initial_model(create_federation, tmp_path):
    save_file(create_tensors(34), tmp_path / "initial")
    federation = create_federation(initial_model=tmp_path / "initial")

    def complete_deletion():
        federation.operator.delete_federation(confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS)

    with overtake_request(federation.operator, "create_federation", complete_deletion):
        paths = create_successor(federation, initial_model=tmp_path / "initial")
    assert Client(paths["a"]).download_model(0).exists()


def test_repeated_call_after_a_lost_response_returns_valid_credentials(create_federation, tmp_path):
    federation, model_path = create_federation(), tmp_path / "initial"
    save_file(create_tensors(31), model_path)
    delete_federation(federation)
    for issue_credentials in (
        lambda: create_successor(federation, initial_model=model_path)["a"],
        lambda: federation.operator.add_member("d", federation.directory),
        lambda: federation.operator.rotate_token("d", federation.directory),
    ):
        with AttemptRecorder(is_delivered=True, is_answered=False).record_attempt():
            issue_credentials()
        assert Client(issue_credentials()).get_status().round == 1
        assert not list(federation.directory.glob("*.pending"))


def test_model_is_staged_once_and_deleted_with_a_federation_that_has_a_copy(
    create_federation, shared_cluster, tmp_path
):
    save_file(create_tensors(32), tmp_path / "initial")
    federation = create_federation(initial_model=tmp_path / "initial")
    body, headers = federation.operator.download_model(0).read_bytes(), fetch_id_headers(federation)
    (model_id,) = {
        federation.send("stage_model", body=body, headers=headers, node=node).json()["model_id"]
        for node in (0, 1)
    }
    other_id = federation.send("stage_model", body=save(create_tensors(33))).json()["model_id"]

    deletion = federation.operator.delete_federation(
        confirm=federation.name, wait_seconds=DEFAULT_TIMEOUT_SECONDS
    )

    assert deletion.state == "complete"
    assert (is_staged(shared_cluster, model_id), is_staged(shared_cluster, other_id)) == (False, True)


def test_repeated_action_adds_no_audit_entry_and_an_ended_round_is_not_cancelled(create_federation):
    federation = create_federation("abcd")
    operator = federation.operator
    operator.remove_member("d")
    del federation.members["d"]
    for _ in range(2):
        operator.change_round(quorum=3)
    operator.erase_member("d", confirm="d", wait_seconds=0)
    federation.publish_round()
    operator.erase_member("d", confirm="d", wait_seconds=0)
    actions = [entry.action for entry in operator.list_audit_entries() if entry.federation == federation.name]
    assert (actions.count("round_changed"), actions.count("member_erased")) == (1, 1)

    operator.roll_back(1, round_number=2)
    with pytest.raises(ConflictError) as error:
        operator.cancel_round(round_number=2)
    assert error.value.code == "round_not_current"
