"""Accuracy and confidence of the sharded and the unsharded classifier, on Gaussian classes in brands of ten.

    python experiments/classifier_shards/compare_accuracy.py SEED

The variants merge the same samples, each on its own chain of versions. Training rotates the features and
moves each brand, which no feature map explains. A quarter of the classes is absent from rounds 2 and 3.
"""

import sys
import time
from dataclasses import replace
from unittest.mock import patch

import numpy as np
from scipy.special import softmax

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.importance import ClassStatistics, KroneckerFactors, OverconfidenceCurve
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.merge.classifier import blocks
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.rules import MergeRules

CLASS_COUNT, FEATURE_COUNT, MEMBER_COUNT, STOCKED_FRACTION = 50_000, 384, 6, 0.5
SPEC = create_mlp_spec([FEATURE_COUNT, CLASS_COUNT])
WEIGHT, BIAS = SPEC.class_tensor_names
SPECTRUM = (1 + np.arange(FEATURE_COUNT, dtype=np.float32) / 32) ** -0.5
VARIANTS = {
    "unsharded": (CLASS_COUNT, ClassifierParameters()),
    "unsharded, other samples": (
        CLASS_COUNT,
        ClassifierParameters(small_sample_size=129, large_sample_size=4200),
    ),
    "sharded": (blocks.MAX_UNSHARDED_CLASS_COUNT, ClassifierParameters()),
}
generator = np.random.default_rng(int(sys.argv[1]))


def draw_noise(count):
    return generator.standard_normal((count, FEATURE_COUNT), np.float32)


def create_update(base, base_features, features, labels, shared_arrays):
    curve, rows = OverconfidenceCurve(CLASS_COUNT), slice(None, None, len(labels) // 500)
    curve.add_samples(base_features[rows] @ base[WEIGHT].T + base[BIAS], labels[rows])
    arrays = {
        f"weight/{name}": array * np.float32(1 + labels.size % 97 / 1e4) for name, array in base.items()
    }
    return Update(arrays | shared_arrays | curve.compute_arrays(), 10**7, 1)


def evaluate_model(tensors, features, labels):
    parts = [softmax(part @ tensors[WEIGHT].T + tensors[BIAS], axis=1) for part in np.split(features, 20)]
    predictions, confidences = (
        np.concatenate([f(part, axis=1) for part in parts]) for f in (np.argmax, np.max)
    )
    return predictions == labels, confidences.mean()


brands = generator.permutation(CLASS_COUNT) // 10
centers = 2 + SPECTRUM * (1.2 * draw_noise(CLASS_COUNT // 10)[brands] + 0.5 * draw_noise(CLASS_COUNT))
is_absent, backbone = generator.random(CLASS_COUNT) < 0.25, np.eye(FEATURE_COUNT, dtype=np.float32)
initial = {WEIGHT: 0.02 * draw_noise(CLASS_COUNT), BIAS: np.zeros(CLASS_COUNT, np.float32)}
bases = dict.fromkeys(VARIANTS, initial)
for round_number in (1, 2, 3):
    left, _, right = np.linalg.svd(
        np.eye(FEATURE_COUNT) + 0.2 * draw_noise(FEATURE_COUNT) / FEATURE_COUNT**0.5
    )
    trained_backbone = (backbone @ left @ right).astype(np.float32)
    moves, updates = 0.15 * SPECTRUM * draw_noise(CLASS_COUNT // 10)[brands], {name: [] for name in bases}
    for _ in range(MEMBER_COUNT):
        classes = np.flatnonzero(
            (generator.random(CLASS_COUNT) < STOCKED_FRACTION) & ~(is_absent & (round_number > 1))
        )
        labels = np.repeat(classes, np.clip(generator.lognormal(1.5, 0.8, classes.size), 2, 32).astype(int))
        samples = centers[labels] + draw_noise(labels.size)
        base_features, features = samples @ backbone, (samples + moves[labels]) @ trained_backbone
        factors = KroneckerFactors(FEATURE_COUNT, CLASS_COUNT, is_classifier=True)
        factors.inputs.add_rows(features[::50])
        arrays = ClassStatistics(features, labels, CLASS_COUNT, base_features).compute_arrays()
        arrays |= factors.compute_arrays(SPEC.classifier)
        for name, base in bases.items():
            updates[name].append(create_update(base, base_features, features, labels, arrays))
    centers, backbone = centers + moves, trained_backbone
    labels = generator.integers(CLASS_COUNT, size=8000)
    features = (centers[labels] + draw_noise(labels.size)) @ backbone
    for name, (limit, parameters) in VARIANTS.items():
        ALGORITHMS[4] = replace(ALGORITHMS[4], rules=MergeRules(classifier_parameters=parameters))
        start_seconds = time.process_time()
        with patch.object(blocks, "MAX_UNSHARDED_CLASS_COUNT", limit):
            bases[name] = merge_updates(SPEC, updates[name], base_model=bases[name], thread_count=1).tensors
        seconds, (is_correct, confidence) = (
            time.process_time() - start_seconds,
            evaluate_model(bases[name], features, labels),
        )
        print(
            f"round {round_number} {name}: accuracy {100 * is_correct.mean():.2f}, of the absent quarter "
            f"{100 * is_correct[is_absent[labels]].mean():.2f}, confidence {100 * confidence:.2f}, "
            f"{seconds:.1f} core-seconds",
            flush=True,
        )
