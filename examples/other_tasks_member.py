"""A PyTorch member with its own loss: a detector, an embedding model, an ArcFace head or a multi-label model.

    python examples/other_tasks_member.py detector --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c --quorum 3 --deadline 1h --output-dir credentials
    python examples/other_tasks_member.py detector --config credentials/a.toml --seed 1 &
    python examples/other_tasks_member.py detector --config credentials/b.toml --seed 2 &
    python examples/other_tasks_member.py detector --config credentials/c.toml --seed 3

``other_tasks.py`` has the models and their losses. The detector needs ``transformers``.
"""

import argparse
from pathlib import Path

import torch
from other_tasks import TASKS, train_model

import fedmerge.torch


def prepare_federation(task, output_directory):
    output_directory.mkdir(parents=True, exist_ok=True)
    model, batch = task.create_model(), next(iter(task.create_member_loaders(0)[0]))
    spec = fedmerge.torch.derive_spec(model, batch, loss_function=task.loss_function)
    spec.save(output_directory / "spec.json")
    fedmerge.torch.save_model(model, output_directory / "initial.safetensors")


def run_member(task, config_path, seed, round_count):
    model, (loader, held_out_loader) = task.create_model(), task.create_member_loaders(seed)
    member = fedmerge.torch.Member(
        config_path,
        model,
        loader,
        validation_loader=held_out_loader,
        loss_function=task.loss_function,
        score_function=task.score_function,
    )
    for _ in range(round_count):
        member.start_round()
        optimizer = torch.optim.AdamW(model.parameters(), task.learning_rate)
        member.attach_optimizer(optimizer)
        train_model(model, loader, task.loss_function, optimizer)
        print(f"Uploaded to round {member.finish_round().round}.")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("task", choices=TASKS)
    action = parser.add_mutually_exclusive_group(required=True)
    action.add_argument("--output-dir", type=Path, help="write the spec and the initial model here")
    action.add_argument("--config", help="take part as the member with this credentials file")
    parser.add_argument("--seed", type=int, default=0, help="selects the member's synthetic data")
    parser.add_argument("--rounds", type=int, default=4)
    arguments = parser.parse_args()
    torch.manual_seed(arguments.seed)
    if arguments.output_dir:
        prepare_federation(TASKS[arguments.task], arguments.output_dir)
    else:
        run_member(TASKS[arguments.task], arguments.config, arguments.seed, arguments.rounds)


if __name__ == "__main__":
    main()
