"""Runs examples/lora_member.py on two ranks that are killed in every round, and compares it with a plain run.

    python -m benchmarks.lora_example [--seed 0] [--runs plain accumulated two-ranks killed]
    python -m benchmarks.lora_example --write-images DIRECTORY

Four members have skewed, rendered shelf photographs. A quarter of the classes joins the catalog during
round 2, and its images join the shards before round 3. docs/member/lora-example.md has the results.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import psutil
import torch
from PIL import Image
from transformers import AutoImageProcessor, AutoModelForImageClassification

from benchmarks.quality import fine_grained
from fedmerge import Client, ModelSpec, OperatorClient
from fedmerge.cluster.local import LocalCluster

EXAMPLE_PATH = Path(__file__).parents[1] / "examples" / "lora_member.py"
MEMBERS = ("a", "b", "c", "d")
CLASS_NAMES = [f"{4000000000000 + index}" for index in range(40)]
ADDED_NAMES = CLASS_NAMES[3::4]
ROUND_COUNT, STEP_COUNT, BATCH_SIZE, IMAGE_SIZE, LAYER_COUNT = 4, 80, 32, 56, 3
TEST_IMAGES_PER_CLASS = 250
KILL_STEPS = (47, 22, 13, 73)  # Checkpoints are 20 steps apart.
RANK_COUNTS = {"plain": 1, "accumulated": 1, "two-ranks": 2, "killed": 2}


def write_images(directory, seed):
    sizes = {"sample_count": 12_000, "test_count": TEST_IMAGES_PER_CLASS, "image_size": IMAGE_SIZE}
    data = fine_grained.create_fine_grained_data(
        seed, len(CLASS_NAMES), len(MEMBERS), pose_scale=0.3, **sizes
    )
    for owner, samples in zip((*MEMBERS, "test"), (*data.members, data.test), strict=True):
        pixels = (samples.inputs * fine_grained.PIXEL_DEVIATION + fine_grained.PIXEL_MEAN).clamp(0, 1)
        for index, label in enumerate(samples.labels.tolist()):
            name = CLASS_NAMES[label]
            path = directory / owner / ("new-images" if name in ADDED_NAMES else "images") / name
            path.mkdir(parents=True, exist_ok=True)
            Image.fromarray((255 * pixels[index]).byte().permute(1, 2, 0).numpy()).save(path / f"{index}.png")
    (directory / "classes.txt").write_text("\n".join(sorted({*CLASS_NAMES} - {*ADDED_NAMES})))
    (directory / "new-classes.txt").write_text("\n".join(ADDED_NAMES))


def run_example(directory, command_line, rank_count=None, kill_step=None, on_round_start=None):
    """Return the example's output. All of its processes get SIGKILL once it has printed ``kill_step``."""
    launcher = f"-m torch.distributed.run --standalone --local-addr 127.0.0.1 --nproc-per-node {rank_count}"
    command = [sys.executable, *(launcher.split() if rank_count else ()), EXAMPLE_PATH, *command_line.split()]
    environment = {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo" if sys.platform == "linux" else "lo0"}
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    with psutil.Popen(command, cwd=directory, env=os.environ | environment, **options) as process:
        output = ""
        try:
            for line in process.stdout:
                output += line
                if on_round_start and line.startswith("Training from"):
                    on_round_start()
                if line.startswith(f"Step {kill_step} of"):
                    return output
            if process.wait() or kill_step:
                raise RuntimeError(f"{command_line} failed:\n{output}")
            return output
        finally:
            for item in (*process.children(recursive=True), process) if process.is_running() else ():
                item.kill()


def measure_accuracy(model_directory, image_directory):
    """Return the balanced accuracy in percent over the model's classes, as ``id2label`` names them."""
    model = AutoModelForImageClassification.from_pretrained(model_directory)
    processor, accuracies = AutoImageProcessor.from_pretrained(model_directory), []
    for row, name in model.config.id2label.items():
        images = [Image.open(path).convert("RGB") for path in image_directory.glob(f"*/{name}/*")]
        with torch.no_grad():
            predictions = model(**processor(images, return_tensors="pt")).logits.argmax(dim=1)
        accuracies.append((predictions == row).float().mean().item())
    return 100 * sum(accuracies) / len(accuracies)


def train_member(operator, directory, number, member):
    rank_count = RANK_COUNTS[directory.name]
    if images := {1: "images", 3: "new-images"}.get(number):
        run_example(directory, f"pack --images ../{member}/{images} --shards {member} --shard-size 100")
    command = (
        f"train --config {member}.toml --architecture ../shared --shards {member} --checkpoints {member} "
        f"--steps {STEP_COUNT} --batch-size {BATCH_SIZE // rank_count}"
    )
    if directory.name == "accumulated":  # It sums the gradients in the order of two ranks.
        command += " --accumulation-steps 2"
    # In every run, the first member keeps the old catalog in round 2, and the others start with the new one.
    add_classes = partial(operator.add_classes, ADDED_NAMES) if (number, member) == (2, MEMBERS[0]) else None
    if directory.name == "killed":
        kill_step = KILL_STEPS[(number + MEMBERS.index(member)) % len(KILL_STEPS)]
        run_example(directory, command, rank_count, kill_step, add_classes)
        run_example(directory, command, rank_count)
    else:
        run_example(directory, command, rank_count, None, add_classes)


def run_federation(operator, root, run_name, noise_seed, core_count):
    directory, initial_model = root / run_name, root / "shared/initial.safetensors"
    spec = ModelSpec.load(root / "shared/spec.json")
    operator.create_federation(run_name, spec, MEMBERS, len(MEMBERS), 86_400, directory, initial_model)
    for index, member in enumerate(MEMBERS, noise_seed):  # All runs add the same noise.
        path = Client(directory / f"{member}.toml").get_state_path("member.json")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps({"noise_seed": index}))
    for number in range(1, ROUND_COUNT + 1):
        train = partial(train_member, operator, directory, number)
        if number == 2:
            train(MEMBERS[0])
        with ThreadPoolExecutor(max(core_count // RANK_COUNTS[run_name], 1)) as executor:
            list(executor.map(train, MEMBERS[1:] if number == 2 else MEMBERS))
        run_example(directory, "export --config d.toml --architecture ../shared --output-dir model")
        accuracy = measure_accuracy(directory / "model", root / "test")
        digest = operator.get_version(number).model_digest
        print(f"{run_name}, round {number}: {accuracy:.2f}, model digest {digest[:12]}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--noise-seed", type=int, default=0, help="seeds the class statistics' noise")
    parser.add_argument("--layers", type=int, default=LAYER_COUNT, help="the transformer layers to keep")
    parser.add_argument("--cores", type=int, default=4, help="the number of ranks that run at once")
    parser.add_argument("--runs", nargs="+", default=["accumulated", "killed"], choices=RANK_COUNTS)
    parser.add_argument("--write-images", type=Path, metavar="DIRECTORY", help="only write the images")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    if arguments.write_images:
        write_images(arguments.write_images, arguments.seed)
        return
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 3, thread_count=1) as cluster,
    ):
        write_images(Path(root), arguments.seed)
        sizes = f"--image-size {IMAGE_SIZE} --layers {arguments.layers}"
        run_example(root, f"prepare --classes classes.txt --output-dir shared {sizes}")
        for run_name in arguments.runs:
            operator = OperatorClient(cluster.operator_config_path)
            run_federation(operator, Path(root), run_name, arguments.noise_seed, arguments.cores)


if __name__ == "__main__":
    main()
