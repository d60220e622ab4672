"""A version's LoRA adapters reach production once, whatever the member has merged."""

import peft
import pytest
import torch
from huggingface_hub import PyTorchModelHubMixin
from torch import nn

import fedmerge.torch
from tests.torch.stream_training import CENTERS, CLASS_NAMES, CatalogFederation, Stream, train_batches

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))


class HubModel(nn.Module, PyTorchModelHubMixin):
    def __init__(self, class_count=4):
        super().__init__()
        self.hidden, self.head = nn.Linear(6, 12), nn.Linear(12, class_count)

    def forward(self, inputs):
        return self.head(self.hidden(inputs).relu())


def create_lora_model(use_dora=False):
    config = peft.LoraConfig(
        r=2, target_modules=["hidden"], modules_to_save=["head"], init_lora_weights=False, use_dora=use_dora
    )
    return peft.get_peft_model(HubModel(), config)


@pytest.fixture
def member(create_federation, tmp_path):
    path = CatalogFederation(create_federation, tmp_path, create_lora_model()).paths[0]
    return fedmerge.torch.Member(path, create_lora_model(), BATCHES, class_names=CLASS_NAMES)


@pytest.mark.parametrize("is_merged", [False, True])
def test_export_and_loaded_version_have_the_adapters(member, tmp_path, is_merged):
    member.load_version(0)
    expected = member.model(CENTERS)
    if is_merged:
        member.model.merge_adapter()
    member.export_model(tmp_path / "store", 0)
    assert member.client.verify_model(tmp_path / "store").number == 0
    torch.testing.assert_close(HubModel.from_pretrained(tmp_path / "store")(CENTERS), expected)
    torch.testing.assert_close(member.model(CENTERS), expected)
    member.load_version(0)
    torch.testing.assert_close(member.model(CENTERS), expected)


def test_merged_adapters_are_neither_saved_nor_uploaded(member, tmp_path):
    member.start_round()
    train_batches(member, member.model, torch.optim.SGD(member.model.parameters(), 0.01), BATCHES)
    member.model.merge_adapter()
    for call in (member.finish_round, lambda: fedmerge.torch.save_model(member.model, tmp_path / "model")):
        with pytest.raises(fedmerge.InvalidInputError, match="unmerge_adapter"):
            call()
    member.model.unmerge_adapter()
    assert member.finish_round().round == 1


def create_merged_backbone_model(seed):
    torch.manual_seed(seed)
    config = peft.LoraConfig(r=2, target_modules=["0"], init_lora_weights=False)
    backbone = peft.get_peft_model(nn.Sequential(nn.Linear(6, 12), nn.ReLU()), config).requires_grad_(False)
    backbone.merge_adapter()
    return nn.Sequential(backbone, nn.Linear(12, 4))


@pytest.mark.parametrize("seed", [0, 1], ids=["same_backbone", "random_backbone"])
def test_weights_that_contain_a_merged_adapter_apply_it_once(seed):
    published_model, model = create_merged_backbone_model(0), create_merged_backbone_model(seed)
    arrays = {name: tensor.numpy() for name, tensor in published_model.state_dict().items()}
    fedmerge.torch.load_model(model, arrays)
    torch.testing.assert_close(model(CENTERS), published_model(CENTERS))


def test_frozen_merged_backbone_is_saved_and_uploaded(create_federation, tmp_path):
    path = CatalogFederation(create_federation, tmp_path, create_merged_backbone_model(0)).paths[0]
    expected = (model := create_merged_backbone_model(0))(CENTERS)
    (member := fedmerge.torch.Member(path, model, BATCHES, class_names=CLASS_NAMES)).start_round()
    torch.testing.assert_close(model(CENTERS), expected)
    train_batches(member, model, torch.optim.SGD(model[1].parameters(), 0.01), BATCHES)
    assert member.finish_round().round == 1


def test_unmerged_weights_load_into_a_merged_model_with_other_base_weights(tmp_path):
    torch.manual_seed(0)
    fedmerge.torch.save_model(published_model := create_lora_model(), tmp_path / "model")
    (model := create_lora_model()).merge_adapter()
    fedmerge.torch.load_model(model, tmp_path / "model")
    torch.testing.assert_close(model(CENTERS), published_model(CENTERS))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="No file records whether adapters are merged.")
def test_unmerged_weights_load_into_a_frozen_merged_model_with_other_base_weights(tmp_path):
    torch.manual_seed(0)
    fedmerge.torch.save_model(published_model := create_lora_model(), tmp_path / "model")
    (model := create_lora_model().requires_grad_(False)).merge_adapter()
    fedmerge.torch.load_model(model, tmp_path / "model")
    torch.testing.assert_close(model(CENTERS), published_model(CENTERS))


def test_merged_weights_of_an_earlier_release_apply_a_trainable_adapter_once():
    (model := create_lora_model()).merge_adapter()
    expected = model(CENTERS)
    fedmerge.torch.load_model(model, {name: item.numpy().copy() for name, item in model.state_dict().items()})
    torch.testing.assert_close(model(CENTERS), expected)


def test_merged_model_that_from_pretrained_has_frozen_is_not_saved(tmp_path):
    create_lora_model().save_pretrained(tmp_path / "adapter")
    (model := peft.PeftModel.from_pretrained(HubModel(), tmp_path / "adapter")).merge_adapter()
    with pytest.raises(fedmerge.InvalidInputError, match="unmerge_adapter"):
        fedmerge.torch.save_model(model, tmp_path / "model")
    expected = model(CENTERS)
    model.unmerge_adapter()
    fedmerge.torch.save_model(model, tmp_path / "model")
    fedmerge.torch.load_model(member_model := create_lora_model(), tmp_path / "model")
    torch.testing.assert_close(member_model(CENTERS), expected)


@pytest.mark.parametrize("use_dora", [False, True])
def test_scoring_leaves_the_own_model_merged(tmp_path, use_dora):
    torch.manual_seed(0)
    fedmerge.torch.save_model(published_model := create_lora_model(use_dora), tmp_path / "model")
    inputs, model = 3 * torch.randn(500, CENTERS.shape[1]), create_lora_model(use_dora)
    batches = [(inputs, published_model(inputs).argmax(dim=1))]
    expected_scores = fedmerge.torch.score_models(model, tmp_path / "model", batches)
    model.merge_adapter()
    expected_logits = model(inputs)
    assert fedmerge.torch.score_models(model, tmp_path / "model", batches) == expected_scores
    assert model.hidden.merged and torch.equal(model(inputs), expected_logits)
    model.unmerge_adapter()
    torch.testing.assert_close(model(inputs), expected_logits)


def test_published_weights_that_contain_a_merged_adapter_are_scored_with_it_once(tmp_path):
    fedmerge.torch.save_model(model := create_merged_backbone_model(0), tmp_path / "model")
    inputs = 3 * torch.randn(500, CENTERS.shape[1])
    batches = [(inputs, model(inputs).argmax(dim=1))]
    assert fedmerge.torch.score_models(model, tmp_path / "model", batches) == (1, 1)


def test_merged_model_scores_like_its_own_published_weights(tmp_path):
    torch.manual_seed(0)
    fedmerge.torch.save_model(model := create_lora_model(), tmp_path / "model")
    inputs = 3 * torch.randn(500, CENTERS.shape[1])
    batches = [(inputs, model(inputs).argmax(dim=1))]
    expected = fedmerge.torch.score_models(model, tmp_path / "model", batches)
    model.merge_adapter()
    assert fedmerge.torch.score_models(model, tmp_path / "model", batches) == expected


@pytest.mark.parametrize("is_head_trainable", [False, True])
def test_merged_baseline_keeps_its_score_after_load_version(create_federation, tmp_path, is_head_trainable):
    torch.manual_seed(0)
    model = create_lora_model()
    path = CatalogFederation(create_federation, tmp_path, model).paths[0]
    model.requires_grad_(False).merge_adapter()
    model.head.requires_grad_(is_head_trainable)
    inputs = 3 * torch.randn(500, CENTERS.shape[1])
    batches = [(inputs, model(inputs).argmax(dim=1))]
    member = fedmerge.torch.Member(
        path, model, batches, class_names=CLASS_NAMES, validation_loader=batches, baseline_model=model
    )
    member.load_version(0)
    assert not model.hidden.merged
    assert member.compare_versions([0]).baseline.score == 1


def test_merged_baseline_needs_no_deep_copy_of_the_model(create_federation, tmp_path):
    torch.manual_seed(0)
    model = create_lora_model()
    path = CatalogFederation(create_federation, tmp_path, model).paths[0]
    model.requires_grad_(False).merge_adapter()
    model.head.requires_grad_()
    inputs = 3 * torch.randn(500, CENTERS.shape[1])
    model.last_logits = model(inputs)  # deepcopy refuses a tensor that is no leaf.
    batches = [(inputs, model.last_logits.argmax(dim=1))]
    member = fedmerge.torch.Member(
        path, model, batches, class_names=CLASS_NAMES, validation_loader=batches, baseline_model=model
    )
    assert member.compare_versions([0]).baseline.score == 1
