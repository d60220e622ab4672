"""The model, the data and the training loop. Replace them with your own."""

import numpy as np
import torch
from torch import nn
from torch.utils.data import DataLoader, TensorDataset

CLASS_COUNT = 16
CLUSTERS_PER_CLASS = 2
FEATURE_COUNT = 32
EPOCH_COUNT = 5


def create_model():
    hidden_layers = nn.Linear(FEATURE_COUNT, 64), nn.ReLU(), nn.Linear(64, 64), nn.ReLU()
    return nn.Sequential(*hidden_layers, nn.Linear(64, CLASS_COUNT))


def draw_samples(labels, generator):
    """Each class is a mixture of Gaussian clusters."""
    centers = np.random.default_rng(0).normal(size=(CLASS_COUNT, CLUSTERS_PER_CLASS, FEATURE_COUNT))
    inputs = generator.normal(centers[labels, generator.integers(CLUSTERS_PER_CLASS, size=len(labels))], 1.2)
    return TensorDataset(torch.tensor(inputs, dtype=torch.float32), torch.tensor(labels))


def create_loader(seed, partition_id):
    """Return one node's training batches, in which a few classes dominate."""
    generator = np.random.default_rng([seed, partition_id])
    frequencies = generator.dirichlet(np.full(CLASS_COUNT, 0.3))
    labels = generator.choice(CLASS_COUNT, generator.integers(400, 1600), p=frequencies)
    return DataLoader(draw_samples(labels, generator), batch_size=32, shuffle=True)


def train_model(model, loader, optimizer, compute_loss):
    model.train()
    for _ in range(EPOCH_COUNT):
        for inputs, labels in loader:
            optimizer.zero_grad()
            compute_loss(model(inputs), labels).backward()
            optimizer.step()


@torch.no_grad()
def measure_accuracy(model):
    """Return the accuracy on new samples, equally many of each class."""
    inputs, labels = draw_samples(np.arange(CLASS_COUNT).repeat(200), np.random.default_rng(1000)).tensors
    return (model.eval()(inputs).argmax(dim=1) == labels).float().mean().item()
