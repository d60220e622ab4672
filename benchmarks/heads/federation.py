"""Six members and 400 look-alike products of ``quality.catalog``. Nobody trains 80 further products."""

import copy

import torch
from torch import nn
from torch.nn import functional

import fedmerge
import fedmerge.torch
from benchmarks.heads.models import HEADS, create_classifier
from benchmarks.quality import catalog
from benchmarks.quality.metrics import compute_calibration_error
from fedmerge.torch.data.batches import Batch
from fedmerge.torch.member.trainer import RoundTrainer, StartingPoint
from fedmerge.torch.model.inference import compute_logits
from fedmerge.torch.model.state import copy_model_arrays

CLASS_COUNT, GALLERY_CLASS_COUNT, MEMBER_COUNT = 400, 80, 6
STEP_COUNT, BATCH_SIZE, LEARNING_RATE = 120, 96, 0.01


def train_model(model, batches, compute_loss, attach_optimizer=lambda optimizer: None):
    optimizer = torch.optim.AdamW(model.train().parameters(), LEARNING_RATE, fused=True)
    attach_optimizer(optimizer)
    for step, (inputs, labels) in enumerate(batches):
        optimizer.param_groups[0]["lr"] = LEARNING_RATE * min((step + 1) / 8, 1 - step / len(batches))
        optimizer.zero_grad()
        compute_loss(model.compute_training_logits(inputs, labels), labels).backward()
        optimizer.step()


class Federation:
    def __init__(self, head, importance, seed):
        data, backbone = (
            catalog.create_data(seed, CLASS_COUNT + GALLERY_CLASS_COUNT, MEMBER_COUNT),
            catalog.create_model(2),
        )
        torch.manual_seed(seed)
        feature_count, backbone.classifier = backbone.classifier.in_features, nn.Identity()
        self.model, self.importance = (
            create_classifier(backbone, HEADS[head](feature_count, CLASS_COUNT)),
            importance,
        )
        self.samples, is_trained = data.members, data.test.labels < CLASS_COUNT
        self.test = Batch(data.test.inputs[is_trained], data.test.labels[is_trained])
        self.gallery = Batch(data.test.inputs[~is_trained], data.test.labels[~is_trained])
        self.is_stocked = data.class_counts[:, :CLASS_COUNT] > 0
        spec = fedmerge.torch.derive_spec(self.model, self.test.inputs[:2])
        self.start, self.refitted_model = StartingPoint(spec, 0, copy_model_arrays(self.model)), None
        self.states = {}

    def draw_batches(self, index, is_trained=None):
        """Return a round's batches of member ``index``, from the classes of the mask ``is_trained``."""
        labels = self.samples[index].labels
        classes = torch.arange(CLASS_COUNT) if is_trained is None else is_trained.nonzero()[:, 0]
        indices = torch.isin(labels, classes).nonzero()[:, 0]
        inputs, labels = self.samples[index].__getitems__(
            indices[torch.randint(len(indices), (STEP_COUNT * BATCH_SIZE,))]
        )
        return list(zip(inputs.split(BATCH_SIZE), labels.split(BATCH_SIZE), strict=True))

    def create_update(self, index, is_trained):
        batches = self.draw_batches(index, is_trained)
        trainer = RoundTrainer(self.model, batches, torch.cat([item[1] for item in batches]).bincount().numpy)
        trainer.state = self.states.get(index, trainer.state)
        trainer.start_round(self.start, self.importance)
        train_model(self.model, batches, trainer.compute_loss, trainer.attach_optimizer)
        update = trainer.finish_round(
            importance=self.importance, noise_seed=index, sample_count=len(self.samples[index])
        )
        self.states[index] = trainer.state
        return update

    def run_round(self, indices=range(MEMBER_COUNT), is_trained=None):
        self.publish_round({index: self.create_update(index, is_trained) for index in indices})

    def publish_round(self, updates):
        start = self.start
        result = fedmerge.merge_updates(
            start.spec, [*updates.values()], base_model=start.model, thread_count=1
        )
        self.states |= {index: self.states[index].add_mean_step(result.mean_step) for index in updates}
        self.refitted_model = result.refitted_classifier and result.refitted_classifier.apply_to(start.model)
        self.start = StartingPoint(
            start.spec, start.version + 1, result.tensors, result.mean_step, start.model
        )

    def load_model(self, arrays=None):
        fedmerge.torch.load_model(self.model, arrays or self.start.model)
        return self.model

    @torch.no_grad()
    def classify_samples(self, model):
        """Return each class's test accuracy, and the calibration error."""
        confidences, predictions = compute_logits(model.eval(), self.test).softmax(dim=1).max(dim=1)
        is_correct, labels = (predictions == self.test.labels).float(), self.test.labels
        return labels.bincount(is_correct) / labels.bincount(), compute_calibration_error(
            is_correct, confidences
        )

    @torch.no_grad()
    def measure_model(self, model):
        """The gallery holds one sample of each untrained product, and is searched by cosine similarity."""
        accuracies, calibration_error = self.classify_samples(model)
        gallery, queries = functional.normalize(model.backbone(self.gallery.inputs)).tensor_split(
            [GALLERY_CLASS_COUNT]
        )
        is_found = (
            self.gallery.labels[(queries @ gallery.T).argmax(dim=1)] == self.gallery.labels[len(gallery) :]
        )
        return {
            "accuracy": float(accuracies.mean()),
            "calibration_error": calibration_error,
            "recall": float(is_found.float().mean()),
        }

    def train_baseline(self, indices, round_count):
        """Train the version on the pooled samples of the members ``indices``, with all their steps."""
        model = copy.deepcopy(self.load_model())
        batches = [
            batch for _ in range(round_count) for index in indices for batch in self.draw_batches(index)
        ]
        inputs, labels = map(torch.cat, zip(*batches, strict=True))
        log_prior = (labels.bincount(minlength=CLASS_COUNT) + 0.1).log()
        batches = [(inputs[rows], labels[rows]) for rows in torch.randperm(len(labels)).split(BATCH_SIZE)]
        train_model(
            model, batches, lambda logits, labels: functional.cross_entropy(logits + log_prior, labels)
        )
        return model
