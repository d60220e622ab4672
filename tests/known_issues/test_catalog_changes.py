"""Rounds that add or retire classes."""

import torch

from benchmarks.class_coverage import CoverageFederation, select_classes, train_base
from fedmerge import merge_updates
from fedmerge.torch import load_model
from tests.known_issues.support import check_promise
from tests.torch.test_cosine_head import CATALOG, SeparatedClasses


def test_round_of_new_classes_costs_no_old_class_half_of_its_samples():
    """Even an identical new class would take only half."""
    torch.set_num_threads(1)
    old_classes, new_classes = select_classes("new")
    federation = CoverageFederation("frozen", "linear", seed=100)
    train_base(federation, old_classes, is_pretrained=False)
    before = federation.measure_classes(federation.start.model)
    federation.run_round(new_classes)
    loss = (before - federation.measure_classes(federation.start.model))[old_classes].max().item()
    check_promise(loss <= 50, f"An old class lost {loss:.0f} points.")


def test_frozen_cosine_head_predicts_no_retired_class():
    task = SeparatedClasses(0)
    base, _ = task.run_round(task.spec)
    spec = task.spec.replace_retired_classes(CATALOG[:4])
    task.model[2].requires_grad_(False)
    updates = [task._train_update(spec, len(CATALOG)) for _ in range(3)]
    load_model(task.model, merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
    inputs = torch.cat([task.draw_samples(len(CATALOG))[0], torch.randn(3000, 24)])
    count = (task.model(inputs).argmax(dim=1) < 4).sum().item()
    check_promise(count == 0, f"{count} of {len(inputs)} predictions are retired classes.")
