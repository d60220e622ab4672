"""The stored merges whose updates come from ``Member``: heads, reference inputs, late and blinded inputs."""

import safetensors.torch
import torch
from torch import nn

from benchmarks.heads.models import HEADS, create_classifier
from fedmerge import ModelSpec, Update, read_model
from fedmerge.client.blinding import blind_update
from fedmerge.formats.reference import has_large_backbone
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.torch import simulate_federation
from tests.stored_data.merge_cases import summarize_merge

_CLASS_COUNT = 6
_MEMBER_COUNT = 3
_FEATURE_COUNT = 8
_REFERENCE_SAMPLE_COUNT = 4


def create_dense_backbone(input_count=6):
    return nn.Sequential(
        nn.Linear(input_count, 8), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, _FEATURE_COUNT), nn.GELU()
    )


def create_attention_backbone():
    stem = nn.Conv2d(3, 2, 3), nn.BatchNorm2d(2), nn.Softplus(), nn.MaxPool2d(2), nn.Flatten(2)
    block = nn.TransformerEncoderLayer(4, 2, 6, dropout=0, activation="gelu", batch_first=True)
    return nn.Sequential(*stem, block, nn.ReLU(), nn.Flatten())


def create_large_backbone():
    """Its cost per sample makes members upload their features on the reference inputs."""
    layers = nn.Upsample(scale_factor=32), nn.ReLU(), nn.AvgPool2d(96), nn.Flatten()
    return nn.Sequential(*layers, *create_dense_backbone(input_count=12))


# By name: the backbone, the head, the shape of a sample, and whether the operator gives reference inputs.
_NETWORKS = {
    "arcface": (create_dense_backbone, "arcface", (6,), True),
    "weight-norm": (create_dense_backbone, "weight_norm", (6,), False),
    "attention": (create_attention_backbone, "convolution", (3, 6, 6), False),
    "large": (create_large_backbone, "scaled", (3, 6, 6), True),
}


def train_model(model, loader, member):
    member.attach_optimizer(optimizer := torch.optim.AdamW(model.parameters(), 0.02))
    for inputs, labels in [*loader, *loader]:
        optimizer.zero_grad()
        member.compute_loss(model.compute_training_logits(inputs, labels), labels).backward()
        optimizer.step()


def simulate_rounds(directory, create_backbone, head_kind, sample_shape, has_reference_file):
    """Write the spec, the reference inputs, and the updates and versions of two rounds."""
    centers = torch.randn(_CLASS_COUNT, sample_shape[0], *(1,) * len(sample_shape[1:]))

    def draw_batches(first_class, class_count):
        labels = (first_class + torch.randint(class_count, (6, 32))) % _CLASS_COUNT
        inputs = centers[labels] + 0.4 * (
            torch.randn_like(centers[labels]) + torch.randn(6, 32, *sample_shape)
        )
        return list(zip(inputs, labels, strict=True))

    test_batches, reference_path = draw_batches(0, _CLASS_COUNT), directory / "reference-inputs"
    directory.mkdir()
    if has_reference_file:
        safetensors.torch.save_file(
            {"inputs": test_batches[0][0][:_REFERENCE_SAMPLE_COUNT].half()}, reference_path
        )
    simulate_federation(
        lambda: create_classifier(create_backbone(), HEADS[head_kind](_FEATURE_COUNT, _CLASS_COUNT)),
        [draw_batches(index, 5) for index in range(_MEMBER_COUNT)],
        train_model,
        test_loader=test_batches,
        round_count=2,
        reference_inputs=reference_path if has_reference_file else None,
        output_directory=directory,
        verbose=False,
    )


def write_simulated_cases(root):
    """Return the cases by name, and write their files."""
    cases = {}
    for name, network in _NETWORKS.items():
        simulate_rounds(directory := root / name, *network)
        first, second = (
            [str(path.relative_to(root)) for path in sorted(directory.glob(f"round-{number}-*"))]
            for number in (1, 2)
        )
        initial, base = (f"{name}/version-{number}.safetensors" for number in (0, 1))
        (directory / "version-2.safetensors").unlink()
        update, spec = Update.load(root / second[0]), ModelSpec.load(directory / "spec.json")
        assert has_large_backbone(spec) == (name == "large")
        variances = dict.fromkeys(update.tensors, 0.5)
        blind_update(spec, update, read_model(root / base), variances, 0).save(directory / "blinded")
        common = {"spec": f"{name}/spec.json", "algorithm_version": NEWEST_ALGORITHM_VERSION}
        if (directory / "reference-inputs").exists():
            common["reference_inputs"] = f"{name}/reference-inputs"
        for variant, fields in {
            "first": {"base": initial, "updates": first},
            "second": {"base": base, "updates": second},
            "one-late": {"base": base, "old_base": initial, "updates": first[:1] + second[1:]},
            "all-late": {"base": base, "old_base": initial, "updates": first},
            "blinded": {"base": base, "updates": [f"{name}/blinded", *second[1:]]},
        }.items():
            cases[f"{name}-{variant}"] = case = common | fields
            case["expected"] = summarize_merge(root, case)[1]
    return cases
