"""examples/lora_member.py under torchrun, with a tiny model."""

import json
import re

import numpy as np
import transformers
from PIL import Image

import fedmerge
from benchmarks.lora_example import run_example
from tests.torch.models import create_vit


def test_killed_sharded_ranks_continue_their_round_after_the_catalog_has_grown(create_federation, tmp_path):
    create_vit("sdpa").save_pretrained(tmp_path / "pretrained")
    transformers.ViTImageProcessorPil().save_pretrained(tmp_path / "pretrained")
    (tmp_path / "classes.txt").write_text("apple\nmilk\nrice\n")
    for index, pixels in enumerate(
        np.random.default_rng(0).integers(256, size=(40, 8, 8, 3), dtype=np.uint8)
    ):
        (directory := tmp_path / "images" / ("milk", "rice")[index % 2]).mkdir(parents=True, exist_ok=True)
        Image.fromarray(pixels).save(directory / f"{index}.png")
    run_example(
        tmp_path, "prepare --model pretrained --image-size 8 --classes classes.txt --output-dir shared"
    )
    run_example(tmp_path, "pack --images images --shards shards --shard-size 10")

    spec, initial_model = fedmerge.ModelSpec.load(tmp_path / "shared/spec.json"), "shared/initial.safetensors"
    federation = create_federation(
        1, spec=spec, importance="kronecker", initial_model=tmp_path / initial_model
    )
    options = f"--config {federation.config_paths['member-00']} --architecture shared"
    command = f"train {options} --shards shards --checkpoints . --checkpoint-interval 5 --fsdp"
    run_example(tmp_path, f"{command} --steps 100000", 2, kill_step=7)
    federation.operator.add_classes(["tea"])
    output = run_example(tmp_path, f"{command} --steps 20", 2)
    assert re.search(r"from version 0, step [1-9].*Uploaded to round 1", output, re.DOTALL)

    run_example(tmp_path, f"export {options} --output-dir model")
    config = json.loads((tmp_path / "model/config.json").read_text())
    assert list(config["id2label"].values()) == ["apple", "milk", "rice", "tea"]
