"""The numbers that ``Member`` gives to ``on_metrics``."""

from collections.abc import Callable

from fedmerge.client import Client, Version
from fedmerge.formats.update import Update
from fedmerge.formats.update_schema import STEP_COUNT_KEY
from fedmerge.protocol.messages import Receipt

MetricsCallback = Callable[[dict[str, float]], object]

_SCORE_NAMES = {"published_score", "adjusted_score", "own_score"}


def describe_version(client: Client, version: Version) -> dict[str, float]:
    metrics: dict[str, float] = {"version": version.number, "input_count": len(version.manifest.inputs)}
    for summary in client.list_evaluations():
        if summary.version == version.number and summary.own is not None:
            metrics |= summary.own.model_dump(include=_SCORE_NAMES, exclude_none=True)
    return metrics


def describe_update(update: Update, receipt: Receipt) -> dict[str, float]:
    return {
        "round": receipt.round,
        "base_version": update.base_version,
        "sample_count": update.sample_count,
        "step_count": int(update.arrays.get(STEP_COUNT_KEY, 0)),
    }
