"""Flower's pins conflict with requirements.lock, so `make test-flower` runs these tests in another venv."""

import os
from importlib.util import find_spec

os.environ.update(FLWR_TELEMETRY_ENABLED="0", FLWR_DISABLE_UPDATE_CHECK="1")

collect_ignore_glob = [] if find_spec("flwr") else ["test_*.py"]
