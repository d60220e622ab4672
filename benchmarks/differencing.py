"""The largest share of a member's change that a combination of a merge and its repetitions reproduces.

The changes are independent, of equal norm and repeated exactly, and each merge is their plain mean. Each
repetition lacks one member. A cell also gives the noise variance of the last repetition.
"""

import numpy as np

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.rounds.disclosure import SampledInput, SampledMerge, choose_noise_variance

INPUT_COUNTS = (4, 8, 16, 45)
REPETITION_COUNTS = (0, 1, 2, 4, 8)
SPEC = create_mlp_spec((512, 128, 4))
WEIGHT = "layers.0.weight"
GENERATOR = np.random.default_rng(0)
BASE = {tensor.name: GENERATOR.standard_normal(tensor.shape, np.float32) for tensor in SPEC.tensors}


def merge_changes(changes, base_version, noise_variance):
    fisher = {name: np.ones_like(array) for name, array in BASE.items()}
    models = (BASE | {WEIGHT: BASE[WEIGHT] + change.reshape(BASE[WEIGHT].shape)} for change in changes)
    updates = [Update.from_arrays(model, fisher, 100, base_version=base_version) for model in models]
    result = merge_updates(SPEC, updates, base_model=BASE, noise_variance=noise_variance, thread_count=1)
    return (result.tensors[WEIGHT] - BASE[WEIGHT]).ravel()


def iterate_cells(input_count):
    changes = 0.01 * GENERATOR.standard_normal((input_count, BASE[WEIGHT].size), np.float32)
    merges, known = [], [changes[0]]
    for index in range(max(REPETITION_COUNTS) + 1):
        present = changes[:-1] if index else changes
        inputs = {str(member): SampledInput(2.0, change[::3]) for member, change in enumerate(present)}
        variance = choose_noise_variance([*merges, SampledMerge(inputs)]) if index else 0.0
        merges.append(SampledMerge(inputs, variance))
        known.append(merge_changes(present, 2 * index, variance))
        projections = changes[1:] @ np.linalg.qr(np.array(known, np.float64).T)[0]
        shares = np.square(projections).sum(axis=1) / np.square(changes[1:]).sum(axis=1)
        if index in REPETITION_COUNTS:
            yield f"{shares.max():.2f} ({variance:g})"


if __name__ == "__main__":
    for count in INPUT_COUNTS:
        print(f"| {count} | {' | '.join(iterate_cells(count))} |")
