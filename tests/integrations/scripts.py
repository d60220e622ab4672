"""A member's data, and the plain loop that both callbacks must reproduce."""

import torch

import fedmerge.torch
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS
from tests.torch.stream_training import CatalogFederation, read_update

LABEL_NAMES, LABEL_ROWS = ["salt", "apple", "rice"], [3, 0, 2]
_generator = torch.Generator().manual_seed(0)
LABELS = torch.tensor([0, 0, 1, 0, 2, 1, 0, 1]).repeat(8)
IMAGES = (
    torch.randn(3, 3, 8, 8, generator=_generator)[LABELS] + torch.randn(64, 3, 8, 8, generator=_generator) / 2
)
BATCH_SIZE, STEP_COUNT, LEARNING_RATE = 16, 12, 0.05


class Interruption(Exception):
    pass


def create_optimizer(model):
    return torch.optim.SGD(model.parameters(), LEARNING_RATE, momentum=0.5)


def mix_batch(images, labels):
    """Return the images of mixup, and their two labels."""
    return 0.9 * images + 0.1 * images.flip(0), labels, labels.flip(0)


class ImageFederation(CatalogFederation):
    """The last member runs the plain loop."""

    def __init__(self, create_federation, directory, create_model):
        super().__init__(create_federation, directory, create_model(4), IMAGES[:2])
        self.create_model = create_model

    def train_plain_loop(self, index=3, label_smoothing=0.0, has_mixup=False, class_names=LABEL_NAMES):
        """Return a member before ``finish_round``."""
        batches = list(zip(IMAGES.split(BATCH_SIZE), LABELS.split(BATCH_SIZE), strict=True))
        member = fedmerge.torch.Member(
            self.paths[index], self.create_model(3), batches, class_names=class_names
        )
        member.start_round()
        member.attach_optimizer(optimizer := create_optimizer(member.model.train()))
        for images, labels in batches * (STEP_COUNT // len(batches)):
            if has_mixup:
                images, first, second = mix_batch(images, labels)
                labels = 0.9 * torch.eye(3)[first] + 0.1 * torch.eye(3)[second]
            optimizer.zero_grad()
            member.compute_loss(member.model(images), labels, label_smoothing=label_smoothing).backward()
            optimizer.step()
        return member

    def publish_round(self, is_first_member_absent=False):
        """Let the other members upload after the first, with different weights."""
        for index in (1, 2, 3):
            member = self.train_plain_loop(index, label_smoothing=index / 100)
            receipt = member.finish_round()
        if is_first_member_absent:
            self.operator.change_round(deadline_seconds=0.001, round_number=receipt.round)
        return member.client.wait_for_version(receipt, DEFAULT_TIMEOUT_SECONDS)


def assert_same_weights(member, expected_member):
    """Compare the uploaded weights of ``member`` with the model of ``expected_member``."""
    actual = {name: torch.tensor(array) for name, array in read_update(member).tensors.items()}
    expected = expected_member.model.state_dict()
    torch.testing.assert_close(actual, {name: expected[name] for name in actual}, rtol=1e-4, atol=1e-5)
