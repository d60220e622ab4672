"""Executes one run in this process: members train in turn, and a strategy aggregates their updates."""

import numpy as np

from benchmarks.quality import baselines, discriminant, metrics, training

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


def score_with_own_prior(run, model, data, member_index):
    log_prior = metrics.compute_log_prior(data.class_counts[member_index], run.prior_offset)
    return metrics.compute_own_accuracy(model, data, member_index, log_prior)


class Federation:
    """Iterating executes ``run.round_count`` rounds, and yields the metrics of each."""

    def __init__(self, run, task, data, strategy_type):
        self.run, self.task, self.data = run, task, data
        self.model = training.create_model(task, data.class_count, run.seed, data.test.labels.device)
        self.strategy = strategy_type(run, data, self.model)
        self.members = [self.strategy.create_member(index) for index in range(len(data.members))]
        self.versions = {0: baselines.Version(training.copy_state(self.model))}
        self.statistics = {}

    def __iter__(self):
        return map(self.execute_round, range(self.run.round_count))

    def execute_round(self, round_index):
        base_numbers = list_participants(self.task, self.data, self.run.seed, round_index)
        updates, states, details = {}, [], {}
        if round_index == 0:
            details["initial_exact"] = self.compute_exact_metrics(self.versions[0].state, 0)
        for index, base_number in base_numbers.items():
            updates[index] = self.train_member(index, base_number)
            states.append(training.copy_state(self.model))
        if self.run.has_mean_comparison:
            sample_counts = [len(self.data.members[index]) for index in updates]
            mean_state = baselines.average_states(states, sample_counts)
            details["plain_mean"] = self.compute_metrics(mean_state)
            details["plain_mean_exact"] = self.compute_exact_metrics(mean_state, round_index + 1)
        late_members = [index for index, number in base_numbers.items() if number < round_index]
        if late_members:
            current_updates = {index: updates[index] for index in updates if index not in late_members}
            state = self.strategy.aggregate_updates(current_updates, self.versions).state
            details |= {"late_members": late_members, "without_late_members": self.compute_metrics(state)}
        details["absent_members"] = [index for index in range(len(self.members)) if index not in updates]
        version = self.publish_version(round_index + 1, updates)
        if version.refitted_state:
            details["refitted"] = self.compute_metrics(version.refitted_state)
        if round_index + 1 == REFERENCE_ROUND_COUNT:
            self.model.load_state_dict(version.state)
            details["own_accuracies"] = [
                score_with_own_prior(self.run, self.model, self.data, index)
                for index in range(len(self.members))
            ]
        details["exact"] = self.compute_exact_metrics(version.state, round_index + 1)
        return self.compute_metrics(version.state) | details | version.details

    def train_member(self, index, base_number):
        """Train ``self.model`` as the member ``index``, and return its update."""
        member, samples = self.members[index], self.data.members[index]
        seed = (self.run.seed * 100 + base_number) * 1000 + index + 1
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

    def compute_exact_metrics(self, state, round_index):
        """Return the metrics of ``state`` with a discriminant of that round's participants."""
        self.model.load_state_dict(state)
        self.statistics = {index: item._replace(is_stale=True) for index, item in self.statistics.items()}
        for index in list_participants(self.task, self.data, self.run.seed, round_index):
            self.statistics[index] = discriminant.measure_statistics(
                self.model, self.data.members[index], self.task.use_bfloat16
            )
        with discriminant.use_discriminant(self.model, list(self.statistics.values())):
            return metrics.compute_metrics(self.model, self.data)

    def compute_accuracy(self, state):
        self.model.load_state_dict(state)
        return metrics.compute_metrics(self.model, self.data)["accuracy"]


def train_reference(run, task, data, samples, steps_per_round):
    """Return a model that has trained on ``samples`` for the steps of four rounds."""
    model = training.create_model(task, data.class_count, run.seed, data.test.labels.device)
    member = baselines.RecipeMember(run, 0, samples, data.class_count)
    member.start_round(model, {}, 0)
    training.train_model(run, task, model, member, samples, REFERENCE_ROUND_COUNT * steps_per_round, run.seed)
    return model


def train_pooled(run, task, data):
    step_count = sum(training.get_step_count(task, samples) for samples in data.members)
    model = train_reference(run, task, data, data.pool_members(), step_count)
    trained_metrics = metrics.compute_metrics(model, data)
    with discriminant.use_refitted_classifier(model, data, task.use_bfloat16):
        exact_metrics = metrics.compute_metrics(model, data)
    yield trained_metrics | {"exact": exact_metrics}


def train_alone(run, task, data):
    """Yield each member's accuracy on its own class distribution, with its own model and prior."""
    accuracies = []
    for index, samples in enumerate(data.members):
        model = train_reference(run, task, data, samples, training.get_step_count(task, samples))
        accuracies.append(score_with_own_prior(run, model, data, index))
    yield {"accuracy": float(np.mean(accuracies)), "own_accuracies": accuracies}
