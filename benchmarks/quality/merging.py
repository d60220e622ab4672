"""The fedmerge rows: the product's recipe, ``create_update``, a node's screening and ``merge_updates``."""

from dataclasses import dataclass, field
from types import SimpleNamespace

import torch

import fedmerge
import fedmerge.torch
from benchmarks.quality.baselines import Version
from fedmerge.formats.values import validate_values
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.merge.api import MergeResult, OldBase
from fedmerge.rounds import screening
from fedmerge.torch.recipe import Recipe
from fedmerge.torch.trainer import LARGE_DISCOUNT, RoundTrainer, StartingPoint

LOADER_BATCH_SIZE = 128


def convert_to_arrays(state):
    return {name: tensor.cpu().contiguous().numpy() for name, tensor in state.items()}


def remove_groups(spec):
    """Return ``spec`` without permutation groups, so that the merge cannot align."""
    document = spec.model_dump() | {"groups": ()}
    document["tensors"] = tuple(tensor | {"axes": ()} for tensor in document["tensors"])
    return fedmerge.ModelSpec.model_validate(document)


class CrossEntropyMember:
    """Loads the version, trains with plain cross-entropy, and calls ``create_update``."""

    def __init__(self, run, samples):
        batches = (tensor.split(LOADER_BATCH_SIZE) for tensor in (samples.inputs, samples.labels))
        self.loader = list(zip(*batches, strict=True))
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
        self.trainer = RoundTrainer(model, self.loader, samples.labels.bincount().cpu().numpy, recipe=recipe)
        self.attach_optimizer, self.compute_loss = self.trainer.attach_optimizer, self.trainer.compute_loss

    def start_round(self, model, versions, base_number):
        base_model, previous_model = (
            convert_to_arrays(versions[number].state) if number in versions else None
            for number in (base_number, base_number - 1)
        )
        state = (base_number in versions and versions[base_number].server_state) or ServerState()
        if digest := self.trainer.state.pending_digest:
            self.trainer.state = self.trainer.state.add_mean_step(state.mean_steps.get(digest))
        mean_step = state.result and state.result.mean_step
        self.trainer.start_round(StartingPoint(self.spec, base_number, base_model, mean_step, previous_model))

    def create_update(self, model):
        return self.trainer.finish_round(**self.update_options)


@dataclass(frozen=True)
class ServerState:
    """``latest_updates`` has each member's last merged update, and ``base_models`` their bases by number.

    ``mean_steps`` has, by digest, the mean step of the version that merged each without a large discount.
    """

    result: MergeResult | None = None
    latest_updates: dict = field(default_factory=dict)
    base_models: dict = field(default_factory=dict)
    mean_steps: dict = field(default_factory=dict)


class MergeStrategy:
    """Merges as a cluster does. A version's ``server_state`` is a ``ServerState``."""

    def __init__(self, run, data, model):
        self.run, self.data, self.model = run, data, model
        self.algorithm = get_algorithm(run.algorithm_version or NEWEST_ALGORITHM_VERSION)
        spec = fedmerge.torch.derive_spec(model, data.test.inputs[:2])
        self.spec = spec if run.is_aligned else remove_groups(spec)

    def create_member(self, index):
        if self.run.is_logit_adjusted:
            return ProductMember(self.run, self.data.members[index], self.spec, self.model)
        return CrossEntropyMember(self.run, self.data.members[index])

    def aggregate_updates(self, updates, versions):
        number = max(versions, default=0)
        previous = (versions and versions[number].server_state) or ServerState()
        base_models = previous.base_models | {n: convert_to_arrays(v.state) for n, v in versions.items()}
        if not self.algorithm.accepts_old_bases:
            updates = {index: update for index, update in updates.items() if update.base_version == number}
        rejected_members = self.screen_updates(updates)
        carried_updates = previous.latest_updates if self.algorithm.accepts_carried_inputs else {}
        while True:  # An input that the merge rejects is revoked, and the round is merged again.
            accepted = {index: update for index, update in updates.items() if index not in rejected_members}
            carried = [update for index, update in carried_updates.items() if index not in accepted]
            result = self.merge_updates(list(accepted.values()), carried, base_models, number)
            reports = {index: result.input_reports[update.digest] for index, update in accepted.items()}
            if not any(report.rejection_code for report in reports.values()):
                break
            rejected_members += [index for index, report in reports.items() if report.rejection_code]
        device = self.data.test.labels.device
        state = {name: torch.tensor(array, device=device) for name, array in result.tensors.items()}
        update_size = max(
            sum(array.nbytes for array in update.arrays.values()) for update in updates.values()
        )
        details = {
            "rejected_members": rejected_members,
            "weight_factors": {index: report.weight_factor for index, report in reports.items()},
            "update_size_ratio": update_size / sum(tensor.nbytes for tensor in state.values()),
        }
        latest_updates = carried_updates | accepted
        used_bases = {u.base_version: base_models.get(u.base_version) for u in latest_updates.values()}
        mean_steps = {u.digest: previous.mean_steps.get(u.digest) for u in latest_updates.values()}
        for index, update in accepted.items():
            if reports[index].weight_factor > LARGE_DISCOUNT:
                mean_steps[update.digest] = result.mean_step
        return Version(state, ServerState(result, latest_updates, used_bases, mean_steps), details)

    def merge_updates(self, updates, carried_updates, base_models, number):
        old_numbers = {update.base_version for update in (*updates, *carried_updates)} - {number}
        return fedmerge.merge_updates(
            self.spec,
            updates,
            base_model=base_models.get(number),
            thread_count=torch.get_num_threads(),
            algorithm_version=self.algorithm.version,
            carried_updates=carried_updates,
            old_bases={old: OldBase(number - old, base_models.get(old)) for old in old_numbers},
        )

    def screen_updates(self, updates):
        """Return the indices of the members whose updates a node rejects before the seal."""
        uploads = []
        tensor = screening.find_signature_tensor(self.spec)
        for index, update in updates.items():
            sums = {key: validate_values(self.spec, key, array) for key, array in update.arrays.items()}
            signature = screening.compute_signature(update.tensors[tensor.name]) if tensor else ()
            statistics = screening.compute_statistics(self.spec, sums, signature)
            uploads.append(
                SimpleNamespace(upload_id=index, base_version=update.base_version, statistics=statistics)
            )
        return sorted(screening.find_outliers(uploads))
