"""The fedmerge rows: the product's recipe, ``create_update``, and ``merge_round``."""

import torch
from torch.utils.data import DataLoader

import fedmerge
import fedmerge.torch
from benchmarks.quality.baselines import Version
from benchmarks.quality.training import count_drawn_labels
from fedmerge.member.recipe import LARGE_DISCOUNT
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.rounds.in_memory import MergedRound, merge_round
from fedmerge.torch.member.trainer import NewerVersion, RoundTrainer, StartingPoint
from fedmerge.torch.recipe import Recipe

LOADER_BATCH_SIZE = 128


def convert_to_arrays(state):
    return {name: tensor.cpu().contiguous().numpy() for name, tensor in state.items()}


class CrossEntropyMember:
    """Loads the version, trains with plain cross-entropy, and calls ``create_update``."""

    def __init__(self, run, samples):
        self.loader = DataLoader(samples, LOADER_BATCH_SIZE, collate_fn=tuple)
        self.update_options = {"importance": run.importance} if run.importance else {}

    def start_round(self, model, versions, base_number):
        self.base_number, self.base_model = base_number, None
        if base_number in versions:
            model.load_state_dict(versions[base_number].state)
            self.base_model = convert_to_arrays(versions[base_number].state)

    def attach_optimizer(self, optimizer):
        pass

    def compute_loss(self, logits, labels):
        return torch.nn.functional.cross_entropy(logits.float(), labels)

    def create_update(self, model):
        return fedmerge.torch.create_update(
            model,
            self.loader,
            base_version=self.base_number,
            base_model=self.base_model,
            **self.update_options,
        )


class ProductMember(CrossEntropyMember):
    """Runs the ``RoundTrainer`` of ``fedmerge.torch.Member``, on versions in memory."""

    def __init__(self, run, samples, spec, model):
        super().__init__(run, samples)
        overrides = (item.split(":") for item in run.recipe.split(",") if item)
        recipe = Recipe(**{name: float(value) for name, value in overrides})
        self.spec = spec
        self.trainer = RoundTrainer(
            model, self.loader, count_drawn_labels(run, samples).cpu().numpy, recipe=recipe
        )
        self.attach_optimizer, self.compute_loss = self.trainer.attach_optimizer, self.trainer.compute_loss

    def start_round(self, model, versions, base_number):
        self.versions, self.base_number = versions, base_number
        base_model, previous_model = (
            convert_to_arrays(versions[number].state) if number in versions else None
            for number in (base_number, base_number - 1)
        )
        state = (base_number in versions and versions[base_number].server_state) or MergedRound()
        if digest := self.trainer.state.pending_digest:
            mean_steps = {
                item.update.digest: item.mean_step
                for item in state.merged_updates.values()
                if item.weight_factor > LARGE_DISCOUNT
            }
            self.trainer.state = self.trainer.state.add_mean_step(mean_steps.get(digest))
        mean_step = state.result and state.result.mean_step
        self.trainer.start_round(StartingPoint(self.spec, base_number, base_model, mean_step, previous_model))

    def create_update(self, model):
        number, newer = max(self.versions, default=0), None
        if number > self.base_number:
            newer = NewerVersion(
                number, convert_to_arrays(self.versions[number].state), number - self.base_number
            )
        return self.trainer.finish_round(newer, **self.update_options)


class MergeStrategy:
    """Merges as a cluster does. A version's ``server_state`` is a ``MergedRound``."""

    def __init__(self, run, data, model):
        self.run, self.data, self.model = run, data, model
        self.spec = fedmerge.torch.derive_spec(model, data.test.inputs[:2])

    def create_member(self, index):
        if self.run.is_logit_adjusted:
            return ProductMember(self.run, self.data.members[index], self.spec, self.model)
        return CrossEntropyMember(self.run, self.data.members[index])

    def aggregate_updates(self, updates, versions):
        number = max(versions, default=0)
        previous = (versions and versions[number].server_state) or MergedRound()
        outcome = merge_round(
            self.spec,
            updates,
            number,
            {key: convert_to_arrays(version.state) for key, version in versions.items()},
            previous.merged_updates,
            algorithm_version=self.run.algorithm_version or NEWEST_ALGORITHM_VERSION,
            thread_count=torch.get_num_threads(),
        )
        if outcome.result is None:
            raise RuntimeError(f"The merge rejected every update of round {number + 1}: {outcome.reports}")
        state, refitted_state = self.convert_to_state(outcome.result.tensors), None
        if classifier := outcome.result.refitted_classifier:
            refitted_state = self.convert_to_state(
                classifier.apply_to(convert_to_arrays(versions[number].state))
            )
        update_size = max(
            sum(array.nbytes for array in update.arrays.values()) for update in updates.values()
        )
        reports = outcome.reports.items()
        details = {
            "rejected_members": sorted(index for index, report in reports if report.rejection_code),
            "weight_factors": {
                index: report.weight_factor for index, report in reports if not report.rejection_code
            },
            "update_size_ratio": update_size / sum(tensor.nbytes for tensor in state.values()),
        }
        return Version(state, outcome, details, refitted_state)

    def convert_to_state(self, arrays):
        return {
            name: torch.tensor(array, device=self.data.test.labels.device) for name, array in arrays.items()
        }
