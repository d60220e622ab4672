"""A member that fine-tunes a pretrained image classifier with LoRA, on several ranks, from streamed shards.

It needs ``pip install transformers peft pillow``. ``train`` takes part in one round. If it is killed, run the
same command again: it continues from its last checkpoint. docs/member/lora-example.md has a walk-through.

    python examples/lora_member.py prepare --classes classes.txt --output-dir shared
    fedmerge federation create shelves --spec shared/spec.json --initial-model shared/initial.safetensors \\
        --members a,b,c,d --quorum 3 --deadline 36h --output-dir credentials
    python examples/lora_member.py pack --images a/images --shards a/shards
    torchrun --standalone --nproc-per-node 2 examples/lora_member.py train --config credentials/a.toml \\
        --architecture shared --shards a/shards --checkpoints a/checkpoints
    python examples/lora_member.py export --config credentials/a.toml --architecture shared --output-dir model
"""

import argparse
import copy
import io
import itertools
import os
import random
import tarfile
from pathlib import Path

import peft
import torch
from PIL import Image
from torch import distributed
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict, set_state_dict
from torch.distributed.fsdp import fully_shard
from torch.utils.data import DataLoader, IterableDataset
from transformers import AutoConfig, AutoImageProcessor, AutoModelForImageClassification

import fedmerge
import fedmerge.torch

SHUFFLE_BUFFER_SIZE = 1000


class ShardStream(IterableDataset):
    """An endless stream over this rank's tar files, whose entries are named CLASS/FILE.

    ``seed`` fixes the order, so a restarted process continues by skipping ``skip_count`` images.
    """

    def __init__(self, directory, processor):
        paths, rank_count = sorted(directory.glob("*.tar")), distributed.get_world_size()
        # A single rank interleaves two partitions, so that it trains on the same batches as two ranks.
        stride = max(rank_count, min(2, len(paths)))
        self.partitions = [
            paths[start::stride] for start in range(distributed.get_rank(), stride, rank_count)
        ]
        if len(paths) < rank_count:
            raise SystemExit(
                f"{directory} needs one shard for each rank. Run pack with a smaller --shard-size."
            )
        self.class_names, self.processor = read_lines(directory / "classes.txt"), processor
        self.seed = self.skip_count = 0

    def __iter__(self):
        labels = {name: label for label, name in enumerate(self.class_names)}
        entries = itertools.chain.from_iterable(zip(*map(self.shuffle_entries, self.partitions), strict=True))
        for class_name, content in itertools.islice(entries, self.skip_count, None):
            image = Image.open(io.BytesIO(content)).convert("RGB")
            yield self.processor(image, return_tensors="pt").pixel_values[0], labels[class_name]

    def shuffle_entries(self, paths):
        generator, buffer = random.Random(self.seed), []
        while True:
            for path in generator.sample(paths, len(paths)):
                with tarfile.open(path, "r|") as archive:
                    for entry in archive:
                        buffer.append((Path(entry.name).parent.name, archive.extractfile(entry).read()))
                        if len(buffer) == SHUFFLE_BUFFER_SIZE:
                            yield buffer.pop(generator.randrange(len(buffer)))
            yield from generator.sample(buffer, len(buffer))
            buffer.clear()


def read_lines(path):
    return [line.strip() for line in path.read_text(encoding="utf-8-sig").splitlines() if line.strip()]


def add_adapters(model):
    config = peft.LoraConfig(r=8, lora_alpha=16, target_modules="all-linear", modules_to_save=["classifier"])
    return peft.get_peft_model(model, config)


def build_model(architecture_directory):
    """The weights are random until ``Member`` loads a version, which also resizes the classifier."""
    config = AutoConfig.from_pretrained(architecture_directory)
    return add_adapters(AutoModelForImageClassification.from_config(config))


def prepare_federation(arguments):
    class_names, side = read_lines(arguments.classes), arguments.image_size
    processor = AutoImageProcessor.from_pretrained(
        arguments.model, size={"height": side, "width": side}, do_center_crop=False
    )
    overrides = {"num_hidden_layers": arguments.layers} if arguments.layers else {}
    model = AutoModelForImageClassification.from_pretrained(
        arguments.model, num_labels=len(class_names), ignore_mismatched_sizes=True, **overrides
    )
    if arguments.layers:  # The config of a backbone names its last layer, which is now missing.
        model.config.out_indices = [arguments.layers]
    model.config.save_pretrained(arguments.output_dir)
    processor.save_pretrained(arguments.output_dir)
    model = add_adapters(model)
    spec = fedmerge.torch.derive_spec(model, torch.randn(2, 3, side, side), class_names=class_names)
    spec.save(arguments.output_dir / "spec.json")
    fedmerge.torch.save_model(model, arguments.output_dir / "initial.safetensors")


def pack_images(arguments):
    suffixes = Image.registered_extensions()
    paths = [path for path in sorted(arguments.images.glob("*/*")) if path.suffix.lower() in suffixes]
    if not paths:
        raise SystemExit(f"{arguments.images} holds no image in a directory named after a class.")
    random.Random(0).shuffle(paths)
    arguments.shards.mkdir(parents=True, exist_ok=True)
    class_path = arguments.shards / "classes.txt"
    class_names = read_lines(class_path) if class_path.exists() else []
    class_names += sorted({path.parent.name for path in paths} - set(class_names))
    class_path.write_text("\n".join(class_names), encoding="utf-8")
    first_index = len(list(arguments.shards.glob("*.tar")))
    for index, start in enumerate(range(0, len(paths), arguments.shard_size), first_index):
        with tarfile.open(arguments.shards / f"{index:06}.tar", "w", dereference=True) as archive:
            for path in paths[start : start + arguments.shard_size]:
                archive.add(path, f"{path.parent.name}/{path.name}")


def train_round(arguments):
    if "LOCAL_RANK" not in os.environ:
        raise SystemExit("Start train with torchrun; --nproc-per-node 1 gives a single process.")
    device = torch.device("cpu")
    if torch.cuda.is_available():
        device = torch.device("cuda", int(os.environ["LOCAL_RANK"]))
        torch.cuda.set_device(device)
    distributed.init_process_group("gloo" if device.type == "cpu" else "nccl")
    stream = ShardStream(arguments.shards, AutoImageProcessor.from_pretrained(arguments.architecture))
    loader, model = DataLoader(stream, arguments.batch_size), build_model(arguments.architecture).to(device)

    # finish_round may read this loader's start again, so it must not follow the checkpoint's skip_count.
    micro_batches = DataLoader(copy.copy(stream), arguments.batch_size // arguments.accumulation_steps)
    member = fedmerge.torch.Member(
        arguments.config, model, micro_batches, class_names=stream.class_names, sharding="disjoint"
    )
    version = member.start_round()  # After a kill: the same version and catalog as before.
    model = fully_shard(model) if arguments.fsdp else torch.nn.parallel.DistributedDataParallel(model)
    optimizer = torch.optim.AdamW(parameter for parameter in model.parameters() if parameter.requires_grad)
    member.attach_optimizer(optimizer)

    checkpoint_path = arguments.checkpoints / f"{member.training_id}.pt"
    first_step = load_checkpoint(checkpoint_path, model, optimizer) if checkpoint_path.exists() else 0
    stream.seed, stream.skip_count = version.number, first_step * arguments.batch_size
    print_once(f"Training from version {version.number}, step {first_step}.")
    model.train()
    for step, (images, labels) in zip(range(first_step, arguments.steps), loader, strict=False):
        optimizer.param_groups[0]["lr"] = arguments.learning_rate * (1 - step / arguments.steps)
        optimizer.zero_grad()
        for offset in range(arguments.accumulation_steps):
            rows = slice(offset, None, arguments.accumulation_steps)
            loss = member.compute_loss(model(images[rows].contiguous().to(device)), labels[rows])
            (loss / arguments.accumulation_steps).backward()
        optimizer.step()
        if (step + 1) % arguments.checkpoint_interval == 0:
            save_checkpoint(checkpoint_path, model, optimizer, step + 1)
        print_once(f"Step {step + 1} of {arguments.steps}: loss {loss.item():.3f}")
    print_once(f"Uploaded to round {member.finish_round().round}.")
    checkpoint_path.unlink(missing_ok=True)
    distributed.destroy_process_group()


def save_checkpoint(path, model, optimizer, step):
    """Nothing here is specific to fedmerge: the optimizer's state holds the round's progress."""
    states = get_state_dict(
        model, optimizer, options=StateDictOptions(full_state_dict=True, cpu_offload=True)
    )
    if distributed.get_rank() == 0:
        path.parent.mkdir(parents=True, exist_ok=True)
        torch.save((*states, step), path.with_suffix(".partial"))
        path.with_suffix(".partial").replace(path)


def load_checkpoint(path, model, optimizer):
    model_state, optimizer_state, step = torch.load(path)
    options = StateDictOptions(full_state_dict=True)
    set_state_dict(
        model, optimizer, model_state_dict=model_state, optim_state_dict=optimizer_state, options=options
    )
    return step


def print_once(message):
    if distributed.get_rank() == 0:
        print(message, flush=True)


def export_model(arguments):
    client, model = fedmerge.Client(arguments.config), build_model(arguments.architecture)
    member = fedmerge.torch.Member(client, model, [], class_names=client.get_spec().class_names)
    version = member.load_version(client.wait_for_pending_version())
    model.merge_and_unload().save_pretrained(arguments.output_dir)
    AutoImageProcessor.from_pretrained(arguments.architecture).save_pretrained(arguments.output_dir)
    print(
        f"Wrote version {version.number}, with {model.config.num_labels} classes, to {arguments.output_dir}."
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(required=True)

    def add_command(name, function, description):
        command = commands.add_parser(
            name, help=description, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        command.set_defaults(run=function)
        return command

    prepare = add_command("prepare", prepare_federation, "write the spec, the initial model and its config")
    prepare.add_argument("--classes", type=Path, required=True, help="one class name per line")
    prepare.add_argument("--model", default="facebook/dinov2-small", help="a hub name or a directory")
    prepare.add_argument("--image-size", type=int, default=224, help="height and width in pixels")
    prepare.add_argument("--layers", type=int, help="keep only so many transformer layers, for a CPU")
    pack = add_command("pack", pack_images, "add a directory of images to a member's shards")
    pack.add_argument("--images", type=Path, required=True, help="has one subdirectory per class")
    pack.add_argument("--shard-size", type=int, default=1000, help="images per shard")
    train = add_command("train", train_round, "take part in one round, or continue it")
    train.add_argument("--checkpoints", type=Path, required=True, help="a directory that all ranks can read")
    train.add_argument("--steps", type=int, default=1000, help="optimizer steps per round")
    train.add_argument("--batch-size", type=int, default=16, help="images per rank and step")
    train.add_argument("--accumulation-steps", type=int, default=1, help="backward passes per batch")
    train.add_argument("--learning-rate", type=float, default=2e-3, help="it decays linearly to 0")
    train.add_argument("--checkpoint-interval", type=int, default=20, help="steps between checkpoints")
    train.add_argument("--fsdp", action="store_true", help="shard the model instead of replicating it")
    export = add_command("export", export_model, "write the latest version for from_pretrained")
    for command in (prepare, export):
        command.add_argument("--output-dir", type=Path, required=True)
    for command in (pack, train):
        command.add_argument(
            "--shards", type=Path, required=True, help="the directory of the member's shards"
        )
    for command in (train, export):
        command.add_argument("--config", required=True, help="the member's credentials file")
        command.add_argument("--architecture", type=Path, required=True, help="the output of prepare")
    arguments = parser.parse_args()
    torch.manual_seed(0)
    arguments.run(arguments)


if __name__ == "__main__":
    main()
