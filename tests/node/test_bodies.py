import asyncio
import shutil
from types import SimpleNamespace

import numpy as np
import pytest
from aiohttp.test_utils import make_mocked_request

from fedmerge.errors import UnavailableError
from fedmerge.formats.tensor_file import serialize_tensors
from fedmerge.node.api.bodies import spool_tensor_file


def test_a_spool_directory_that_cannot_be_written_gives_a_retryable_error(tmp_path):
    async def spool_body():
        async with spool_tensor_file(make_mocked_request("POST", "/"), tmp_path / "absent", 100):
            pass

    with pytest.raises(UnavailableError) as error:
        asyncio.run(spool_body())
    assert error.value.code == "disk_full"


@pytest.mark.anyio
async def test_spooled_body_leaves_space_for_the_metadata_store(tmp_path, monkeypatch):
    pieces = iter(serialize_tensors({f"tensor{index}": np.zeros(2**20, np.uint8) for index in range(8)}))

    async def read_piece():
        return bytes(next(pieces, b""))

    def get_disk_usage(_):
        return SimpleNamespace(free=132 * 2**20 - sum(path.stat().st_size for path in tmp_path.rglob("body")))

    monkeypatch.setattr(shutil, "disk_usage", get_disk_usage)
    request = make_mocked_request("POST", "/", payload=SimpleNamespace(readany=read_piece))
    with pytest.raises(UnavailableError, match="bytes would stay free"):
        async with spool_tensor_file(request, tmp_path, 2**30):
            pass
    assert not list(tmp_path.iterdir())
