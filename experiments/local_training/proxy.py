"""The data of ``small-images-cnn``, with switches that remove the label skew or the members' own cameras."""

import numpy as np
import torch

from benchmarks.quality import fine_grained, training
from benchmarks.quality.artifacts import load_or_compute
from benchmarks.quality.datasets import FederatedData, Samples
from benchmarks.quality.small_images import CLASS_COUNT, IMAGE_SIZE, MEMBER_COUNT, SmallCnn, SmallVit


def render_proxy(seed, sample_count, has_label_skew, has_camera_skew):
    generator = np.random.default_rng(seed)
    templates = fine_grained.create_templates(generator, CLASS_COUNT)
    frequencies = generator.permutation(np.geomspace(1, 0.02, CLASS_COUNT))
    sizes = np.round(sample_count * frequencies / frequencies.sum()).astype(int)
    concentrations = np.geomspace(1, 3, MEMBER_COUNT)
    concentrations *= 0.1 / concentrations.mean()
    counts = np.array([generator.multinomial(size, generator.dirichlet(concentrations)) for size in sizes])
    gains = generator.uniform(0.75, 1.25, (MEMBER_COUNT, 3)) * generator.uniform(
        0.65, 1.15, (MEMBER_COUNT, 1)
    )
    lighting = np.column_stack(
        [gains, generator.uniform(0.7, 1.4, MEMBER_COUNT), generator.uniform(0.65, 1.15, MEMBER_COUNT)]
    )

    def render_samples(labels, owners):
        chunks = [slice(start, start + 128) for start in range(0, len(labels), 128)]
        images = [
            fine_grained.render_photographs(
                generator, templates, labels[c], lighting[owners[c]], IMAGE_SIZE, 0.35
            )
            for c in chunks
        ]
        return torch.cat(images).contiguous(memory_format=torch.channels_last), torch.from_numpy(labels)

    classes = np.arange(CLASS_COUNT)
    test = render_samples(classes.repeat(30), generator.integers(MEMBER_COUNT, size=30 * CLASS_COUNT))
    if not has_label_skew:
        counts = np.array([generator.multinomial(size, counts.sum(0) / counts.sum()) for size in sizes])
    members = []
    for index, member_counts in enumerate(counts.T):
        owners = generator.integers(MEMBER_COUNT, size=member_counts.sum())
        members.append(
            render_samples(classes.repeat(member_counts), owners * 0 + index if has_camera_skew else owners)
        )
    return [*members, test]


def create_data(seed, has_label_skew=True, has_camera_skew=True, sample_count=60_000):
    tensors = load_or_compute(render_proxy, seed, sample_count, has_label_skew, has_camera_skew)
    *members, test = (Samples(*pair) for pair in tensors)
    return FederatedData(members, test, CLASS_COUNT)


def pretrain_proxy(model_type, step_count):
    samples = create_data(99, sample_count=30_000).pool_members()
    return training.pretrain_backbone(model_type(CLASS_COUNT), samples, step_count, batch_size=96)


def create_model(name):
    model_type, step_count = {"cnn": (SmallCnn, 1000), "vit": (SmallVit, 2000)}[name]
    model = model_type(CLASS_COUNT)
    model.load_state_dict(load_or_compute(pretrain_proxy, model_type, step_count), strict=False)
    return model.to(memory_format=torch.channels_last)
