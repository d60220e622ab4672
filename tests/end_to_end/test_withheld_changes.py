"""A change that fewer than three members made is left out openly, and only its member sees where."""

import numpy as np
from safetensors.numpy import load_file

from fedmerge import Update, create_mlp_spec
from fedmerge.cluster.local import LocalCluster
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.protocol.operator_messages import Overview
from tests.support.commands import run_json_command
from tests.support.federations import create_random_update, start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

SPEC = create_mlp_spec((20, 16, 12, 10))
NAME = "layers.1.weight"


def create_update(base, seed, base_version, keeps_row):
    arrays = dict(create_random_update(SPEC, seed).arrays)
    arrays |= {f"weight/{name}": array + arrays[f"weight/{name}"] / 50 for name, array in base.items()}
    if keeps_row:
        arrays[f"weight/{NAME}"][0] = base[NAME][0]
    return Update(arrays, 100, base_version)


def test_manifest_has_the_code_and_only_the_member_and_the_operator_get_the_tensors(tmp_path):
    base = dict(create_random_update(SPEC, 99).tensors)
    write_model_file(tmp_path / "initial", base)
    with LocalCluster(tmp_path / "cluster", 2, "sqlite", thread_count=1) as cluster:
        federation = start_federation(cluster, tmp_path, 4, spec=SPEC, initial_model=tmp_path / "initial")
        clients, operator = list(federation.clients.values()), federation.operator
        receipts = [client.upload(create_update(base, i, 0, i != 1)) for i, client in enumerate(clients)]
        version = clients[0].wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS)
        assert version.manifest.withheld_code == "rare_change"
        assert NAME.encode() not in version.manifest.content

        changes = [c.get_upload(r).withheld_change for c, r in zip(clients, receipts, strict=True)]
        assert [item and item.tensor_names for item in changes] == [None, (NAME,), None, None]
        (overview,) = operator.transport.fetch_document("get_overview", Overview).federations
        assert overview.withheld_changes == (changes[1],)
        report = run_json_command(
            "objective", "--from-export", operator.export_version(1, tmp_path / "v").path
        )
        assert report["withheld_changes"] == [{"member": "member-01", "tensor_names": [NAME]}]

        model = load_file(clients[0].download_model(version))
        assert np.array_equal(model[NAME][0], base[NAME][0])
        updates = [create_update(model, 10 + index, 1, False) for index in range(4)]
        assert b"withheld_code" not in federation.run_round(updates).manifest.content
