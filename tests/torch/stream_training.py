"""A member's training job on a stream, with an ordinary checkpoint. It also runs as one of several ranks."""

import io
import itertools
import json
import subprocess
import sys

import torch
from torch import nn
from torch.utils import data

import fedmerge
import fedmerge.torch
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

CLASS_NAMES = ["apple", "milk", "rice", "salt"]
CENTERS = 2 * torch.randn(6, 6, generator=torch.Generator().manual_seed(0))
BATCH_SIZE = 250


def create_model(class_count=4):
    return nn.Sequential(nn.Linear(6, 12), nn.ReLU(), nn.Linear(12, class_count))


def create_batch(labels, seed):
    labels = torch.tensor(labels).repeat(BATCH_SIZE)[:BATCH_SIZE]
    return CENTERS[labels] + torch.randn(BATCH_SIZE, 6, generator=torch.Generator().manual_seed(seed)), labels


class Stream(data.IterableDataset):
    """Batch i repeats the labels ``batch_labels[i]``. An endless stream then starts again, with new noise."""

    def __init__(self, batch_labels, is_endless=False, seed=0):
        self.batch_labels, self.is_endless, self.seed, self.read_count = batch_labels, is_endless, seed, 0

    def __iter__(self):
        for index, labels in enumerate((itertools.cycle if self.is_endless else iter)(self.batch_labels)):
            self.read_count += BATCH_SIZE
            yield create_batch(labels, 100_000 * self.seed + index)


def train_batches(member, model, optimizer, batches):
    for inputs, labels in batches:
        optimizer.zero_grad()
        member.compute_loss(model(inputs), labels).backward()
        optimizer.step()


def copy_checkpoint(*state_dictionaries):
    file = io.BytesIO()
    torch.save(state_dictionaries, file)
    return torch.load(io.BytesIO(file.getvalue()), weights_only=True)


def read_update(member):
    return fedmerge.Update.load(member.client.get_state_path("update.safetensors"))


class TrainingProcess:
    """The objects of one process, after ``start_round``."""

    def __init__(self, config, loader, class_names=CLASS_NAMES, restart=False, **options):
        self.model, options = create_model(), {"sharding": "disjoint"} | options
        self.member = fedmerge.torch.Member(config, self.model, loader, class_names=class_names, **options)
        self.version = self.member.start_round(restart=restart)
        self.optimizer = torch.optim.AdamW(self.model.parameters(), lr=0.01)
        self.member.attach_optimizer(self.optimizer)

    def train_batches(self, batches):
        train_batches(self.member, self.model, self.optimizer, batches)
        return self

    def save_checkpoint(self):
        return copy_checkpoint(self.model.state_dict(), self.optimizer.state_dict())

    def load_checkpoint(self, checkpoint):
        self.optimizer.load_state_dict(checkpoint[1])
        self.model.load_state_dict(checkpoint[0])
        return self

    def finish_round(self, **options):
        self.receipt = self.member.finish_round(**options)
        return read_update(self.member)


class CatalogFederation:
    def __init__(self, create_federation, directory, model=None, inputs=CENTERS):
        torch.manual_seed(0)
        model = model or create_model()
        fedmerge.torch.save_model(model, directory / "initial")
        federation = create_federation(
            4,
            spec=fedmerge.torch.derive_spec(model, inputs, class_names=CLASS_NAMES),
            importance="kronecker",
            initial_model=directory / "initial",
            max_rounds_per_week=100,
            quorum=3,
        )
        self.operator, self.paths = federation.operator, list(federation.config_paths.values())

    def run_round(self, indices=range(4)):
        for index in indices:
            batches = list(Stream([[0, 1, 2, 3, index, index]] * 2, seed=index))
            process = TrainingProcess(self.paths[index], batches).train_batches(batches * 12)
            process.finish_round()
        status = self.operator.get_status()
        if status.round == process.receipt.round and status.missing_members:
            self.operator.change_round(deadline_seconds=0.001, round_number=process.receipt.round)
        return process.member.client.wait_for_version(process.receipt, DEFAULT_TIMEOUT_SECONDS)


class UploadBlockedError(Exception):
    pass


def create_unsent_update(member):
    """Finish the round without an upload, so that a copy of the state directory can repeat it."""

    def block_upload(*_, **__):
        raise UploadBlockedError

    member.client.upload = block_upload
    try:
        member.finish_round()
    except UploadBlockedError:
        return read_update(member)
    raise AssertionError("finish_round did not upload.")


def create_rank_member(*arguments, **options):
    return fedmerge.torch.Member(*arguments, sharding="disjoint", **options)


def run_ranks(function, directory, *arguments):
    """Call ``function(rank, directory, *arguments)`` in two processes that form a process group."""
    (directory / "store").unlink(missing_ok=True)
    script = f"""
import json, os, pathlib, sys, torch
from {function.__module__} import {function.__name__} as function
os.environ["GLOO_SOCKET_IFNAME"] = "lo" if sys.platform == "linux" else "lo0"
rank, directory = int(sys.argv[1]), pathlib.Path(sys.argv[2])
torch.set_num_threads(1)
torch.distributed.init_process_group("gloo", (directory / "store").as_uri(), rank=rank, world_size=2)
function(rank, directory, *json.loads(sys.argv[3]))
torch.distributed.barrier()
os._exit(0)
"""
    command = [str(directory), json.dumps(arguments, default=str)]
    processes = [subprocess.Popen([sys.executable, "-c", script, str(rank), *command]) for rank in range(2)]

    def has_finished():
        exit_codes = [process.poll() for process in processes]
        return any(exit_codes) or None not in exit_codes

    try:
        wait_until(has_finished, "the ranks to exit", timeout_seconds=400)
        assert [process.returncode for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()
