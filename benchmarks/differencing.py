"""The largest share of a member's change that a combination of a merge and its repetitions reproduces.

The changes are independent, of equal norm and repeated exactly, and each merge is their plain mean. Each
repetition lacks one member. A cell also gives the noise variance of the last repetition.
"""

import numpy as np

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.client.blinding import blind_update, compute_max_explained_share

INPUT_COUNTS = (4, 8, 16, 45)
REPETITION_COUNTS = (0, 1, 2, 4, 8)
SPEC = create_mlp_spec((512, 128, 4))
WEIGHT = "layers.0.weight"
GENERATOR = np.random.default_rng(0)
BASE = {tensor.name: GENERATOR.standard_normal(tensor.shape, np.float32) for tensor in SPEC.tensors}


def merge_changes(changes, index, variance):
    """Return the first member's uploaded change, and the merged one."""
    fisher = {name: np.ones_like(array) for name, array in BASE.items()}
    models = (BASE | {WEIGHT: BASE[WEIGHT] + change.reshape(BASE[WEIGHT].shape)} for change in changes)
    updates = [
        blind_update(SPEC, Update.from_arrays(m, fisher, 100), BASE, {WEIGHT: variance}, index)
        for m in models
    ]
    result = merge_updates(SPEC, updates, base_model=BASE, thread_count=1)
    return [(item.tensors[WEIGHT] - BASE[WEIGHT]).ravel() for item in (updates[0], result)]


def iterate_cells(input_count):
    changes = 0.01 * GENERATOR.standard_normal((input_count, BASE[WEIGHT].size), np.float32)
    known = [changes[0]]
    for index in range(max(REPETITION_COUNTS) + 1):
        present = changes[:-1] if index else changes
        variance = 1 / compute_max_explained_share(input_count, index) - 1 if index else 0.0
        known += merge_changes(present, index, variance)
        projections = changes[1:] @ np.linalg.qr(np.array(known, np.float64).T)[0]
        shares = np.square(projections).sum(axis=1) / np.square(changes[1:]).sum(axis=1)
        if index in REPETITION_COUNTS:
            yield f"{shares.max():.2f} ({variance:.2g})"


if __name__ == "__main__":
    for count in INPUT_COUNTS:
        print(f"| {count} | {' | '.join(iterate_cells(count))} |")
