"""A node whose data disk returns EIO answers no request with status 500."""

import errno
import os
from types import SimpleNamespace
from unittest import mock

import pytest
import urllib3
from aiohttp.test_utils import make_mocked_request

from fedmerge.cluster.etcd.crl import ensure_crl_file
from fedmerge.cluster.etcd.process import derive_admission_url
from fedmerge.formats.tensor_file import serialize_tensors
from fedmerge.membership.peers import encode_peer_errors
from fedmerge.membership.records import read_node_records
from fedmerge.node.api.application import Api
from fedmerge.node.api.bodies import spool_tensor_file
from fedmerge.node.monitoring.counters import NodeCounters

DISK_ERROR = OSError(errno.EIO, os.strerror(errno.EIO))


@pytest.mark.anyio
async def test_etcd_call_fails_over_while_the_voter_list_is_unreadable(start_cluster, tmp_path):
    cluster = start_cluster(metadata="etcd")
    config = cluster.nodes["node-1"].config.model_copy(update={"data_directory": tmp_path / "failed-disk"})
    cluster.kill("node-1")
    async with config.create_store() as store:
        config.voter_list_path.mkdir(parents=True)  # Each read raises an OSError.
        assert len(await read_node_records(store)) == 3


@pytest.mark.anyio
async def test_failed_removal_of_a_spooled_body_is_ignored(tmp_path):
    pieces = iter(serialize_tensors({}))

    async def read_piece():
        return bytes(next(pieces, b""))

    request = make_mocked_request("POST", "/", payload=SimpleNamespace(readany=read_piece))
    with mock.patch.object(os, "unlink", side_effect=DISK_ERROR):
        async with spool_tensor_file(request, tmp_path, 2**20) as path:
            pass
    assert path.exists()


@pytest.mark.anyio
@pytest.mark.parametrize(("error", "expected_status"), [(DISK_ERROR, 503), (FileNotFoundError(), 500)])
async def test_disk_error_in_a_handler_is_retryable(error, expected_status):
    *_, encode_errors = Api(SimpleNamespace(counters=NodeCounters())).application.middlewares
    response = await encode_errors(make_mocked_request("GET", "/"), mock.AsyncMock(side_effect=error))
    assert response.status == expected_status


@pytest.mark.anyio
async def test_disk_error_in_an_internal_handler_is_retryable():
    request = make_mocked_request("GET", "/")
    assert (await encode_peer_errors(request, mock.AsyncMock(side_effect=DISK_ERROR))).status == 503
    with pytest.raises(FileNotFoundError):
        await encode_peer_errors(request, mock.AsyncMock(side_effect=FileNotFoundError()))


def test_admission_port_answers_503_while_the_revocation_list_is_unreadable(start_cluster, tmp_path):
    config = start_cluster(metadata="etcd").nodes["node-1"].config
    crl_path, url = ensure_crl_file(config), derive_admission_url(config.etcd_url) + "/defragmentation"
    (tmp_path / "link").symlink_to(tmp_path)
    (tmp_path / "link").replace(crl_path)  # Each read raises EISDIR, also for root.
    with urllib3.PoolManager(ssl_context=config.tls.create_client_context(), retries=False) as pool:
        response = pool.request("GET", url)
        assert response.status == 503
        assert response.json()["code"] == "disk_error"
        crl_path.unlink()
        assert pool.request("GET", url).status == 204
