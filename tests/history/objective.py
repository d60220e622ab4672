"""The hidden layers' terms of the objective in docs/internals/merge-method.md, with none of the merge's code.

It covers MLPs whose inputs are current, are not discounted, and have the base's unit order.
"""

import statistics

import numpy as np

from tests.history.record import OPERATOR


def record_hidden_terms(history, manifest, spec, updates, base, model, is_classifier_fitted=False):
    """Record each trained hidden layer's terms of ``model`` and of the plain mean of ``updates``."""
    classes = [(update.sample_count.bit_length() - 1) // 2 for update in updates]
    weights = 2.0 ** np.sign(np.array(classes) - statistics.median_low(classes))
    members = [dict(update.decode_changes(base).arrays) for update in updates]
    layers = [
        _HiddenLayer(layer, members, weights / weights.sum(), base, model, manifest)
        for layer in spec.layers
        if layer.name != spec.classifier and f"weight/{layer.weight}" in members[0]
    ]
    sample_count = sum(4**size_class for size_class in classes)
    terms = [item.compute_terms(item.layer == spec.layers[0], sample_count) for item in layers]
    result = {"terms": terms, "is_complete": is_classifier_fitted}
    history.record_fact(OPERATOR, "compute_objective", result, version=manifest["version"])


def is_covered(manifest, updates, reports):
    """``reports`` are the ``input_reports`` of the offline merge."""
    is_current = all(update.base_version == manifest["base_version"] for update in updates)
    return is_current and not manifest["aligned"] and all(r.weight_factor == 1 for r in reports.values())


class _HiddenLayer:
    """Its matrices are [weight, bias] in float64."""

    def __init__(self, layer, members, shares, base, model, manifest):
        self.layer, self._members, self._shares = layer, members, shares
        self._base, self._model = self._read_matrix(base), self._read_matrix(model)
        changes = np.array([self._read_matrix(member, "weight/") for member in members]) - self._base
        if manifest.get("withheld_code"):  # Such a row has the base's bits, and leaves both sides.
            is_kept = self._model == self._base
            changes[:, is_kept[:, :-1].all(axis=1), :-1] = 0
            changes[:, is_kept[:, -1], -1] = 0
        self._inputs = self._base + (1 - manifest.get("base_weight", 0)) * changes

    def compute_terms(self, is_first, sample_count):
        if f"fisher/{self.layer.weight}" in self._members[0]:
            return self._compute_diagonal_terms()
        norms = np.square(self._inputs[..., :-1]).sum(axis=(1, 2)) / np.square(self._base[:, :-1]).sum()
        damping = 1 if is_first else np.clip(self._shares @ norms, 1, len(norms)) ** 2
        outputs, inputs = (
            [self._read_factor(member, side, ridge * damping) for member in self._members]
            for side, ridge in (("output", 0.15), ("input", 0.6))
        )
        weights = [n * np.outer(g[1], a[1]) for n, g, a in zip(self._shares, outputs, inputs, strict=True)]
        mean = np.average(self._inputs, axis=0, weights=weights)

        def sum_norms(differences):
            items = zip(
                self._shares, outputs, np.broadcast_to(differences, self._inputs.shape), inputs, strict=True
            )
            return sum(share * np.vdot(g[0] @ x @ a[0], x) for share, g, x, a in items)

        is_scarce = is_first and sample_count < 16 * self._base[:, :-1].size
        base_weight = np.clip(2 * self._compute_noise_share() - 1, 0, 1) if is_scarce else 0
        base = np.c_[self._base[:, :-1], mean[:, -1]]
        return [
            float(sum_norms(w - self._inputs) + base_weight * sum_norms(w - base))
            for w in (self._model, mean)
        ]

    def _compute_diagonal_terms(self):
        """All members of the histories correct their drift, which sets the damping."""
        fishers = np.array([self._read_matrix(member, "fisher/") for member in self._members])
        weights = self._shares[:, None, None] * (fishers / fishers.mean(axis=(1, 2), keepdims=True) + 3)
        mean = np.average(self._inputs, axis=0, weights=weights)
        return [float((weights * np.square(matrix - self._inputs)).sum()) for matrix in (self._model, mean)]

    def _compute_noise_share(self):
        changes, concentration = (self._inputs - self._base)[..., :-1], self._shares @ self._shares
        mean = np.tensordot(self._shares, changes, 1)
        variance = self._shares @ np.square(changes - mean).sum(axis=(1, 2))
        return concentration * variance / ((1 - concentration) * np.square(mean).sum())

    def _read_matrix(self, arrays, prefix=""):
        return np.c_[arrays[prefix + self.layer.weight], arrays[prefix + self.layer.bias]].astype(np.float64)

    def _read_factor(self, member, side, ridge):
        """Return the normalised and damped factor, and its part without the low-rank terms."""
        prefix = f"kronecker/{self.layer.name}/{side}"
        basis, diagonal = (member[f"{prefix}_{name}"].astype(np.float64) for name in ("basis", "diagonal"))
        if side == "input":
            basis = np.vstack([np.pad(basis, ((0, 0), (0, 1))), np.r_[member[f"{prefix}_mean"], 1]])
            diagonal = np.r_[diagonal, 0]
        scale = (np.square(basis).sum() + diagonal.sum()) / diagonal.size
        diagonal = diagonal / scale + ridge
        return basis.T @ basis / scale + np.diag(diagonal), diagonal
