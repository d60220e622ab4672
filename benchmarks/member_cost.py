"""CPU time of ``Member``'s calls by catalog size, and the samples that it reads beyond training.

    python benchmarks/member_cost.py [--names 20000 200000] [--stream-samples 20000 200000]

The model is tiny, so the times are almost all overhead. docs/member/pytorch-training.md has the results.
"""

import argparse
import tempfile
import time
from pathlib import Path

import torch
from torch import nn

from fedmerge import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.torch import Member, derive_spec, save_model

LABEL_COUNT, BATCH_SIZE = 250, 100


class SortedStream:
    def __init__(self, sample_count):
        self.labels, self.read_count = torch.arange(sample_count) * LABEL_COUNT // sample_count, 0

    def __iter__(self):
        generator = torch.Generator().manual_seed(0)
        for labels in self.labels.split(BATCH_SIZE):
            self.read_count += len(labels)
            yield torch.randn(len(labels), 8, generator=generator), labels


def measure_seconds(function):
    start = time.process_time()
    function()
    return time.process_time() - start


def run_round(operator, directory, name_count, sample_count):
    names, stream = [str(2 * 10**12 + index) for index in range(name_count)], SortedStream(sample_count)
    model = nn.Sequential(nn.Linear(8, 16), nn.ReLU(), nn.Linear(16, name_count))
    spec, name = derive_spec(model, torch.randn(2, 8), class_names=names), f"f-{name_count}-{sample_count}"
    save_model(model, directory / "initial")
    paths = operator.create_federation(name, spec, [*"abc"], 3, 3600, directory / name, directory / "initial")
    held_out = [(torch.randn(1, 8), torch.tensor([label])) for label in range(LABEL_COUNT)]
    member = Member(paths["a"], model, stream, class_names=names[:LABEL_COUNT], validation_loader=held_out)
    optimizer = torch.optim.SGD(model.parameters())
    member.attach_optimizer(optimizer)

    def train_model():
        for inputs, labels in stream:
            optimizer.zero_grad()
            member.compute_loss(model(inputs), labels).backward()
            optimizer.step()

    start, training, finish = map(measure_seconds, (member.start_round, train_model, member.finish_round))
    print(
        f"{name_count} names, {sample_count} samples: start_round {start:.1f} s, "
        f"step {1000 * training * BATCH_SIZE / sample_count:.1f} ms, finish_round {finish:.1f} s, "
        f"{stream.read_count - sample_count} samples read beyond training",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--names", type=int, nargs="*", default=[20_000, 200_000])
    parser.add_argument("--stream-samples", type=int, nargs="*", default=[20_000, 200_000])
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 3, thread_count=1) as cluster,
    ):
        operator = OperatorClient(cluster.operator_config_path)
        for sample_count in arguments.stream_samples:
            run_round(operator, Path(root), LABEL_COUNT, sample_count)
        for name_count in arguments.names:
            run_round(operator, Path(root), name_count, 1000)


if __name__ == "__main__":
    main()
