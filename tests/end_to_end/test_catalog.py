"""A federation's catalog on a running cluster: refusals, growth, and history across it."""

import json

import numpy as np
import pytest

from fedmerge import FedmergeError, Update, create_mlp_spec, merge_updates, read_model
from fedmerge.client.transport import RetryTimer
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
from fedmerge.protocol.catalog_messages import CatalogChange, ClassList
from tests.support.catalogs import create_class_names, create_named_update
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import IMPORTANCE_KINDS, create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CATALOG = create_class_names(4)
NEW_NAMES = (*create_class_names(2, start=4), 'Crème "brûlée", 2×<b>', "牛乳")
SPEC = create_mlp_spec((6, 12, 4), class_names=CATALOG)
BIAS = "layers.1.bias"


def get_options(federation):
    return "--config", federation.operator_config_path, "--federation", federation.name


def run_round(federation, class_lists, base_versions=None):
    """Upload for the first members, one list of classes each, and close the round without the others."""
    status = federation.operator.get_status()
    base_versions = base_versions or [status.latest_version] * len(class_lists)
    for index, (client, names) in enumerate(zip(federation.clients.values(), class_lists, strict=False)):
        seed = 10 * status.round + index
        update = create_named_update(
            federation.spec, names, seed, federation.importance, base_versions[index]
        )
        receipt = client.upload(update)
    if len(class_lists) < len(federation.clients):
        federation.operator.change_round(deadline_seconds=0.01, round_number=status.round)
    return client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)


def assert_replays(federation, version, directory):
    assert federation.operator.replay_on_cluster(version.number) == version.model_digest
    export_path = directory / f"export-{version.number}"
    federation.operator.export_version(version.number, export_path)
    assert run_json_command("replay", "--from-export", export_path)["model_digest"] == version.model_digest


def assert_refused(code, text, function, *arguments):
    with pytest.raises(FedmergeError, match=text) as error:
        function(*arguments)
    assert error.value.code == code


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
def test_history_crosses_catalog_changes(create_federation, importance, tmp_path):
    write_model_file(tmp_path / "initial.safetensors", create_random_update(SPEC, 99).tensors)
    federation = create_federation(
        3,
        spec=SPEC,
        importance=importance,
        quorum=2,
        initial_model=tmp_path / "initial.safetensors",
        max_rounds_per_week=10,
    )
    operator, client = federation.operator, federation.clients["member-00"]
    assert read_model(client.download_model(0)).class_names == CATALOG
    first = run_round(federation, [CATALOG, CATALOG[::-1], CATALOG[1:3]])

    change = operator.add_classes(NEW_NAMES[:2])
    assert (change.class_count, change.first_round) == (6, 2)
    second = run_round(federation, [(NEW_NAMES[0], *CATALOG), CATALOG])
    assert read_model(client.download_model(second)).class_names == CATALOG + NEW_NAMES[:2]

    # A late update is now two catalogs behind.
    operator.add_classes(NEW_NAMES[2:])
    third = run_round(federation, [NEW_NAMES[::-1], CATALOG], [second, first])
    assert read_model(client.download_model(third)).class_names == CATALOG + NEW_NAMES

    restored = operator.roll_back(first.number, round_number=4)
    assert restored.manifest.spec_digest == SPEC.digest
    assert client.get_catalog().class_names == CATALOG + NEW_NAMES
    assert len(read_model(client.download_model(restored), spec=client.get_spec())[BIAS]) == 8
    last = run_round(federation, [CATALOG + NEW_NAMES, NEW_NAMES, CATALOG])
    assert client.verify_model(client.download_model(last)) == last
    for version in (first, second, third, restored, last):
        assert_replays(federation, version, tmp_path)


def test_classes_added_during_a_round_join_its_merge(create_federation):
    federation = create_federation(spec=SPEC)
    first, second = federation.clients.values()
    updates = [create_named_update(SPEC, CATALOG, 0), create_named_update(SPEC, NEW_NAMES + CATALOG, 1)]
    receipt = first.upload(updates[0])
    assert_refused("unknown_class", "牛乳", second.upload, updates[1])
    federation.operator.add_classes(NEW_NAMES)
    assert first.upload(updates[0]) == receipt
    version = second.wait_for_version(second.upload(updates[1]), DEFAULT_TIMEOUT_SECONDS)
    assert version.model_digest == merge_updates(first.get_spec(), updates).model_digest


def test_node_refuses_updates_whose_classes_are_unclear(create_federation, monkeypatch):
    federation = create_federation(spec=SPEC)
    client = federation.clients["member-00"]
    monkeypatch.setattr("fedmerge.client.upload.CLASS_NAMES_KEY", "")  # Skips the SDK's own check.

    def create_update(text):
        arrays = create_random_update(SPEC).arrays | {CLASS_NAMES_KEY: np.frombuffer(text, np.uint8)}
        return Update(arrays, 100)

    assert_refused("missing_class_names", "class_names", client.upload, create_random_update(SPEC))
    for code, text, update in (
        ("unknown_class", "'7919'", create_named_update(SPEC, (CATALOG[0], CATALOG[1].lstrip("0")))),
        ("duplicate_class", CATALOG[0], create_named_update(SPEC, CATALOG[:1] * 2)),
        ("invalid_class_names", "one per row", create_update(b'["%s"]' % CATALOG[0].encode())),
        ("invalid_class_names", "JSON", create_update(b"\xff[")),
        ("invalid_class_names", "leading zeros", create_update(b"[0, 1, 2, 3]")),
    ):
        assert_refused(code, text, client.upload, update)
    assert not client.get_status().accepted_members
    assert run_round(federation, [CATALOG, CATALOG]).number == 1


def test_update_file_names_its_classes_in_one_request(create_federation, tmp_path):
    federation = create_federation(1, spec=SPEC)
    client, path = federation.clients["member-00"], tmp_path / "update.safetensors"

    def send_update(class_names):
        tensors = create_random_update(SPEC.resize_classifier(len(class_names))).tensors
        fisher = {name: np.ones(array.shape) for name, array in tensors.items()}
        Update.from_arrays(tensors, fisher, 100, class_names=class_names).save(path)
        headers, parameters = {"Content-Length": str(path.stat().st_size)}, {"federation": federation.name}
        with client.transport.open_response(
            "upload_file", parameters, RetryTimer(0), headers=headers, body=[path.read_bytes()]
        ) as response:
            response.read()
        return tensors

    assert_refused("unknown_class", "牛乳", send_update, CATALOG + NEW_NAMES)
    tensors = send_update(CATALOG[:1:-1])
    model_path = client.download_model(client.wait_for_newer_version(None, DEFAULT_TIMEOUT_SECONDS))
    np.testing.assert_array_equal(read_model(model_path, CATALOG[:1:-1])[BIAS], tensors[BIAS])


def test_member_with_all_classes_is_no_outlier_among_members_with_few(create_federation):
    names = create_class_names(1000)
    federation = create_federation(3, spec=create_mlp_spec((8, 1000), class_names=names))
    assert len(run_round(federation, [names, names[:2], names[2:4]]).manifest.inputs) == 3


def test_commands_list_and_add_classes(create_federation, tmp_path):
    federation = create_federation(spec=SPEC)
    options, path = get_options(federation), tmp_path / "new.txt"
    path.write_bytes("\r\n".join(["\ufeff" + NEW_NAMES[1], *NEW_NAMES[2:], "", CATALOG[0], ""]).encode())
    assert_command_fails("invalid_class_file", "Line 2", "catalog", "add", "--file", path, *options)
    path.write_bytes("\r\n".join(["\ufeff" + NEW_NAMES[1], "", CATALOG[0], ""]).encode())
    (json_path := tmp_path / "new.json").write_text(json.dumps(NEW_NAMES[2:]))
    for expected_count in (4, 0):
        change = run_json_command(
            "catalog", "add", NEW_NAMES[0], "--file", path, "--file", json_path, *options
        )
        assert (change["class_count"], change["added_count"]) == (8, expected_count)
    member_options = ("--config", federation.config_paths["member-00"])
    assert run_json_command("catalog", "show", *member_options)["class_names"] == [*CATALOG, *NEW_NAMES]
    assert f"6  {NEW_NAMES[2]}\n" in run_command("catalog", "show", *options).stdout
    entries = [
        entry for entry in federation.operator.list_audit_entries() if entry.federation == federation.name
    ]
    assert [e.details["first_names"] for e in entries if e.action == "classes_added"] == [[*NEW_NAMES]]

    assert_command_fails("duplicate_class", "'tea'", "catalog", "add", "tea", "tea", *options)
    for names in ([CATALOG[1][1:]], ["036000291452", "0036000291452"]):
        assert_command_fails("duplicate_class", "leading zeros", "catalog", "add", *names, *options)
    assert_command_fails("invalid_class_names", "''", "catalog", "add", "tea", "", *options)
    assert_command_fails("invalid_arguments", "--file", "catalog", "add", *options)
    assert_command_fails("catalog_exists", "catalog add", "catalog", "name", *CATALOG[::-1], *options)
    send_request = federation.clients["member-00"]._fetch
    request = ClassList(class_names=("tea",))
    assert_refused("permission_denied", "needs admin", send_request, "add_classes", CatalogChange, request)
    assert federation.operator.get_catalog().class_count == 8


def test_federation_without_names_can_name_its_classes(create_federation, tmp_path):
    federation = create_federation(3, spec=SPEC.resize_classifier(4), quorum=2)
    options, client = get_options(federation), federation.clients["member-00"]
    assert "4 classes have no names" in run_command("catalog", "show", *options).stdout
    assert_command_fails("no_catalog", "catalog name", "catalog", "add", "tea", *options)
    assert_refused("no_catalog", "catalog name", client.upload, create_named_update(SPEC, CATALOG))
    updates = [federation.create_update(seed) for seed in range(3)]
    first = federation.run_round(updates)

    assert_command_fails("invalid_class_names", "4 rows", "catalog", "name", *CATALOG[:3], *options)
    for expected_count in (4, 0):
        assert run_json_command("catalog", "name", *CATALOG, *options)["added_count"] == expected_count
    federation.operator.add_classes(NEW_NAMES)
    assert client.upload(updates[0]).round == 1
    assert_refused("missing_class_names", "class_names", client.upload, federation.create_update(9, first))
    path = client.download_model(first)
    reversed_bias = read_model(path, CATALOG[::-1], spec=client.get_spec())[BIAS]
    np.testing.assert_array_equal(reversed_bias, read_model(path)[BIAS][::-1])
    second = run_round(federation, [NEW_NAMES, CATALOG[::-1]])
    for version in (first, second):
        assert_replays(federation, version, tmp_path)


def test_catalog_beyond_one_transaction_is_stored_and_published_on_etcd(start_cluster, tmp_path):
    """Random CJK names are the worst case for the escapes of a stored spec."""
    code_points = np.random.default_rng(0).integers(0x4E00, 0x9FA0, (51_000, 26), np.uint32)
    names = tuple(map(str, code_points.view("U26")[:, 0]))
    spec = create_mlp_spec((4, 30_000), class_names=names[:30_000])
    federation = start_federation(start_cluster(metadata="etcd"), tmp_path, spec=spec)
    operator = federation.operator
    assert operator.add_classes(names[30_000:]).class_count == len(names)
    version = run_round(federation, [names[::-1], names[:100]])
    assert read_model(operator.download_model(version)).class_names == names


def test_retired_barcode_is_not_restored_beside_its_longer_form(create_federation):
    operator = create_federation(spec=SPEC).operator
    operator.add_classes(["036000291452"])
    operator.retire_classes(["036000291452"])
    operator.add_classes(["0036000291452"])
    assert_refused("duplicate_class", "leading zeros", operator.add_classes, ["036000291452"])
    operator.retire_classes(["0036000291452"])
    assert operator.add_classes(["036000291452"]).restored_count == 1
