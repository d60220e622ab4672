"""Mistakes that are accepted, because valid input has the same form."""

import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError
from fedmerge.formats.class_list import read_class_list
from fedmerge.torch import create_update

# pytest.raises fails with pytest.fail.Exception if the call succeeds.


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It resembles an untrained classifier.")
def test_unnormalized_embedding_model_with_labels_below_its_width_is_refused():
    with pytest.raises(InvalidInputError, match=r"(?i)embedding"):
        create_update(nn.Sequential(nn.Linear(6, 8)), [(torch.randn(40, 6), torch.arange(40) % 4)])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="It resembles a free-text class name.")
def test_title_without_a_known_word_is_refused(tmp_path):
    (tmp_path / "classes.txt").write_text("Northern assortment\nOat milk\nRye bread\nGreen tea\n")
    with pytest.raises(InvalidInputError):
        read_class_list(tmp_path / "classes.txt")
