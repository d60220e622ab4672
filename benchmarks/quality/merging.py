"""The fedmerge rows: ``Member`` and the merge, on the federation that ``simulate_federation`` runs too."""

import shutil
import tempfile
from functools import partial
from pathlib import Path
from unittest.mock import patch
from weakref import finalize

import torch
from torch.utils.data import DataLoader

import fedmerge.torch
from benchmarks.quality.baselines import Version
from benchmarks.quality.training import count_drawn_labels
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION, get_algorithm
from fedmerge.torch.recipe import Recipe
from fedmerge.torch.simulation.client import SimulatedClient
from fedmerge.torch.simulation.federation import SimulatedFederation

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


class ProductMember:
    """A ``fedmerge.torch.Member``. Its state directory starts as a copy of that of ``previous``, if any."""

    def __init__(self, strategy, index, samples, previous=None):
        self.strategy, self.index, self.directory = strategy, index, Path(tempfile.mkdtemp(prefix="member-"))
        finalize(self, shutil.rmtree, self.directory)
        if previous is not None:
            shutil.copytree(previous.directory, self.directory, dirs_exist_ok=True)
        self.loader, run = DataLoader(samples, LOADER_BATCH_SIZE, collate_fn=tuple), strategy.run
        overrides = (item.split(":") for item in run.recipe.split(",") if item)
        create_recipe = partial(Recipe, **{name: float(value) for name, value in overrides})
        with patch("fedmerge.torch.member.trainer.Recipe", create_recipe):
            self.member = fedmerge.torch.Member(
                SimulatedClient(strategy.federation, index, self.directory),
                strategy.model,
                self.loader,
                class_counts=count_drawn_labels(run, samples),
            )
        self.attach_optimizer, self.compute_loss = self.member.attach_optimizer, self.member.compute_loss

    def start_round(self, model, versions, base_number):
        """A late member starts as if ``base_number`` were the latest version."""
        self.strategy.publish_versions(versions)
        self.member.client.max_version = base_number
        self.member.start_round(restart=True)
        self.member.client.max_version = None

    def create_update(self, model):
        self.member.finish_round(
            noise_seed=1000 * self.strategy.run.seed + self.index,
            quantize_changes=self.strategy.quantizes_changes,
        )
        return self.strategy.federation.uploads.pop(self.index)


class MergeStrategy:
    """Merges as a cluster does. A version's ``server_state`` is a ``SimulatedVersion``."""

    def __init__(self, run, data, model):
        self.run, self.data, self.model = run, data, model
        self.federation = SimulatedFederation(
            fedmerge.torch.derive_spec(model, data.test.inputs[:2]),
            run.importance or SimulatedFederation.importance,
            run.algorithm_version or NEWEST_ALGORITHM_VERSION,
            thread_count=torch.get_num_threads(),
        )
        self.quantizes_changes = get_algorithm(self.federation.algorithm_version).accepts_quantized_updates

    def create_member(self, index):
        if self.run.is_logit_adjusted:
            return ProductMember(self, index, self.data.members[index])
        return CrossEntropyMember(self.run, self.data.members[index])

    def publish_versions(self, versions):
        """Give the federation the versions that the run has chosen since the last call."""
        for number in sorted(versions.keys() - self.federation.versions.keys()):
            version = versions[number]
            self.federation.publish_version(
                version.server_state or self.federation.create_version(convert_to_arrays(version.state))
            )

    def aggregate_updates(self, updates, versions):
        self.publish_versions(versions)
        merged = self.federation.merge_updates(updates)
        state, refitted_state = self.convert_to_state(merged.model), None
        if classifier := merged.outcome.result.refitted_classifier:
            base_model = convert_to_arrays(versions[max(versions)].state)
            refitted_state = self.convert_to_state(classifier.apply_to(base_model))
        update_size = max(
            sum(array.nbytes for array in update.arrays.values()) for update in updates.values()
        )
        reports = merged.outcome.reports.items()
        details = {
            "rejected_members": sorted(index for index, report in reports if report.rejection_code),
            "weight_factors": {
                index: report.weight_factor for index, report in reports if not report.rejection_code
            },
            "update_size_ratio": update_size / sum(tensor.nbytes for tensor in state.values()),
        }
        return Version(state, merged, details, refitted_state)

    def convert_to_state(self, arrays):
        return {
            name: torch.tensor(array, device=self.data.test.labels.device) for name, array in arrays.items()
        }
