"""CPU time and peak memory of a member's round, with a large head or a large backbone.

    python -m benchmarks.member_scale head|backbone [--classes N] [--layers N] [--rounds N] [--profile]

``head`` has 200,000 named classes on 1,280 features, of which the member stocks 15%. ``backbone`` has 300 M
parameters in square layers. Memory is the process's anonymous memory above that before the model exists, so
it omits the page cache of mapped files. The round takes four SGD steps, and starts from a published model.
"""

import argparse
import cProfile
import pstats
import tempfile
import threading
import time
from contextlib import contextmanager
from pathlib import Path

import psutil
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

from fedmerge import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import Member, derive_spec, save_model

SHAPES = {"head": (200_000, 1280, 1), "backbone": (1000, 2048, 72)}  # Classes, width and hidden layers.
INPUT_COUNT, SAMPLES_PER_CLASS = 64, 6


class Block(nn.Linear):
    def forward(self, inputs):
        return inputs + 0.1 * super().forward(inputs).relu()


def read_anonymous_bytes():
    memory = psutil.Process().memory_info()
    return memory.rss - memory.shared


@contextmanager
def measure_call(name, model_bytes, initial_bytes, is_profiled):
    peaks, is_finished, profile = [0], threading.Event(), cProfile.Profile()

    def sample_memory():
        while not is_finished.wait(0.01):
            peaks[0] = max(peaks[0], read_anonymous_bytes())

    (thread := threading.Thread(target=sample_memory, daemon=True)).start()
    start_time = time.process_time()
    if is_profiled:
        profile.enable()
    yield
    profile.disable()
    is_finished.set()
    thread.join()
    ratio = (peaks[0] - initial_bytes) / model_bytes
    print(f"{name}: {time.process_time() - start_time:.1f} CPU s, {ratio:.2f} times the model", flush=True)
    if is_profiled:
        pstats.Stats(profile).sort_stats("cumulative").print_stats("fedmerge", 28)


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.member_scale", description=__doc__)
    parser.add_argument("shape", choices=SHAPES)
    parser.add_argument("--profile", action="store_true")
    parser.add_argument("--classes", type=int)
    parser.add_argument("--layers", type=int)
    parser.add_argument("--rounds", type=int, default=1, help="from round 2 on, there is a drift correction")
    arguments = parser.parse_args()
    class_count, width, layer_count = SHAPES[arguments.shape]
    class_count, layer_count = arguments.classes or class_count, arguments.layers or layer_count
    torch.set_num_threads(1)
    torch.manual_seed(0)
    names = [str(2 * 10**12 + index) for index in range(class_count)]
    own_names = names[:: 7 if arguments.shape == "head" else 2]
    labels = torch.arange(len(own_names)).repeat(SAMPLES_PER_CLASS)
    inputs = torch.randn(len(own_names), INPUT_COUNT)[labels] + 0.3 * torch.randn(len(labels), INPUT_COUNT)
    loader = DataLoader(TensorDataset(inputs, labels), 32, shuffle=True)
    initial_bytes = read_anonymous_bytes()
    blocks = (Block(width, width) for _ in range(layer_count))
    model = nn.Sequential(nn.Linear(INPUT_COUNT, width), *blocks, nn.Linear(width, class_count))
    model_bytes = sum(parameter.nbytes for parameter in model.parameters())
    print(f"The model has {model_bytes / 1e9:.2f} GB.")
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 2, thread_count=1) as cluster,
    ):
        spec = derive_spec(model, inputs[:2], class_names=names)
        save_model(model, initial_path := Path(root, "initial"))
        operator = OperatorClient(cluster.operator_config_path)
        paths = operator.create_federation(
            "scale", spec, ["a"], 1, 86400, root, initial_path, allow_small_quorum=True
        )
        member = Member(paths["a"], model, loader, class_names=own_names)
        for _ in range(arguments.rounds):
            with measure_call("start_round", model_bytes, initial_bytes, arguments.profile):
                member.start_round()
            with measure_call("training", model_bytes, initial_bytes, False):
                member.attach_optimizer(optimizer := torch.optim.SGD(model.parameters(), 0.01))
                for _, (batch, batch_labels) in zip(range(4), loader, strict=False):
                    member.compute_loss(model(batch), batch_labels).backward()
                    optimizer.step()
                    optimizer.zero_grad()
            with measure_call("finish_round", model_bytes, initial_bytes, arguments.profile):
                member.finish_round()


if __name__ == "__main__":
    run_benchmark()
