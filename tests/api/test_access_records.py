"""The traces that reads of updates and failed logins leave."""

import json

from tests.api.federation import Federation
from tests.api.test_operators import add_operator
from tests.support.waiting import wait_until


def test_each_reader_of_an_update_is_audited_once_for_all_its_ranges(start_cluster, tmp_path):
    federation = Federation(start_cluster(), tmp_path)
    receipts = federation.upload("abc")
    federation.members["a"].wait_for_version(receipts["a"], timeout=300)
    auditor = add_operator(federation.operator, "ana", "auditor", tmp_path, federation.name)
    auditor.export_version(1, tmp_path / "export")
    for offset in range(5):
        options = {"upload_id": receipts["a"].upload_id, "headers": {"Range": f"bytes={offset}-"}}
        assert federation.send("download_update", "a", node=offset % 3, **options).status == 206
        assert federation.send("download_update", "b", **options).status == 404

    reads = [
        (entry.details["reader"], entry.details["member"], entry.details["round"], entry.time.hour)
        for entry in federation.operator.list_audit_entries()
        if (entry.federation, entry.action) == (federation.name, "update_read")
    ]
    assert len(reads) == len(set(reads))
    assert {read[:3] for read in reads} == {("member:a", "a", 1), *(("ana", name, 1) for name in "abc")}


def test_failed_logins_are_logged_at_a_bounded_rate_without_the_token(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    federation, log_path = Federation(cluster, tmp_path), cluster.nodes["node-1"].log_path
    for _ in range(100):
        assert federation.send("get_status", token="mistyped-secret").status == 401

    lines = wait_until(
        lambda: [line for line in log_path.read_text().splitlines() if "authentication_failed" in line]
    )
    assert json.loads(lines[0])["details"] == {"address": "127.0.0.1", "failure_count": 1}
    assert len(lines) < 50 and "mistyped-secret" not in log_path.read_text()
