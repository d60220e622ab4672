"""``Member`` with the libraries of a training stack, and the mistakes that it refuses before training."""

import copy
import re
import unicodedata
from pathlib import Path

import opacus
import peft
import pytest
import torch
import transformers
from torch import nn
from torch.utils import data

import fedmerge
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS as KEYS
from fedmerge.formats.update_schema import DRIFT_CORRECTED_KEY
from fedmerge.torch import Member
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.training import LocalTraining
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_batch,
    create_model,
    read_update,
    train_batches,
)

BATCHES = list(Stream([[0, 1, 2, 3]]))
IMAGES = torch.randn(32, 3, 8, 8, generator=torch.Generator().manual_seed(0))
DATASET = [{"pixel_values": image, "labels": index % 2} for index, image in enumerate(IMAGES)]


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


def create_lora_model(class_count):
    sizes = {"hidden_size": 8, "num_hidden_layers": 1, "num_attention_heads": 2, "intermediate_size": 8}
    config = transformers.ViTConfig(image_size=8, patch_size=4, num_labels=class_count, **sizes)
    adapters = peft.LoraConfig(
        r=2, target_modules="all-linear", exclude_modules=["classifier"], modules_to_save=["classifier"]
    )
    return peft.get_peft_model(transformers.ViTForImageClassification(config), adapters)


def create_documented_loss(member):
    manual = (Path(__file__).parents[2] / "docs/member/pytorch-training.md").read_text()
    return eval(re.search("`compute_loss_func=(.+?)`", manual)[1], {"member": member})


@pytest.mark.parametrize("is_soft", [False, True])
def test_trainer_gets_the_mean_loss_with_gradient_accumulation(create_federation, tmp_path, is_soft):
    model, labels = create_lora_model(4), torch.arange(32) % 4
    dataset = data.StackDataset(pixel_values=IMAGES, labels=torch.eye(4)[labels] if is_soft else labels)
    path = CatalogFederation(create_federation, tmp_path, model, IMAGES[:2]).paths[0]
    member = Member(path, model, data.DataLoader(dataset, 8), class_names=CLASS_NAMES)
    member.start_round()
    expected = member.compute_loss(model(pixel_values=IMAGES), labels).item()
    arguments = transformers.TrainingArguments(
        tmp_path / "trainer", use_cpu=True, max_steps=1, gradient_accumulation_steps=4, disable_tqdm=True
    )
    trainer = transformers.Trainer(
        model, arguments, train_dataset=dataset, compute_loss_func=create_documented_loss(member)
    )
    assert trainer.train().training_loss == pytest.approx(expected, rel=1e-3)


def test_trainer_with_bf16_and_lora_resumes_and_saves_the_catalog(create_federation, tmp_path):
    def run_trainer(checkpoint):
        model = create_lora_model(2)
        member = Member(federation.paths[0], model, data.DataLoader(DATASET, 8), class_names=["tea", "milk"])
        member.start_round()
        optimizer = torch.optim.AdamW(model.parameters(), lr=0.01)
        member.attach_optimizer(optimizer)
        arguments = transformers.TrainingArguments(
            tmp_path / "trainer", bf16=True, use_cpu=True, max_steps=8, save_steps=4, disable_tqdm=True
        )
        transformers.Trainer(
            model,
            arguments,
            train_dataset=DATASET,
            optimizers=(optimizer, None),
            compute_loss_func=create_documented_loss(member),
        ).train(checkpoint)
        return member, model

    federation = CatalogFederation(create_federation, tmp_path, create_lora_model(4), IMAGES[:2])
    federation.operator.add_classes(["tea"])
    expected = run_trainer(None)[1].state_dict()
    member, model = run_trainer(str(tmp_path / "trainer/checkpoint-4"))
    torch.testing.assert_close(model.state_dict(), expected, rtol=0, atol=0)
    member.finish_round()
    assert DRIFT_CORRECTED_KEY in read_update(member).arrays

    member.load_version(0)
    model.merge_and_unload().save_pretrained(tmp_path / "production")
    config = transformers.ViTForImageClassification.from_pretrained(tmp_path / "production").config
    assert list(config.id2label.values()) == [*CLASS_NAMES, "tea"]
    assert config.label2id["tea"] == 4


@pytest.mark.filterwarnings("ignore:Secure RNG", "ignore:Full backward hook")
@pytest.mark.parametrize("is_wrapped_first", [False, True])
def test_member_trains_with_opacus(federation, is_wrapped_first):
    def start_round(model, loader):
        member = Member(federation.paths[0], model, loader, class_names=CLASS_NAMES)
        member.start_round()
        return member

    model, loader = create_model(), data.DataLoader(data.TensorDataset(*BATCHES[0]), 2)
    member = None if is_wrapped_first else start_round(model, loader)
    model, optimizer, loader = opacus.PrivacyEngine().make_private(
        module=model,
        optimizer=torch.optim.SGD(model.parameters(), lr=0.2),
        data_loader=loader,
        noise_multiplier=0.1,
        max_grad_norm=1.0,
    )
    member = member or start_round(model, loader)
    member.attach_optimizer(optimizer)
    train_batches(member, model, optimizer, loader)  # Poisson sampling also yields empty batches.
    member.finish_round()
    assert model(CENTERS[:4]).argmax(dim=1).tolist() == [0, 1, 2, 3]
    assert DRIFT_CORRECTED_KEY in read_update(member).arrays


def test_stream_is_recorded_from_a_model_that_is_compiled_and_copied_later(federation):
    stream = Stream([[0]] * 20 + [[3]])
    process = TrainingProcess(federation.paths[0], stream)
    compiled = torch.compile(process.model, backend="eager", fullgraph=True)
    teacher = copy.deepcopy(process.model)
    train_batches(
        process.member, lambda inputs: compiled(inputs) + teacher(inputs), process.optimizer, stream
    )
    assert process.finish_round().arrays[KEYS.classes].tolist() == [0, 3]


def test_logits_follow_the_catalog_whatever_the_size_of_the_classifier(federation, caplog):
    names, logits = CLASS_NAMES[::-1], []
    for class_count in (4, 5, 2):
        model = create_model(class_count)
        member = Member(federation.paths[0], model, BATCHES, class_names=names)
        member.load_version(0)
        assert [member.row_names[row] for row in member.label_rows] == names
        logits.append(model(CENTERS)[:, :4])
        federation.operator.add_classes(["tea"])
    torch.testing.assert_close(logits[1:], logits[:-1])
    assert caplog.text.count("follow the catalog and not class_names") == 1


def test_own_loss_that_takes_labels_for_rows_is_refused_in_the_first_step(federation):
    process, (inputs, labels) = TrainingProcess(federation.paths[0], BATCHES, CLASS_NAMES[::-1]), BATCHES[0]
    nn.functional.cross_entropy(process.model(inputs), labels).backward()
    with pytest.raises(fedmerge.InvalidInputError, match="label_rows"):
        process.optimizer.step()
    nn.functional.cross_entropy(process.model(inputs)[:, process.member.label_rows], labels).backward()
    process.optimizer.step()


def test_whatever_prevents_an_update_is_refused_by_the_first_step(federation):
    inputs, labels = BATCHES[0]
    for code, model, loader in [
        ("unsupported_output", create_model().append(nn.Softmax(dim=1)), BATCHES),
        ("wrong_dtype", create_model().double(), BATCHES),
        ("unsupported_task", create_model(), [(inputs, torch.ones(len(labels), 4))]),
        ("invalid_batch", create_model(), [(inputs, labels, labels)]),
    ]:
        with pytest.raises(fedmerge.InvalidInputError) as error:
            Member(
                federation.paths[0], model, loader, class_names=CLASS_NAMES, class_counts=[9] * 4
            ).start_round()
        assert error.value.code == code

    process = TrainingProcess(federation.paths[0], BATCHES)
    process.model.register_forward_hook(lambda _module, _inputs, logits: logits.tanh())
    with pytest.raises(fedmerge.InvalidInputError) as error:
        process.train_batches(BATCHES)
    assert error.value.code == "no_classifier"


def test_optimizer_that_never_steps_is_reported(federation, caplog):
    process = TrainingProcess(federation.paths[0], BATCHES)
    train_batches(process.member, process.model, torch.optim.SGD(process.model.parameters()), BATCHES)
    process.finish_round()
    assert "No attached optimizer has called step()" in caplog.text


def test_validation_set_with_other_class_directories_is_renumbered(create_federation, tmp_path):
    def create_loader(classes):
        _, labels = create_batch(classes, 0)
        dataset = data.TensorDataset(CENTERS[labels], torch.tensor([classes.index(item) for item in labels]))
        dataset.classes = [[*CLASS_NAMES, "tea"][index] for index in classes]
        return data.DataLoader(data.Subset(dataset, range(240)), 32)

    model = nn.Linear(6, 4)
    model.load_state_dict({"weight": CENTERS[:4], "bias": -CENTERS[:4].square().sum(dim=1) / 2})
    path = CatalogFederation(create_federation, tmp_path, model).paths[0]
    loaders = {"loader": create_loader([0, 1, 2, 3]), "validation_loader": create_loader([1, 3, 4])}
    member = Member(path, model, class_names=CLASS_NAMES, **loaders)
    member.start_round()
    report = member.client.list_evaluations()[0].own
    assert (report.published_score, report.sample_count) == (1, 160)


@pytest.mark.parametrize(
    ("numbering", "training_classes", "validation_classes", "labels", "rows"),
    [
        pytest.param("ids", [0, 1, 3], [0, 3], [0, 3], [0, 3], id="labels-of-fewer-classes"),
        pytest.param("ids", [0, 2, 3], [0, 1, 2, 3], [0, 1, 2, 3], [0, 1, 2, 3], id="labels-of-more-classes"),
        pytest.param("indices", [1, 2, 3, 4], [1, 2, 4], [0, 1, 2], [0, 1, 3], id="indices-of-integer-names"),
        pytest.param(
            "indices", [0, 2, 3, 4], [0, 1, 2, 3, 4], [0, 2, 3, 4], [0, 1, 2, 3], id="sparse-training-ids"
        ),
        pytest.param("indices", [1, 2, 3, 4], [1, 2, 4], [1, 2], [1, 3], id="indices-that-are-also-ids"),
        pytest.param(
            "class_to_idx",
            [0, 1, 2, 3],
            [3, 0, 2, 1],
            [0, 1, 2, 3],
            [3, 0, 2, 1],
            id="permuted-validation-ids",
        ),
        pytest.param(
            "class_to_idx", [3, 0, 2, 1], [0, 1, 2, 3], [0, 1, 2, 3], [1, 3, 2, 0], id="permuted-training-ids"
        ),
        pytest.param("ambiguous", [0, 1, 2, 3], [3, 0, 2, 1], [0, 1, 2, 3], [3, 0, 2, 1], id="both-readings"),
    ],
)
def test_integer_classes_are_renumbered_unless_they_are_the_labels(
    create_federation, tmp_path, numbering, training_classes, validation_classes, labels, rows
):
    model = nn.Linear(6, 4)
    model.load_state_dict({"weight": CENTERS[:4], "bias": -CENTERS[:4].square().sum(dim=1) / 2})
    fedmerge.torch.save_model(model, tmp_path / "initial")
    spec = fedmerge.torch.derive_spec(model, CENTERS)
    client = create_federation(spec=spec, initial_model=tmp_path / "initial").clients["member-00"]
    training_set = data.TensorDataset(
        *create_batch(training_classes if numbering == "ids" else [0, 1, 2, 3], 0)
    )
    validation_set = data.TensorDataset(CENTERS[rows * 40], torch.tensor(labels * 40))
    training_set.classes, validation_set.classes = training_classes, validation_classes
    if numbering == "class_to_idx":
        for dataset in training_set, validation_set:
            dataset.class_to_idx = {name: index for index, name in enumerate(dataset.classes)}
    loader, validation_loader = (data.DataLoader(dataset, 32) for dataset in (training_set, validation_set))
    member = Member(client, model, loader, validation_loader=validation_loader)
    if numbering == "ambiguous":
        with pytest.raises(fedmerge.InvalidInputError, match="class_to_idx"):
            member.start_round()
        return
    member.start_round()
    report = client.list_evaluations()[0].own
    assert (report.published_score, report.sample_count) == (1, len(validation_set))


def test_samples_of_a_retired_class_are_ignored(federation, monkeypatch):
    spec = federation.operator.get_spec().replace_retired_classes(["salt"])
    monkeypatch.setattr(fedmerge.Client, "get_spec", lambda *_: spec)
    process, (inputs, labels) = TrainingProcess(federation.paths[0], BATCHES), create_batch([3], 0)
    assert process.member.compute_loss(process.model(inputs), labels) == 0
    assert process.member.compute_loss(process.model(inputs), nn.functional.one_hot(labels).float()) == 0
    assert process.train_batches(BATCHES).finish_round().arrays[KEYS.classes].tolist() == [0, 1, 2]
    with pytest.raises(fedmerge.InvalidInputError, match="only samples of retired classes"):
        TrainingProcess(federation.paths[1], [(inputs, labels)])


def test_validation_loader_of_only_retired_classes_skips_the_report(federation, caplog):
    federation.run_round()
    federation.operator.retire_classes(["salt"])
    model, options = create_model(), {"class_names": CLASS_NAMES, "validation_loader": [create_batch([3], 0)]}
    member = Member(federation.paths[0], model, BATCHES, **options)
    for call in (member.start_round, member.load_version):
        caplog.clear()
        assert call().number in (0, 1)
        assert "Version 1 gets no report" in caplog.text
    assert not member.client.list_evaluations()
    assert member.load_version(0, personalize=True).number == 0


def test_report_ignores_a_restored_class_that_the_version_retired(federation):
    def review_version(version):
        for path in federation.paths:
            member = Member(path, create_model(), BATCHES, class_names=CLASS_NAMES, validation_loader=BATCHES)
            member.load_version()
        return next(item.own for item in member.client.list_evaluations() if item.version == version.number)

    complete_report = review_version(federation.run_round())
    federation.operator.retire_classes(["salt"])
    version = federation.run_round()
    federation.operator.add_classes(["salt"])
    report = review_version(version)
    assert federation.operator.get_version(version.number).status == "approved"
    assert report.sample_count == sum(int((labels != 3).sum()) for _, labels in BATCHES)
    # Both reports have the same spec digest, so only the metric shows that their classes differ.
    assert report.metric != complete_report.metric == "balanced_accuracy"


def test_version_that_retired_all_active_classes_gets_no_report(federation, caplog):
    federation.operator.retire_classes(["salt"])
    federation.run_round()
    federation.operator.add_classes(["salt"])
    federation.operator.retire_classes(CLASS_NAMES[:3])
    process = TrainingProcess(federation.paths[0], BATCHES, validation_loader=BATCHES)
    assert "Version 1 gets no report" in caplog.text
    assert not process.member.client.list_evaluations()


@pytest.mark.parametrize("validation_loader", [None, BATCHES], ids=["alone", "validated"])
def test_load_version_needs_neither_training_samples_nor_counts(federation, validation_loader):
    federation.run_round()
    assert federation.run_round().manifest.refitted_classifier_digest
    model = create_model()
    member = Member(
        federation.paths[0], model, [], class_names=CLASS_NAMES, validation_loader=validation_loader
    )
    assert member.load_version().number in (1, 2)
    assert bool(member.client.list_evaluations()) == bool(validation_loader)


def test_member_trains_the_classes_of_a_catalog_that_an_earlier_release_stored_in_nfd(federation):
    names = ("Müsli", "Café", "rice", "Thé")
    catalog = tuple(unicodedata.normalize("NFD", name) for name in names)
    spec = federation.operator.get_spec().resize_classifier(4, catalog).replace_retired_classes(["Thé"])
    training = LocalTraining(create_model(), BATCHES, RankGroup(), names, None, None, None, True)
    training.trainer.check_class_names(spec)
    assert training.trainer.map_classes(spec).label_rows.tolist() == [0, 1, 2, -1]
    assert not training.loss_check.may_assume_label_order(spec)


def test_first_step_does_not_restart_the_loader_that_is_being_trained_on(federation):
    stream = Stream([[0, 1]] * 3)
    process = TrainingProcess(federation.paths[0], stream)
    process.model.register_forward_hook(lambda *_: None)
    stream.read_count = 0
    process.train_batches(BATCHES)
    assert stream.read_count == 0
