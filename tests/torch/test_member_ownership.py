"""One process at a time trains a member's round, and a refused duplicate enters no later round."""

import copy
import multiprocessing
import os
import pickle
import subprocess
import sys
from contextlib import contextmanager

import pytest
import torch

import fedmerge
import fedmerge.torch
from fedmerge.member import ownership
from tests.torch.stream_training import CLASS_NAMES, CatalogFederation, Stream, TrainingProcess, create_model

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))
# The forked child stands for a loader's worker that outlives its parent.
JOB_PROGRAM = """
import os, sys
from tests.torch.stream_training import Stream, TrainingProcess

process = TrainingProcess(sys.argv[1], list(Stream([[0, 1, 2, 3]])))
if os.fork():
    print("started", flush=True)
sys.stdin.read()
"""


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


@contextmanager
def raises_code(code):
    with pytest.raises(fedmerge.FedmergeError) as error:
        yield error
    assert error.value.code == code


def is_locked(member):
    """Ask a forked child, which must not inherit the ownership."""

    def acquire_ownership():
        ownership._TIMEOUT_SECONDS = 0
        try:
            ownership.acquire_ownership(member.client.get_state_path("member.lock"))
        except fedmerge.ConflictError:
            os._exit(3)

    child = multiprocessing.get_context("fork").Process(target=acquire_ownership)
    child.start()
    child.join()
    return {0: False, 3: True}[child.exitcode]


def test_second_process_can_deploy_but_not_train_until_the_first_is_killed(federation):
    path = federation.paths[0]
    command = [sys.executable, "-c", JOB_PROGRAM, path]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as job:
        assert job.stdout.readline() == b"started\n"
        member = fedmerge.torch.Member(
            path, create_model(), BATCHES, class_names=CLASS_NAMES, validation_loader=BATCHES
        )
        with raises_code("state_directory_in_use") as error:
            member.start_round()
        assert f"({job.pid} on " in str(error.value)
        assert member.load_version().number == 0
        job.kill()
        job.wait()
        assert TrainingProcess(path, BATCHES).train_batches(BATCHES).member.finish_round().round == 1


def test_directory_is_locked_only_during_a_round(federation):
    process = TrainingProcess(federation.paths[0], BATCHES)
    assert is_locked(process.member)
    process.member.load_version(0)
    assert not is_locked(process.member)
    refused = fedmerge.torch.Member(federation.paths[0], create_model(), [], class_names=CLASS_NAMES)
    with raises_code("invalid_loader"):
        refused.start_round()
    assert not is_locked(refused)
    process.member.start_round()
    process.train_batches(BATCHES).finish_round()
    assert not is_locked(process.member)


def start_duplicate_jobs(federation, state_directory):
    path = federation.paths[0]
    first = TrainingProcess(path, BATCHES).train_batches(BATCHES)
    client = fedmerge.Client(path, state_directory=state_directory)
    second = TrainingProcess(client, BATCHES).train_batches(BATCHES[:1])
    first.finish_round()
    with raises_code("already_uploaded"):
        second.finish_round()
    return second


@pytest.mark.parametrize("shares_directory", [False, True])
def test_refused_duplicate_does_not_enter_the_next_round(federation, tmp_path, shares_directory):
    second = start_duplicate_jobs(federation, None if shares_directory else tmp_path / "second")
    version = federation.run_round([1, 2, 3])
    with raises_code("already_uploaded"):
        second.finish_round()
    assert TrainingProcess(second.member.client, BATCHES).version == version
    assert federation.operator.get_status().accepted_members == ()


@pytest.mark.parametrize("shares_directory", [False, True])
def test_refused_duplicate_replaces_an_update_that_the_operator_rejects(
    federation, tmp_path, shares_directory
):
    second = start_duplicate_jobs(federation, None if shares_directory else tmp_path / "second")
    federation.operator.reject_input("member-00", round_number=1)
    assert second.member.finish_round().round == 1


def test_module_that_holds_its_member_can_be_copied_and_pickled(federation):
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.model.member = process.member
    assert torch.optim.swa_utils.AveragedModel(process.model).module.member is process.member
    unpickled = copy.deepcopy(pickle.loads(pickle.dumps(process.model)))
    with pytest.raises(AttributeError, match="create a Member in each process"):
        unpickled.member.start_round()
    assert process.train_batches(BATCHES).member.finish_round().round == 1
