"""The operator's side of a scenario: the federation, its members, and one method for each planned action."""

import itertools
from functools import partial

import safetensors.torch
import torch

import fedmerge.torch
from fedmerge.client import OperatorClient
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import compute_file_digest
from tests.history.record import OPERATOR
from tests.scenario import task
from tests.scenario.losses import LOSS_FUNCTIONS
from tests.scenario.member_process import MemberProcess
from tests.scenario.plan import COMMON_CLASS_COUNT, INITIAL_CLASS_COUNT
from tests.scenario.recording import record_requests
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

_ADDED_CLASS_COUNT = 2


class Federation:
    """An action takes a random generator and the round's status, and does nothing if it has no target."""

    def __init__(self, plan, environment, history, directory):
        self.plan, self.environment, self.history, self.directory = plan, environment, history, directory
        self.initial_model_path, self.update_directory = directory / "initial", directory / "updates"
        self.reference_directory = directory / "reference-inputs"
        self.operator = OperatorClient(
            environment.operator_config_path,
            state_directory=directory / "operator",
            retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS,
        )
        record_requests(self.operator, history, OPERATOR)
        self.members, self.removed_members, self.rotated_credentials = {}, [], []
        self.class_count = INITIAL_CLASS_COUNT
        self._retired_classes = []
        self._member_indices = itertools.count()

    def create(self):
        plan = self.plan
        self.update_directory.mkdir(parents=True)
        self.reference_directory.mkdir()
        if plan.has_archive:
            self.environment.configure_archive()
        torch.manual_seed(plan.seed)
        model = task.Recognizer(plan, self.class_count)
        fedmerge.torch.save_model(model, self.initial_model_path)
        batch = (torch.randn(8, task.INPUT_WIDTH), torch.arange(8) // 2)
        if loss_function := LOSS_FUNCTIONS.get(plan.task_kind):
            spec = fedmerge.torch.derive_spec(model, batch, loss_function=loss_function)
        else:
            class_names = task.CLASS_NAMES[: self.class_count] if plan.has_catalog else None
            spec = fedmerge.torch.derive_spec(model, batch[0], class_names=class_names)
        has_reference_file = plan.has_reference_file and not plan.has_loss_function
        config_paths = self.operator.create_federation(
            plan.name,
            spec,
            [f"chain-{index:02}" for index in range(plan.member_count)],
            plan.quorum,
            self.environment.deadline_seconds,
            self.directory,
            self.initial_model_path,
            plan.importance,
            self.environment.max_rounds_per_week,
            reference_inputs=self._write_reference_inputs(plan.seed) if has_reference_file else None,
        )
        self.operator.change_retention(keep_inputs=plan.keep_inputs, keep_versions=plan.keep_versions)
        for path in config_paths.values():
            self._register_member(path)

    def close(self):
        for member in self.members.values():
            member.stop()
        self.operator.close()

    def add_member(self, generator, status):
        """Half of the new members take the name of a removed one, if there is one."""
        free_names = sorted({member.name for member in self.removed_members} - self.members.keys())
        name = f"chain-{len(self.members) + len(self.removed_members):02}"
        if free_names and generator.random() < 0.5:
            name = generator.choice(free_names)
        if path := self._call_operator(
            "add_member", status, member=name, output_directory=str(self.directory)
        ):
            self._register_member(path)

    def remove_member(self, generator, status):
        # A member that joins in the next round cannot complete this round's quorum.
        names = sorted(self.members.keys() & {*status.accepted_members, *status.missing_members})
        if len(names) > self.plan.quorum + 1:
            member = self.members.pop(generator.choice(names))
            member.stop()
            self.removed_members.append(member)
            self._call_operator("remove_member", status, member=member.name)

    def erase_member(self, generator, status):
        if not self.removed_members or generator.random() < 0.5:
            self.remove_member(generator, status)
        if self.removed_members:
            name = self.removed_members[-1].name
            self._call_operator("erase_member", status, member=name, confirm=name, wait_seconds=0)
            indices = [member.profile.index for member in self.removed_members if member.name == name]
            self.history.record_fact(OPERATOR, "list_erased_members", indices)

    def rotate_token(self, generator, status):
        if names := sorted(name for name, item in self.members.items() if item.upload_round_index is None):
            member = self.members[generator.choice(names)]
            member.stop()
            self.rotated_credentials.append(Credentials.load(member.config_path))
            output_directory = str(member.config_path.parent)
            self._call_operator("rotate_token", status, member=member.name, output_directory=output_directory)

    def add_classes(self, generator, status):
        names = task.CLASS_NAMES[self.class_count : self.class_count + _ADDED_CLASS_COUNT]
        self._call_operator("add_classes", status, class_names=names)
        self.class_count += len(names)

    def retire_class(self, generator, status):
        """Members keep their samples of the class."""
        names = set(task.CLASS_NAMES[COMMON_CLASS_COUNT : self.class_count]).difference(self._retired_classes)
        self._retired_classes.append(generator.choice(sorted(names)))
        self._call_operator("retire_classes", status, class_names=self._retired_classes[-1:])

    def reactivate_class(self, generator, status):
        if self._retired_classes:
            self._call_operator("add_classes", status, class_names=[self._retired_classes.pop(0)])

    def change_reference_inputs(self, generator, status):
        path = self._write_reference_inputs(generator.getrandbits(32))
        self._call_operator("change_federation", status, reference_inputs=str(path))

    def reject_input(self, generator, status):
        if status.accepted_members:
            name = generator.choice(status.accepted_members)
            self._call_operator("reject_input", status, member=name, round_number=status.round)

    def cancel_round(self, generator, status):
        self._call_operator("cancel_round", status, round_number=status.round)

    def roll_back(self, generator, status):
        if numbers := self._list_approved_versions()[-3:]:
            self._call_operator(
                "roll_back", status, version=generator.choice(numbers), round_number=status.round
            )

    def withdraw_version(self, generator, status):
        """Production keeps an earlier approved version."""
        if numbers := self._list_approved_versions()[1:]:
            self._call_operator("withdraw_version", status, version=numbers[-1])

    def prune_inputs(self, generator, status):
        versions = self.operator.list_versions()[-generator.choice((1, 2, 5)) :]
        self._call_operator("prune_inputs", status, through_version=versions[0].version)

    def replay_version(self, generator, status):
        if versions := self.operator.list_versions()[1:]:
            self.record_replay(generator.choice(versions).version)

    def record_replay(self, number):
        replay = partial(self.operator.replay_on_cluster, number)
        self.history.record_call(OPERATOR, "replay_on_cluster", replay, version=number)

    def _list_approved_versions(self):
        """Return the numbers of the approved merges, except that of the model that members train from."""
        versions = self.operator.list_versions()
        return [
            item.version
            for item in versions
            if item.status == "approved"
            and item.input_count
            and not item.is_removed
            and item.model_digest != versions[-1].model_digest
        ]

    def _write_reference_inputs(self, seed):
        """Return the path of a new file, which is named after its digest."""
        path = self.reference_directory / "new"
        safetensors.torch.save_file({"inputs": task.draw_reference_inputs(seed).half()}, path)
        digest = compute_file_digest(path)
        self.history.record_fact(OPERATOR, "write_reference_inputs", digest)
        return path.rename(path.with_name(digest))

    def _call_operator(self, method_name, status, **arguments):
        """Record the call as ``operator.METHOD``, with the rounds that were current before and after it."""
        rounds, call = [status.round], partial(getattr(self.operator, method_name), **arguments)
        result = self.history.record_call(
            OPERATOR, f"operator.{method_name}", call, rounds=rounds, **arguments
        )
        rounds.append(self.operator.get_status().round)
        return result

    def _register_member(self, config_path):
        index = next(self._member_indices)
        directory = self.directory / "members" / f"{index:02}"
        directory.mkdir(parents=True)
        config_path = config_path.rename(directory / config_path.name)
        member = MemberProcess(self.plan, self.history, index, config_path, self.update_directory)
        self.members[member.name] = member
