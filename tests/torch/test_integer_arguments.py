"""Counts as training code holds them: results of tensor sums and of all-reduce."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError
from fedmerge.torch import create_update

LOADER = [(torch.randn(30, 4, generator=torch.Generator().manual_seed(0)), torch.arange(30) % 3)]


def create_counted_update(sample_count):
    torch.manual_seed(0)
    options = {"base_version": None, "class_counts": [0.2, 0.3, 0.5], "noise_seed": 1}
    return create_update(nn.Linear(4, 3), LOADER, sample_count=sample_count, **options)


@pytest.mark.parametrize(
    "count", [torch.tensor(500), torch.tensor([500.0]), np.array([500]), 500.0, "500"], ids=repr
)
def test_any_form_of_a_sample_count_gives_the_same_update(count):
    assert create_counted_update(count).digest == create_counted_update(500).digest


@pytest.mark.parametrize("values", [5.5, [5, 5], [], True, 0, float("inf"), float("nan")], ids=repr)
@pytest.mark.parametrize("convert", [torch.tensor, np.array])
def test_an_array_that_is_no_count_is_refused(values, convert):
    with pytest.raises(InvalidInputError, match="sample_count is") as error:
        create_counted_update(convert(values))
    assert error.value.code == "invalid_sample_count"
