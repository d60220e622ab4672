from tests.torch.conftest import use_single_thread  # noqa: F401 (fixture)
