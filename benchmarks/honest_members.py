"""How often the outlier stage rejects or discounts an honest member of a small, irregular federation.

    python -m benchmarks.honest_members --first-seed 100 --seed-count 100

Each seed draws a model, an optimizer and 3 to 7 members. Members are absent or late, lose their state, and
train for a tenth of the usual steps or for ten times as many.
"""

import argparse
import random
from collections import Counter
from dataclasses import replace

import torch

from benchmarks.accidents import remove_schedule
from benchmarks.quality import training
from benchmarks.quality.datasets import FederatedData, Samples
from benchmarks.quality.merging import MergeStrategy
from benchmarks.quality.settings import create_tuned_run, use_adamw, use_sgd
from benchmarks.quality.simulation import Federation
from benchmarks.quality.tasks import Task
from fedmerge.member.recipe import LARGE_DISCOUNT
from tests.scenario.plan import draw_plan
from tests.scenario.task import Recognizer, draw_samples

CLASS_COUNT = 24
ROUND_COUNT = 10


def create_federation(seed, generator):
    members = []
    for index in range(generator.randint(3, 7)):
        classes = generator.sample(range(CLASS_COUNT), generator.randint(3, 16))
        inputs, labels = draw_samples([seed, index], index, classes, round(200 * 10 ** generator.random()))
        members.append(Samples(inputs, torch.tensor(classes)[labels]))
    test = Samples(*draw_samples(seed, 0, range(CLASS_COUNT), 1000))
    data = FederatedData(members, test, CLASS_COUNT)
    plan = replace(draw_plan(seed), task_kind="classifier", head_kind="linear", hidden_width=32)
    task = Task(lambda _: data, lambda count: Recognizer(plan, count), 64, use_bfloat16=False)
    optimizer = generator.choice([use_adamw(0.001), use_adamw(0.01), use_sgd(0.01), use_sgd(0.1)])
    run = create_tuned_run("synthetic-mlp", "fedmerge", seed, **optimizer)
    return Federation(run, task, data, MergeStrategy)


def iterate_reports(seed, has_schedule=True):
    """Yield the merge's report on each update of one federation."""
    generator = random.Random(seed)
    federation = create_federation(seed, generator)
    run, task, model, members = federation.run, federation.task, federation.model, federation.members
    for _ in range(ROUND_COUNT):
        number, updates = max(federation.versions), {}
        for index in generator.sample(range(len(members)), generator.randint(3, len(members))):
            if generator.random() < 0.03:
                members[index] = federation.strategy.create_member(index)
            member, samples = members[index], federation.data.members[index]
            (age,) = generator.choices([0, 1, 2], [18, 1, 1])
            (step_count,) = generator.choices([3, 30, 300], [1, 8, 1])
            member.start_round(model, federation.versions, max(number - age, 0))
            training.train_model(run, task, model, member, samples, step_count, generator.getrandbits(32))
            update = member.create_update(model)
            updates[index] = update if has_schedule else remove_schedule(update)
        yield from federation.publish_version(number + 1, updates).server_state.outcome.reports.values()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--first-seed", type=int, default=100)
    parser.add_argument("--seed-count", type=int, default=100)
    parser.add_argument("--without-schedule", action="store_true", help=remove_schedule.__doc__)
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    seeds = range(arguments.first_seed, arguments.first_seed + arguments.seed_count)
    outcomes = Counter(
        report.rejection_code or ("large discount" if report.weight_factor <= LARGE_DISCOUNT else "accepted")
        for seed in seeds
        for report in iterate_reports(seed, has_schedule=not arguments.without_schedule)
    )
    print(dict(outcomes))


if __name__ == "__main__":
    main()
