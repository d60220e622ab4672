"""A member's own classifier in a federation with a catalog and without an initial model."""

import copy
import itertools

import peft
import pytest
import torch
from torch.utils import data

import fedmerge.torch
from tests.torch.stream_training import CENTERS, CLASS_NAMES, Stream, create_model, read_update, train_batches

BATCHES = list(Stream([[0, 1, 2]] * 2))
PERMUTED_NAMES = ["salt", "apple", "rice", "milk"]


def create_catalog_federation(create_federation, model):
    torch.manual_seed(0)
    spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=CLASS_NAMES)
    return create_federation(4, spec=spec, importance="kronecker")


def create_config(create_federation, model):
    return create_catalog_federation(create_federation, model).config_paths["member-00"]


def start_member(config, model, class_names, **options):
    (member := fedmerge.torch.Member(config, model, BATCHES, class_names=class_names)).start_round(**options)
    return member


def train_member(member, epoch_count=1):
    member.attach_optimizer(optimizer := torch.optim.SGD(member.model.parameters(), 0.1))
    train_batches(member, member.model, optimizer, BATCHES * epoch_count)


UNTRAINED_XFAIL = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="Predictions at chance level show no row order."
)


@pytest.mark.parametrize(
    ("label_count", "epoch_count"), [(3, 0), (3, 20), (4, 20), pytest.param(4, 0, marks=UNTRAINED_XFAIL)]
)
def test_logits_of_the_labels_survive_the_start_and_a_restart(create_federation, label_count, epoch_count):
    config, model = create_config(create_federation, create_model()), create_model(label_count)
    optimizer = torch.optim.SGD(model.parameters(), 0.1)
    for inputs, labels in BATCHES * epoch_count:
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()
    expected = model(CENTERS)
    for _ in range(2):
        member = start_member(config, model, PERMUTED_NAMES[:label_count], restart=True)
        torch.testing.assert_close(model(CENTERS)[:, member.label_rows], expected)


def test_checkpoint_of_the_round_keeps_the_rows_of_the_catalog(create_federation):
    config = create_config(create_federation, create_model())
    train_member(member := start_member(config, create_model(), PERMUTED_NAMES))
    (model := create_model()).load_state_dict(state := copy.deepcopy(member.model.state_dict()))
    start_member(config, model, PERMUTED_NAMES)
    torch.testing.assert_close(model.state_dict(), state, rtol=0, atol=0)


@pytest.mark.parametrize("event", ["restart", "cancellation", "new_class"])
def test_checkpoint_keeps_the_rows_of_the_catalog_in_a_new_first_round(create_federation, event):
    federation = create_catalog_federation(create_federation, create_model())
    config = federation.config_paths["member-00"]
    train_member(member := start_member(config, create_model(), PERMUTED_NAMES), epoch_count=20)
    (model := create_model()).load_state_dict(member.model.state_dict())
    expected = model(CENTERS)
    if event == "cancellation":
        federation.operator.cancel_round(round_number=member.finish_round().round, reason="Absent members.")
    elif event == "new_class":
        federation.operator.add_classes(["tea"])
    start_member(config, model, PERMUTED_NAMES, restart=event != "cancellation")
    torch.testing.assert_close(model(CENTERS)[:, :4], expected)


@pytest.mark.parametrize("row_count", [3, 6])
def test_peft_model_with_its_own_class_count_uploads_the_catalog(create_federation, row_count):
    def create_lora_model(class_count):
        adapters = peft.LoraConfig(r=2, target_modules=["0"], modules_to_save=["2"])
        return peft.get_peft_model(create_model(class_count), adapters)

    config = create_config(create_federation, create_lora_model(4))
    train_member(member := start_member(config, create_lora_model(row_count), PERMUTED_NAMES[:3]))
    member.finish_round()
    assert read_update(member).class_names == tuple(CLASS_NAMES)


def test_two_swapped_labels_of_many_keep_their_predictions(create_federation):
    names, inputs = [f"product-{index}" for index in range(200)], torch.eye(200)
    model = torch.nn.Sequential(torch.nn.Linear(200, 200), torch.nn.ReLU(), torch.nn.Linear(200, 200))
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=names)
    config = create_federation(4, spec=spec, importance="kronecker").config_paths["member-00"]
    for layer in model[::2]:
        layer.load_state_dict({"weight": torch.linspace(2, 4, 200).diag(), "bias": torch.zeros(200)})
    batches, label_names = [(inputs, torch.arange(200))], [names[1], names[0], *names[2:]]
    (member := fedmerge.torch.Member(config, model, batches, class_names=label_names)).start_round()
    assert model(inputs)[:, member.label_rows].argmax(dim=1).tolist() == list(range(200))


PRODUCT_NAMES = [f"product-{index}" for index in range(200)]
SWAPPED_ROWS = torch.tensor([*range(198), 199, 198])
SWAPPED_NAMES = [PRODUCT_NAMES[row] for row in SWAPPED_ROWS]


def create_identity_model():
    """For the one-hot input i, it predicts row i."""
    model = torch.nn.Sequential(torch.nn.Linear(200, 200), torch.nn.ReLU(), torch.nn.Linear(200, 200))
    for layer in model[::2]:
        layer.load_state_dict({"weight": torch.linspace(2, 4, 200).diag(), "bias": torch.zeros(200)})
    return model


@pytest.fixture
def product_federation(create_federation):
    spec = fedmerge.torch.derive_spec(create_identity_model(), torch.eye(200), class_names=PRODUCT_NAMES)
    return create_federation(4, spec=spec, importance="kronecker")


class EndlessBatches(data.IterableDataset):
    def __init__(self, batches):
        self.batches = batches

    def __iter__(self):
        return itertools.cycle(self.batches)


def create_loader(loader_kind, predicted_rows, labels):
    dataset = data.TensorDataset(torch.eye(200)[predicted_rows], labels)
    loader = data.DataLoader(list(dataset) if loader_kind == "hidden_labels" else dataset, 100)
    return {"list": list(loader), "endless_stream": EndlessBatches(list(loader))}.get(loader_kind, loader)


def read_rows_after_start(federation, loader):
    """Return the row to which ``start_round`` moves each row of the identity model."""
    config, model = federation.config_paths["member-00"], create_identity_model()
    fedmerge.torch.Member(config, model, loader, class_names=SWAPPED_NAMES).start_round(restart=True)
    return model(torch.eye(200)).argmax(dim=1).tolist()


@pytest.mark.parametrize("loader_kind", ["exposed_labels", "hidden_labels", "list", "endless_stream"])
@pytest.mark.parametrize("error_count", [0, 16], ids=["accurate", "inaccurate"])
def test_rare_swapped_labels_decide_the_row_order(product_federation, loader_kind, error_count):
    labels = torch.cat([torch.arange(198).repeat(20), torch.tensor([198, 199])])
    has_error = torch.arange(len(labels)) < 198 * error_count
    for label_rows, expected_rows in [(torch.arange(200), SWAPPED_ROWS), (SWAPPED_ROWS, torch.arange(200))]:
        predicted_rows = torch.where(has_error, (labels + 1) % 198, label_rows[labels])
        order = torch.cat([torch.randperm(3960, generator=torch.manual_seed(0)), torch.tensor([3960, 3961])])
        loader = create_loader(loader_kind, predicted_rows[order], labels[order])
        assert read_rows_after_start(product_federation, loader) == expected_rows.tolist()


def test_retired_class_is_no_evidence_against_the_order_of_the_catalog(product_federation):
    product_federation.operator.retire_classes(PRODUCT_NAMES[:20])
    loader = create_loader("list", SWAPPED_ROWS, torch.arange(200))
    assert read_rows_after_start(product_federation, loader) == list(range(200))


def test_swapped_labels_without_samples_keep_their_rows_with_a_warning(product_federation, caplog):
    loader = create_loader("exposed_labels", torch.arange(198), torch.arange(198))
    assert read_rows_after_start(product_federation, loader) == list(range(200))
    assert "2 labels, such as 'product-199', have another index in the catalog" in caplog.text


def test_untrained_classifier_keeps_its_rows_despite_a_correct_prediction(product_federation, caplog):
    loader = create_loader("list", torch.full((199,), 199), torch.tensor([*range(198), 199]))
    assert read_rows_after_start(product_federation, loader) == list(range(200))
    assert "another index in the catalog" not in caplog.text


def test_swapped_label_with_one_sample_is_predicted_with_the_statistics_of_its_batch(create_federation):
    model, inputs = create_identity_model(), torch.eye(200)
    model.insert(1, torch.nn.BatchNorm1d(200, track_running_stats=False))
    spec = fedmerge.torch.derive_spec(model, inputs, class_names=PRODUCT_NAMES)
    config = create_federation(4, spec=spec, importance="kronecker").config_paths["member-00"]
    batches = [(inputs[:199], torch.arange(199))]
    fedmerge.torch.Member(config, model, batches, class_names=SWAPPED_NAMES).start_round()
    assert model(inputs).argmax(dim=1).tolist() == SWAPPED_ROWS.tolist()


INSERTED_ROWS = torch.tensor([*range(100), 199, *range(100, 199)])


def start_with_inserted_class(federation, moved_labels, predicted_rows):
    """Return the row to which ``start_round`` moves each row. The catalog's last class has label 100."""
    labels, rows = (torch.tensor([*range(100), *values]) for values in (moved_labels, predicted_rows))
    config, model = federation.config_paths["member-00"], create_identity_model()
    loader, names = create_loader("list", rows, labels), [PRODUCT_NAMES[row] for row in INSERTED_ROWS]
    fedmerge.torch.Member(config, model, loader, class_names=names).start_round()
    return model(torch.eye(200)).argmax(dim=1).tolist()


@pytest.mark.parametrize(
    "sample_count",
    [
        1,
        8,
        pytest.param(
            40,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="The predictions equal those of the labels' order."
            ),
        ),
    ],
)
def test_one_misclassified_label_does_not_shift_the_rows(product_federation, caplog, sample_count):
    labels = [100] * sample_count
    assert start_with_inserted_class(product_federation, labels, labels) == list(range(200))
    assert "100 labels, such as 'product-199', have another index in the catalog" in caplog.text


def test_three_of_many_moved_labels_decide_the_row_order(product_federation):
    labels = [100, 150, 199]
    assert start_with_inserted_class(product_federation, labels, labels) == INSERTED_ROWS.tolist()
