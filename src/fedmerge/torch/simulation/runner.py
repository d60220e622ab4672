"""Trains the federation and its baselines.

Every method trains through a ``Member``, so all have its loss, its clipping and the same number of calls of
``train_model``. A baseline is a federation whose versions are plain means: FedAvg has all members, and a
stand-alone or the pooled model has one.
"""

import random
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import torch
from torch import nn

from fedmerge.client.reviews import normalize_measurement
from fedmerge.errors import InvalidInputError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import write_tensor_file
from fedmerge.rounds.in_memory import Model
from fedmerge.torch.data.batches import BatchUnpacker
from fedmerge.torch.evaluation import count_correct_samples, measure_accuracy
from fedmerge.torch.loss_scores import measure_score
from fedmerge.torch.member.api import Member
from fedmerge.torch.model.losses import LossFunction, ScoreFunction
from fedmerge.torch.model.state import copy_model_arrays, load_model
from fedmerge.torch.recipe import compute_log_prior
from fedmerge.torch.simulation.client import SimulatedClient
from fedmerge.torch.simulation.federation import SimulatedFederation, format_member_name
from fedmerge.torch.simulation.pooling import pool_loaders
from fedmerge.torch.simulation.results import MemberScores, RoundScores, SimulationResult


def derive_seed(*keys: int) -> int:
    return int(np.random.SeedSequence(len(keys), spawn_key=keys).generate_state(1)[0])


def seed_generators(*keys: int) -> None:
    random.seed(seed := derive_seed(*keys))
    np.random.seed(seed)
    torch.manual_seed(seed)


@dataclass(frozen=True)
class Task:
    """The caller's model, training loop and test, as ``simulate_federation`` describes them."""

    create_model: Callable[[], nn.Module]
    train_model: Callable[[nn.Module, Any, Member], object]
    test_loader: Iterable[Any]
    unpack_batch: BatchUnpacker | None
    loss_function: LossFunction | None
    score_function: ScoreFunction | None
    check_inputs: bool
    seed: int

    def load_model(self, arrays: Model) -> nn.Module:
        load_model(model := self.create_model(), arrays)
        return model

    def score_model(self, arrays: Model) -> float:
        model = self.load_model(arrays)
        if self.loss_function is None:
            return measure_accuracy(model, self.test_loader, self.unpack_batch, None, None).score
        measurement = measure_score(model, self.test_loader, self.loss_function, self.score_function)
        return normalize_measurement(measurement).score

    def score_class_mix(self, arrays: Model, label_counts: Array) -> float:
        """Return the accuracy on the mix ``label_counts``; with its prior if that is more accurate."""

        def pad_counts(class_count: int) -> Array:
            return np.pad(label_counts, (0, class_count))[:class_count]

        sample_counts, *correct_counts = count_correct_samples(
            self.load_model(arrays),
            self.test_loader,
            self.unpack_batch,
            None,
            lambda _, class_count: compute_log_prior(pad_counts(class_count)),
        )
        weights = pad_counts(len(sample_counts)) * (sample_counts > 0)
        accuracies = np.array(correct_counts) / np.maximum(sample_counts, 1)
        return float((accuracies @ weights).max() / weights.sum()) if weights.any() else float("nan")


class _Group:
    """The members that train with one of the methods. ``loaders`` is by member index."""

    def __init__(
        self, task: Task, federation: SimulatedFederation, loaders: Mapping[int, Any], directory: Path
    ) -> None:
        self.federation, self._task, self._loaders, self._directory = federation, task, loaders, directory

    @property
    def model(self) -> Model:
        return self.federation.versions[max(self.federation.versions)].model

    def train_member(self, index: int) -> tuple[nn.Module, Member]:
        """Train one round with a new model and a new ``Member``, as a member's new process would."""
        task, loader = self._task, self._loaders[index]
        seed_generators(task.seed, max(self.federation.versions), index)
        model = task.create_model()
        member = Member(
            SimulatedClient(self.federation, index, self._directory / format_member_name(index)),
            model,
            loader,
            unpack_batch=task.unpack_batch,
            loss_function=task.loss_function,
            check_inputs=task.check_inputs,
        )
        member.start_round(restart=True)
        task.train_model(model.train(), loader, member)
        if not member.current_round:
            raise InvalidInputError(
                "invalid_argument", "train_model has ended the round; simulate_federation calls finish_round."
            )
        return model, member

    def publish_mean(self, sample_counts: Mapping[int, int], on_trained: Callable[[], None]) -> None:
        """Train the members of a baseline, and publish their mean."""
        sums: dict[str, Any] = {}
        total_count = sum(sample_counts.get(index, 1) for index in self._loaders)
        for index in self._loaders:
            arrays = copy_model_arrays(self.train_member(index)[0])
            for name, array in arrays.items():
                if array.dtype.kind not in "biu":
                    share = sample_counts.get(index, 1) / total_count
                    sums[name] = sums.get(name, 0.0) + share * array.astype(np.float64)
            on_trained()
        mean = {name: np.asarray(sums.get(name, array)).astype(array.dtype) for name, array in arrays.items()}
        self.federation.publish_version(self.federation.create_version(mean))


class Simulation:
    """``on_trained`` is called after each call of ``train_model``."""

    def __init__(
        self,
        task: Task,
        spec: ModelSpec,
        initial_model: Model,
        loaders: Sequence[Iterable[Any]],
        reference_inputs: Path | None,
        state_directory: Path,
        on_trained: Callable[[], None],
    ) -> None:
        def create_group(name: str, member_loaders: Mapping[int, Any]) -> _Group:
            federation = SimulatedFederation(
                spec, thread_count=torch.get_num_threads(), reference_inputs=reference_inputs
            )
            federation.publish_version(federation.create_version(initial_model))
            return _Group(task, federation, member_loaders, state_directory / name)

        self._task, self._on_trained, self._indices = task, on_trained, range(len(loaders))
        self._members = create_group("fedmerge", dict(enumerate(loaders)))
        self._fedavg = create_group("fedavg", dict(enumerate(loaders)))
        self._pooled = create_group("pooled", {len(loaders): pool_loaders(loaders)})
        self._standalone = [create_group("standalone", {index: loaders[index]}) for index in self._indices]
        self._label_counts: dict[int, Array] = {}
        self._rounds: list[RoundScores] = []

    def run_round(self, output_directory: Path | None) -> None:
        federation, base_model, score_model = (
            self._members.federation,
            self._members.model,
            self._task.score_model,
        )
        for index in self._indices:
            member = self._members.train_member(index)[1]
            assert member.current_round is not None
            self._label_counts[index] = member.current_round.count_labels()
            member.finish_round(noise_seed=derive_seed(self._task.seed, index))
            self._on_trained()
        updates = federation.uploads
        federation.publish_version(merged := federation.merge_updates(updates))
        number, result = merged.version.number, merged.outcome.result
        if output_directory is not None:
            write_tensor_file(output_directory / f"version-{number}.safetensors", merged.model)
            for index, update in updates.items():
                update.save(output_directory / f"round-{number}-{format_member_name(index)}.update")
        sample_counts = {index: update.sample_count for index, update in updates.items()}
        for group in (self._fedavg, self._pooled, *self._standalone):
            group.publish_mean(sample_counts, self._on_trained)
        classifier = result and result.refitted_classifier
        self._rounds.append(
            RoundScores(
                number,
                merged.version.model_digest,
                fedmerge=score_model(merged.model),
                refitted=score_model(classifier.apply_to(base_model)) if classifier else None,
                fedavg=score_model(self._fedavg.model),
                pooled=score_model(self._pooled.model),
                standalone=tuple(score_model(group.model) for group in self._standalone),
                weight_factors=tuple(merged.outcome.reports[index].weight_factor for index in self._indices),
            )
        )

    def create_result(self) -> SimulationResult:
        members = []
        for index in self._indices if self._task.loss_function is None else ():
            score_model = partial(self._task.score_class_mix, label_counts=self._label_counts[index])
            members.append(
                MemberScores(*map(score_model, (self._standalone[index].model, self._members.model)))
            )
        return SimulationResult(tuple(self._rounds), tuple(members), self._members.model)
