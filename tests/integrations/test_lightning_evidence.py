"""Which weights a Lightning script means, in which class order, and whether its training has finished."""

import copy
import functools
import math

import lightning
import pytest
import torch
from lightning.pytorch import callbacks
from torch import nn

import fedmerge
from fedmerge.integrations.lightning import MemberCallback
from tests.integrations.scripts import (
    IMAGES,
    LABEL_NAMES,
    LABEL_ROWS,
    STEP_COUNT,
    ImageFederation,
    Interruption,
)
from tests.integrations.test_lightning import LOADER, Module, RootModule, create_model
from tests.torch.stream_training import read_update

ALL_NAMES, ALL_ROWS = [*LABEL_NAMES, "milk"], [*LABEL_ROWS, 1]
"""The whole catalog in another order, so that no shape tells the two orders apart."""


@pytest.fixture
def federation(create_federation, tmp_path):
    return ImageFederation(create_federation, tmp_path, create_model)


def create_trainer(directory, config, *other_callbacks, class_names=LABEL_NAMES, **options):
    member_options = {} if isinstance(config, fedmerge.torch.Member) else {"class_names": class_names}
    callback = MemberCallback(config, **member_options)
    defaults = {"accelerator": "cpu", "logger": False, "enable_progress_bar": False, "max_epochs": 3}
    trainer = lightning.Trainer(
        default_root_dir=directory, callbacks=[*other_callbacks, callback], **defaults | options
    )
    return trainer, callback


def read_uploaded_tensor(callback, name):
    return torch.tensor(read_update(callback.member).tensors[name])


class NetworkModule(Module):
    def __init__(self, network, **options):
        super().__init__(**options)
        self.network = network


class HyperparameterModule(NetworkModule):
    def __init__(self, network):
        super().__init__(network)
        self.save_hyperparameters()


class BestCheckpointModule(NetworkModule):
    def on_train_end(self):
        self.load_state_dict(torch.load(self.trainer.checkpoint_callback.best_model_path)["state_dict"])


def test_every_kind_of_checkpoint_has_the_rows_of_the_labels(federation, tmp_path):
    checkpoints = [
        callbacks.ModelCheckpoint(tmp_path / name, every_n_epochs=count, save_weights_only=name == "weights")
        for name, count in (("complete", 1), ("weights", 3))
    ]
    trainer, _ = create_trainer(tmp_path, federation.paths[0], *checkpoints, class_names=ALL_NAMES)
    trainer.fit(module := HyperparameterModule(create_model(4)), LOADER)
    for checkpoint in checkpoints:
        loaded = HyperparameterModule.load_from_checkpoint(checkpoint.best_model_path, weights_only=False)
        torch.testing.assert_close(loaded.network(IMAGES), module.network(IMAGES))


def test_checkpoint_with_the_state_of_swa_loads_after_the_round(federation, tmp_path):
    trainer, _ = create_trainer(tmp_path, federation.paths[0], callbacks.StochasticWeightAveraging(0.01, 1))
    trainer.fit(module := Module(), LOADER)
    assert trainer.validate(module, LOADER, ckpt_path="best")[0]["accuracy"] > 0.9


def test_best_checkpoint_of_an_earlier_process_is_uploaded_under_the_right_names(federation, tmp_path):
    class FirstEpochModule(BestCheckpointModule):
        def on_train_epoch_end(self):
            self.log("score", -float(self.current_epoch))

    def run_script(index, names, **options):
        directory = tmp_path / f"checkpoints-{index}"
        best = callbacks.ModelCheckpoint(directory, monitor="score", mode="max", save_last=True)
        trainer, callback = create_trainer(tmp_path, federation.paths[index], best, class_names=names)
        trainer.fit(FirstEpochModule(create_model(len(names)), **options), LOADER, ckpt_path="last")
        return callback, torch.load(best.best_model_path)["state_dict"]

    for index, (names, rows) in enumerate([(ALL_NAMES, ALL_ROWS), (LABEL_NAMES, LABEL_ROWS)]):
        with pytest.raises(Interruption):
            run_script(index, names, interrupted_step=9)
        callback, best_state = run_script(index, names)
        for name in ("3.weight", "3.bias"):
            assert torch.equal(read_uploaded_tensor(callback, name)[rows], best_state[f"network.{name}"])


class Stopper(lightning.Callback):
    def __init__(self, step, on_stop=lambda: None):
        self.step, self.on_stop = step, on_stop

    def on_train_batch_end(self, trainer, *_):
        if trainer.global_step == self.step:
            trainer.should_stop = True
            self.on_stop()


def test_stop_in_the_last_epoch_leaves_the_round_resumable(federation, tmp_path):
    def run_script(*stoppers, **options):
        last = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_last=True)
        trainer, callback = create_trainer(tmp_path, federation.paths[0], last, *stoppers, **options)
        trainer.fit(module := Module(), LOADER, ckpt_path="last")
        return module.step_count, callback.receipt

    assert run_script(Stopper(STEP_COUNT - 2)) == (STEP_COUNT - 2, None)
    create_trainer(tmp_path, federation.paths[0], fast_dev_run=True)[0].fit(Module(), LOADER)
    step_count, receipt = run_script()
    assert (step_count, receipt.round) == (2, 1)


class StepTimer(callbacks.Timer):
    """Each step takes an hour."""

    def on_train_batch_end(self, trainer, *arguments):
        self._offset += 3600
        super().on_train_batch_end(trainer, *arguments)


def test_time_limit_ends_the_job_unless_it_is_the_only_limit(federation, tmp_path):
    def run_script(index, **options):
        last = callbacks.ModelCheckpoint(tmp_path / f"checkpoints-{index}", save_last=True)
        trainer, callback = create_trainer(
            tmp_path, federation.paths[index], last, StepTimer({"hours": 7}), **options
        )
        trainer.fit(module := Module(), LOADER, ckpt_path="last")
        return module.step_count, callback.receipt is not None

    assert [run_script(0), run_script(0)] == [(7, False), (STEP_COUNT - 7, True)]
    assert run_script(1, max_epochs=None) == (7, True)


def test_early_stopping_finishes_the_round_unless_the_training_has_diverged(federation, tmp_path):
    diverged = callbacks.EarlyStopping("accuracy", mode="max", divergence_threshold=2)
    converged = callbacks.EarlyStopping("accuracy", mode="max", min_delta=1, patience=1)
    marked = Stopper(2, lambda: callback.mark_training_finished())
    for index, stopper in enumerate([diverged, converged, marked]):
        trainer, callback = create_trainer(tmp_path, federation.paths[index], stopper, max_epochs=10)
        trainer.fit(Module(), LOADER, LOADER)
        assert trainer.global_step < STEP_COUNT
        assert (callback.receipt is None) == (stopper is diverged)


def test_stop_in_a_loop_over_rounds_raises_before_the_upload(federation, tmp_path):
    module = Module()
    member = fedmerge.torch.Member(federation.paths[0], module.network, LOADER, class_names=LABEL_NAMES)
    with pytest.raises(fedmerge.ConflictError, match="stopped at step 2"):
        for _ in member.iterate_rounds(round_count=1):
            create_trainer(tmp_path, member, Stopper(2))[0].fit(module, LOADER)
    assert federation.operator.get_status().accepted_members == ()


class FailureBeforeUpload(lightning.Callback):
    def on_fit_end(self, *_):
        raise Interruption


def create_normalized_model(class_count=3):
    return create_model(class_count).insert(2, nn.BatchNorm1d(8))


@pytest.mark.parametrize(
    ("create_averaging", "create_network"),
    [
        (functools.partial(callbacks.EMAWeightAveraging, decay=0.9), create_model),
        (functools.partial(callbacks.StochasticWeightAveraging, 0.01, 1), create_model),
        (functools.partial(callbacks.StochasticWeightAveraging, 0.01, 1), create_normalized_model),
    ],
)
def test_restart_after_the_last_epoch_uploads_the_average(
    create_federation, tmp_path, create_averaging, create_network
):
    federation = ImageFederation(create_federation, tmp_path, create_network)

    def run_script(index, *failures):
        last = callbacks.ModelCheckpoint(tmp_path / f"checkpoints-{index}", save_last=True)
        trainer, callback = create_trainer(
            tmp_path, federation.paths[index], last, create_averaging(), *failures, enable_progress_bar=True
        )
        trainer.fit(NetworkModule(create_network()), LOADER, ckpt_path="last")
        return read_uploaded_tensor(callback, "1.weight")

    with pytest.raises(Interruption):
        run_script(0, FailureBeforeUpload())
    assert torch.equal(run_script(0), run_script(1))


def test_reused_callbacks_forget_the_earlier_round(federation, tmp_path):
    class ConstantScoreModule(BestCheckpointModule):
        def on_train_epoch_end(self):
            self.log("score", 1.0)

    def create_callbacks(index):
        best = callbacks.ModelCheckpoint(tmp_path / f"checkpoints-{index}", monitor="score")
        return best, callbacks.EMAWeightAveraging(decay=0.5)

    def run_script(index, other_callbacks):
        trainer, callback = create_trainer(tmp_path, federation.paths[index], *other_callbacks)
        trainer.fit(module := ConstantScoreModule(create_model()), LOADER)
        return module.network[1].weight, callback

    first_weight, _ = run_script(0, reused := create_callbacks(0))
    federation.publish_round()
    second_weight, callback = run_script(0, reused)
    assert (callback.receipt.round, torch.equal(first_weight, second_weight)) == (2, False)
    assert torch.load(reused[0].best_model_path)["averaging_state"]["n_averaged"] == len(LOADER)


def test_average_of_checkpoints_is_uploaded_under_the_right_names(federation, tmp_path):
    class AveragedCheckpointModule(NetworkModule):
        def on_train_end(self):
            states = [torch.load(path)["state_dict"] for path in (tmp_path / "checkpoints").iterdir()]
            self.average = {name: sum(state[name] for state in states) / len(states) for name in states[0]}
            self.load_state_dict(self.average)

    checkpoints = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_top_k=-1)
    trainer, callback = create_trainer(tmp_path, federation.paths[0], checkpoints, class_names=ALL_NAMES)
    trainer.fit(module := AveragedCheckpointModule(create_model(4)), LOADER)
    assert torch.equal(
        read_uploaded_tensor(callback, "3.weight")[ALL_ROWS], module.average["network.3.weight"]
    )


def test_state_dictionary_that_the_script_saves_itself_follows_its_labels(federation, tmp_path):
    class SavingModule(NetworkModule):
        def on_train_end(self):
            torch.save(self.network.state_dict(), tmp_path / "weights.pt")

    trainer, _ = create_trainer(tmp_path, federation.paths[0], class_names=ALL_NAMES)
    trainer.fit(module := SavingModule(create_model(4)), LOADER)
    assert torch.equal(torch.load(tmp_path / "weights.pt")["3.weight"], module.network[3].weight)


class DistillationModule(Module):
    def __init__(self, teacher):
        super().__init__()
        student = self.network
        del self.network
        self.teacher, self.network = teacher, student

    def configure_optimizers(self):
        return torch.optim.SGD(self.parameters(), 0.05)


def test_teacher_is_never_uploaded_for_its_student(federation, tmp_path):
    trainer, callback = create_trainer(tmp_path, federation.paths[0])
    with pytest.raises(fedmerge.InvalidInputError, match="the script trains 'network'"):
        trainer.fit(DistillationModule(create_model(4)), LOADER)
    assert trainer.global_step == 0
    module = DistillationModule(create_model(4).eval())
    teacher_state = copy.deepcopy(module.teacher.state_dict())
    trainer, callback = create_trainer(tmp_path, federation.paths[0])
    trainer.fit(module, LOADER)
    assert torch.equal(read_uploaded_tensor(callback, "1.weight"), module.network[1].weight)
    torch.testing.assert_close(module.teacher.state_dict(), teacher_state, rtol=0, atol=0)


class WeightedLossModule(RootModule):
    def __init__(self, class_count=3, has_weights=True):
        super().__init__(class_count)
        self.criterion = nn.CrossEntropyLoss(torch.arange(1.0, class_count + 1) if has_weights else None)


@pytest.mark.parametrize("has_published_weights", [False, True])
def test_class_weights_of_the_loss_stay_with_the_script(create_federation, tmp_path, has_published_weights):
    create_module = functools.partial(WeightedLossModule, has_weights=has_published_weights)
    federation = ImageFederation(create_federation, tmp_path, create_module)
    trainer, callback = create_trainer(tmp_path, federation.paths[0], callbacks.EMAWeightAveraging(decay=0.1))
    trainer.fit(module := WeightedLossModule(), LOADER)
    if has_published_weights:
        assert read_uploaded_tensor(callback, "criterion.weight").tolist() == [1, 2, 3, 4]
    loaded = WeightedLossModule.load_from_checkpoint(trainer.checkpoint_callback.best_model_path)
    callback.member.load_version(0)
    for item in (module, loaded):
        assert item.criterion.weight.tolist() == pytest.approx([1, 2, 3])  # The EMA rounds buffers too.


def test_pruning_rewinds_to_the_version(federation, tmp_path):
    for options in ({"make_pruning_permanent": False}, {"resample_parameters": True}):
        pruning = callbacks.ModelPruning("l1_unstructured", **options)
        with pytest.raises(fedmerge.InvalidInputError, match=next(iter(options))):
            create_trainer(tmp_path, federation.paths[0], pruning)[0].fit(Module(), LOADER)
    pruning = callbacks.ModelPruning("l1_unstructured", amount=0.1, parameter_names=["weight"])
    trainer, callback = create_trainer(tmp_path, federation.paths[0], pruning, max_epochs=1)
    trainer.fit(module := Module(), LOADER)
    for name in ("1.weight", "3.weight"):
        weight = read_uploaded_tensor(callback, name)
        assert torch.equal(weight, create_model(4).state_dict()[name] * (weight != 0))
    loaded = Module.load_from_checkpoint(trainer.checkpoint_callback.best_model_path)
    torch.testing.assert_close(loaded.network(IMAGES), module.network(IMAGES))


def test_callback_of_the_script_may_have_the_name_of_a_built_in_one(federation, tmp_path):
    trainer, callback = create_trainer(
        tmp_path, federation.paths[0], type("EarlyStopping", (lightning.Callback,), {})()
    )
    trainer.fit(Module(), LOADER)
    assert callback.receipt.round == 1


def test_epoch_of_a_stream_that_exceeds_the_time_limit_is_uploaded_by_a_later_job(federation, tmp_path):
    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(LOADER)

    def run_script():
        last = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_last=True)
        trainer, callback = create_trainer(
            tmp_path, federation.paths[0], last, StepTimer({"hours": 2}), max_epochs=1
        )
        trainer.fit(Module(), torch.utils.data.DataLoader(Stream(), batch_size=None), ckpt_path="last")
        return callback.receipt

    assert any(run_script() for _ in range(3))


@pytest.mark.parametrize("hour_count", [2, 5, 7])
def test_jobs_train_each_batch_of_a_stream_once_per_epoch(federation, tmp_path, hour_count):
    batches, trained_indices = list(LOADER), []

    class Stream(torch.utils.data.IterableDataset):
        def __iter__(self):
            return iter(batches)

    class RecordingModule(Module):
        def training_step(self, batch):
            trained_indices.extend(i for i, item in enumerate(batches) if item[0].equal(batch[0]))
            return super().training_step(batch)

    expected_indices, receipts = [*range(len(batches))] * 2, []
    for _ in range(math.ceil(len(expected_indices) / hour_count)):
        last = callbacks.ModelCheckpoint(tmp_path / "checkpoints", save_last=True)
        timer = StepTimer({"hours": hour_count})
        trainer, callback = create_trainer(tmp_path, federation.paths[0], last, timer, max_epochs=2)
        loader = torch.utils.data.DataLoader(Stream(), batch_size=None)
        trainer.fit(RecordingModule(), loader, ckpt_path="last")
        receipts.append(callback.receipt)
    assert trained_indices == expected_indices
    assert receipts[-1] and not any(receipts[:-1])


def test_reused_timer_gives_each_round_its_whole_time(federation, tmp_path):
    timer, step_counts = StepTimer({"hours": 7}), []
    for _ in range(2):
        if step_counts:
            federation.publish_round()
        trainer, _ = create_trainer(tmp_path, federation.paths[0], timer, max_epochs=None)
        trainer.fit(module := Module(), LOADER)
        step_counts.append(module.step_count)
    assert step_counts == [7, 7]
