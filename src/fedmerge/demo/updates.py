"""Creates an update of either importance kind from a NumPy model."""

import numpy as np

from fedmerge.demo import network
from fedmerge.demo.data import Samples
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.importance import (
    ClassStatistics,
    KroneckerFactors,
    OverconfidenceCurve,
    compute_accuracy_gain,
    compute_probe,
)


def create_update(
    model: network.Model,
    samples: Samples,
    importance: ImportanceKind,
    base_model: network.Model | None,
    base_version: int | None,
    generator: np.random.Generator,
) -> Update:
    """Estimate the importance of ``model`` on all ``samples``, with one probe per sample."""
    sample_count = len(samples.labels)
    activations = network.compute_activations(model, samples.inputs)
    log_prior = network.compute_sample_log_prior(samples)
    probe = compute_probe(activations[-1] + log_prior, generator)
    output_gradients = network.backpropagate_gradients(model, activations, probe)
    if importance == "diagonal":
        # A sample's weight gradient is g aᵀ, so its elementwise square is g² (a²)ᵀ.
        fisher = network.sum_parameter_gradients(
            [inputs**2 for inputs in activations], [gradients**2 for gradients in output_gradients]
        )
        return Update.from_arrays(model, fisher, sample_count, base_version=base_version)

    arrays = {WEIGHT_PREFIX + name: tensor for name, tensor in model.items()}
    for name, inputs, gradients in zip(network.LAYER_NAMES, activations, output_gradients, strict=False):
        factors = KroneckerFactors(inputs.shape[1], gradients.shape[1])
        factors.inputs.add_rows(inputs)
        factors.output_gradients.add_rows(gradients)
        arrays |= factors.compute_arrays(name)
    base_features = None
    if base_model:
        *_, base_features, base_logits = network.compute_activations(base_model, samples.inputs)
        predictions = (activations[-1] + log_prior).argmax(axis=1)
        arrays |= compute_accuracy_gain(predictions, base_logits.argmax(axis=1), samples.labels)
        curve = OverconfidenceCurve(network.CLASS_COUNT)
        curve.add_samples(base_logits, samples.labels)
        arrays |= curve.compute_arrays()
    statistics = ClassStatistics(activations[-2], samples.labels, network.CLASS_COUNT, base_features)
    arrays |= statistics.compute_arrays(noise_seed=int(generator.integers(2**63)))
    return Update(arrays, sample_count, base_version)
