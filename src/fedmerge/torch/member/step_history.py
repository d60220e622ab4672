"""The round's progress after each step, so that restoring a step's weights restores its progress too."""

import hashlib
import json
import logging
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

import torch
from torch import Tensor

from fedmerge.torch.model.sharding import get_local_tensor

logger = logging.getLogger("fedmerge")

_HASHED_PARAMETER_COUNT = 8
_HASHED_ELEMENT_COUNT = 64
_MAX_PENDING_COUNT = 1024
_KEY_BYTES = 8

_Entry = Sequence[tuple[str, float, int]]
"""For each group of parameters with equal progress: the key of its names, its rate sum and its step count."""


class StepHistory:
    """A checksum of some weights identifies a step. Of steps with equal checksums, the last counts.

    The weights stay on their device until ``flush_steps``, because a copy to the host waits for the device.
    Each flush appends a line to the file, so that the steps outlast a restart.
    """

    def __init__(self) -> None:
        self._path: Path | None = None
        self._parameters: list[Tensor] = []
        self._versions: list[int] = []
        self._pending: list[tuple[Tensor, _Entry]] = []
        self._group_keys: dict[tuple[str, ...], str] = {}
        self._unsaved_groups: dict[str, Sequence[str]] = {}
        self._groups: dict[str, Sequence[str]] = {}
        self._entries: dict[str, _Entry] = {}

    def open_file(self, path: Path) -> None:
        self._path = path
        with suppress(OSError), path.open("rb") as file:
            for line in file:
                with suppress(TypeError, ValueError):  # A kill has truncated the line.
                    groups, entries = json.loads(line)
                    self._groups |= groups
                    self._entries |= entries

    def select_parameters(self, parameters: Iterable[Tensor]) -> None:
        """Choose the hashed parameters, unless an earlier call has."""
        if not self._parameters:
            trained = [parameter for parameter in parameters if parameter.requires_grad]
            # An odd stride selects both weights and biases.
            self._parameters = trained[:: len(trained) // _HASHED_PARAMETER_COUNT | 1]

    @property
    def has_modified_weights(self) -> bool:
        """Whether anything has written the parameters since the last step. It reads no value."""
        return self._versions != [parameter._version for parameter in self._parameters]

    def _copy_elements(self) -> Tensor:
        rows = [get_local_tensor(parameter.detach()).flatten() for parameter in self._parameters]
        excerpts = (row[:: len(row) // _HASHED_ELEMENT_COUNT | 1].real for row in rows)
        return torch.cat([excerpt.to(rows[0].device, torch.float32) for excerpt in excerpts])

    def record_progress(self, rate_sums: Mapping[str, float], step_counts: Mapping[str, int]) -> None:
        if not self._parameters:
            return
        groups: dict[tuple[float, int], list[str]] = defaultdict(list)
        for name, rate_sum in rate_sums.items():
            groups[rate_sum, step_counts[name]].append(name)
        entry = [(self._get_group_key(tuple(names)), *progress) for progress, names in groups.items()]
        self._pending.append((self._copy_elements(), entry))
        self._versions = [parameter._version for parameter in self._parameters]
        if len(self._pending) >= _MAX_PENDING_COUNT:
            self.flush_steps()

    def _get_group_key(self, names: tuple[str, ...]) -> str:
        if (key := self._group_keys.get(names)) is None:
            key = self._group_keys[names] = _compute_key(repr(names).encode())
            self._groups[key] = self._unsaved_groups[key] = names
        return key

    def flush_steps(self) -> None:
        if not self._pending:
            return
        excerpts, entries = zip(*self._pending, strict=True)
        rows = torch.stack([excerpt.to(excerpts[0].device) for excerpt in excerpts]).cpu().numpy()
        added = {_compute_key(row.tobytes()): entry for row, entry in zip(rows, entries, strict=True)}
        self._entries |= added
        self._pending = []
        if self._path is not None:
            try:
                self._path.parent.mkdir(parents=True, exist_ok=True)
                with self._path.open("a") as file:
                    file.write(f"\n{json.dumps([self._unsaved_groups, added])}")
                self._unsaved_groups = {}
            except OSError as error:  # The training must continue.
                logger.warning("Cannot save the history of the round's steps: %s", error)

    def find_progress(self) -> dict[str, tuple[float, int]]:
        """Return each parameter's rate sum and step count at the current weights, if a step had them."""
        self.flush_steps()
        if not (self._parameters and self._entries):
            return {}
        entry = self._entries.get(_compute_key(self._copy_elements().cpu().numpy().tobytes()), ())
        return {
            name: (rate_sum, count) for key, rate_sum, count in entry for name in self._groups.get(key, ())
        }


def _compute_key(content: bytes) -> str:
    return hashlib.blake2b(content, digest_size=_KEY_BYTES).hexdigest()
