"""Seeds of the random federations on which the discount of an honest member cost over 10 points."""

import pytest

from tests.properties.checks import MAX_ACCURACY_DEFICIT
from tests.properties.test_plain_mean import run_rounds


@pytest.mark.parametrize(("seed", "round_count"), [(120037, 4), (93879, 2)])
def test_a_single_class_that_moves_far_among_three_inputs_stays_in_the_version(seed, round_count):
    assert run_rounds(seed, round_count, exempts_rare_changes=True)[1] <= MAX_ACCURACY_DEFICIT
