"""How often ``Member`` refuses a loop that normalises or augments rendered photographs in batches of 16.

python -m benchmarks.input_check [--seed 0]
"""

import argparse
import itertools

import torch

from benchmarks.quality import fine_grained
from fedmerge import InvalidInputError
from fedmerge.torch.member.input_check import InputCheck, LoaderInputs

BATCH_SIZE, TRIAL_COUNT = 16, 100


def mix_images(images):
    return images.lerp(images.roll(1, 0), 0.5)


def jitter_colors(images):
    """Apply one brightness and one contrast factor between 0.6 and 1.4 to the whole batch."""
    brightness, contrast = 0.6 + 0.8 * torch.rand(2)
    images = (brightness * images).clamp(0, 1)
    return images.mean(dim=(1, 2, 3), keepdim=True).lerp(images, contrast).clamp(0, 1)


NORMALIZATIONS = {
    "(x - 0.45) / 0.225": lambda images: (images - 0.45) / 0.225,
    "(x - 0.45) / 0.225, mixup": lambda images: mix_images((images - 0.45) / 0.225),
    "2 x - 1": lambda images: 2 * images - 1,
    "2 x - 1, mixup": lambda images: mix_images(2 * images - 1),
    "x - 0.45": lambda images: images - 0.45,
    "x / 255": lambda images: images / 255,
}
AUGMENTATIONS = {
    "none": lambda images: images,
    "mixup": mix_images,
    "colour jitter": jitter_colors,
    "noise of 0.1": lambda images: images + 0.1 * torch.randn_like(images),
    "a quarter erased": lambda images: images * (torch.arange(images.shape[-1]) >= images.shape[-1] / 4),
}


def create_images(seed, class_count, member_count, sample_count):
    """Return each member's images, with values in [0, 1], and labels."""
    data = fine_grained.create_fine_grained_data(
        seed, class_count, member_count, sample_count, test_count=1, image_size=32
    )
    return [
        ((item.inputs * fine_grained.PIXEL_DEVIATION + fine_grained.PIXEL_MEAN).clamp(0, 1), item.labels)
        for item in data.members
    ]


def count_refusals(samples, transform, reference_count, trial_count):
    """Return the number of trials that are refused in the first batch, and in any batch."""
    (images, labels), batch_indices = samples, []
    for _ in range(trial_count):
        loader_inputs, rows = LoaderInputs(), torch.randperm(len(labels))[:reference_count]
        loader_inputs.add_batch([images[rows]], labels[rows].numpy())
        check = InputCheck(loader_inputs, "The loop", "")
        for batch_index in itertools.count():
            rows = torch.randint(len(labels), (BATCH_SIZE,))
            check.add_batch([[transform(images[rows])]], labels[rows].numpy())
            try:
                check.refuse_mismatch()
            except InvalidInputError:
                batch_indices.append(batch_index)
                break
            if check.has_passed:
                break
    return batch_indices.count(0), len(batch_indices)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=0)
    torch.manual_seed(seed := parser.parse_args().seed)
    members = create_images(seed, 200, 10, 10_000)
    print(f"Refusals in the first batch and in any batch, of {TRIAL_COUNT * len(members)} trials")
    for name, transform in (NORMALIZATIONS | AUGMENTATIONS).items():
        for reference_count in (64, 512):
            counts = [count_refusals(item, transform, reference_count, TRIAL_COUNT) for item in members]
            print(f"{name}, {reference_count} loader samples:", *torch.tensor(counts).sum(dim=0).tolist())


if __name__ == "__main__":
    main()
