import pytest
import torch


@pytest.fixture(autouse=True, scope="session")
def use_single_thread():
    """The models are tiny, and parallel test processes would oversubscribe the cores."""
    torch.set_num_threads(1)
