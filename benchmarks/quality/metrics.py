"""Class-balanced test accuracies of a model."""

import math

import torch

from benchmarks.quality.training import compute_logits


def compute_log_prior(class_counts, offset=1):
    return torch.log((class_counts + offset) / (class_counts + offset).sum())


@torch.no_grad()
def compute_class_accuracies(model, data, member_counts=()):
    """Return accuracies (1 + members, classes): of the logits, then with each member's log prior added.

    A member's row is 0 for the classes that it lacks. A sample with a non-finite logit counts as wrong.
    """
    model.eval()
    correct_counts = torch.zeros(1 + len(member_counts), data.class_count, device=data.test.labels.device)
    log_priors = [compute_log_prior(counts) for counts in member_counts]
    for inputs, labels in zip(data.test.inputs.split(128), data.test.labels.split(128), strict=True):
        logits = compute_logits(model, inputs)
        is_finite = logits.sum(dim=1).isfinite()
        correct_counts[0].index_add_(0, labels, ((logits.argmax(dim=1) == labels) & is_finite).float())
        for row, counts, log_prior in zip(correct_counts[1:], member_counts, log_priors, strict=True):
            mask = (counts[labels] > 0) & is_finite
            is_correct = (logits[mask] + log_prior).argmax(dim=1) == labels[mask]
            row.index_add_(0, labels[mask], is_correct.float())
    return correct_counts / data.test.labels.bincount()


def compute_metrics(model, data):
    """Return the accuracy on all classes and on the rarest quarter, and two lists with an item per member.

    ``own_accuracies`` is on the member's class distribution, with its log prior. ``exclusive_accuracies`` is
    on the classes that no other member has, without a prior, or None if it has no such class.
    """
    counts = data.class_counts
    accuracies = compute_class_accuracies(model, data, counts)
    rare_classes = counts.sum(dim=0).argsort(stable=True)[: math.ceil(data.class_count / 4)]
    is_exclusive = (counts > 0) & (counts == counts.sum(dim=0))
    return {
        "accuracy": float(accuracies[0].mean()),
        "rare_accuracy": float(accuracies[0, rare_classes].mean()),
        "own_accuracies": ((accuracies[1:] * counts).sum(dim=1) / counts.sum(dim=1)).tolist(),
        "exclusive_accuracies": [float(accuracies[0, m].mean()) if m.any() else None for m in is_exclusive],
        "exclusive_class_counts": is_exclusive.sum(dim=1).tolist(),
    }
