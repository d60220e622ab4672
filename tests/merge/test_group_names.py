"""The name of a permutation group does not affect the merge."""

import numpy as np
import pytest

from fedmerge import ModelSpec, Update, create_mlp_spec, merge_updates
from fedmerge.merge.graph import InputReport
from fedmerge.merge.permutation import permute_tensor
from tests.merge.alignment_support import create_model, create_permutations
from tests.merge.released.cases import perturb_model

SPEC = create_mlp_spec([20, 16, 16, 5])


@pytest.mark.parametrize("prefix", ["classes", "movable", "trained", "distances"])
def test_a_group_may_be_named_like_a_result_key_of_another_group(prefix):
    generator, updates = np.random.default_rng(0), []
    base = create_model(SPEC, generator)
    for index in range(5):
        model = perturb_model(SPEC, base, 0.1, generator)
        permutations = create_permutations(SPEC, generator) if index < 2 else {}
        tensors = {t.name: permute_tensor(model[t.name], t, permutations) for t in SPEC.tensors}
        updates.append(Update.from_arrays(tensors, {n: np.ones_like(a) for n, a in tensors.items()}, 100))
    renamed = ModelSpec.model_validate_json(
        SPEC.model_dump_json().replace('"layers.1"', f'"{prefix}/layers.0"')
    )

    result = merge_updates(renamed, updates, base_model=base)

    assert set(result.input_reports.values()) == {InputReport()}
    assert result.model_digest == merge_updates(SPEC, updates, base_model=base).model_digest
