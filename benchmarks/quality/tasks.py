"""A task is a federated data set, an architecture, a local training budget and a participation pattern."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from functools import partial

import torch

from benchmarks.quality import (
    catalog,
    datasets,
    fine_grained,
    models,
    pretrained,
    product_images,
    small_images,
)
from fedmerge.torch.augmentation import jitter_colors


@dataclass(frozen=True)
class Task:
    """A member trains for ``epoch_count`` epochs, or for ``step_count`` steps.

    With a ``reference_size``, that is multiplied by √(its sample count / ``reference_size``).
    In each round, a random ``absent_share`` of the members does not upload. The ``late_member_count`` largest
    members upload only in every fourth round, from a base that is three versions behind.
    """

    create_data: Callable[[int], datasets.FederatedData]
    create_model: Callable[[int], torch.nn.Module]
    batch_size: int
    epoch_count: int = 0
    step_count: int = 0
    classifier_rate_factor: float = 1.0
    augment_inputs: Callable[[torch.Tensor], torch.Tensor] | None = None
    use_bfloat16: bool = True
    reference_size: int = 0
    warm_up_share: float = 0.0
    absent_share: float = 0.0
    late_member_count: int = 0


SHELF_RESNET = Task(datasets.create_shelf_data, models.create_resnet, 32, epoch_count=5)
FINE_GRAINED_RESNET = Task(
    fine_grained.create_fine_grained_data,
    pretrained.create_resnet18,
    16,
    step_count=300,
    classifier_rate_factor=3.0,
    augment_inputs=fine_grained.augment_photographs,
)
EXCLUSIVE_PRODUCTS = replace(
    FINE_GRAINED_RESNET,
    create_data=partial(
        fine_grained.create_fine_grained_data,
        class_count=60,
        member_count=8,
        sample_count=3600,
        test_count=40,
        exclusive_count=4,
    ),
    step_count=100,
)


def create_catalog_task(step_count, has_batch_norm=False, frequency=0.11, **data_options):
    return Task(
        partial(catalog.create_data, frequency=frequency, **data_options),
        partial(catalog.create_model, has_batch_norm=has_batch_norm, frequency=frequency),
        128,
        step_count=step_count,
        reference_size=catalog.MEAN_SAMPLE_COUNT,
        warm_up_share=0.03,
    )


def create_small_image_task(model_type, pretraining_step_count):
    return Task(
        small_images.create_data,
        partial(
            small_images.create_model, model_type=model_type, pretraining_step_count=pretraining_step_count
        ),
        48,
        step_count=300,
        augment_inputs=jitter_colors,
        use_bfloat16=False,
        warm_up_share=0.03,
    )


SMALL_CATALOG = create_catalog_task(300, class_count=1000, member_count=8)
HARD_CATALOG = create_catalog_task(
    500, has_batch_norm=True, frequency=0.16, class_count=1000, member_count=12
)
PRODUCT_IMAGES = Task(
    product_images.create_data,
    product_images.create_model,
    64,
    step_count=1000,
    augment_inputs=jitter_colors,
    warm_up_share=0.03,
)
SMALL_IMAGES_CNN = create_small_image_task(small_images.SmallCnn, 1000)
TASKS = {
    "catalog": create_catalog_task(1000),
    "catalog-60": create_catalog_task(600, member_count=60),
    "catalog-hard": HARD_CATALOG,
    "catalog-hard-absent": replace(HARD_CATALOG, absent_share=0.25),
    "catalog-small": SMALL_CATALOG,
    "catalog-small-long": replace(SMALL_CATALOG, step_count=3000),
    "product-images": PRODUCT_IMAGES,
    "product-images-cameras": replace(
        PRODUCT_IMAGES,
        create_data=partial(
            product_images.create_data, class_count=300, sample_count=75_000, has_cameras=True
        ),
        step_count=300,
    ),
    "product-images-vit": replace(
        PRODUCT_IMAGES,
        create_data=partial(product_images.create_data, class_count=200, sample_count=40_000, image_size=56),
        create_model=pretrained.PretrainedViT,
        batch_size=32,
        step_count=125,
        classifier_rate_factor=10.0,
    ),
    "product-images-resnet-18": replace(  # The whole network, which needs a GPU.
        PRODUCT_IMAGES,
        create_data=partial(
            product_images.create_data, class_count=3000, sample_count=200_000, image_size=56
        ),
        create_model=partial(pretrained.create_resnet18, block_counts=(2, 2, 2, 2)),
        batch_size=256,
        step_count=300,
        classifier_rate_factor=3.0,
    ),
    "small-images-cnn": SMALL_IMAGES_CNN,
    "small-images-cosine": create_small_image_task(small_images.SmallCosineCnn, 1000),
    "small-images-60": replace(
        SMALL_IMAGES_CNN,
        create_data=partial(small_images.create_data, sample_count=180_000, member_count=60),
        step_count=150,
    ),
    "small-images-long": replace(SMALL_IMAGES_CNN, step_count=1200),
    "small-images-vit": create_small_image_task(small_images.SmallVit, 2000),
    "fine-grained-resnet": FINE_GRAINED_RESNET,
    "fine-grained-resnet-50": replace(  # The whole network, which needs a GPU.
        FINE_GRAINED_RESNET,
        create_data=partial(fine_grained.create_fine_grained_data, image_size=112),
        create_model=partial(pretrained.create_resnet50, block_counts=(3, 4, 6, 3)),
        batch_size=32,
        step_count=150,
    ),
    "shelf-resnet": SHELF_RESNET,
    "synthetic-mlp": Task(datasets.create_synthetic_data, models.create_mlp, 64, epoch_count=10),
    "fashion-cnn": Task(datasets.create_fashion_data, models.create_cnn, 32, epoch_count=4),
    "shelf-vit": replace(SHELF_RESNET, create_model=models.create_vit, use_bfloat16=False),
    "absent-members": replace(EXCLUSIVE_PRODUCTS, absent_share=0.25),
    "late-members": replace(EXCLUSIVE_PRODUCTS, late_member_count=2),
    "large-catalog": Task(
        datasets.create_catalog_data, models.CatalogNetwork, 256, epoch_count=1, classifier_rate_factor=10.0
    ),
    "fashion-pretrained": Task(
        partial(datasets.create_fashion_data, member_count=10, mean_size=200, test_count=2000),
        pretrained.create_resnet50,
        32,
        epoch_count=3,
    ),
    "pretrained-vit": Task(
        partial(datasets.create_upsampled_shelf_data, image_size=fine_grained.IMAGE_SIZE),
        pretrained.PretrainedViT,
        32,
        epoch_count=4,
        classifier_rate_factor=10.0,
        augment_inputs=fine_grained.augment_photographs,
    ),
}
