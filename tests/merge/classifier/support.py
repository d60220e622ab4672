"""A federation on Gaussian features, whose best classifier is known."""

from dataclasses import dataclass

import numpy as np
from scipy.special import softmax

from fedmerge import Update, merge_updates
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY, SCALES_LOGITS_KEY
from fedmerge.importance import ClassStatistics, KroneckerFactors, OverconfidenceCurve
from tests.merge.averaging.support import create_linear_spec


@dataclass
class GaussianFederation:
    """The model is only a classifier. The matrix ``backbone`` turns samples into its features.

    Classes are brands of four look-alike variants. They differ in 16 directions, and the noise is strongest
    in the others.
    """

    class_count: int = 200
    feature_count: int = 32
    has_bias: bool = True
    scales_logits: bool = True

    def __post_init__(self):
        self.generator = generator = np.random.default_rng(0)
        shape = (self.class_count, self.feature_count)
        self.spec = create_linear_spec(shape, self.has_bias, is_classifier=True)
        self.classes, self.centers = np.arange(self.class_count), np.full(shape, 3.0)
        brands, variants = generator.normal(size=(2, self.class_count, 16))
        self.centers[:, :16] += 2 * brands[self.classes // 4] + 0.8 * variants
        self.deviations = np.where(np.arange(self.feature_count) < 16, 1.0, 3.0)
        self.deviations[-1] = 0.1
        self.backbone = np.eye(self.feature_count)
        self.base = {t.name: generator.normal(0, 0.1, t.shape).astype(np.float32) for t in self.spec.tensors}

    def draw_samples(self, labels):
        noise = self.generator.normal(size=(len(labels), self.feature_count))
        return self.centers[labels] + self.deviations * noise

    def draw_backbone(self, change):
        """Return ``backbone`` after a random rotation of the size ``change``."""
        size = self.feature_count
        left, _, right = np.linalg.svd(
            np.eye(size) + self.generator.normal(0, change / size**0.5, (size, size))
        )
        return self.backbone @ left @ right

    def create_update(self, classes, backbone=None, count=32, offset=0.0, base_version=1):
        labels = np.repeat(classes, count)
        samples = self.draw_samples(labels) + np.broadcast_to(offset, self.centers.shape)[labels]
        base_features = (samples @ self.backbone).astype(np.float32)
        features = base_features if backbone is None else (samples @ backbone).astype(np.float32)
        factors = KroneckerFactors(self.feature_count, self.class_count, is_classifier=True)
        factors.inputs.add_rows(features)
        curve = OverconfidenceCurve(self.class_count)
        curve.add_samples(compute_logits(self.base, base_features[::4]), labels[::4])
        arrays = {
            f"weight/{name}": array * self.generator.normal(1, 0.01, array.shape).astype(np.float32)
            for name, array in self.base.items()
        }
        arrays |= factors.compute_arrays("layer") | curve.compute_arrays()
        arrays |= ClassStatistics(features, labels, self.class_count, base_features).compute_arrays()
        if self.scales_logits:
            arrays[SCALES_LOGITS_KEY] = np.array(True)
        return Update(arrays | {DRIFT_CORRECTED_KEY: np.array(True)}, 10**6, base_version)

    def create_updates(self, classes=None, **options):
        """Return four updates, two of which hold each of ``classes``."""
        classes = self.classes if classes is None else classes
        return [self.create_update(classes[(classes + k) % 4 < 2], **options) for k in range(4)]

    def merge_updates(self, updates, **options):
        return merge_updates(self.spec, updates, base_model=self.base, **options)

    def run_round(self, classes=None, change=0.0, step=1.0):
        """``backbone`` is no tensor of the model, so the caller passes the ``step`` that the merge takes."""
        backbone = self.draw_backbone(change)
        self.base = self.merge_updates(self.create_updates(classes, backbone=backbone)).tensors
        self.backbone = step * backbone + (1 - step) * self.backbone

    def create_best_classifier(self):
        weight = (self.centers - 3) / self.deviations**2
        return {"weight": weight @ self.backbone, "bias": -0.5 * (weight * (self.centers + 3)).sum(axis=1)}

    def evaluate_classifier(self, tensors, classes=None):
        """Return the accuracy and the mean confidence."""
        classes = self.classes if classes is None else classes
        labels = np.repeat(classes, 6000 // len(classes))
        probabilities = softmax(compute_logits(tensors, self.draw_samples(labels) @ self.backbone), axis=1)
        return np.mean(probabilities.argmax(axis=1) == labels), probabilities.max(axis=1).mean()

    def compute_accuracy(self, tensors, classes=None):
        return self.evaluate_classifier(tensors, classes)[0]

    def compute_accuracy_gap(self, tensors, classes=None):
        best_accuracy = self.compute_accuracy(self.create_best_classifier(), classes)
        return best_accuracy - self.compute_accuracy(tensors, classes)


def compute_logits(tensors, features):
    return features @ tensors["weight"].T + tensors.get("bias", 0)


def change_arrays(update, function):
    """Return ``update`` with ``function(key, array)`` for each array; None removes it."""
    arrays = {key: function(key, array) for key, array in update.arrays.items()}
    arrays = {key: array for key, array in arrays.items() if array is not None}
    return Update(arrays, update.sample_count, update.base_version)
