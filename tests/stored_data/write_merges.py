"""Stores offline merges for test_stored_merges.py: ``python -m tests.stored_data.write_merges``.

Run it with the installed release whose newest algorithm it pins. It never replaces an archive.
"""

import hashlib
import json
import tarfile
import tempfile
from pathlib import Path

import torch
from torch import nn

import fedmerge.torch
from benchmarks.heads.models import HEADS
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from tests.stored_data.merge_cases import summarize_merge
from tests.stored_data.simulated_merges import write_simulated_cases
from tests.stored_data.write_archive import ARCHIVE_DIRECTORY, remove_owner
from tests.support.mean_steps import FLAG

CLASS_NAMES = [f"product-{index}" for index in range(10)]
INPUT_SIZE = 8
_VARIANTS = [
    ("diagonal", "linear"),
    ("kronecker", "linear"),
    ("diagonal", "cosine"),
    ("kronecker", "temperature"),
]


def create_model(head_kind):
    hidden_layers = nn.Linear(INPUT_SIZE, 12), nn.BatchNorm1d(12), nn.ReLU(), nn.Linear(12, 12), nn.ReLU()
    return nn.Sequential(*hidden_layers, HEADS[head_kind](12, len(CLASS_NAMES)))


def train_update(importance, head_kind, base_path, base_version, frozen_prefix):
    model, centers = create_model(head_kind), torch.arange(80.0).reshape(-1, INPUT_SIZE).square().sin() * 2
    if base_path:
        fedmerge.torch.load_model(model, base_path)
    labels = torch.randperm(len(CLASS_NAMES) - 1)[torch.randint(6, (12, 32))]
    batches = list(zip(centers[labels] + torch.randn(12, 32, INPUT_SIZE), labels, strict=True))
    for name, parameter in model.named_parameters():
        parameter.requires_grad = not (frozen_prefix and name.startswith(frozen_prefix))
    optimizer = torch.optim.AdamW(model.parameters(), 0.01)
    for inputs, targets in batches:
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), targets).backward()
        optimizer.step()
    options = {"base_version": base_version, "base_model": base_path, "class_names": CLASS_NAMES}
    update = fedmerge.torch.create_update(model, batches, importance=importance, noise_seed=0, **options)
    return fedmerge.Update(update.arrays | FLAG, update.sample_count, base_version, update.base_digest)


def write_cases(directory, importance, head_kind):
    """Return the cases by name, and write their files."""
    spec = fedmerge.torch.derive_spec(create_model(head_kind), torch.zeros(2, 8), class_names=CLASS_NAMES)
    cases, prefix = {}, importance if head_kind == "linear" else f"{importance}-{head_kind}"
    spec.save(directory / f"{prefix}-spec")
    retiring_spec = ModelSpec.model_validate(spec.model_dump() | {"retired_class_names": CLASS_NAMES[2:4]})
    retiring_spec.save(directory / f"{prefix}-retiring-spec")

    def add_case(name, base, versions=(1,) * 4, frozen_prefixes=("",) * 4, **fields):
        """Return the name of the merged model's file."""
        name = f"{prefix}-{name}"
        case = {
            "spec": f"{prefix}-spec",
            "base": base,
            "algorithm_version": NEWEST_ALGORITHM_VERSION,
            **fields,
        }
        case["updates"] = [f"{name}-{index}" for index in range(4)]
        for file_name, version, frozen_prefix in zip(case["updates"], versions, frozen_prefixes, strict=True):
            base_path = base and directory / (base if version else case["old_base"])
            update = train_update(importance, head_kind, base_path, version, frozen_prefix)
            if frozen_prefix:
                digest = hashlib.sha256(base_path.read_bytes()).hexdigest()
                update = fedmerge.Update(update.arrays, update.sample_count, version, digest)
                update = update.omit_unchanged_tensors(spec, base_path)
                assert update.omitted_names
            update.save(directory / file_name)
        result, case["expected"] = summarize_merge(directory, case)
        write_model_file(directory / name, result.tensors)
        cases[name] = case
        return name

    first = add_case("independent", None, versions=(0,) * 4)
    second = add_case("shared", first)
    add_case("late", second, versions=(0, 1, 1, 1), old_base=first)
    if head_kind == "linear":
        add_case("omitted-by-all", second, frozen_prefixes=("3.",) * 4)
        add_case("omitted-by-most", second, frozen_prefixes=("0.", "0.", "0.", ""))
    add_case("restored-classes", add_case("retired-classes", second, spec=f"{prefix}-retiring-spec"))
    return cases


if __name__ == "__main__":
    torch.manual_seed(0)
    with tempfile.TemporaryDirectory() as directory_name:
        root = Path(directory_name)
        all_cases = write_simulated_cases(root)
        for variant in _VARIANTS:
            all_cases |= write_cases(root, *variant)
        (root / "cases.json").write_text(json.dumps(all_cases))
        archive_path = ARCHIVE_DIRECTORY / f"merges-algorithm-{NEWEST_ALGORITHM_VERSION}.tar.xz"
        with tarfile.open(archive_path, "x:xz") as archive:
            archive.add(root, ".", filter=remove_owner)
