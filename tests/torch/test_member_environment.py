"""A round under the settings of a member's process: dtypes, devices, threads and library releases."""

import pytest
import threadpoolctl
import torch
from torch import nn
from torch.overrides import TorchFunctionMode

import fedmerge
import fedmerge.torch
from fedmerge.formats.update_schema import STEP_COUNT_KEY
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_model,
    read_update,
    train_batches,
)
from tests.torch.test_member import Alliance, create_batches

BATCHES = list(Stream([[0, 1, 2, 3]] * 2))


def train_round(path, model, batches, forward=None, **options):
    member = fedmerge.torch.Member(path, model, batches, class_names=CLASS_NAMES, **options)
    member.start_round()
    optimizer = torch.optim.SGD([item for item in model.parameters() if item.requires_grad], lr=0.1)
    member.attach_optimizer(optimizer)
    train_batches(member, forward or model, optimizer, batches)
    member.finish_round()
    return member


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float16])
def test_16_bit_backbone_with_a_float32_classifier_completes_a_round(create_federation, tmp_path, dtype):
    torch.manual_seed(0)
    model = create_model()
    model[0].requires_grad_(False).to(dtype)
    forward = torch.autocast("cpu", dtype)(model.forward)
    path = CatalogFederation(create_federation, tmp_path, model).paths[0]
    train_round(path, model, BATCHES, forward, validation_loader=BATCHES).load_version(0, personalize=True)
    assert forward(CENTERS[:4]).argmax(dim=1).tolist() == [0, 1, 2, 3]


class StoredStream:
    """It is too long for the first read, so its samples are recorded."""

    def __init__(self):
        self._batches = list(Stream([[0, 1, 2, 3]] * 20))

    def __iter__(self):
        return iter(self._batches)


@pytest.mark.parametrize("loader", [BATCHES, StoredStream()], ids=["list", "stream"])
def test_default_device_changes_nothing(create_federation, tmp_path, loader):
    federation, model = CatalogFederation(create_federation, tmp_path), create_model()
    federation.run_round()
    with torch.device("meta"):
        spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=CLASS_NAMES)
        train_round(federation.paths[0], model, loader, validation_loader=BATCHES)
    assert spec == federation.operator.get_spec()
    assert federation.operator.get_status().accepted_members == ("member-00",)


def test_numpy_uses_no_more_threads_than_torch():
    def get_thread_count():
        return min(
            item["num_threads"] for item in threadpoolctl.threadpool_info() if "numpy" in item["filepath"]
        )

    model, thread_counts = create_model(), []
    model.register_forward_pre_hook(lambda *_: thread_counts.append(get_thread_count()))
    with threadpoolctl.threadpool_limits(2, "blas"):
        fedmerge.torch.create_update(model, BATCHES)
        assert (set(thread_counts), get_thread_count()) == ({torch.get_num_threads()}, 2)


def test_optimizer_step_copies_no_value_to_the_host(create_federation, tmp_path):
    class HostCopyRefusal(TorchFunctionMode):
        def __torch_function__(self, function, types, args=(), kwargs=None):
            assert function.__name__ not in ("tolist", "item", "cpu", "numpy", "__bool__", "__float__")
            return function(*args, **(kwargs or {}))

    federation = CatalogFederation(create_federation, tmp_path)
    federation.run_round()
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.optimizer = torch.optim.SGD(process.model.parameters())
    process.member.attach_optimizer(process.optimizer)
    process.train_batches(BATCHES)
    with HostCopyRefusal():
        process.optimizer.step()
    assert process.finish_round().arrays[STEP_COUNT_KEY] == 3


def test_member_takes_part_under_the_tensor_names_of_transformers_4(create_federation, tmp_path):
    import transformers

    def create_vit():
        sizes = {"hidden_size": 8, "intermediate_size": 8, "image_size": 4, "patch_size": 2, "num_labels": 4}
        config = transformers.ViTConfig(num_hidden_layers=1, num_attention_heads=2, **sizes)
        return transformers.ViTForImageClassification(config)

    torch.manual_seed(0)
    initial, model, inputs = create_vit(), create_vit(), torch.randn(40, 3, 4, 4)
    initial.save_pretrained(tmp_path / "vit")
    fedmerge.torch.load_model(initial, tmp_path / "vit/model.safetensors")
    path = CatalogFederation(create_federation, tmp_path, initial, inputs[:2]).paths[0]
    update = read_update(train_round(path, model, [(inputs, torch.arange(40) % 4)]))
    assert update.tensors.keys() == fedmerge.read_model(tmp_path / "vit/model.safetensors").keys()
    weight = update.tensors["vit.encoder.layer.0.attention.attention.value.weight"]
    assert weight.tolist() == model.state_dict()["vit.layers.0.attention.v_proj.weight"].tolist()


@pytest.mark.parametrize("is_softmax", [False, True])
def test_embedding_loss_without_loss_function_is_refused_in_the_first_step(
    create_federation, tmp_path, is_softmax
):
    member, model = Alliance(create_federation, tmp_path).create_member(0)
    member.start_round()
    member.attach_optimizer(optimizer := torch.optim.SGD(model.parameters()))
    inputs, labels = create_batches(0)[0]
    if is_softmax:
        nn.functional.cross_entropy(model(inputs), labels, label_smoothing=0.1).backward()
        optimizer.step()
        assert member.finish_round().round == 1
    else:
        signs = torch.where(labels[1:] == labels[:-1], 1, -1)
        nn.functional.cosine_embedding_loss(model(inputs[1:]), model(inputs[:-1]), signs).backward()
        with pytest.raises(fedmerge.InvalidInputError, match=r"embedding model .* loss_function"):
            optimizer.step()
