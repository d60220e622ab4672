"""A cosine head on a running cluster."""

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from examples.other_tasks import EMBEDDING_WIDTH, TASKS, create_encoder, train_model
from fedmerge.torch import Member, derive_spec, save_model
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

CLASS_COUNT = 24


class CosineClassifier(nn.Module):
    def __init__(self):
        super().__init__()
        self.encoder = create_encoder(EMBEDDING_WIDTH)
        self.centers = nn.Parameter(0.1 * torch.randn(CLASS_COUNT, EMBEDDING_WIDTH))

    def forward(self, images):
        return 16 * functional.normalize(self.encoder(images)) @ functional.normalize(self.centers).T


def test_first_version_beats_the_mean_member_and_the_second_every_member(create_federation, tmp_path):
    torch.manual_seed(0)
    model, generator = CosineClassifier(), np.random.default_rng(0)
    create_loader = TASKS["arcface"].create_loader
    batches = create_loader(np.full(CLASS_COUNT, 1 / CLASS_COUNT), 2048, generator)
    images, labels = map(torch.cat, zip(*batches, strict=True))

    @torch.no_grad()
    def measure_accuracy():
        return float((model.eval()(images).argmax(dim=1) == labels).float().mean())

    def train_member(path):
        loader = create_loader(generator.dirichlet(np.full(CLASS_COUNT, 0.5)), 512, generator)
        member = Member(path, model, loader)
        member.start_round()
        optimizer = torch.optim.AdamW(model.parameters(), 0.01)
        member.attach_optimizer(optimizer)
        train_model(
            model, loader, lambda _, batch: member.compute_loss(model(batch[0]), batch[1]), optimizer, 4
        )
        return measure_accuracy(), member, member.finish_round()

    save_model(model, tmp_path / "initial")
    federation = create_federation(
        4, spec=derive_spec(model, images[:2]), importance="kronecker", initial_model=tmp_path / "initial"
    )
    for summarize in (np.mean, max):
        accuracies, members, receipts = zip(*map(train_member, federation.config_paths.values()), strict=True)
        members[0].load_version(members[0].client.wait_for_version(receipts[0], DEFAULT_TIMEOUT_SECONDS))
        assert measure_accuracy() > summarize(accuracies)
