"""A plain loop, a ``Trainer`` and a Lightning member are killed in a round, and the operator acts meanwhile.

A kill is a ``KeyboardInterrupt``, after which only the files of the process are used again.
"""

import itertools
from functools import partial

import lightning
import pytest
import torch
import transformers
from lightning.pytorch.callbacks import ModelCheckpoint
from torch.nn import functional

import fedmerge
from fedmerge.integrations.transformers import MemberCallback
from fedmerge.member.lifecycle import TrainingLifecycle
from fedmerge.member.state import MemberState
from tests.integrations import test_lightning_evidence, test_transformers
from tests.integrations.scripts import IMAGES, LABELS, STEP_COUNT, ImageFederation, create_optimizer
from tests.integrations.test_lightning import LOADER
from tests.integrations.test_transformers_evidence import ALL_NAMES, PlainModel
from tests.support.federations import start_federation
from tests.support.restores import delete_commit_logs, revert_to_backup, run_cluster_command
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CHECKPOINT_INTERVAL, KILLED_STEP = len(LOADER), len(LOADER) + 2


def train_plain_loop(member, directory, on_step):
    model, path, first_step = member.model, directory / f"checkpoint-{member.training_id}.pt", 0
    member.attach_optimizer(optimizer := create_optimizer(model))
    if path.exists():
        first_step, model_state, optimizer_state = torch.load(path)
        model.load_state_dict(model_state)
        optimizer.load_state_dict(optimizer_state)
    for step, (images, labels) in [*zip(range(1, STEP_COUNT + 1), itertools.cycle(LOADER))][first_step:]:
        on_step()
        optimizer.zero_grad()
        member.compute_loss(model(images), labels).backward()
        optimizer.step()
        if step % CHECKPOINT_INTERVAL == 0:
            torch.save((step, model.state_dict(), optimizer.state_dict()), path)


def train_with_trainer(member, directory, on_step):
    class StepObserver(transformers.TrainerCallback):
        def on_step_begin(self, *_, **__):
            on_step()

    options = {"callbacks": [StepObserver], "label_names": ["labels"], "save_steps": CHECKPOINT_INTERVAL}
    trainer = test_transformers.create_trainer(directory, member.model, **options)
    trainer.add_callback(MemberCallback(trainer, member))
    trainer.train(resume_from_checkpoint=True)


def train_with_lightning(member, directory, on_step):
    class Module(lightning.LightningModule):
        def training_step(self, batch):
            on_step()
            return functional.cross_entropy(self.network(batch[0])["logits"], batch[1])

        def configure_optimizers(self):
            return create_optimizer(self.network)

    (module := Module()).network = member.model
    last = ModelCheckpoint(directory / "checkpoints", save_last=True)
    trainer, _ = test_lightning_evidence.create_trainer(directory, member, last, enable_model_summary=False)
    trainer.fit(module, LOADER, ckpt_path="last")


SCRIPTS = [train_plain_loop, train_with_trainer, train_with_lightning]
KILLED_METHODS = {
    "before_save": (MemberState, "save_update"),
    "before_upload": (TrainingLifecycle, "fetch_newer_base"),
    "before_receipt": (MemberState, "record_receipt"),
    "after_receipt": (fedmerge.torch.Member, "_release_idle_directory"),
}
KILL_POINTS = ["in_training", *KILLED_METHODS]
ACCEPTED_POINTS = ["before_receipt", "after_receipt"]


def change_settings(operator):
    operator.change_retention(keep_inputs=1, keep_versions=5)
    operator.add_classes(["tea"])
    operator.change_training_config({"epoch_count": 3})


ACTIONS = {
    "rollback": lambda operator: operator.roll_back(0, round_number=2),
    "cancellation": lambda operator: operator.cancel_round(round_number=1),
    "settings": change_settings,
    "rejection": lambda operator: operator.reject_input("member-00", round_number=1),
}
# Each kill point meets each action, and each script meets each kill point and each action.
CASES = [
    (SCRIPTS[(point_index + action_index) % len(SCRIPTS)], point, action)
    for point_index, point in enumerate(KILL_POINTS)
    for action_index, action in enumerate(ACTIONS)
    if action != "rejection" or point in ACCEPTED_POINTS
] + [(train_with_lightning, "before_receipt", "rejection")]


class Job:
    """The unattended program of member-00. ``step_counts`` has the steps of each training, by its id."""

    def __init__(self, federation, directory, train_model):
        self._federation, self._directory, self._train_model = federation, directory, train_model
        self.step_counts = {}

    def run_round(self, killed_step=None, on_trained=lambda: None):
        def count_step():
            step_count = self.step_counts.get(member.training_id, 0)
            if step_count == killed_step:
                raise KeyboardInterrupt
            self.step_counts[member.training_id] = step_count + 1

        member = fedmerge.torch.Member(
            self._federation.paths[0], PlainModel(4), LOADER, class_names=ALL_NAMES
        )
        for _ in member.iterate_rounds(DEFAULT_TIMEOUT_SECONDS, round_count=1):
            self._train_model(member, self._directory, count_step)
            on_trained()
        return member

    def run_until_kill(self, point, monkeypatch):
        def kill_process(*_, **__):
            raise KeyboardInterrupt

        # Lightning turns a KeyboardInterrupt into a SystemExit.
        with monkeypatch.context() as patch, pytest.raises((KeyboardInterrupt, SystemExit)):
            if point == "in_training":
                self.run_round(KILLED_STEP)
            else:
                self.run_round(on_trained=partial(patch.setattr, *KILLED_METHODS[point], kill_process))


def upload_other_members(federation):
    for index in (1, 2, 3):
        member = federation.train_plain_loop(index, label_smoothing=index / 100)
        receipt = member.finish_round()
    return lambda: member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)


def find_own_digests(version):
    return [item.digest for item in version.manifest.inputs if item.member == "member-00"]


def assert_export_predicts_labels(member, version, directory):
    member.load_version(version)
    export = member.export_model(directory, version)
    fedmerge.torch.load_model(model := PlainModel(), directory / "model.safetensors")
    logits = model(IMAGES)["logits"]
    assert torch.equal(logits, member.model(IMAGES)["logits"])
    predicted_names = [export.class_names[row] for row in logits.argmax(dim=1)]
    assert sum(name == ALL_NAMES[label] for name, label in zip(predicted_names, LABELS, strict=True)) > 48


def assert_training_counts_once(federation, job, point, is_discarded, directory):
    """Restart the killed ``job``, and publish each round that it uploads to."""
    state = MemberState(fedmerge.Client(federation.paths[0]))
    is_saved = point not in ("in_training", "before_save")
    saved_update, (killed_step_count,) = state.read_update(), job.step_counts.values()
    assert (saved_update is not None) == is_saved
    wait_for_version = upload_other_members(federation)
    member = job.run_round()
    version, last_update = wait_for_version(), state.read_update()
    if is_discarded or is_saved:
        assert [*job.step_counts.values()] == [killed_step_count, STEP_COUNT]
    else:  # Only the steps after the last checkpoint are repeated.
        assert [*job.step_counts.values()] == [STEP_COUNT + killed_step_count % CHECKPOINT_INTERVAL]
    if is_saved and not is_discarded:
        assert len(first_digests := find_own_digests(version)) == 1
        if saved_update.base_version == version.manifest.base_version:  # A restore renumbers the base.
            assert first_digests == [member.client.get_uploaded_digest(saved_update.digest)]
        assert last_update.base_version == version.number
        version = upload_other_members(federation)()
    assert find_own_digests(version) == [member.client.get_uploaded_digest(last_update.digest)]
    assert federation.operator.get_status().accepted_members == ()
    assert_export_predicts_labels(member, version, directory / "export")


@pytest.mark.parametrize(("train_model", "point", "action"), CASES)
def test_training_is_merged_once_unless_the_operator_discards_it(
    create_federation, tmp_path, monkeypatch, train_model, point, action
):
    federation = ImageFederation(create_federation, tmp_path, PlainModel)
    if action == "rollback":
        federation.publish_round(is_first_member_absent=True)
    (job := Job(federation, tmp_path, train_model)).run_until_kill(point, monkeypatch)
    ACTIONS[action](federation.operator)
    is_discarded = action == "rollback" or (
        action in ("cancellation", "rejection") and point in ACCEPTED_POINTS
    )
    assert_training_counts_once(federation, job, point, is_discarded, tmp_path)


def test_training_is_merged_once_after_a_restore(start_cluster, tmp_path, monkeypatch):
    cluster, cases = start_cluster(node_count=2), []
    for index, point in enumerate(KILL_POINTS):
        (directory := tmp_path / point).mkdir()
        create_federation = partial(start_federation, cluster, directory)
        federation = ImageFederation(create_federation, directory, PlainModel)
        cases.append((federation, Job(federation, directory, SCRIPTS[index % len(SCRIPTS)]), point))
    run_cluster_command(cluster, "backup", "--output", tmp_path / "backup")
    for _, job, point in cases:
        job.run_until_kill(point, monkeypatch)
    delete_commit_logs(cluster)
    revert_to_backup(cluster, tmp_path / "backup")
    for federation, job, point in cases:
        assert_training_counts_once(federation, job, point, False, tmp_path / point)
