"""Which models the state directory keeps."""

import fcntl
import os
import subprocess
import sys
import time

import pytest

from fedmerge import merge_updates
from fedmerge.client.cache import evict_unused_models
from fedmerge.formats.digest import compute_file_digest

DAY_SECONDS = 86400


def set_use_time(path, age_in_days):
    os.utime(path, (time.time() - age_in_days * DAY_SECONDS,) * 2)


@pytest.fixture
def client_and_paths(create_federation):
    """A member that has just downloaded six versions."""
    federation = create_federation(max_rounds_per_week=10)
    client = federation.clients["member-00"]
    return client, [client.download_model(federation.run_round()) for _ in range(6)]


def test_models_that_were_returned_within_a_day_are_kept(client_and_paths):
    assert [path.exists() for path in client_and_paths[1]] == [True] * 6


def test_only_the_four_most_recently_used_of_the_old_models_are_kept(client_and_paths):
    client, paths = client_and_paths
    abandoned_path = paths[0].with_name(f"{'0' * 64}.safetensors.partial")
    foreign_path = paths[0].with_name("own-model.safetensors")
    for index, path in enumerate([abandoned_path, foreign_path, *paths]):
        path.touch()
        set_use_time(path, age_in_days=30 - index)

    assert client.download_model(1) == paths[0]

    assert set(paths[0].parent.iterdir()) == {foreign_path, paths[0], *paths[3:]}
    assert compute_file_digest(client.download_model(2)) == client.get_version(2).model_digest


def test_returning_a_model_again_does_not_fail_a_merge_that_reads_it(create_federation):
    federation = create_federation()
    client, version = federation.clients["member-00"], federation.run_round()
    updates = [federation.create_update(seed, version) for seed in range(2)]
    result = merge_updates(
        federation.spec,
        updates,
        base_model=client.download_model(version),
        on_progress=lambda completed_count, _: completed_count == 1 and client.download_model(version),
    )
    assert result.model_digest == federation.run_round(updates).model_digest


def test_forked_child_does_not_keep_the_lock_of_a_download(tmp_path):
    program = (
        "import os, pathlib, sys\n"
        "from fedmerge.client.files import lock_partial_file\n"
        "with lock_partial_file(pathlib.Path(sys.argv[1])):\n"
        "    if os.fork() == 0:\n"
        "        print(flush=True)\n"
        "        sys.stdin.read()\n"
        "    os._exit(0)\n"
    )
    command = [sys.executable, "-c", program, tmp_path / "model"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as parent:
        assert (parent.stdout.readline(), parent.wait()) == (b"\n", 0)
        with (tmp_path / "model.partial").open() as file:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)  # Raises while the child holds the lock.


def test_change_files_of_an_abandoned_download_are_evicted(tmp_path):
    (directory := tmp_path / "models").mkdir()
    for suffix in ("partial", "change", "change.partial"):
        (path := directory / f"{'0' * 64}.safetensors.{suffix}").touch()
        set_use_time(path, age_in_days=2)
    evict_unused_models(directory)
    assert list(directory.iterdir()) == []
