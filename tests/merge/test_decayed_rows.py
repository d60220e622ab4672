"""Rounding errors and blinding noise do not make a row that only decayed count as trained."""

from functools import cache, partial

import numpy as np
import pytest
import torch
from torch import nn

from fedmerge import Update, merge_updates
from fedmerge.client.blinding import COLUMNS_PREFIX, blind_update
from fedmerge.formats.changes import decode_change, encode_change
from fedmerge.formats.decayed_rows import find_decayed_rows
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.merge.kernels.floats import dot_rows
from fedmerge.torch import derive_spec
from fedmerge.torch.model.state import copy_model_arrays

EMBEDDING = "0.weight"
SHARED_ROWS, PRIVATE_ROWS = slice(0, 32), slice(32, 64)
OPTIMIZERS = {
    "adamw_1e-5": partial(torch.optim.AdamW, lr=1e-5),
    "adamw_2e-5": partial(torch.optim.AdamW, lr=2e-5),
    "adamw_5e-5": partial(torch.optim.AdamW, lr=5e-5),
    "adamw_1e-3": partial(torch.optim.AdamW, lr=1e-3),
    "sgd_below_one_ulp": partial(torch.optim.SGD, lr=1e-3, weight_decay=4e-5),
    "adam_l2": partial(torch.optim.Adam, lr=1e-4, weight_decay=1e-4),
    "adam_l2_1e-3": partial(torch.optim.Adam, lr=1e-3, weight_decay=1e-4),
    "adam_l2_1e-2": partial(torch.optim.Adam, lr=1e-2, weight_decay=1e-4),
    "adamw_near_bfloat16_ulp": partial(torch.optim.AdamW, lr=1e-2, weight_decay=0.3),
    "adamw_near_float16_ulp": partial(torch.optim.AdamW, lr=3e-3, weight_decay=0.1, eps=1e-4),
}
CASES_16_BIT = [
    ("BF16", "adam_l2_1e-3"),
    ("BF16", "adamw_near_bfloat16_ulp"),
    ("F16", "adamw_near_float16_ulp"),
]
XFAIL_16_BIT_DECAY = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Rounding to 16 bits hides the decay."
)


def train_rows(base, optimizer_name, trained_row_count, step_count, seed):
    """The first ``trained_row_count`` rows get random gradients, and the others get 0."""
    weight = nn.Parameter(torch.tensor(base.astype(np.float32), dtype=getattr(torch, base.dtype.name)))
    generator = torch.Generator().manual_seed(seed)
    optimizer, weight.grad = OPTIMIZERS[optimizer_name]([weight]), torch.zeros_like(weight)
    for _ in range(step_count):
        weight.grad[:trained_row_count].normal_(generator=generator)
        optimizer.step()
    return weight.detach().float().numpy().astype(base.dtype)


@cache
def train_embeddings(optimizer_name, column_count):
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(96, column_count), nn.Linear(column_count, 4))
    base, row_counts = copy_model_arrays(model), [PRIVATE_ROWS.stop, *[SHARED_ROWS.stop] * 3]
    embeddings = [
        train_rows(base[EMBEDDING], optimizer_name, row_count, 1000, seed)
        for seed, row_count in enumerate(row_counts)
    ]
    return derive_spec(model, torch.arange(2)), base, embeddings


def create_embedding_updates(optimizer_name, column_count, is_quantized=False):
    """Return the spec, the base and four updates. Only the first has trained ``PRIVATE_ROWS``."""
    spec, base, embeddings = train_embeddings(optimizer_name, column_count)
    if is_quantized:
        embeddings = [
            decode_change(base[EMBEDDING], *encode_change(item, base[EMBEDDING])) for item in embeddings
        ]
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    return spec, base, [Update.from_arrays(base | {EMBEDDING: item}, fisher, 100) for item in embeddings]


def assert_only_shared_rows_change(spec, base, updates):
    published = merge_updates(spec, updates, base_model=base, thread_count=1).tensors[EMBEDDING]
    changed_rows = np.flatnonzero((published != base[EMBEDDING]).any(axis=1))
    assert changed_rows.tolist() == list(range(SHARED_ROWS.stop))


@pytest.mark.parametrize("is_quantized", [False, True])
@pytest.mark.parametrize(
    ("optimizer_name", "column_count"),
    [("adamw_1e-5", 8), ("adamw_2e-5", 64), ("adamw_5e-5", 32), ("sgd_below_one_ulp", 64), ("adam_l2", 12)],
)
def test_rows_of_one_member_keep_the_base_after_many_steps_of_decay(
    optimizer_name, column_count, is_quantized
):
    assert_only_shared_rows_change(*create_embedding_updates(optimizer_name, column_count, is_quantized))


@pytest.mark.parametrize(
    "variances", [{EMBEDDING: 1.5}, {COLUMNS_PREFIX + EMBEDDING: [1.5] * 64}], ids=["rows", "columns"]
)
@pytest.mark.parametrize("optimizer_name", ["adamw_1e-3", "adamw_2e-5"])
def test_rows_of_one_member_keep_the_base_if_the_others_are_blinded(optimizer_name, variances):
    spec, base, updates = create_embedding_updates(optimizer_name, 64)
    blinded = [blind_update(spec, update, base, variances, 1) for update in updates[1:]]
    assert_only_shared_rows_change(spec, base, [updates[0], *blinded])
    noise, change = (
        (first[EMBEDDING] - second[EMBEDDING])[SHARED_ROWS]
        for first, second in ((blinded[0].tensors, updates[1].tensors), (updates[1].tensors, base))
    )
    assert np.square(noise).sum() / np.square(change).sum() == pytest.approx(1.5, rel=0.15)


@pytest.mark.parametrize("step_count", [1, 3, 100])
@pytest.mark.parametrize("column_count", [8, 12, 64])
def test_trained_rows_are_rarely_classified_as_decayed(column_count, step_count):
    base = np.random.default_rng(0).standard_normal((4000, column_count), np.float32)
    trained = train_rows(base, "adamw_2e-5", len(base), step_count, 0)
    assert find_decayed_rows(trained, base, np.ones(len(base), bool), dot_rows).mean() <= 0.001


def test_rows_with_one_trained_element_are_rarely_classified_as_decayed():
    base = np.random.default_rng(0).standard_normal((4000, 16), np.float32)
    trained = base.copy()
    trained[:, 0] *= 0.99
    assert find_decayed_rows(trained, base, np.ones(len(base), bool), dot_rows).mean() <= 0.001


@XFAIL_16_BIT_DECAY
def test_rows_of_one_member_keep_the_base_under_an_l2_penalty_in_bfloat16():
    def create_update(seed):
        weight = nn.Parameter(model[0].weight.detach().clone())
        optimizer = torch.optim.Adam([weight], lr=1e-3, weight_decay=1e-4)
        weight.grad, generator = torch.zeros_like(weight), torch.Generator().manual_seed(seed)
        for _ in range(80):
            weight.grad[: (SHARED_ROWS if seed else PRIVATE_ROWS).stop].normal_(generator=generator)
            optimizer.step()
        embedding = weight.detach().float().numpy().astype(base[EMBEDDING].dtype)
        fisher = {name: np.ones(array.shape, np.float32) for name, array in base.items()}
        return Update.from_arrays(base | {EMBEDDING: embedding}, fisher, 100)

    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(96, 64), nn.Linear(64, 4)).bfloat16()
    spec, base = derive_spec(model, torch.arange(2)), copy_model_arrays(model)
    result = merge_updates(spec, list(map(create_update, range(4))), base_model=base, thread_count=1)
    assert not (result.tensors[EMBEDDING] != base[EMBEDDING])[PRIVATE_ROWS].any()


def create_16_bit_updates(dtype_name, optimizer_name):
    """Like ``create_embedding_updates``. The step counts differ, and so do the decays."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(96, 64), nn.Linear(64, 4))
    model.to(getattr(torch, NUMPY_DTYPES[dtype_name].name))
    base, updates = copy_model_arrays(model), []
    fisher = {name: np.ones(array.shape, np.float32) for name, array in base.items()}
    for seed, rows in enumerate([PRIVATE_ROWS, *[SHARED_ROWS] * 3]):
        embedding = train_rows(base[EMBEDDING], optimizer_name, rows.stop, 60 + 10 * seed, seed)
        updates.append(Update.from_arrays(base | {EMBEDDING: embedding}, fisher, 100))
    return derive_spec(model, torch.arange(2)), base, updates


@XFAIL_16_BIT_DECAY
@pytest.mark.parametrize("is_blinded", [False, True])
@pytest.mark.parametrize(("dtype_name", "optimizer_name"), CASES_16_BIT)
def test_16_bit_rows_of_one_member_keep_the_base(dtype_name, optimizer_name, is_blinded):
    spec, base, updates = create_16_bit_updates(dtype_name, optimizer_name)
    if is_blinded:
        updates[1:] = (blind_update(spec, update, base, {EMBEDDING: 1.5}, 1) for update in updates[1:])
    assert_only_shared_rows_change(spec, base, updates)


@pytest.mark.parametrize(
    ("dtype_name", "optimizer_name"),
    [CASES_16_BIT[0], *(pytest.param(*case, marks=XFAIL_16_BIT_DECAY) for case in CASES_16_BIT[1:])],
)
def test_16_bit_decay_is_detected_in_float32_values_of_a_shortened_step(dtype_name, optimizer_name):
    _, base, updates = create_16_bit_updates(dtype_name, optimizer_name)
    base_rows, trained = base[EMBEDDING], updates[1].tensors[EMBEDDING]
    values = (3 * base_rows.astype(np.float32) + trained.astype(np.float32)) / 4
    is_decayed = find_decayed_rows(values, base_rows, np.ones(len(values), bool), dot_rows)
    assert np.flatnonzero(~is_decayed).tolist() == list(range(SHARED_ROWS.stop))


@pytest.mark.parametrize("column_count", [12, 64])
@pytest.mark.parametrize("dtype_name", ["BF16", "F16"])
def test_trained_16_bit_rows_are_rarely_classified_as_decayed(dtype_name, column_count):
    base, change = np.random.default_rng(0).standard_normal((2, 4000, column_count), np.float32)
    base, trained = (array.astype(NUMPY_DTYPES[dtype_name]) for array in (base, base + change / 20))
    assert find_decayed_rows(trained, base, np.ones(len(base), bool), dot_rows).mean() <= 0.002


def train_sparse_rows(base, weight_decay, seed):
    """Run 300 steps of Adam with an L2 penalty. Each row has a random gradient in 1 of 5 steps."""
    weight = nn.Parameter(torch.tensor(base.astype(np.float32), dtype=getattr(torch, base.dtype.name)))
    optimizer = torch.optim.Adam([weight], lr=3e-3, weight_decay=weight_decay)
    generator = torch.Generator().manual_seed(seed)
    for _ in range(300):
        has_gradient = torch.rand(len(weight), 1, generator=generator) < 0.2
        gradient = 0.005 * has_gradient * torch.randn(weight.shape, generator=generator)
        weight.grad = gradient.to(weight.dtype)
        optimizer.step()
    return weight.detach().float().numpy().astype(base.dtype)


@pytest.mark.parametrize(("column_count", "weight_decay"), [(16, 1e-3), (16, 1e-2), (64, 1e-2)])
def test_bfloat16_rows_that_all_members_trained_with_an_l2_penalty_are_published(column_count, weight_decay):
    """In many of these rows, no element grows in magnitude: the gradients only scale the decay."""
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(200, column_count), nn.Linear(column_count, 4)).bfloat16()
    spec, base = derive_spec(model, torch.arange(2)), copy_model_arrays(model)
    fisher = {name: np.ones(array.shape, np.float32) for name, array in base.items()}
    embeddings = [train_sparse_rows(base[EMBEDDING], weight_decay, seed) for seed in range(4)]
    updates = [Update.from_arrays(base | {EMBEDDING: item}, fisher, 100) for item in embeddings]
    published = merge_updates(spec, updates, base_model=base, thread_count=1).tensors[EMBEDDING]
    assert (published == base[EMBEDDING]).all(axis=1).mean() <= 0.01


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A very strong decay hides the training.")
def test_rows_that_all_members_trained_with_a_very_strong_l2_penalty_are_published():
    torch.manual_seed(0)
    model = nn.Sequential(nn.Embedding(200, 24), nn.Linear(24, 4))
    spec, base = derive_spec(model, torch.arange(2)), copy_model_arrays(model)
    fisher = {name: np.ones_like(array) for name, array in base.items()}
    embeddings = [train_sparse_rows(base[EMBEDDING], 0.01, seed) for seed in range(4)]
    updates = [Update.from_arrays(base | {EMBEDDING: item}, fisher, 100) for item in embeddings]
    published = merge_updates(spec, updates, base_model=base, thread_count=1).tensors[EMBEDDING]
    assert (published == base[EMBEDDING]).all(axis=1).mean() <= 0.01


@pytest.mark.parametrize("decay_factor", [1.0, 0.999])
def test_every_input_that_decayed_an_untrained_row_has_a_withheld_change(decay_factor):
    """The version then differs from the mean of the uploads, which the manifest must state."""
    spec, base, embeddings = train_embeddings("adamw_1e-3", 64)
    fisher, updates = {name: np.ones_like(array) for name, array in base.items()}, []
    for embedding in embeddings[1:]:
        rows = [embedding[SHARED_ROWS], decay_factor * base[EMBEDDING][SHARED_ROWS.stop :]]
        updates.append(Update.from_arrays(base | {EMBEDDING: np.concatenate(rows)}, fisher, 100))
    reports = merge_updates(spec, updates, base_model=base, thread_count=1).input_reports.values()
    assert [report.withheld_names for report in reports] == [(EMBEDDING,) * (decay_factor < 1)] * 3
