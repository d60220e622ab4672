"""Trains the members of a ``FederationPlan`` in this process, and merges their updates as a cluster does."""

import copy

import numpy as np
import torch
from torch import nn

from fedmerge import Update
from fedmerge.member.recipe import LARGE_DISCOUNT
from fedmerge.merge.permutation import permute_tensor
from fedmerge.merge.shares import MIN_CONTRIBUTOR_COUNT
from fedmerge.rounds.in_memory import MergedRound, merge_round
from fedmerge.torch import create_update, derive_spec, load_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays
from tests.merge.alignment_support import create_permutations
from tests.properties.plan import BATCH_SIZE
from tests.properties.task import INPUT_WIDTH, Network, create_initial_model, draw_samples


class HonestMember:
    def __init__(self, federation, index):
        self.federation, self.index, self.plan = federation, index, federation.plan.members[index]
        self.inputs, self.labels = draw_samples(
            federation.plan, federation.class_means, self.plan.classes, self.plan.sample_count, is_member=True
        )
        self.loader = list(zip(self.inputs.split(256), self.labels.split(256), strict=True))
        self.class_counts = self.labels.bincount(minlength=federation.plan.class_count).numpy()
        self.model = Network(federation.plan)
        for name, parameter in self.model.named_parameters():
            if self.plan.frozen_prefix and name.startswith(self.plan.frozen_prefix):
                parameter.requires_grad_(False)
        self.trainer = RoundTrainer(self.model, self.loader, lambda: self.class_counts)
        self.update_options = {"importance": federation.plan.importance, "noise_seed": index}

    def train_round(self, base_version):
        """Return the update. ``self.model`` keeps the trained weights."""
        federation, base_model = self.federation, self.federation.models.get(base_version)
        if not self.plan.uses_trainer:
            if base_model is not None:
                load_model(self.model, base_model)
            self._run_optimizer(nn.functional.cross_entropy)
            return self._create_update(self.model, base_version)
        if digest := self.trainer.state.pending_digest:
            merged = federation.rounds[federation.version].merged_updates.get(self.index)
            has_step = merged and merged.update.digest == digest and merged.weight_factor > LARGE_DISCOUNT
            self.trainer.state = self.trainer.state.add_mean_step(merged.mean_step if has_step else None)
        result, previous_model = (
            federation.rounds[base_version].result,
            federation.models.get(base_version - 1),
        )
        mean_step = result and result.mean_step
        start = StartingPoint(federation.spec, base_version, base_model, mean_step, previous_model)
        self.trainer.start_round(start, federation.plan.importance)
        self._run_optimizer(self.trainer.compute_loss)
        return self.trainer.finish_round(**self.update_options)

    def permute_update(self, update):
        """Return the last round's ``update`` for the same function with its hidden units in another order."""
        spec, arrays, model = self.federation.spec, copy_model_arrays(self.model), copy.deepcopy(self.model)
        permutations = create_permutations(spec, np.random.default_rng(self.federation.plan.seed))
        load_model(model, {t.name: permute_tensor(arrays[t.name], t, permutations) for t in spec.tensors})
        permuted = self._create_update(model, update.base_version)
        arrays = {key: array for key, array in update.arrays.items() if key.startswith("training/")}
        return Update(arrays | permuted.arrays, update.sample_count, update.base_version, update.base_digest)

    def _create_update(self, model, base_version):
        return create_update(
            model,
            self.loader,
            base_version=base_version,
            base_model=self.federation.models.get(base_version),
            class_counts=self.class_counts if self.plan.uses_trainer else None,
            spec=self.federation.spec,
            **self.update_options,
        )

    def _run_optimizer(self, compute_loss):
        plan, parameters = self.plan, list(self.model.train().parameters())
        options = {"weight_decay": plan.weight_decay} | ({"momentum": 0.9} if plan.optimizer == "SGD" else {})
        optimizer = getattr(torch.optim, plan.optimizer)(parameters, plan.learning_rate, **options)
        if plan.uses_trainer:
            self.trainer.attach_optimizer(optimizer)
        for rows in torch.randint(plan.sample_count, (plan.step_count, BATCH_SIZE)):
            optimizer.zero_grad()
            compute_loss(self.model(self.inputs[rows]), self.labels[rows]).backward()
            if not plan.uses_trainer and self.federation.plan.input_scale > 1:  # SGD would diverge.
                nn.utils.clip_grad_norm_(parameters, 1.0)
            optimizer.step()


class Federation:
    """``models`` and ``rounds`` are keyed by version. The test samples cover the stocked classes."""

    def __init__(self, plan):
        torch.manual_seed(plan.seed)
        self.plan, self.class_means = plan, 0.8 * torch.randn(plan.class_count, INPUT_WIDTH)
        classes = sorted({label for member in plan.members for label in member.classes})
        self.test_inputs, self.test_labels = draw_samples(plan, self.class_means, classes, 2000)
        self._model = create_initial_model(plan, self.class_means).eval()
        self.spec = derive_spec(self._model, self.test_inputs[:4])
        self.models = {} if plan.initialization == "independent" else {0: copy_model_arrays(self._model)}
        self.version, self.rounds = 0, {0: MergedRound()}
        self.members = [HonestMember(self, index) for index in range(len(plan.members))]

    def train_members(self):
        """Return the next round's updates by member index."""
        ages = self.plan.base_ages[self.version]
        return {index: self.members[index].train_round(self.version - age) for index, age in ages.items()}

    def merge_updates(self, updates):
        merged_updates = self.rounds[self.version].merged_updates
        return merge_round(self.spec, updates, self.version, self.models, merged_updates, thread_count=1)

    def publish_round(self, merged_round):
        self.version += 1
        self.rounds[self.version], self.models[self.version] = merged_round, merged_round.result.tensors

    def compute_mean_accuracy(self, updates, exempts_rare_changes=False):
        """Return the accuracy of the plain mean, with or without its rare changes, whichever is higher."""
        options = (True,) if exempts_rare_changes else (True, False)
        return max(self.compute_accuracy(self.compute_plain_mean(updates, option)) for option in options)

    def compute_plain_mean(self, updates, withholds_rare_changes=False):
        """Return the element-wise mean of the members' models.

        A member can compute another's change from a mean of two changes. With ``withholds_rare_changes``, a
        backbone parameter that only one or two members changed keeps the base's value, as in a merge.
        """
        models = [copy_model_arrays(self.members[index].model) for index in updates]
        mean = {
            name: np.asarray(np.mean([model[name] for model in models], axis=0)).astype(array.dtype)
            for name, array in models[0].items()
        }
        bases = [self.models.get(update.base_version) for update in updates.values()]
        for name, _ in (
            self._model.backbone.named_parameters("backbone")
            if self.models and withholds_rare_changes
            else ()
        ):
            pairs = zip(models, bases, strict=True)
            change_count = sum(
                not base or not np.array_equal(model[name], base[name]) for model, base in pairs
            )
            if 0 < change_count < MIN_CONTRIBUTOR_COUNT:
                mean[name] = self.models[self.version][name]
        return mean

    @torch.no_grad()
    def predict_labels(self, arrays):
        load_model(self._model, arrays)
        return self._model(self.test_inputs).argmax(1)

    def compute_accuracy(self, arrays):
        return (self.predict_labels(arrays) == self.test_labels).float().mean().item()
