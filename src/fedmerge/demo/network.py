"""A multilayer perceptron in NumPy, and its local training.

A model is a dictionary of float32 arrays with the tensor names of ``create_mlp_spec(WIDTHS)``.
"""

import math
from itertools import pairwise

import numpy as np

from fedmerge.demo.data import FEATURE_COUNT, Samples
from fedmerge.formats.dtypes import Array
from fedmerge.importance import compute_log_prior

Model = dict[str, Array]

CLASS_COUNT = 40
WIDTHS = (FEATURE_COUNT, 128, 128, CLASS_COUNT)
LAYER_NAMES = tuple(f"layers.{index}" for index in range(len(WIDTHS) - 1))

EPOCHS_PER_ROUND = 10
BATCH_SIZE = 64
LEARNING_RATE = 0.1
SGD_MOMENTUM = 0.9
MAX_GRADIENT_NORM = 2.0
ROUND_MOMENTUM = 0.5


def create_model(generator: np.random.Generator) -> Model:
    model: Model = {}
    for name, (input_count, output_count) in zip(LAYER_NAMES, pairwise(WIDTHS), strict=True):
        weight = generator.normal(0, input_count**-0.5, (output_count, input_count))
        model[f"{name}.weight"] = weight.astype(np.float32)
        model[f"{name}.bias"] = np.zeros(output_count, np.float32)
    return model


def compute_activations(model: Model, inputs: Array) -> list[Array]:
    """Return the input [N, width] of every layer, followed by the logits."""
    activations = [inputs]
    for name in LAYER_NAMES:
        outputs = activations[-1] @ model[f"{name}.weight"].T + model[f"{name}.bias"]
        activations.append(outputs if name == LAYER_NAMES[-1] else np.maximum(outputs, 0))
    return activations


def backpropagate_gradients(model: Model, activations: list[Array], logit_gradients: Array) -> list[Array]:
    """Return the per-sample gradient [N, width] at the output of every layer, before its ReLU."""
    gradients = [logit_gradients]
    for index in range(len(LAYER_NAMES) - 1, 0, -1):
        gradients.insert(0, (gradients[0] @ model[f"{LAYER_NAMES[index]}.weight"]) * (activations[index] > 0))
    return gradients


def sum_parameter_gradients(activations: list[Array], output_gradients: list[Array]) -> Model:
    """Return Σ_n g_n a_nᵀ for every weight and Σ_n g_n for every bias."""
    sums: Model = {}
    for name, inputs, gradients in zip(LAYER_NAMES, activations, output_gradients, strict=False):
        sums[f"{name}.weight"] = gradients.T @ inputs
        sums[f"{name}.bias"] = gradients.sum(axis=0)
    return sums


def compute_sample_log_prior(samples: Samples) -> Array:
    return compute_log_prior(np.bincount(samples.labels, minlength=CLASS_COUNT))


def train_model(model: Model, samples: Samples, epoch_count: int, generator: np.random.Generator) -> Model:
    """Return a trained copy: clipped SGD on the logit-adjusted loss, with a linearly decaying step size."""
    model = {name: np.array(tensor) for name, tensor in model.items()}
    velocities = {name: np.zeros_like(tensor) for name, tensor in model.items()}
    log_prior = compute_sample_log_prior(samples)
    order = np.concatenate([generator.permutation(len(samples.labels)) for _ in range(epoch_count)])
    batches = np.array_split(order, math.ceil(len(order) / BATCH_SIZE))
    for step, indices in enumerate(batches):
        activations = compute_activations(model, samples.inputs[indices])
        logits = activations[-1] + log_prior
        errors = np.exp(logits - logits.max(axis=1, keepdims=True))
        errors /= errors.sum(axis=1, keepdims=True)
        errors[np.arange(len(indices)), samples.labels[indices]] -= 1
        output_gradients = backpropagate_gradients(model, activations, errors / len(indices))
        gradients = sum_parameter_gradients(activations, output_gradients)
        norm = math.sqrt(sum(float(np.vdot(gradient, gradient)) for gradient in gradients.values()))
        scale = MAX_GRADIENT_NORM / max(norm, MAX_GRADIENT_NORM)
        for name, gradient in gradients.items():
            velocities[name] = SGD_MOMENTUM * velocities[name] + scale * gradient
            model[name] -= LEARNING_RATE * (1 - step / len(batches)) * velocities[name]
    return model


def train_round(history: list[Model], samples: Samples, generator: np.random.Generator) -> Model:
    """Train for one round from θ_t + 0.5 (θ_t - θ_t-1); ``history`` holds the versions, oldest first.

    Without a version, the member draws its own initial weights.
    """
    model = history[-1] if history else create_model(generator)
    if len(history) > 1:
        model = {
            name: tensor + ROUND_MOMENTUM * (tensor - history[-2][name]) for name, tensor in model.items()
        }
    return train_model(model, samples, EPOCHS_PER_ROUND, generator)


def compute_accuracy(model: Model, samples: Samples) -> float:
    return float(np.mean(compute_activations(model, samples.inputs)[-1].argmax(axis=1) == samples.labels))
