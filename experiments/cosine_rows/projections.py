"""Rejected ways to give a discriminant rows of norm 1; see journal/design/classifier-heads.md.

``weight`` (C, D) is centred and has absorbed the bias. ``moment`` (D, D) is the features' second moment.
"""

import numpy as np

from fedmerge.formats.head_rows import equalize_row_norms, normalize_rows


def normalize_class_means(classes):
    return normalize_rows(classes.means @ classes.whitening.root + classes.center)


def divide_by_longest_row(weight, moment):
    return equalize_row_norms(weight, np.linalg.eigh(moment)[1][:, 0])


def project_rows(weight, moment):
    """Return (moment + λ I)⁻¹ moment w for each row w, with the λ that gives it the norm 1."""
    eigenvalues, eigenvectors = np.linalg.eigh(moment)
    lower = np.full((len(weight), 1), -0.999 * eigenvalues[0])
    upper = np.full_like(lower, 100 * eigenvalues[-1])
    for _ in range(50):
        damping = (lower + upper) / 2
        rows = weight @ eigenvectors * eigenvalues / (eigenvalues + damping)
        is_long = np.linalg.norm(rows, axis=1, keepdims=True) > 1
        lower, upper = np.where(is_long, damping, lower), np.where(is_long, upper, damping)
    return normalize_rows(rows @ eigenvectors.T)


def equalize_cosines(rows, directions):
    """Return unit ``rows`` that all have the mean cosine with their classes' unit ``directions``."""
    rows = normalize_rows(rows)
    cosines = (rows * directions).sum(axis=1, keepdims=True)
    return (
        normalize_rows(rows - cosines * directions, np.sqrt(1 - cosines.mean() ** 2))
        + cosines.mean() * directions
    )
