"""Class-balanced test accuracies and the calibration error of a model."""

import math

import torch

from benchmarks.quality.training import compute_logits

CALIBRATION_BIN_COUNT = 15


def compute_log_prior(class_counts, offset=1):
    return torch.log((class_counts + offset) / (class_counts + offset).sum())


@torch.no_grad()
def classify_samples(model, samples, log_prior=0.0):
    """Return 1.0 for each sample that is classified correctly, and each sample's top-1 probability.

    A sample with a non-finite logit counts as wrong, with probability 0.
    """
    model.eval()
    maxima = [
        (compute_logits(model, inputs) + log_prior).softmax(dim=1).max(dim=1)
        for inputs in samples.inputs.split(128)
    ]
    confidences, predictions = map(torch.cat, zip(*maxima, strict=True))
    return ((predictions == samples.labels) & confidences.isfinite()).float(), confidences.nan_to_num(0.0)


def average_by_class(values, data):
    return data.test.labels.bincount(values) / data.test.labels.bincount()


def compute_own_accuracy(model, data, member_index, log_prior=0.0):
    """Return the accuracy on the member's own test set, or else on the common one with its class weights."""
    if data.member_tests:
        return float(classify_samples(model, data.member_tests[member_index], log_prior)[0].mean())
    counts = data.class_counts[member_index]
    accuracies = average_by_class(classify_samples(model, data.test, log_prior)[0], data)
    return float((accuracies * counts).sum() / counts.sum())


def compute_calibration_error(is_correct, confidences):
    """Return Σ_b (share of samples in b) |accuracy in b - mean confidence in b|, over bins of equal width."""
    bins = (confidences * CALIBRATION_BIN_COUNT).long().clamp(max=CALIBRATION_BIN_COUNT - 1)
    return float(bins.bincount(is_correct - confidences).abs().sum() / len(bins))


def compute_metrics(model, data):
    """Return balanced accuracies on all classes, on the rarest quarter and on those that one member stocks.

    The lists have an item per member. ``exclusive_accuracies`` has None for one without an exclusive class.
    """
    counts = data.class_counts
    is_correct, confidences = classify_samples(model, data.test)
    accuracies = average_by_class(is_correct, data)
    rare_classes = counts.sum(dim=0).argsort(stable=True)[: math.ceil(data.class_count / 4)]
    is_exclusive = (counts > 0) & (counts == counts.sum(dim=0))

    def average_classes(mask):
        return float(accuracies[mask].mean()) if mask.any() else None

    return {
        "accuracy": float(accuracies.mean()),
        "calibration_error": compute_calibration_error(is_correct, confidences),
        "rare_accuracy": float(accuracies[rare_classes].mean()),
        "exclusive_accuracy": average_classes(is_exclusive.any(dim=0)),
        "exclusive_accuracies": list(map(average_classes, is_exclusive)),
        "stocked_accuracies": list(map(average_classes, counts > 0)),
    }
