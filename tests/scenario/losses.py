"""The ``loss_function`` of each task that is not a single-label classifier. A batch is (inputs, labels)."""

import torch
from torch.nn import functional

_ANGULAR_MARGIN = 0.2
COSINE_SCALE = 10.0


def compute_multi_label_loss(model, batch):
    logits = model(batch[0])
    targets = functional.one_hot(batch[1], logits.shape[1]).float()
    positive_weight = torch.tensor(logits.shape[1] - 1.0)
    return functional.binary_cross_entropy_with_logits(logits, targets, pos_weight=positive_weight)


def add_angular_margin(cosines, labels):
    margins = _ANGULAR_MARGIN * functional.one_hot(labels, cosines.shape[1])
    return (cosines.float().clamp(-0.999, 0.999).acos() + margins).cos()


def compute_arcface_loss(model, batch):
    return functional.cross_entropy(model(*batch), batch[1])


def compute_contrastive_loss(model, batch):
    """It calls no loss of torch, so the default score is its negated value."""
    embeddings, is_other = model(batch[0]), ~torch.eye(len(batch[1]), dtype=torch.bool)
    similarities = (COSINE_SCALE * embeddings @ embeddings.T).masked_fill(~is_other, -torch.inf)
    return -similarities.log_softmax(dim=1)[(batch[1] == batch[1][:, None]) & is_other].mean()


def compute_detection_loss(model, batch):
    """Each sample has one object, whose box is the first four inputs."""
    output = model(batch[0])
    box_loss = functional.l1_loss(output["boxes"], batch[0][:, :4])
    return functional.cross_entropy(output["logits"], batch[1]) + box_loss


LOSS_FUNCTIONS = {
    "multi_label": compute_multi_label_loss,
    "arcface": compute_arcface_loss,
    "embedding": compute_contrastive_loss,
    "detector": compute_detection_loss,
}
