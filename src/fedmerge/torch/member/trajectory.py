"""Recognises the weights of an unfinished round's training in a model that ``start_round`` will overwrite.

A checkpoint may hold any step, a cast or an average, so weights are compared by distance and not by digest.
"""

import json
import logging
import math
from collections.abc import Mapping, Sequence
from contextlib import suppress
from pathlib import Path

from torch import nn

from fedmerge.torch.model.sharding import get_local_tensor
from fedmerge.torch.model.state import get_parameters

logger = logging.getLogger("fedmerge")

_FILE_NAME = "trajectory.jsonl"
_ELEMENT_COUNT = 64
_MAX_PARAMETER_COUNT = 16
_STEP_GROWTH_FACTOR = 1.125
_MAX_DISTANCE_RATIO = 0.5
"""In a random walk, the last excerpt is at most (1 - 1 / 1.125)^0.5 = 0.33 times as far as the start."""

_Excerpt = Mapping[str, Sequence[float]]


def _read_excerpt(model: nn.Module) -> _Excerpt:
    return {
        name: get_local_tensor(parameter.detach()).flatten()[:_ELEMENT_COUNT].real.tolist()
        for name, parameter in get_parameters(model).items()
        if not (nn.parameter.is_lazy(parameter) or parameter.is_meta)
    }


def _compute_distance(first: Sequence[float], second: Sequence[float]) -> float:
    """A shard can have fewer elements than the whole parameter."""
    return math.dist(first[: len(second)], second[: len(first)])


def _is_nearer(weights: _Excerpt, step: _Excerpt, start: _Excerpt) -> bool:
    """Whether ``weights`` is far nearer to ``step`` than to ``start``, in most parameters of ``step``."""
    votes = [
        _compute_distance(values, step[name]) < _MAX_DISTANCE_RATIO * _compute_distance(values, start[name])
        for name, values in weights.items()
        if name in step
    ]
    return 2 * sum(votes) > len(votes)


class Trajectory:
    """A file with excerpts of a round's starting weights, and of those after exponentially spaced steps."""

    def __init__(self, model: nn.Module, directory: Path) -> None:
        self._model, self._path = model, directory / _FILE_NAME
        self._start: _Excerpt | None = None
        self._step_count, self._next_recorded_step = 0, 1

    @property
    def has_steps(self) -> bool:
        return self._path.exists()

    def contains_weights(self) -> bool:
        """Whether the weights resemble the recorded training, as those of another on the same data can."""
        weights = None
        with suppress(OSError), self._path.open("rb") as file:
            for line in file:
                with suppress(ValueError):  # A kill has truncated the line.
                    start, step = json.loads(line)
                    if _is_nearer(weights := weights or _read_excerpt(self._model), step, start):
                        return True
        return False

    def start_recording(self) -> None:
        """The model must have the round's starting weights."""
        self._start = _read_excerpt(self._model)

    def record_step(self) -> None:
        self._step_count += 1
        if self._start is None or self._step_count < self._next_recorded_step:
            return
        self._next_recorded_step = math.ceil(self._step_count * _STEP_GROWTH_FACTOR)
        start, step = self._start, _read_excerpt(self._model)
        names = [name for name in start if name in step and _compute_distance(step[name], start[name]) > 0]
        names = names[:: len(names) // _MAX_PARAMETER_COUNT | 1]  # An odd stride selects weights and biases.
        line = json.dumps([{name: excerpt[name] for name in names} for excerpt in (start, step)])
        try:
            self._path.parent.mkdir(parents=True, exist_ok=True)
            with self._path.open("a") as file:
                file.write(f"\n{line}")
        except OSError as error:  # The training must continue.
            logger.warning("Cannot save the trajectory of the round's weights: %s", error)
