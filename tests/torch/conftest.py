import random
import secrets

import pytest
import torch


@pytest.fixture(autouse=True, scope="session")
def use_single_thread():
    """The models are tiny, and parallel test processes would oversubscribe the cores."""
    torch.set_num_threads(1)


@pytest.fixture(autouse=True)
def seed_generators(monkeypatch):
    """Initial weights and the members' noise seeds would otherwise differ between runs."""
    torch.manual_seed(0)
    monkeypatch.setattr(secrets, "randbits", random.Random(0).getrandbits)
