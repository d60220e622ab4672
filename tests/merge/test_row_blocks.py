"""Large tensors are read and solved in blocks of rows, which must not affect the published bits."""

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.merge import parallel
from fedmerge.merge.alignment import schedule, separation
from fedmerge.merge.api import OldBase
from fedmerge.merge.averaging import diagonal
from tests.support.catalogs import create_class_names, create_named_update, select_update_classes
from tests.support.federations import IMPORTANCE_KINDS

CATALOG = create_class_names(600)
SPEC = create_mlp_spec((40, 530, len(CATALOG)), class_names=CATALOG)
UNIT_AXES = {"weight/layers.0.weight": 0, "weight/layers.0.bias": 0, "weight/layers.1.weight": 1}


def create_merge_arguments(importance, moved_unit_count):
    """Members hold subsets of the classes, one is late, and the odd ones have some units rotated."""
    generator, origin = np.random.default_rng(0), create_named_update(SPEC, CATALOG, 0, importance)
    units = np.r_[np.roll(np.arange(moved_unit_count), 1), moved_unit_count:530]
    updates = []
    for index in range(8):
        arrays = dict(origin.arrays) | {DRIFT_CORRECTED_KEY: np.array(True)}
        for key in (key for key in origin.arrays if key.startswith("weight/")):
            arrays[key] = arrays[key] * generator.uniform(0.95, 1.05, arrays[key].shape).astype(np.float32)
            if index % 2 and key in UNIT_AXES:
                arrays[key] = arrays[key].take(units, UNIT_AXES[key])
        update = select_update_classes(SPEC, Update(arrays, 100), generator.permutation(CATALOG)[:500])
        updates.append(Update(update.arrays, 100, 1 if index == 7 else 2))
    old_tensors = {name: array[:550] * np.float32(0.98) for name, array in origin.tensors.items()}
    return {
        "updates": updates,
        "base_model": ModelArrays(origin.tensors, CATALOG, SPEC.class_tensor_names),
        "old_bases": {1: OldBase(1, ModelArrays(old_tensors, CATALOG[:550], SPEC.class_tensor_names))},
    }


@pytest.mark.parametrize("importance", IMPORTANCE_KINDS)
@pytest.mark.parametrize("moved_unit_count", [0, 400])
def test_block_sizes_do_not_change_the_model(monkeypatch, importance, moved_unit_count):
    arguments = create_merge_arguments(importance, moved_unit_count)
    expected = merge_updates(SPEC, **arguments, thread_count=1)
    assert expected.aligned == bool(moved_unit_count)
    monkeypatch.setattr(parallel, "_ROW_BLOCK_ELEMENT_COUNT", 1)
    monkeypatch.setattr(diagonal, "BLOCK_ELEMENT_COUNT", 5000)
    result = merge_updates(SPEC, **arguments, thread_count=3)
    assert (result.model_digest, result.mean_step.digest) == (
        expected.model_digest,
        expected.mean_step.digest,
    )
    assert result.objective == pytest.approx(expected.objective, rel=1e-6)


@pytest.mark.parametrize("max_gathered_bytes", [0, 100_000, 2**30])
def test_uncertain_units_are_found_whether_or_not_they_are_gathered(monkeypatch, max_gathered_bytes):
    arguments = create_merge_arguments("diagonal", 20)
    expected = merge_updates(SPEC, **arguments)
    monkeypatch.setattr(schedule, "_TASK_SECONDS", 1e-3)  # A small model has no gather tasks.
    monkeypatch.setattr(separation, "MAX_GATHERED_BYTES", max_gathered_bytes)
    result = merge_updates(SPEC, **arguments)
    assert result.aligned
    assert result.model_digest == expected.model_digest
