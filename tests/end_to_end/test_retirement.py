"""``fedmerge catalog retire`` on a running cluster."""

import numpy as np
import pytest

from fedmerge import ConflictError, InvalidInputError, read_model
from tests.support.algorithm_2 import Algorithm2Cluster
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import start_federation
from tests.support.refits import CATALOG, SPEC, run_measured_round, start_measured_federation

RETIRED_NAME = CATALOG[1]


def list_predicted_names(path):
    model = read_model(path)
    weight, bias = (model[name] for name in SPEC.class_tensor_names)
    features = 10 * np.random.default_rng(0).standard_normal((2000, weight.shape[1]))
    return {model.class_names[row] for row in (features @ weight.T + bias).argmax(axis=1)}


def test_versions_and_refitted_models_omit_a_class_until_it_is_added_again(shared_cluster, tmp_path):
    federation = start_measured_federation(shared_cluster, tmp_path)
    operator, client = federation.operator, federation.clients["member-01"]
    options = ("--config", federation.operator_config_path, "--federation", federation.name)
    run_measured_round(federation)
    (path := tmp_path / "retired.csv").write_text(f'"{RETIRED_NAME}"\r\n')
    for expected_counts in ((1, 0), (0, 1)):
        change = run_json_command("catalog", "retire", "--file", path, *options)
        assert (change["retired_count"], change["skipped_count"], change["first_round"]) == (
            *expected_counts,
            2,
        )
    assert (
        client.get_catalog().retired_class_names == client.get_spec().retired_class_names == (RETIRED_NAME,)
    )
    assert f"1  {RETIRED_NAME}  (retired)\n" in run_command("catalog", "show", *options).stdout
    for _ in range(2):
        run_measured_round(federation)
    change = run_json_command("catalog", "add", RETIRED_NAME, *options)
    assert (change["restored_count"], change["added_count"], change["class_count"]) == (1, 0, len(CATALOG))
    run_measured_round(federation)

    for number, retired_names in enumerate([(), (RETIRED_NAME,), (RETIRED_NAME,), ()], 1):
        for path in (client.download_model(number), client.download_model(number - 1, refitted=True)):
            assert (read_model(path).class_names, read_model(path).retired_class_names) == (
                CATALOG,
                retired_names,
            )
            assert list_predicted_names(path) == set(CATALOG) - set(retired_names)
        assert run_json_command("replay", "--version", number, *options)["matches"]
    entries = [entry for entry in operator.list_audit_entries() if entry.federation == federation.name]
    assert [e.action for e in entries if "first_names" in e.details] == [
        "classes_retired",
        "classes_restored",
    ]

    successor = {"initial_model": client.download_model(3), "member_count": 3}
    with pytest.raises(InvalidInputError, match="differ in their retired classes"):
        start_federation(shared_cluster, tmp_path, spec=SPEC, **successor)
    spec = client.get_spec(client.get_version(3).manifest.spec_digest)
    initial = start_federation(shared_cluster, tmp_path, spec=spec, **successor).operator.get_version()
    assert initial.model_digest == client.get_version(3).model_digest


def test_invalid_retirement_changes_nothing(create_federation):
    federation = create_federation(spec=SPEC)
    command = ("catalog", "retire", "--config", federation.operator_config_path, "--federation")
    assert_command_fails("unknown_class", "'other'", *command, federation.name, RETIRED_NAME, "other")
    assert_command_fails("invalid_class_names", "must stay active", *command, federation.name, *CATALOG)
    assert_command_fails("no_catalog", "no class names", *command, create_federation().name, RETIRED_NAME)
    assert federation.operator.get_spec().digest == SPEC.digest


def test_retirement_waits_until_every_node_is_upgraded(tmp_path):
    with Algorithm2Cluster(tmp_path / "cluster", node_count=2) as cluster:
        operator = start_federation(cluster, tmp_path, spec=SPEC).operator
        with pytest.raises(ConflictError, match="only algorithm_version 2"):
            operator.retire_classes([RETIRED_NAME])
