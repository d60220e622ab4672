"""Rounds of four members on a pretrained MLP, whose classes have independent Gaussian prototypes."""

import torch
from torch import nn
from torch.nn import functional

from fedmerge import merge_updates
from fedmerge.formats.model_file import ModelArrays
from fedmerge.torch import derive_spec, load_model
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.state import copy_model_arrays

FEATURE_COUNT = 64
_INPUT_SIZE, _MEMBER_COUNT, _BATCH_SIZE, _TEST_SAMPLE_COUNT = 32, 4, 32, 200


class PretrainedFederation:
    """``create_head`` maps the class count to a head on ``FEATURE_COUNT`` outputs of ``feature_layer``."""

    def __init__(self, seed, class_count, feature_layer, create_head, noise=1.0):
        torch.manual_seed(seed)
        self._prototypes, self._noise = torch.randn(class_count, _INPUT_SIZE), noise
        layers = nn.Linear(_INPUT_SIZE, 128), nn.ReLU(), nn.Linear(128, FEATURE_COUNT), feature_layer
        self.model = nn.Sequential(*layers, create_head(class_count))
        optimizer = torch.optim.AdamW(self.model.parameters(), 0.003)
        self._train_model(self._draw_batches(range(class_count), 400), optimizer, functional.cross_entropy)
        self.class_names = [f"class-{index}" for index in range(class_count)]
        self.spec = derive_spec(self.model, self._prototypes, class_names=self.class_names)
        self._base = ModelArrays(copy_model_arrays(self.model)).apply_catalog(self.spec)
        self._version = 0

    def run_round(self, classes):
        """Each member has samples of three quarters of ``classes``."""
        start = StartingPoint(self.spec, self._version, self._base)
        updates = [self._train_update(start, classes, index) for index in range(_MEMBER_COUNT)]
        self._base = merge_updates(self.spec, updates, base_model=self._base, thread_count=1).tensors
        self._version += 1

    @torch.no_grad()
    def predict_classes(self, classes):
        """Return the newest version's predictions, with a row for the samples of each of ``classes``."""
        load_model(self.model, self._base)
        labels = torch.tensor(classes).repeat_interleave(_TEST_SAMPLE_COUNT)
        return self.model.eval()(self._draw_inputs(labels)).argmax(dim=1).view(len(classes), -1)

    def _draw_inputs(self, labels):
        return self._prototypes[labels] + self._noise * torch.randn(len(labels), _INPUT_SIZE)

    def _draw_batches(self, classes, batch_count):
        labels = torch.tensor(classes)[torch.randint(len(classes), (batch_count, _BATCH_SIZE))]
        return [(self._draw_inputs(batch), batch) for batch in labels]

    def _train_model(self, batches, optimizer, compute_loss):
        self.model.train()
        for inputs, labels in batches:
            optimizer.zero_grad()
            compute_loss(self.model(inputs), labels).backward()
            optimizer.step()

    def _train_update(self, start, classes, member_index):
        offset = member_index * len(classes) // _MEMBER_COUNT
        own_classes = [classes[(offset + index) % len(classes)] for index in range(len(classes) * 3 // 4)]
        batches = self._draw_batches(own_classes, 2 * len(own_classes))
        count_labels = torch.cat([labels for _, labels in batches]).bincount().numpy
        trainer = RoundTrainer(self.model, batches, count_labels, class_names=self.class_names)
        trainer.start_round(start, "kronecker")
        optimizer = torch.optim.AdamW([item for item in self.model.parameters() if item.requires_grad], 0.001)
        trainer.attach_optimizer(optimizer)
        self._train_model(4 * batches, optimizer, trainer.compute_loss)
        sample_count = len(batches) * _BATCH_SIZE
        return trainer.finish_round(
            importance="kronecker", noise_seed=member_index, sample_count=sample_count
        )
