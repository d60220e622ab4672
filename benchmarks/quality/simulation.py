"""Executes one run in this process: members train in turn, and a strategy aggregates their updates."""

import numpy as np

from benchmarks.quality import baselines, metrics, training

LATE_VERSION_COUNT = 3
REFERENCE_ROUND_COUNT = 4


def list_participants(task, data, seed, round_index):
    """Return the base version's number for each member that uploads in the round, by member index."""
    member_count = len(data.members)
    generator = np.random.default_rng([seed, round_index])
    absent_members = generator.permutation(member_count)[: round(task.absent_share * member_count)]
    base_numbers = {index: round_index for index in range(member_count) if index not in absent_members}
    for index in sorted(base_numbers, key=lambda index: -len(data.members[index]))[: task.late_member_count]:
        if round_index % (LATE_VERSION_COUNT + 1) == LATE_VERSION_COUNT:
            base_numbers[index] -= LATE_VERSION_COUNT
        else:
            del base_numbers[index]
    return base_numbers


class Federation:
    """Iterating executes ``run.round_count`` rounds, and yields the metrics of each."""

    def __init__(self, run, task, data, strategy_type):
        self.run, self.task, self.data = run, task, data
        self.model = training.create_model(task, data.class_count, run.seed, data.test.labels.device)
        self.strategy = strategy_type(run, data, self.model)
        self.members = [self.strategy.create_member(index) for index in range(len(data.members))]
        self.versions = (
            {0: baselines.Version(training.copy_state(self.model))} if run.start == "shared" else {}
        )

    def __iter__(self):
        return map(self.execute_round, range(self.run.round_count))

    def execute_round(self, round_index):
        base_numbers = list_participants(self.task, self.data, self.run.seed, round_index)
        updates, states, details = {}, [], {}
        for index, base_number in base_numbers.items():
            updates[index] = self.train_member(index, base_number)
            states.append(training.copy_state(self.model))
            if not self.versions:
                details.setdefault("member_accuracies", []).append(self.compute_accuracy(states[-1]))
        if self.run.has_mean_comparison:
            sample_counts = [len(self.data.members[index]) for index in updates]
            details["plain_mean"] = self.compute_metrics(baselines.average_states(states, sample_counts))
        late_members = [index for index, number in base_numbers.items() if number < round_index]
        if late_members:
            current_updates = {index: updates[index] for index in updates if index not in late_members}
            state = self.strategy.aggregate_updates(current_updates, self.versions).state
            details |= {"late_members": late_members, "without_late_members": self.compute_metrics(state)}
        details["absent_members"] = [index for index in range(len(self.members)) if index not in updates]
        version = self.publish_version(round_index + 1, updates)
        return self.compute_metrics(version.state) | details | version.details

    def train_member(self, index, base_number):
        """Train ``self.model`` as the member ``index``, and return its update."""
        member, samples = self.members[index], self.data.members[index]
        seed = (self.run.seed * 100 + base_number) * 1000 + index + 1
        if not self.versions:
            self.model.load_state_dict(
                training.create_model(self.task, self.data.class_count, seed).state_dict()
            )
        member.start_round(self.model, self.versions, base_number)
        step_count = training.get_step_count(self.task, samples)
        training.train_model(self.run, self.task, self.model, member, samples, step_count, seed)
        return member.create_update(self.model)

    def publish_version(self, number, updates):
        self.versions[number] = self.strategy.aggregate_updates(updates, self.versions)
        self.versions.pop(number - LATE_VERSION_COUNT - 2, None)
        return self.versions[number]

    def compute_metrics(self, state):
        self.model.load_state_dict(state)
        return metrics.compute_metrics(self.model, self.data)

    def compute_accuracy(self, state):
        self.model.load_state_dict(state)
        return float(metrics.compute_class_accuracies(self.model, self.data).mean())


def train_reference(run, task, data, samples, steps_per_round):
    """Return the metrics of one model that trains on ``samples`` for the steps of four rounds."""
    model = training.create_model(task, data.class_count, run.seed, data.test.labels.device)
    member = baselines.RecipeMember(run, 0, samples, data.class_count)
    member.start_round(model, {}, 0)
    training.train_model(run, task, model, member, samples, REFERENCE_ROUND_COUNT * steps_per_round, run.seed)
    return metrics.compute_metrics(model, data)


def train_pooled(run, task, data):
    step_count = sum(training.get_step_count(task, samples) for samples in data.members)
    yield train_reference(run, task, data, data.pool_members(), step_count)


def train_alone(run, task, data):
    """Yield the best member's metrics, with each member's own model in ``own_accuracies``."""
    results = [
        train_reference(run, task, data, samples, training.get_step_count(task, samples))
        for samples in data.members
    ]
    own_accuracies = [result["own_accuracies"][index] for index, result in enumerate(results)]
    yield max(results, key=lambda result: result["accuracy"]) | {"own_accuracies": own_accuracies}
