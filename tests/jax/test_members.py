"""Members with the real JAX and Keras, each in a process of its own."""

import os
import subprocess
import sys
from pathlib import Path

from fedmerge import ModelSpec
from tests.support.waiting import wait_until

ROOT = Path(__file__).parents[2]
EXAMPLE = [sys.executable, ROOT / "examples" / "jax_member.py"]


def test_updates_specs_and_rounds_beside_pytorch_members(tmp_path):
    command = [sys.executable, "-m", "pytest", "-q", f"--basetemp={tmp_path}", ROOT / "tests/jax/checks.py"]
    result = subprocess.run(command, cwd=ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stdout[-8000:]


def test_example_members_with_optax_and_keras_learn_in_a_default_federation(create_federation, tmp_path):
    subprocess.run([*EXAMPLE, "prepare", "--output-dir", tmp_path], check=True)
    spec, initial_model = ModelSpec.load(tmp_path / "spec.json"), tmp_path / "initial.safetensors"
    federation = create_federation(3, spec=spec, importance="kronecker", initial_model=initial_model)
    environment = os.environ | {"KERAS_HOME": str(tmp_path)}
    processes = [
        subprocess.Popen(
            [*EXAMPLE, "train", "--config", path, "--rounds", "2", *options],
            stdout=subprocess.PIPE,
            env=environment,
        )
        for path, options in zip(federation.config_paths.values(), ([], [], ["--keras"]), strict=True)
    ]
    try:
        wait_until(
            lambda: any(p.poll() for p in processes) or all(p.poll() == 0 for p in processes),
            "the members",
            timeout_seconds=400,
        )
        assert [process.poll() for process in processes] == [0] * 3
        for process in processes:
            initial, merged = (float(line.split()[-1]) for line in process.stdout)
            assert initial < 0.4 < 0.7 < merged
    finally:
        for process in processes:
            process.kill()
            process.communicate()
    assert len(federation.operator.wait_for_newer_version(1).manifest.inputs) == 3
    assert not federation.operator.get_status().discounts
