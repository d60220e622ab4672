"""Four rounds of small networks from scratch, with only the calls that b3f9f77 and later releases share.

Run this file with a release's root and ``src`` on PYTHONPATH. Each argument is TASK:START:LOOP:SEED, as in
``cnn:independent:recipe:0``. See journal/bugs/small-networks-from-scratch.md.
"""

import inspect
import sys
import time

import torch
from torch import nn

import fedmerge
import fedmerge.torch
from benchmarks.quality import datasets, models
from fedmerge.torch import recipe

MEMBER_COUNT, BATCH_SIZE, EPOCH_COUNT = 10, 32, 5
HAS_MARGIN = "margin" in inspect.signature(recipe.compute_loss).parameters


def create_cnn(class_count, create_norm=nn.Identity):
    return nn.Sequential(
        *(nn.Conv2d(3, 16, 3, padding=1), create_norm(16), nn.ReLU(), nn.MaxPool2d(2)),
        *(nn.Conv2d(16, 32, 3, padding=1), create_norm(32), nn.ReLU(), nn.MaxPool2d(2)),
        *(nn.Flatten(), nn.Linear(512, 64), nn.ReLU(), nn.Linear(64, class_count)),
    )


def create_image_mlp(class_count):
    layers = nn.Flatten(), nn.Linear(784, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU()
    return nn.Sequential(*layers, nn.Linear(64, class_count))


def create_synthetic_data(seed, member_count):
    return datasets.create_synthetic_data(seed, member_count, 30)


# The data, the model and SGD's learning rate.
TASKS = {
    "mlp": (create_synthetic_data, models.create_mlp, 0.03),
    "fashion-mlp": (datasets.create_fashion_data, create_image_mlp, 0.02),
    "cnn": (datasets.create_shelf_data, create_cnn, 0.03),
    "cnn-bn": (datasets.create_shelf_data, lambda count: create_cnn(count, nn.BatchNorm2d), 0.03),
    "resnet": (datasets.create_shelf_data, models.create_resnet, 0.05),
    "vit": (datasets.create_shelf_data, models.create_vit, 0.04),
}


def copy_arrays(model):
    return {name: tensor.numpy().copy() for name, tensor in model.state_dict().items()}


def compute_logits(model, inputs):
    outputs = model(inputs)
    return getattr(outputs, "logits", outputs)


def train_model(model, samples, class_counts, learning_rate, spec):
    """Without ``class_counts``, the loss is plain cross-entropy and gradients are not clipped."""
    optimizer = torch.optim.SGD(model.train().parameters(), learning_rate, 0.9, fused=True)
    order = torch.cat([torch.randperm(len(samples)) for _ in range(EPOCH_COUNT)])
    options = {"margin": recipe.select_margin(spec)} if HAS_MARGIN else {}
    for indices in order.split(BATCH_SIZE)[:-1]:
        logits, labels = compute_logits(model, samples.inputs[indices]), samples.labels[indices]
        if class_counts is None:
            nn.functional.cross_entropy(logits, labels).backward()
        else:
            recipe.compute_loss(logits, labels, recipe.compute_log_prior(class_counts), **options).backward()
            nn.utils.clip_grad_norm_(model.parameters(), recipe.MAX_GRADIENT_NORM, foreach=True)
        optimizer.step()
        optimizer.zero_grad()


def run_rounds(task, start, loop, seed):
    """Yield each version's accuracy. The loop ``momentum`` adds round momentum in any release."""
    create_data, create_model, learning_rate = TASKS[task]
    data = create_data(seed, MEMBER_COUNT)
    torch.manual_seed(seed)
    model = create_model(data.class_count)
    spec = fedmerge.torch.derive_spec(model, data.test.inputs[:2])
    versions = [copy_arrays(model)] if start == "shared" else []
    has_momentum = loop == "momentum" or (loop == "recipe" and not HAS_MARGIN)
    for round_index in range(4):
        updates, base = [], versions[-1] if versions else None
        for index, samples in enumerate(data.members):
            torch.manual_seed(10_000 * seed + 100 * round_index + index + 1)
            fedmerge.torch.load_model(model, base or copy_arrays(create_model(data.class_count)))
            if has_momentum and len(versions) > 1:
                recipe.extrapolate_model(model, versions[-2], **({"spec": spec} if HAS_MARGIN else {}))
            counts = None if loop == "plain" else samples.labels.bincount(minlength=data.class_count)
            train_model(model, samples, counts, learning_rate, spec)
            loader = list(zip(samples.inputs.split(128), samples.labels.split(128), strict=True))
            updates.append(
                fedmerge.torch.create_update(
                    model, loader, base_version=round_index, base_model=base, class_counts=counts
                )
            )
        versions.append(fedmerge.merge_updates(spec, updates, base_model=base, thread_count=1).tensors)
        fedmerge.torch.load_model(model, versions[-1])
        with torch.no_grad():
            predictions = compute_logits(model.eval(), data.test.inputs).argmax(dim=1)
        yield 100 * float((predictions == data.test.labels).float().mean())


if __name__ == "__main__":
    torch.set_flush_denormal(True)
    for argument in sys.argv[1:]:
        *names, seed = argument.split(":")
        accuracies = " ".join(f"{value:5.1f}" for value in run_rounds(*names, int(seed)))
        print(f"{argument:36} {accuracies}  {time.process_time():.0f} s", flush=True)
