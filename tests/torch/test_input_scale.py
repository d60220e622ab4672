"""Members whose preprocessing differs from the federation's, on a running cluster."""

import pytest
import torch
from torch import nn

from fedmerge import InvalidInputError, UploadRejectedError
from fedmerge.torch import Member, derive_spec, save_model
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import train_batches

TEMPLATES = torch.randn(4, 3, 4, 4, generator=torch.Generator().manual_seed(0))
LABELS = torch.arange(32) % 4


def create_model():
    return nn.Sequential(nn.Conv2d(3, 8, 4), nn.BatchNorm2d(8), nn.ReLU(), nn.Flatten(), nn.Linear(8, 4))


def create_batches(scale):
    return [(scale * (TEMPLATES[LABELS] + torch.randn(32, 3, 4, 4)), LABELS) for _ in range(4)]


def train_member(path, scale):
    model, batches = create_model(), create_batches(scale)
    member = Member(path, model, batches)
    member.start_round()
    member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters()))
    train_batches(
        member, model, optimizer, [(member.augment_inputs(inputs), LABELS) for inputs, _ in batches]
    )
    receipt = member.finish_round()
    return lambda: member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)


@pytest.fixture(params=["diagonal", "kronecker"])
def config_paths(create_federation, tmp_path, request):
    save_model(model := create_model(), tmp_path / "initial")
    options = {"importance": request.param, "initial_model": tmp_path / "initial", "quorum": 3}
    return list(create_federation(4, spec=derive_spec(model, TEMPLATES), **options).config_paths.values())


def test_wrong_scale_is_rejected_in_the_first_round_and_then_refused_before_the_training(config_paths):
    wait_for_faulty, wait_for_version, *_ = map(train_member, config_paths, (1 / 255, 0.6, 1, 1.7))
    with pytest.raises(UploadRejectedError, match="divided by 255") as rejection:
        wait_for_faulty()
    assert rejection.value.code == "outlier_inputs"
    manifest = wait_for_version().manifest
    assert len(manifest.inputs) == 3
    assert manifest.input_scale == pytest.approx(create_batches(1)[0][0].std().item(), rel=0.15)

    for scale in (255, 1 / 255, 0.225, 1 / 0.225):
        with pytest.raises(InvalidInputError, match="the federation's have") as refusal:
            Member(config_paths[0], create_model(), create_batches(scale)).start_round()
        assert refusal.value.code == "input_scale_mismatch"
    for scale, check_inputs in ((0.5, True), (2, True), (4, False)):
        member = Member(config_paths[0], create_model(), create_batches(scale), check_inputs=check_inputs)
        assert member.start_round().number == 1


def test_published_normalization_replaces_the_expected_scale(create_federation, tmp_path):
    def run_round(scale):
        return [train_member(path, scale) for path in federation.config_paths.values()][-1]()

    save_model(model := create_model(), tmp_path / "initial")
    options = {"importance": "kronecker", "initial_model": tmp_path / "initial"}
    federation = create_federation(
        3, spec=derive_spec(model, TEMPLATES), training_config={"scale": 1}, **options
    )
    federation.operator.change_training_config({"scale": 4})
    run_round(1)  # These members had started with the earlier revision.
    assert run_round(4).number == 2
    with pytest.raises(InvalidInputError, match="the federation's have"):
        train_member(federation.config_paths["member-00"], 1)


def test_inputs_of_another_scale_give_no_report(config_paths):
    [train_member(path, 1) for path in config_paths][-1]()
    raw_batches, batches = create_batches(255), create_batches(1)
    member = Member(config_paths[0], create_model(), raw_batches, validation_loader=raw_batches)
    with pytest.raises(InvalidInputError, match="the federation's have"):
        member.start_round()
    member.load_version()
    assert not any(item.own for item in member.client.list_evaluations())
    Member(config_paths[0], create_model(), batches, validation_loader=batches).start_round()
    assert any(item.own for item in member.client.list_evaluations())
