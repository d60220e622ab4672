import numpy as np
import pytest

from fedmerge import Update
from fedmerge.formats.update_schema import INPUT_SCALE_KEY
from tests.merge.test_outliers import merge_members, train_peers


def merge_with_scales(scales):
    """Return the inputs' weight factors and the pooled scale. An update whose scale is None reports none."""
    updates = [
        Update(update.arrays | ({} if scale is None else {INPUT_SCALE_KEY: np.array(scale, "f4")}), 1000, 0)
        for update, scale in zip(train_peers(len(scales)), scales, strict=True)
    ]
    result = merge_members(updates)
    return [result.input_reports[update.digest].weight_factor for update in updates], result.input_scale


@pytest.mark.parametrize(
    ("scales", "expected_factor", "expected_scale"),
    [
        ((0.45, 1.03, 2.4), 1, 1),
        ((0.225, 1, 1), 1 / 64, 1),
        ((4.4, 1, 1), 1 / 64, 1),
        ((255, 1.3, 1.3, 1.3), 0, 1.25),
        ((1 / 255, 1, 1), 0, None),
        ((255, 1, None), 1, None),
        ((0, 1, 1, 1), 1, 1),
    ],
)
def test_scale_is_compared_with_the_median_of_three_or_more(scales, expected_factor, expected_scale):
    assert merge_with_scales(scales) == ([expected_factor] + [1] * (len(scales) - 1), expected_scale)
