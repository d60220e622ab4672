import gc
import os
import random
import secrets
import sys
from contextlib import ExitStack, contextmanager

import numpy as np
import pytest
import torch
import uvloop
from torch import distributed

from tests.support.cluster import FaultCluster
from tests.support.federations import create_federation, shared_cluster  # noqa: F401 (fixtures)


def pytest_configure():
    """A stopped cluster does not hold its ports, so each parallel worker gets a range of its own."""
    if worker_name := os.environ.get("PYTEST_XDIST_WORKER"):
        first_port = 17_000 + 400 * (int(worker_name.removeprefix("gw")) % 32)
        os.environ["FEDMERGE_LOCAL_PORT_RANGE"] = f"{first_port}-{first_port + 400}"


def pytest_collection_finish():
    """Otherwise each full garbage collection scans the imported libraries, and outlasts a hedge delay."""
    gc.freeze()


@pytest.fixture(autouse=True)
def seed_generators(monkeypatch):
    """Initial weights and the members' noise seeds would otherwise differ between runs."""
    torch.manual_seed(0)
    np.random.seed(0)
    monkeypatch.setattr(secrets, "randbits", random.Random(0).getrandbits)


class EventLoop(uvloop.Loop):
    """uvloop schedules a read after a TLS handshake, and reports an error if the connection closes before it.

    A hedged call cancels its slower attempts at any moment. A node only logs that error, but anyio would fail
    the test for it.
    """

    def call_exception_handler(self, context):
        is_tls_error = context["message"] == "Fatal error on SSL protocol"
        if not (is_tls_error and "the handler is closed" in str(context.get("exception"))):
            super().call_exception_handler(context)


@pytest.fixture(scope="session")
def anyio_backend():
    """Run the tests marked with ``pytest.mark.anyio`` on the event loop that nodes use."""
    return "asyncio", {"loop_factory": EventLoop}


@pytest.fixture
def start_cluster(tmp_path):
    """A function that starts a ``FaultCluster`` with the given options. It is stopped after the test."""
    with ExitStack() as clusters:
        yield lambda **options: clusters.enter_context(FaultCluster(tmp_path / "cluster", **options))


@pytest.fixture
def start_process_group(monkeypatch):
    """A context manager for a torch process group of one rank, which the distributed wrappers require."""

    @contextmanager
    def start_group(backend):
        monkeypatch.setenv(f"{backend.upper()}_SOCKET_IFNAME", "lo" if sys.platform == "linux" else "lo0")
        distributed.init_process_group(backend, store=distributed.HashStore(), rank=0, world_size=1)
        try:
            yield
        finally:
            distributed.destroy_process_group()

    return start_group


@pytest.fixture
def process_group(start_process_group):
    with start_process_group("gloo"):
        yield
