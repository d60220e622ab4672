import numpy as np
import pytest

from fedmerge import ConflictError, InvalidInputError, Update, create_mlp_spec, merge_updates
from fedmerge.merge.algorithms import ALGORITHMS
from fedmerge.merge.api import OldBase, prepare_merge
from tests.merge.alignment_support import create_model, create_update

SPEC = create_mlp_spec([5, 12, 3])
GENERATOR = np.random.default_rng(0)
MODELS = [create_model(SPEC, GENERATOR) for _ in range(4)]
UPDATES = [
    Update(create_update(SPEC, model, "kronecker", 1, GENERATOR).arrays, 9 - version, version)
    for version, model in enumerate(MODELS)
]


@pytest.mark.parametrize("version", ALGORITHMS)
def test_every_algorithm_reports_on_each_input(version):
    updates = [Update(update.arrays, update.sample_count) for update in UPDATES]
    result = merge_updates(SPEC, updates, algorithm_version=version)
    assert set(result.input_reports) == {update.digest for update in updates}


def test_an_unknown_algorithm_version_is_refused():
    with pytest.raises(ConflictError, match="Upgrade fedmerge") as error:
        merge_updates(SPEC, UPDATES, algorithm_version=max(ALGORITHMS) + 1)
    assert error.value.code == "unsupported_algorithm_version"


@pytest.mark.parametrize(
    "arguments", [{"carried_updates": UPDATES[:1]}, {"old_bases": {1: OldBase(1, None)}}]
)
def test_version_1_refuses_carried_updates_and_old_bases(arguments):
    with pytest.raises(InvalidInputError, match=f"algorithm_version 1 takes no {next(iter(arguments))}"):
        merge_updates(SPEC, UPDATES[1:], algorithm_version=1, **arguments)


def test_the_plan_links_each_input_to_the_model_that_it_was_trained_from():
    old_bases = {0: OldBase(3, None), 1: OldBase(2, MODELS[1]), 2: OldBase(1, MODELS[2])}
    plan, read_tensor = prepare_merge(
        SPEC, UPDATES[2:], MODELS[3], carried_updates=UPDATES[:2], old_bases=old_bases, algorithm_version=2
    )
    assert [item.is_carried for item in plan.inputs] == [True, True, False, False]
    assert [item.age for item in plan.inputs] == [3, 2, 1, 0]
    assert plan.get_base_index(0) is None
    for index in (1, 2, 3):
        weight = read_tensor(plan.get_base_index(index), "weight/layers.0.weight")
        assert np.array_equal(weight, MODELS[index]["layers.0.weight"])
