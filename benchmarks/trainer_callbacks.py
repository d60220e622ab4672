"""A plain loop, ``transformers.Trainer`` and Lightning with the same settings, on a local cluster.

    python -m benchmarks.trainer_callbacks --seeds 100 101 102

Four members train a small ResNet of transformers on images of 60 products. Each numbers its own classes, and
shuffles with its library's generator. The output is each version's balanced test accuracy in percent.
"""

import argparse
import logging
import tempfile
import warnings
from functools import partial
from pathlib import Path

import lightning
import torch
import transformers
from torch.nn import functional
from torch.utils.data import DataLoader, StackDataset

import fedmerge.torch
from benchmarks.quality import fine_grained
from benchmarks.quality.artifacts import load_or_compute
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster
from fedmerge.integrations import lightning as lightning_integration
from fedmerge.integrations import transformers as transformers_integration

CLASS_COUNT, MEMBER_COUNT, SAMPLE_COUNT, ROUND_COUNT = 60, 4, 12_000, 4
BATCH_SIZE, STEP_COUNT, LEARNING_RATE, WEIGHT_DECAY = 48, 250, 0.004, 0.01
CATALOG = [f"product-{index}" for index in range(CLASS_COUNT)]


def render_images(seed):
    data = fine_grained.create_fine_grained_data(
        seed, CLASS_COUNT, MEMBER_COUNT, SAMPLE_COUNT, 100, image_size=20, pose_scale=0.35
    )
    return [(samples.inputs.float(), samples.labels) for samples in (*data.members, data.test)]


def create_model(class_count):
    config = transformers.ResNetConfig(
        embedding_size=32, hidden_sizes=[32, 64], depths=[1, 1], layer_type="basic", num_labels=class_count
    )
    return transformers.ResNetForImageClassification(config)


def create_optimizer(model):
    optimizer = torch.optim.AdamW(model.parameters(), LEARNING_RATE, weight_decay=WEIGHT_DECAY)
    return optimizer, torch.optim.lr_scheduler.LinearLR(optimizer, 1.0, 0.0, STEP_COUNT)


def train_plain_loop(config, model, dataset, class_names, smoothing, shuffles, seed):
    loader = DataLoader(dataset, BATCH_SIZE, shuffle=shuffles, drop_last=True)
    member = fedmerge.torch.Member(config, model, loader, class_names=class_names)
    member.start_round()
    optimizer, scheduler = create_optimizer(model.train())
    member.attach_optimizer(optimizer)
    batches = (batch for _ in range(STEP_COUNT) for batch in loader)
    for _, batch in zip(range(STEP_COUNT), batches, strict=False):
        optimizer.zero_grad()
        member.compute_loss(
            model(batch["pixel_values"]), batch["labels"], label_smoothing=smoothing
        ).backward()
        optimizer.step()
        scheduler.step()
    member.finish_round()


def train_with_transformers(config, model, dataset, class_names, smoothing, shuffles, seed):
    arguments = transformers.TrainingArguments(
        config.parent / "trainer",
        per_device_train_batch_size=BATCH_SIZE,
        dataloader_drop_last=True,
        train_sampling_strategy="random" if shuffles else "sequential",
        max_steps=STEP_COUNT,
        max_grad_norm=0,
        label_smoothing_factor=smoothing,
        save_strategy="no",
        seed=seed,
        use_cpu=True,
        disable_tqdm=True,
    )
    trainer = transformers.Trainer(
        model, arguments, train_dataset=dataset, optimizers=create_optimizer(model)
    )
    trainer.remove_callback(transformers.PrinterCallback)
    trainer.add_callback(transformers_integration.MemberCallback(trainer, config, class_names=class_names))
    trainer.train()


class Module(lightning.LightningModule):
    def __init__(self, model, smoothing):
        super().__init__()
        self.model, self.smoothing = model, smoothing

    def training_step(self, batch):
        logits = self.model(batch["pixel_values"]).logits
        return functional.cross_entropy(logits, batch["labels"], label_smoothing=self.smoothing)

    def configure_optimizers(self):
        optimizer, scheduler = create_optimizer(self.model)
        return [optimizer], [{"scheduler": scheduler, "interval": "step"}]


def train_with_lightning(config, model, dataset, class_names, smoothing, shuffles, seed):
    trainer = lightning.Trainer(
        accelerator="cpu",
        max_steps=STEP_COUNT,
        logger=False,
        enable_checkpointing=False,
        enable_progress_bar=False,
        enable_model_summary=False,
        callbacks=[lightning_integration.MemberCallback(config, class_names=class_names)],
    )
    trainer.fit(Module(model, smoothing), DataLoader(dataset, BATCH_SIZE, shuffle=shuffles, drop_last=True))


STACKS = {
    "plain": train_plain_loop,
    "transformers": train_with_transformers,
    "lightning": train_with_lightning,
}


def run_federation(operator, directory, train_member, seed):
    """Yield the accuracy of each version."""
    *members, (test_images, test_labels) = load_or_compute(render_images, seed)
    torch.manual_seed(seed)
    fedmerge.torch.save_model(model := create_model(CLASS_COUNT).eval(), directory / "initial")
    config_paths = operator.create_federation(
        directory.name,
        fedmerge.torch.derive_spec(model, test_images[:2], class_names=CATALOG),
        [f"member-{index}" for index in range(MEMBER_COUNT)],
        quorum=MEMBER_COUNT,
        deadline_seconds=3600,
        output_directory=directory,
        initial_model=directory / "initial",
    )
    for number in range(ROUND_COUNT):
        for index, (config, (images, labels)) in enumerate(zip(config_paths.values(), members, strict=True)):
            classes, own_labels = (-labels).unique(return_inverse=True)  # Against the catalog's order.
            class_names = [CATALOG[-label] for label in classes]
            torch.manual_seed(member_seed := 1000 * seed + 10 * number + index)
            order = torch.randperm(len(labels))
            dataset = StackDataset(pixel_values=images[order], labels=own_labels[order])
            train_member(config, create_model(len(class_names)), dataset, class_names, seed=member_seed)
        fedmerge.torch.load_model(model, operator.download_model(operator.wait_for_newer_version(number)))
        with torch.no_grad():
            yield 100 * float(model(test_images).logits.argmax(dim=1).eq(test_labels).double().mean())


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seeds", type=int, nargs="+", default=[100, 101, 102])
    parser.add_argument("--stacks", nargs="+", choices=STACKS, default=list(STACKS))
    parser.add_argument("--label-smoothing", type=float, default=0.0)
    parser.add_argument("--same-batches", action="store_true", help="Give all stacks one order of samples.")
    arguments = parser.parse_args()
    torch.set_num_threads(1)
    warnings.simplefilter("ignore")
    logging.disable(logging.INFO)
    with (
        tempfile.TemporaryDirectory() as root,
        LocalCluster(Path(root, "cluster"), 3, thread_count=1) as cluster,
    ):
        for seed in arguments.seeds:
            for name in arguments.stacks:
                (directory := Path(root, f"{name}-{seed}")).mkdir()
                train_member = partial(
                    STACKS[name], smoothing=arguments.label_smoothing, shuffles=not arguments.same_batches
                )
                accuracies = run_federation(
                    OperatorClient(cluster.operator_config_path), directory, train_member, seed
                )
                print(seed, name, *(f"{accuracy:.1f}" for accuracy in accuracies), flush=True)


if __name__ == "__main__":
    main()
