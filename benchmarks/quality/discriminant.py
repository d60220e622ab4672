"""Fits a linear discriminant to a backbone's true features. It imports nothing from fedmerge.

It has the techniques of the product's refitted classifier. The statistics are those that members could send
with their next update, without noise or compression.
"""

from contextlib import nullcontext
from typing import NamedTuple

import torch
from torch.nn import functional

from benchmarks.quality import training

CLASS_SAMPLE_COUNT = 64
COVARIANCE_DAMPING = 0.03
SCATTER_WEIGHT = 4
OFFSET_PASS_COUNT = 3
OFFSET_RIDGE = 4
LANDMARK_COUNT = 128
TRAINED_WEIGHT = 0.8
STALE_WEIGHT = 0.01


class MemberStatistics(NamedTuple):
    """``counts`` (N, 1) and ``means`` (N, D) of the member's ``classes`` (N,), and the within-class scatter.

    The statistics of an absent member are stale: they describe the features of an earlier version.
    """

    classes: torch.Tensor
    counts: torch.Tensor
    means: torch.Tensor
    scatter: torch.Tensor
    is_stale: bool = False


def select_class_samples(labels):
    """Return the indices of the first ``CLASS_SAMPLE_COUNT`` samples of each class."""
    sorted_labels, order = labels.sort(stable=True)
    ranks = torch.arange(len(labels), device=labels.device) - torch.searchsorted(sorted_labels, sorted_labels)
    return order[ranks < CLASS_SAMPLE_COUNT]


def get_classifier(model):
    return [module for module in model.modules() if isinstance(module, torch.nn.Linear)][-1]


def summarize_features(features, labels):
    classes, rows, counts = labels.unique(return_inverse=True, return_counts=True)
    counts = counts[:, None].float()
    means = features.new_zeros(len(classes), features.shape[1]).index_add_(0, rows, features) / counts
    residuals = features - means[rows]
    return MemberStatistics(classes, counts, means, residuals.T @ residuals)


@torch.no_grad()
def measure_statistics(model, samples, use_bfloat16):
    features, indices = [], select_class_samples(samples.labels)

    def record_features(_, inputs):
        features.append(inputs[0].float())
        return inputs[0][:0]  # The logits are not needed.

    with get_classifier(model.eval()).register_forward_pre_hook(record_features):
        for batch_indices in indices.split(256):
            inputs = samples.inputs[batch_indices].float()
            with training.enable_autocast(inputs.device, use_bfloat16):
                training.compute_logits(model, inputs)
    return summarize_features(torch.cat(features), samples.labels[indices])


def compute_whitening(covariance):
    variances, axes = torch.linalg.eigh(covariance.double())
    return (axes * (variances + COVARIANCE_DAMPING * variances.mean() + 1e-30).rsqrt()).float()


def compute_kernel_features(means, measured_means):
    """Return Nyström features of the kernel 1 / (1 + d² / mean d²) for each row of ``means``."""
    landmarks = measured_means[:: -(-len(measured_means) // LANDMARK_COUNT)]
    landmark_distances = torch.cdist(landmarks, landmarks).square()
    scale = landmark_distances.mean() + 1e-30
    kernel = 1 / (1 + torch.cdist(means, landmarks).square() / scale)
    return kernel @ compute_whitening(1 / (1 + landmark_distances / scale))


def pool_means(members, class_count):
    """Return counts (classes, 1) and means (classes, D), without the members' offsets.

    A member's offset is a kernel ridge regression on the class mean. Those of current members sum to 0.
    """
    weights = [member.counts * (STALE_WEIGHT if member.is_stale else 1) for member in members]
    classes = torch.cat([member.classes for member in members])

    def sum_by_class(tensors):
        rows = torch.cat(tensors)
        return rows.new_zeros(class_count, rows.shape[1]).index_add_(0, classes, rows)

    counts, totals = sum_by_class([member.counts for member in members]), sum_by_class(weights)
    fractions = [weight / totals[member.classes] for member, weight in zip(members, weights, strict=True)]
    pairs = list(zip(members, fractions, strict=True))
    means = sum_by_class([fraction * member.means for member, fraction in pairs])
    basis = compute_kernel_features(means, means[counts[:, 0] > 0])
    coefficients = means.new_zeros(len(members), basis.shape[1], means.shape[1])
    ridge = OFFSET_RIDGE * torch.eye(basis.shape[1], device=basis.device)
    for index, (member, fraction) in OFFSET_PASS_COUNT * list(enumerate(pairs)):
        design = basis[member.classes]
        residuals = member.means - means[member.classes] - design @ coefficients[index]
        step = torch.linalg.solve(
            design.T @ (member.counts * (1 - fraction) * design) + ridge,
            design.T @ (member.counts * residuals) - OFFSET_RIDGE * coefficients[index],
        )
        coefficients[index] += step
        means[member.classes] -= fraction * design @ step
    return counts, means + basis @ coefficients[[not member.is_stale for member in members]].mean(dim=0)


def pool_covariance(members, means):
    """Return the within-class covariance, plus ``SCATTER_WEIGHT`` times that of the members' means."""
    offsets = torch.cat([member.counts.sqrt() * (member.means - means[member.classes]) for member in members])
    scatter = sum(member.scatter for member in members) + SCATTER_WEIGHT * offsets.T @ offsets
    return scatter / sum((member.counts - 1).sum() for member in members).clamp(min=1)


def blend_rows(means, trained_rows):
    """Add to whitened ``means`` the orthogonal part of whitened ``trained_rows``.

    Its weight is ``TRAINED_WEIGHT`` ρ², where ρ compares how well the two separate neighbouring classes.
    """
    first = torch.arange(0, len(means), -(-len(means) // 512), device=means.device)
    second = torch.cdist(means[first], means).topk(2, largest=False).indices[:, 1]
    mean_differences, differences = means[first] - means[second], trained_rows[first] - trained_rows[second]
    ratio = torch.cosine_similarity(mean_differences.flatten(), differences.flatten(), dim=0).clamp(min=0)
    rows, directions = trained_rows - trained_rows.mean(dim=0), functional.normalize(means)
    rows = rows - (rows * directions).sum(dim=1, keepdim=True) * directions
    return means + TRAINED_WEIGHT * ratio**3 * mean_differences.norm() / (differences.norm() + 1e-30) * rows


def compute_discriminant(members, trained_weight):
    """Return the weight (classes, D) and the bias, from each member's ``MemberStatistics``.

    In coordinates in which the covariance is I, the mean m of n samples shrinks to m B (B + λ I)⁻¹, where B
    is the covariance of the means and λ = (1 + 2.5 min(D / classes, 1.5)) / n.
    """
    class_count, feature_count = trained_weight.shape
    counts, means = pool_means(members, class_count)
    whitening = compute_whitening(pool_covariance([item for item in members if not item.is_stale], means))
    center = means[counts[:, 0] > 0].mean(dim=0)
    means = (means - center) * (counts > 0)
    between_variances, rotation = torch.linalg.eigh((means @ whitening).T.cov())
    between_variances, transform = between_variances.clamp(min=0), whitening @ rotation
    noise_variances = (1 + 2.5 * min(feature_count / class_count, 1.5)) / counts
    means = means @ transform * between_variances / (between_variances + noise_variances)
    weight = blend_rows(means, torch.linalg.solve(transform, trained_weight.T).T) @ transform.T
    return weight, -weight @ center - means.square().sum(dim=1) / 2


@torch.no_grad()
def use_discriminant(model, members):
    """Return a context in which a discriminant replaces the last linear layer, if the statistics are finite.

    It need not have the form of that layer, which favors a model with a cosine head.
    """
    if not all(member.scatter.isfinite().all() for member in members):
        return nullcontext()
    classifier = get_classifier(model)
    weight, bias = compute_discriminant(members, classifier.weight)
    return classifier.register_forward_hook(lambda _, inputs, __: functional.linear(inputs[0], weight, bias))


def use_refitted_classifier(model, data, use_bfloat16=True):
    members = [measure_statistics(model, samples, use_bfloat16) for samples in data.members]
    return use_discriminant(model, members)
