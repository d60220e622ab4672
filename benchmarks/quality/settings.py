"""Each method's hyperparameters, tuned on ``TUNING_SEED``. journal/design/main-tasks.md has the grids."""

from dataclasses import replace

from benchmarks.quality.datasets import FIRST_REPORTING_SEED
from benchmarks.quality.runs import METHODS, Run

TUNING_SEED = 0
REPORTING_SEEDS = tuple(range(FIRST_REPORTING_SEED, FIRST_REPORTING_SEED + 3))
HIGH_RATE_FACTOR = 3

MARGIN_LOSS = {"prior_offset": 0.1, "margin": 2.0}
RICH_DATA_LOSS = MARGIN_LOSS | {"label_smoothing": 0.0}
RICH_DATA_PEER = RICH_DATA_LOSS | {
    "round_momentum": 0.8,
    "correction_target": "weights",
    "first_corrected_round": 3,
}


def use_adamw(learning_rate, **fields):
    return {"optimizer": "adamw", "learning_rate": learning_rate} | fields


def use_sgd(learning_rate, **fields):
    return {"optimizer": "sgd", "learning_rate": learning_rate} | fields


# The fields of ``Run`` for pooled training, SCAFFOLD and fedmerge.
SETTINGS = {
    "catalog": (use_adamw(0.005, **RICH_DATA_LOSS), use_adamw(0.01, **RICH_DATA_PEER), use_adamw(0.01)),
    "catalog-hard": (use_adamw(0.01, **RICH_DATA_LOSS), use_adamw(0.02, **RICH_DATA_PEER), use_adamw(0.02)),
    "catalog-small": (use_adamw(0.01, **RICH_DATA_LOSS), use_adamw(0.02, **RICH_DATA_PEER), use_adamw(0.02)),
    "catalog-small-long": (
        use_adamw(0.005, **RICH_DATA_LOSS),
        use_adamw(0.005, **RICH_DATA_PEER),
        use_adamw(0.005),
    ),
    "product-images": (
        use_adamw(0.004),
        use_adamw(0.004, **RICH_DATA_PEER),
        use_adamw(0.004),
    ),
    "small-images-vit": (
        use_adamw(0.002),
        use_adamw(0.002, **(RICH_DATA_PEER | {"margin": 0.0})),
        use_adamw(0.002),
    ),
    "product-images-vit": (
        use_adamw(0.0001),
        use_adamw(0.0001, **(RICH_DATA_PEER | {"margin": 0.0})),
        use_adamw(0.0001),
    ),
    "product-images-resnet-18": (use_adamw(0.002), use_adamw(0.002, **RICH_DATA_PEER), use_adamw(0.002)),
    "fine-grained-resnet": (
        use_adamw(0.002),
        use_sgd(0.1, round_momentum=0.8, **MARGIN_LOSS),
        use_adamw(0.002),
    ),
    "large-catalog": (use_adamw(0.002), use_sgd(0.4), use_adamw(0.0005)),
    "fashion-pretrained": (use_adamw(0.001), use_sgd(0.02), use_adamw(0.001)),
    "pretrained-vit": (
        use_adamw(0.0002),
        use_adamw(0.00004, **(RICH_DATA_PEER | {"margin": 0.0})),
        use_adamw(0.00004),
    ),
    "shelf-resnet": (use_adamw(0.016), use_sgd(0.1), use_adamw(0.004)),
    "synthetic-mlp": (use_sgd(0.05), use_sgd(0.2), use_sgd(0.1)),
    "fashion-cnn": (
        use_adamw(0.004, **MARGIN_LOSS),
        use_sgd(0.04, round_momentum=0.8, **MARGIN_LOSS),
        use_adamw(0.002),
    ),
    "shelf-vit": (use_adamw(0.008), use_adamw(0.004), use_adamw(0.004)),
}
# These take the settings of a task with the same model and inputs.
TASK_SOURCES = {
    "catalog-60": "catalog",
    "catalog-hard-absent": "catalog-hard",
    "product-images-cameras": "product-images",
    "small-images-cnn": "product-images",
    "small-images-cosine": "product-images",
    "small-images-60": "product-images",
    "small-images-long": "product-images",
    "fine-grained-resnet-50": "fine-grained-resnet",
    "absent-members": "fine-grained-resnet",
    "late-members": "fine-grained-resnet",
}


def create_tuned_run(task, method, seed=TUNING_SEED, rate_factor=1, **overrides):
    """``alone`` takes the settings of pooled training, and ``fedavg`` those of SCAFFOLD."""
    pooled, scaffold, fedmerge = SETTINGS[TASK_SOURCES.get(task, task)]
    fields = {"pooled": pooled, "alone": pooled, "scaffold": scaffold, "fedavg": scaffold}.get(
        method, fedmerge
    )
    run = Run(task=task, seed=seed, **(fields | METHODS[method] | overrides))
    return replace(run, learning_rate=round(run.learning_rate * rate_factor, 12))
