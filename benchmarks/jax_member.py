"""Trains one perceptron on the same batches with PyTorch, JAX and mixed members, on a local cluster."""

import argparse
import tempfile
from pathlib import Path

import jax
import numpy as np
import optax
import torch
from torch import nn

import fedmerge
import fedmerge.jax
import fedmerge.torch
from fedmerge.cluster.local import LocalCluster

CLASS_COUNT, MEMBER_COUNT, STEP_COUNT, LEARNING_RATE = 100, 6, 150, 3e-3


def create_data(seed):
    """Return each member's skewed samples, and a balanced test set."""
    generator = np.random.default_rng(seed)
    centers, projection = generator.normal(size=(CLASS_COUNT, 12)), generator.normal(0, 0.4, (12, 64))

    def create_samples(shares, count):
        labels = generator.choice(CLASS_COUNT, count, p=shares / shares.sum())
        return np.sin((centers[labels] + generator.normal(0, 0.5, (count, 12))) @ projection).astype(
            "f"
        ), labels

    members = [create_samples(generator.dirichlet([0.3] * CLASS_COUNT), 4000) for _ in range(MEMBER_COUNT)]
    return members, create_samples(np.ones(CLASS_COUNT), 10_000)


def create_model():
    return nn.Sequential(
        nn.Linear(64, 128), nn.ReLU(), nn.Linear(128, 64), nn.ReLU(), nn.Linear(64, CLASS_COUNT)
    )


def apply_model(tensors, values):
    for layer in "024":
        values = (values if layer == "0" else jax.nn.relu(values)) @ tensors[f"{layer}.weight"].T + tensors[
            f"{layer}.bias"
        ]
    return values


def train_with_torch(path, inputs, labels, batches):
    model, inputs, labels = create_model(), torch.from_numpy(inputs), torch.from_numpy(labels)
    member = fedmerge.torch.Member(path, model, list(zip(inputs.split(64), labels.split(64), strict=True)))
    member.start_round()
    member.attach_optimizer(optimizer := torch.optim.Adam(model.parameters(), LEARNING_RATE))
    for indices in batches:
        optimizer.zero_grad()
        member.compute_loss(model(inputs[indices]), labels[indices]).backward()
        optimizer.step()
    return member.finish_round()


def train_with_jax(path, inputs, labels, batches):
    member = fedmerge.jax.Member(path, apply_model, inputs, labels)
    training = member.start_round()
    optimizer = training.wrap_optimizer(optax.adam(LEARNING_RATE), STEP_COUNT)

    def take_step(carry, batch):
        gradients = jax.grad(lambda values: training.compute_loss(apply_model(values, batch[0]), batch[1]))(
            carry[0]
        )
        updates, state = optimizer.update(gradients, carry[1])
        return (optax.apply_updates(carry[0], updates), state), None

    carry = training.parameters, optimizer.init(training.parameters)
    return member.finish_round(jax.lax.scan(take_step, carry, (inputs[batches], labels[batches]))[0][0])


def run_federation(operator, directory, seed, jax_count):
    (members, (test_inputs, test_labels)), generator = create_data(seed), np.random.default_rng(seed)
    torch.manual_seed(seed)
    fedmerge.torch.save_model(model := create_model(), directory / "initial")
    spec, name = fedmerge.torch.derive_spec(model, test_inputs[:2]), f"run-{seed}-{jax_count}"
    names = [f"member-{index}" for index in range(MEMBER_COUNT)]
    paths = operator.create_federation(
        name, spec, names, MEMBER_COUNT, 3600, directory / name, directory / "initial"
    )
    for _ in range(4):
        for index, (path, samples) in enumerate(zip(paths.values(), members, strict=True)):
            train_round = train_with_jax if index < jax_count else train_with_torch
            receipt = train_round(path, *samples, generator.integers(4000, size=(STEP_COUNT, 64)))
        version = fedmerge.Client(path).wait_for_version(receipt)
        logits = apply_model(fedmerge.read_model(operator.download_model(version)), test_inputs)
        yield 100 * float(np.mean(logits.argmax(axis=1) == test_labels))


def run_benchmark():
    parser = argparse.ArgumentParser(prog="python -m benchmarks.jax_member", description=__doc__)
    parser.add_argument("--seeds", type=int, default=3)
    seed_count = parser.parse_args().seeds
    torch.set_num_threads(1)
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster(Path(name, "cluster"), 2, thread_count=1) as cluster,
    ):
        operator = fedmerge.OperatorClient(cluster.operator_config_path)
        for jax_count in (0, MEMBER_COUNT // 2, MEMBER_COUNT):
            runs = [list(run_federation(operator, Path(name), seed, jax_count)) for seed in range(seed_count)]
            print(f"{jax_count} JAX members, accuracy by round: {np.mean(runs, axis=0).round(1)}", flush=True)


if __name__ == "__main__":
    run_benchmark()
