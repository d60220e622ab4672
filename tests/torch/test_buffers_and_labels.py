"""Unusual buffers and label containers."""

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError, merge_updates
from fedmerge.torch import create_update, derive_spec

INPUTS = torch.randn(40, 6, generator=torch.Generator().manual_seed(0))
LABELS = torch.arange(40) % 2 * 2


class MaskedClassifier(nn.Sequential):
    def __init__(self, mask):
        super().__init__(nn.Linear(6, 8), nn.ReLU(), nn.Linear(8, 3))
        self.register_buffer("mask", mask)

    def forward(self, inputs):
        return super().forward(inputs) + self.mask


@pytest.mark.parametrize("importance", ["diagonal", "kronecker"])
def test_a_class_may_be_masked_with_a_logit_of_negative_infinity(importance):
    models = [MaskedClassifier(torch.tensor([0, -np.inf, 0])) for _ in range(3)]
    updates = [create_update(model, [(INPUTS, LABELS)], importance=importance) for model in models]
    merged = merge_updates(derive_spec(models[0], INPUTS), updates, thread_count=1).tensors
    assert merged.pop("mask").tolist() == [0, -np.inf, 0]
    assert all(np.isfinite(array).all() for array in merged.values())


@pytest.mark.parametrize("mask", [[0, np.inf, 0], [-np.inf] * 3])
def test_logits_without_a_softmax_are_refused(mask):
    with pytest.raises(InvalidInputError, match="logits") as error:
        create_update(MaskedClassifier(torch.tensor(mask)), [(INPUTS, LABELS)])
    assert error.value.code == "non_finite_value"


@pytest.mark.parametrize("mask", [torch.ones(3).to_sparse(), torch.ones(3, dtype=torch.complex64)])
def test_the_refusal_of_an_unsupported_buffer_names_the_remedy(mask):
    with pytest.raises(InvalidInputError, match=r"'mask'.*persistent=False") as error:
        create_update(MaskedClassifier(mask), [(INPUTS, LABELS)])
    assert error.value.code == "wrong_dtype"


@pytest.mark.parametrize(
    "labels",
    [LABELS.numpy().astype(object), LABELS.flip(0).numpy()[::-1], nn.functional.one_hot(LABELS).bool()],
    ids=["object_array", "negative_stride", "boolean_one_hot"],
)
def test_the_container_of_the_labels_does_not_matter(labels):
    model = MaskedClassifier(torch.zeros(3))
    assert create_update(model, [(INPUTS, labels)]).digest == create_update(model, [(INPUTS, LABELS)]).digest
