"""One member's accident in the last round of a fedmerge run, compared with the merge without that member."""

from dataclasses import dataclass, replace

import fedmerge
from benchmarks.quality import training
from benchmarks.quality.datasets import Samples
from benchmarks.quality.merging import MergeStrategy
from benchmarks.quality.simulation import Federation
from fedmerge.errors import InvalidInputError


@dataclass(frozen=True)
class Accident:
    """It affects the member with the share of samples nearest to ``sample_share``; by default the largest.

    After training, the tensors whose names end in ``scaled_suffix`` are multiplied by ``scale``.
    """

    sample_share: float = 1.0
    rate_factor: int = 1
    has_reversed_labels: bool = False
    starts_from_version_0: bool = False
    scaled_suffix: str = "weight"
    scale: int = 1
    count_factor: int = 1


ACCIDENTS = {
    "Learning rate x 3": Accident(rate_factor=3),
    "Learning rate x 5": Accident(rate_factor=5),
    "Learning rate x 5, with 5% of the samples": Accident(sample_share=0.05, rate_factor=5),
    "Labels in another order": Accident(has_reversed_labels=True),
    "Trained from version 0, declared the latest": Accident(starts_from_version_0=True),
    "Running means x 900": Accident(scaled_suffix="running_mean", scale=900),
    "Weights x 1,000": Accident(scale=1000),
    "Sample count x 1,000, with 5% of the samples": Accident(sample_share=0.05, count_factor=1000),
}


class AccidentFederation(Federation):
    """The last round's ``accident_changes`` has the change in accuracy for each accident that applies."""

    def __init__(self, run, task, data):
        super().__init__(run, task, data, MergeStrategy)
        self.initial_state = training.copy_state(self.model)

    def publish_version(self, number, updates):
        changes = {}
        if number == self.run.round_count:
            shares = {
                index: len(self.data.members[index]) / self.data.class_counts.sum() for index in updates
            }
            for name, accident in ACCIDENTS.items():
                if any(key.endswith(accident.scaled_suffix) for key in self.initial_state):
                    index = min(shares, key=lambda index: abs(shares[index] - accident.sample_share))
                    changes[name] = self.measure_accident(accident, index, updates)
        version = super().publish_version(number, updates)
        return replace(version, details=version.details | {"accident_changes": changes})

    def measure_accident(self, accident, index, updates):
        try:
            faulty_update = self.create_faulty_update(accident, index)
        except InvalidInputError as error:
            if error.code != "non_finite_value":
                raise
            return 0.0  # The member cannot upload.
        others = {other: update for other, update in updates.items() if other != index}
        with_member, without_member = (
            self.compute_accuracy(self.strategy.aggregate_updates(inputs, self.versions).state)
            for inputs in (others | {index: faulty_update}, others)
        )
        return with_member - without_member

    def create_faulty_update(self, accident, index):
        """Train a new member object, so that the honest member's state stays unchanged."""
        members = list(self.data.members)
        samples = members[index]
        if accident.has_reversed_labels:
            samples = members[index] = Samples(samples.inputs, self.data.class_count - 1 - samples.labels)
        member = MergeStrategy(self.run, replace(self.data, members=members), self.model).create_member(index)
        member.start_round(self.model, self.versions, max(self.versions))
        if accident.starts_from_version_0:
            self.model.load_state_dict(self.initial_state)
        run = replace(self.run, learning_rate=self.run.learning_rate * accident.rate_factor)
        step_count = training.get_step_count(self.task, samples)
        training.train_model(run, self.task, self.model, member, samples, step_count, run.seed)
        for name, tensor in self.model.state_dict().items():
            if name.endswith(accident.scaled_suffix):
                tensor *= accident.scale
        update = member.create_update(self.model)
        return fedmerge.Update(
            update.arrays, update.sample_count * accident.count_factor, update.base_version
        )
