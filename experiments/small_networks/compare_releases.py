"""Four rounds of small networks from scratch, with only the calls that 0.1.0 and later releases share.

Run this file with a release's root and ``src`` on PYTHONPATH. Each argument is TASK:START:LOOP:VARIANT:SEED,
as in ``cnn:independent:recipe:adam:0``. See journal/bugs/small-networks-from-scratch.md.
"""

import inspect
import sys
import time
from dataclasses import dataclass
from functools import partial

import torch
from torch import nn

import fedmerge
import fedmerge.torch
from benchmarks.quality import datasets, models
from fedmerge.torch import recipe

BATCH_SIZE = 32
HAS_MARGIN = "margin" in inspect.signature(recipe.compute_loss).parameters
HAS_SPEC = "spec" in inspect.signature(recipe.extrapolate_model).parameters


@dataclass(frozen=True)
class Variant:
    member_count: int = 10
    epoch_count: int = 5
    rate_factor: float = 1.0
    uses_adam: bool = False
    importance: str = "kronecker"


VARIANTS = {
    "default": Variant(),
    "adam": Variant(uses_adam=True, rate_factor=0.1),
    "high-rate": Variant(rate_factor=3),
    "very-high-rate": Variant(rate_factor=8),
    "low-rate": Variant(rate_factor=0.2),
    "few-members": Variant(member_count=4),
    "long": Variant(member_count=6, epoch_count=25),
    "diagonal": Variant(importance="diagonal"),
}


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


def split_by_label(inputs, labels, class_count, member_count, concentration=0.2):
    """Return data with a balanced test set, and 600 samples per member with Dirichlet class shares."""
    counts = labels.bincount(minlength=class_count)
    test = torch.cat([torch.nonzero(labels == label)[:200, 0] for label in range(class_count)])
    shares = torch.distributions.Dirichlet(torch.full((member_count, class_count), concentration)).sample()
    weights = (shares / counts)[:, labels].index_fill(1, test, 0)
    *members, test = (datasets.Samples(inputs[i], labels[i]) for i in (*weights.multinomial(600), test))
    return datasets.FederatedData(members, test, class_count)


def create_mixture_data(seed, member_count, class_count=10, mode_count=5):
    """Each class has several clusters, so no linear function of the inputs separates the classes."""
    torch.manual_seed(seed)
    centers, modes = (
        torch.randn(class_count * mode_count, 16),
        torch.randint(class_count * mode_count, (40_000,)),
    )
    return split_by_label(
        centers[modes] + 0.8 * torch.randn(40_000, 16), modes % class_count, class_count, member_count
    )


def create_teacher_data(seed, member_count, class_count=10):
    """A random network labels Gaussian inputs, so the classes are not clusters."""
    torch.manual_seed(seed)
    inputs = torch.randn(40_000, 16)
    logits = (inputs @ torch.randn(16, 32) / 4).relu() @ torch.randn(32, class_count)
    labels = ((logits - logits.mean(dim=0)) / logits.std(dim=0)).argmax(dim=1)
    return split_by_label(inputs, labels, class_count, member_count)


def create_narrow_mlp(class_count):
    return nn.Sequential(
        nn.Linear(16, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, class_count)
    )


# The data, the model and SGD's learning rate.
TASKS = {
    "mlp": (create_synthetic_data, models.create_mlp, 0.03),
    "fashion-mlp": (datasets.create_fashion_data, create_image_mlp, 0.02),
    "mixture": (create_mixture_data, create_narrow_mlp, 0.03),
    "teacher": (create_teacher_data, create_narrow_mlp, 0.03),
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


def train_model(model, samples, class_counts, learning_rate, spec, variant):
    """Without ``class_counts``, the loss is plain cross-entropy and gradients are not clipped."""
    optimizer_type = torch.optim.AdamW if variant.uses_adam else partial(torch.optim.SGD, momentum=0.9)
    optimizer = optimizer_type(model.train().parameters(), learning_rate * variant.rate_factor, fused=True)
    order = torch.cat([torch.randperm(len(samples)) for _ in range(variant.epoch_count)])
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


def run_rounds(task, start, loop, variant, seed):
    """Yield each version's accuracy. The loop ``momentum`` adds round momentum in any release."""
    create_data, create_model, learning_rate = TASKS[task]
    data = create_data(seed, variant.member_count)
    torch.manual_seed(seed)
    model = create_model(data.class_count)
    spec = fedmerge.torch.derive_spec(model, data.test.inputs[:2])
    versions = [copy_arrays(model)] if start == "shared" else []
    has_momentum = loop == "momentum" or (
        loop == "recipe" and (not HAS_MARGIN or variant.importance == "diagonal")
    )
    for round_index in range(4):
        updates, base = [], versions[-1] if versions else None
        for index, samples in enumerate(data.members):
            torch.manual_seed(10_000 * seed + 100 * round_index + index + 1)
            fedmerge.torch.load_model(model, base or copy_arrays(create_model(data.class_count)))
            if has_momentum and len(versions) > 1:
                recipe.extrapolate_model(model, versions[-2], **({"spec": spec} if HAS_SPEC else {}))
            counts = None if loop == "plain" else samples.labels.bincount(minlength=data.class_count)
            train_model(model, samples, counts, learning_rate, spec, variant)
            loader = list(zip(samples.inputs.split(128), samples.labels.split(128), strict=True))
            updates.append(
                fedmerge.torch.create_update(
                    model,
                    loader,
                    base_version=round_index,
                    base_model=base,
                    class_counts=counts,
                    importance=variant.importance,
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
        *names, variant, seed = argument.split(":")
        accuracies = " ".join(f"{value:5.1f}" for value in run_rounds(*names, VARIANTS[variant], int(seed)))
        print(f"{argument:40} {accuracies}  {time.process_time():.0f} s", flush=True)
