"""Seeds of the random federations on which members with a single class cost a version over 10 points."""

import pytest

from tests.properties.checks import MAX_ACCURACY_DEFICIT
from tests.properties.test_plain_mean import run_rounds


@pytest.mark.parametrize(("seed", "round_count"), [(120037, 4), (93879, 2)])
def test_a_single_class_that_moves_far_among_three_inputs_stays_in_the_version(seed, round_count):
    assert run_rounds(seed, round_count, exempts_rare_changes=True)[1] <= MAX_ACCURACY_DEFICIT


def test_batch_norms_of_members_with_a_single_class_do_not_remove_the_class_means():
    assert run_rounds(93788, 4)[1] <= MAX_ACCURACY_DEFICIT
