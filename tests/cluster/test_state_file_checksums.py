"""A node uses no state file with a flipped bit, also if the file still parses."""

import asyncio

import pytest

from fedmerge.cluster.etcd import crl, forced_start
from fedmerge.cluster.etcd.known_voters import KnownVoters
from fedmerge.errors import ConflictError
from tests.cluster.test_operations import count_open_ports
from tests.support.etcd import run_voters, wait_for_voters
from tests.support.waiting import wait_until


def generate_bit_flips(content):
    for bit_index in range(8 * len(content)):
        damaged = bytearray(content)
        damaged[bit_index // 8] ^= 1 << bit_index % 8
        yield bytes(damaged)


@pytest.fixture
def stopped_config(tmp_path):
    with run_voters(tmp_path / "cluster") as cluster:
        config = cluster.nodes["node-1"].config
        wait_until(config.voter_list_path.exists, "the voter list")
    return config


def test_voter_list_with_a_flipped_bit_counts_as_absent(stopped_config):
    path, stored = stopped_config.voter_list_path, stopped_config.load_voter_list()
    content = path.read_bytes()
    for damaged in generate_bit_flips(content):
        path.write_bytes(damaged)
        assert stopped_config.load_voter_list().raft_index == 0, damaged
    path.write_bytes(content.rstrip())  # The format of earlier releases.
    assert stopped_config.load_voter_list() == stored
    assert stored.raft_index > 0


def test_known_voters_with_a_flipped_bit_count_as_absent(stopped_config):
    KnownVoters(stopped_config).add_urls([stopped_config.etcd_url])
    assert stopped_config.etcd_url in KnownVoters(stopped_config).get_change_counts()
    stopped_config.revocation_file.with_name("known-voters.json").unlink(missing_ok=True)
    path = stopped_config.data_directory / "etcd-known-voters.json"
    for damaged in generate_bit_flips(path.read_bytes()):
        path.write_bytes(damaged)
        assert KnownVoters(stopped_config).get_change_counts() == {}


def test_flipped_bit_does_not_change_whether_force_quorum_has_finished(stopped_config):
    path = stopped_config.data_directory / "etcd-forced"
    forced_start.mark_finished(stopped_config)
    for damaged in generate_bit_flips(path.read_bytes()):
        path.write_bytes(damaged)
        forced_start.check_finished(stopped_config)
    forced_start.mark_unfinished(stopped_config)
    for damaged in generate_bit_flips(path.read_bytes()):
        path.write_bytes(damaged)
        with pytest.raises(ConflictError, match="did not finish"):
            forced_start.check_finished(stopped_config)


def test_certificate_revocation_list_with_a_flipped_bit_is_readable_or_replaced(tmp_path):
    with run_voters(tmp_path / "cluster") as cluster:
        asyncio.run(wait_for_voters(cluster))
        config = cluster.nodes["node-1"].config
        other_config = config.model_copy(update={"data_directory": tmp_path})
        crl.write_revoked_serials(other_config, ["1234"])
        path = crl.ensure_crl_file(other_config)
        content = path.read_bytes()
        for damaged in generate_bit_flips(content):
            path.write_bytes(damaged)
            crl.read_revoked_serials(other_config)

        # etcd refuses every connection while the issuer is not UTF-8. The serials stay the current ones.
        used_path, context = crl.ensure_crl_file(config), config.tls.create_client_context()
        path.write_bytes(used_path.read_bytes().replace(b"node-1", b"\xeeode-1"))
        path.replace(used_path)
        wait_until(lambda: count_open_ports(config, context) == 3, "etcd's ports and the admission port")
