"""A member without a deep-learning framework: a two-layer network in NumPy.

    python numpy_member.py --write-spec spec.json
    fedmerge federation create blobs --spec spec.json --importance diagonal --members a,b,c ...
    python numpy_member.py --config a.toml --rounds 2

Each member sees mostly three of six classes, and prints the accuracy of its own and the published model.
"""

import argparse
import zlib

import numpy as np
import safetensors.numpy

import fedmerge
from fedmerge.importance import compute_log_prior, compute_probe

FEATURE_COUNT, HIDDEN_COUNT, CLASS_COUNT = 10, 32, 6
CLASS_CENTRES = np.random.default_rng(0).normal(size=(CLASS_COUNT, FEATURE_COUNT))


def create_samples(generator, class_weights, sample_count):
    labels = generator.choice(CLASS_COUNT, sample_count, p=class_weights / class_weights.sum())
    inputs = CLASS_CENTRES[labels] + generator.normal(0, 0.7, (sample_count, FEATURE_COUNT))
    return inputs.astype(np.float32), labels


def create_model(generator):
    """The names, shapes and dtypes are those of the spec."""
    model = {
        "layers.0.weight": generator.normal(0, 0.3, (HIDDEN_COUNT, FEATURE_COUNT)),
        "layers.0.bias": np.zeros(HIDDEN_COUNT),
        "layers.1.weight": generator.normal(0, 0.1, (CLASS_COUNT, HIDDEN_COUNT)),
        "layers.1.bias": np.zeros(CLASS_COUNT),
    }
    return {name: tensor.astype(np.float32) for name, tensor in model.items()}


def compute_activations(model, inputs):
    hidden = np.maximum(inputs @ model["layers.0.weight"].T + model["layers.0.bias"], 0)
    return hidden, hidden @ model["layers.1.weight"].T + model["layers.1.bias"]


def compute_softmax(logits):
    exponentials = np.exp(logits - logits.max(axis=1, keepdims=True))
    return exponentials / exponentials.sum(axis=1, keepdims=True)


def average_gradients(model, inputs, hidden, logit_gradients, power):
    """Return the mean over the samples of each parameter's per-sample gradient, raised to ``power``."""
    hidden_gradients = (logit_gradients @ model["layers.1.weight"]) * (hidden > 0)
    means = {}
    for index, (layer_inputs, gradients) in enumerate(
        [(inputs, hidden_gradients), (hidden, logit_gradients)]
    ):
        means[f"layers.{index}.weight"] = (gradients**power).T @ layer_inputs**power / len(inputs)
        means[f"layers.{index}.bias"] = (gradients**power).mean(axis=0)
    return means


def train_model(model, inputs, labels, log_prior):
    for _ in range(150):
        hidden, logits = compute_activations(model, inputs)
        errors = compute_softmax(logits + log_prior) - np.eye(CLASS_COUNT)[labels]
        for name, gradient in average_gradients(model, inputs, hidden, errors, power=1).items():
            model[name] -= 0.2 * gradient


def estimate_fisher(model, inputs, log_prior, generator):
    """Square each sample's gradient before averaging; the square of the mean gradient is no Fisher."""
    hidden, logits = compute_activations(model, inputs)
    probe = compute_probe(logits + log_prior, generator)
    return average_gradients(model, inputs, hidden, probe, power=2)


def compute_accuracy(model, inputs, labels):
    return float(np.mean(compute_activations(model, inputs)[1].argmax(axis=1) == labels))


def run_member(config_path, round_count):
    client = fedmerge.Client(config_path)
    generator = np.random.default_rng(zlib.crc32(client.credentials.member.encode()))
    inputs, labels = create_samples(generator, generator.permutation([100.0] * 3 + [1.0] * 3), 500)
    held_out = create_samples(generator, np.ones(CLASS_COUNT), 1000)
    log_prior = compute_log_prior(np.bincount(labels, minlength=CLASS_COUNT))

    version = client.get_latest_version()
    for _ in range(round_count):
        if version is None:
            model = create_model(generator)
        else:
            model = safetensors.numpy.load_file(client.download_model(version))
        train_model(model, inputs, labels, log_prior)
        fisher = estimate_fisher(model, inputs, log_prior, generator)
        update = fedmerge.Update.from_arrays(model, fisher, len(labels), base_version=version)
        version = client.wait_for_version(client.upload(update, wait=True))

        published_model = safetensors.numpy.load_file(client.download_model(version))
        published_score, own_score = (compute_accuracy(item, *held_out) for item in (published_model, model))
        client.report_evaluation(version, published_score, own_score)
        print(f"version {version.number}: published {published_score:.3f}, own {own_score:.3f}")
        version = client.get_version()  # If the reports withdrew the version, a rollback has replaced it.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--write-spec", metavar="FILE", help="write the model spec and exit")
    action.add_argument("--config", metavar="FILE", help="the member's credentials file")
    parser.add_argument("--rounds", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.write_spec:
        fedmerge.create_mlp_spec((FEATURE_COUNT, HIDDEN_COUNT, CLASS_COUNT)).save(arguments.write_spec)
    else:
        run_member(arguments.config, arguments.rounds)
