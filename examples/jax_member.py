"""A member that trains a small convolutional network with JAX and Optax, or with Keras 3.

It needs ``pip install 'fedmerge[jax]'``, and ``keras`` for ``--keras``. Each member has synthetic images of
most of six products, and prints the accuracy of each round's starting point.

    python jax_member.py prepare --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c --quorum 3 --deadline 36h --output-dir credentials
    python jax_member.py train --config credentials/a.toml --rounds 2
    python jax_member.py train --config credentials/b.toml --rounds 2 --keras
"""

import argparse
import os
import zlib
from pathlib import Path

import jax
import numpy as np
import optax
import safetensors.numpy

import fedmerge
import fedmerge.jax

CLASS_NAMES = ["apple", "bread", "cheese", "milk", "rice", "salt"]
PROTOTYPES = np.random.default_rng(0).normal(size=(len(CLASS_NAMES), 8, 8, 3))
SHAPES = {"conv": (8, 3, 3, 3), "hidden": (32, 8 * 4 * 4), "head": (len(CLASS_NAMES), 32)}
STEP_COUNT, BATCH_SIZE, LEARNING_RATE = 60, 32, 3e-3


def create_samples(generator, class_names, sample_count):
    """Label i is ``class_names[i]``. The images have their channels last."""
    labels = generator.integers(len(class_names), size=sample_count)
    prototypes = PROTOTYPES[[CLASS_NAMES.index(name) for name in class_names]]
    return (prototypes[labels] + generator.normal(0, 2, (sample_count, 8, 8, 3))).astype(np.float32), labels


def apply_model(tensors, images):
    """The tensors have PyTorch's names and layouts, so PyTorch members can share the federation."""
    numbers = ("NHWC", "OIHW", "NHWC")
    maps = jax.lax.conv_general_dilated(
        images, tensors["conv.weight"], (2, 2), "SAME", dimension_numbers=numbers
    )
    features = jax.nn.relu(maps + tensors["conv.bias"]).reshape(len(images), -1)
    features = jax.nn.relu(features @ tensors["hidden.weight"].T + tensors["hidden.bias"])
    return features @ tensors["head.weight"].T + tensors["head.bias"]


def train_with_optax(training, inputs, labels, generator):
    optimizer = training.wrap_optimizer(optax.adam(LEARNING_RATE), STEP_COUNT)

    @jax.jit  # In each round again, because the loss and the optimizer belong to the round.
    def take_step(parameters, state, images, labels):
        gradients = jax.grad(lambda values: training.compute_loss(apply_model(values, images), labels))(
            parameters
        )
        updates, state = optimizer.update(gradients, state, parameters)
        return optax.apply_updates(parameters, updates), state

    parameters, state = training.parameters, optimizer.init(training.parameters)
    for indices in generator.integers(len(labels), size=(STEP_COUNT, BATCH_SIZE)):
        parameters, state = take_step(parameters, state, inputs[indices], labels[indices])
    return parameters


class KerasModel:
    """The same network in Keras, whose kernels have their outputs last."""

    def __init__(self, class_count):
        os.environ["KERAS_BACKEND"] = "jax"
        import keras

        self.optimizer = keras.optimizers.Adam(LEARNING_RATE, global_clipnorm=2.0)
        self.model = keras.Sequential(
            [
                keras.Input((8, 8, 3)),
                keras.layers.Conv2D(8, 3, 2, "same", activation="relu"),
                keras.layers.Flatten(),
                keras.layers.Dense(32, activation="relu"),
                keras.layers.Dense(class_count),
            ]
        )
        self.names = [f"{layer}.{role}" for layer in SHAPES for role in ("weight", "bias")]

    def convert_to_keras(self, tensors):
        axes = {1: (0,), 2: (1, 0), 4: (2, 3, 1, 0)}
        return [tensors[name].transpose(axes[tensors[name].ndim]) for name in self.names]

    def apply_model(self, tensors, images):
        return self.model.stateless_call(self.convert_to_keras(tensors), [], images)[0]

    def train_round(self, training, inputs, labels):
        self.model.set_weights(self.convert_to_keras(training.parameters))
        self.model.compile(self.optimizer, lambda labels, logits: training.compute_loss(logits, labels))
        self.model.fit(inputs, labels, BATCH_SIZE, epochs=STEP_COUNT * BATCH_SIZE // len(labels), verbose=0)
        axes = {1: (0,), 2: (1, 0), 4: (3, 2, 0, 1)}
        weights = zip(self.names, self.model.get_weights(), strict=True)
        return {name: weight.transpose(axes[weight.ndim]) for name, weight in weights}


def apply_keras_model(tensors, images):
    """The catalog can grow, so the number of classes comes from the tensors."""
    with jax.ensure_compile_time_eval():
        model = KerasModel(len(tensors["head.bias"]))
    return model.apply_model(tensors, images)


def prepare_federation(arguments):
    generator, tensors = np.random.default_rng(0), {}
    for layer, shape in SHAPES.items():
        tensors[f"{layer}.weight"] = generator.normal(0, np.prod(shape[1:]) ** -0.5, shape).astype(np.float32)
        tensors[f"{layer}.bias"] = np.zeros(shape[0], np.float32)
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    spec = fedmerge.jax.derive_spec(
        apply_model, tensors, create_samples(generator, CLASS_NAMES, 1)[0], CLASS_NAMES
    )
    spec.save(arguments.output_dir / "spec.json")
    safetensors.numpy.save_file(tensors, arguments.output_dir / "initial.safetensors")


def run_member(arguments):
    client = fedmerge.Client(arguments.config)
    generator = np.random.default_rng(zlib.crc32(client.credentials.member.encode()))
    class_names = generator.permutation(CLASS_NAMES)[:4].tolist()
    (inputs, labels), held_out = (create_samples(generator, class_names, count) for count in (640, 400))
    apply = apply_keras_model if arguments.keras else apply_model
    member = fedmerge.jax.Member(
        client, apply, inputs, labels, class_names=class_names, validation_data=held_out
    )
    for _ in range(arguments.rounds):
        training = member.start_round()
        predictions = apply(training.parameters, held_out[0]).argmax(axis=1)
        accuracy = np.mean(predictions == training.label_rows[held_out[1]])
        print(f"version {training.version.number}: {accuracy:.3f}")
        if arguments.keras:
            member.finish_round(KerasModel(training.spec.class_count).train_round(training, inputs, labels))
        else:
            member.finish_round(train_with_optax(training, inputs, labels, generator))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)
    prepare = commands.add_parser("prepare", help="write the spec and the initial model")
    prepare.add_argument("--output-dir", type=Path, required=True)
    prepare.set_defaults(run=prepare_federation)
    train = commands.add_parser("train", help="take part in rounds")
    train.add_argument("--config", required=True, help="the member's credentials file")
    train.add_argument("--rounds", type=int, default=1)
    train.add_argument("--keras", action="store_true", help="train with keras.Model.fit")
    train.set_defaults(run=run_member)
    parsed = parser.parse_args()
    parsed.run(parsed)
