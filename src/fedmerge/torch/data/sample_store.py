"""The samples of a stream that an update needs, saved while the stream is trained on.

A stream cannot be searched: finding a sample of every class afterwards can take a whole pass, or forever.
"""

import bisect
import logging
import shutil
from collections.abc import Iterator, Sequence
from itertools import chain
from pathlib import Path

import numpy as np
import safetensors.torch
from torch import Tensor

from fedmerge.formats.dtypes import Array
from fedmerge.importance import CLASS_SAMPLE_COUNT, IMPORTANCE_SAMPLE_COUNT
from fedmerge.torch.data.fingerprints import compute_sample_keys

logger = logging.getLogger("fedmerge")

# All ranks together use this fraction. Rank 0 ends with a copy of the other ranks' samples.
_DISK_FRACTION = 0.25
_FILE_OVERHEAD_BYTES = 4096

Sample = tuple[int, list[Tensor]]
"""A label, and the input tensors of a batch of size 1."""


class SampleStore:
    """Keeps a uniform sample of all distinct samples, and one of those of each label.

    Each sample is a file named by a hash of its content and by its label, and the lowest hashes are kept.
    Adding a sample again changes nothing, so a process that repeats the steps since its checkpoint ends with
    the same files, and the stores of several ranks merge by addition.

    Attributes:
        class_counts: int64 [label count], the samples that are kept for each label.
        class_sample_names: Their sorted file names, for each label.
        class_limit: The most samples of one label. It is lowered, like the size of the uniform sample, if
            ``rank_count`` such stores would exceed their part of the disk.
    """

    def __init__(self, directory: Path, label_count: int, salt: bytes, rank_count: int = 1) -> None:
        self._uniform_directory, self._class_directory = directory / "uniform", directory / "classes"
        for path in (directory, self._uniform_directory, self._class_directory):
            path.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._uniform_names = sorted(path.name for path in self._uniform_directory.glob("*-*"))
        self.class_sample_names: list[list[str]] = [[] for _ in range(label_count)]
        for name in sorted(path.name for path in self._class_directory.glob("*-*")):
            self.class_sample_names[_parse_label(name)].append(name)
        del self._uniform_names[IMPORTANCE_SAMPLE_COUNT:]  # The directory may hold several ranks' files.
        for names in self.class_sample_names:
            del names[CLASS_SAMPLE_COUNT:]
        self._salt, self._is_writable = salt, True
        self._free_bytes = shutil.disk_usage(directory).free / rank_count
        self._capacity: int | None = None
        self.class_counts = np.array([len(names) for names in self.class_sample_names])
        self._uniform_limit, self.class_limit = IMPORTANCE_SAMPLE_COUNT, CLASS_SAMPLE_COUNT

    @property
    def uniform_count(self) -> int:
        return len(self._uniform_names)

    def add_samples(
        self, tensors: Sequence[Tensor], labels: Array, *, is_uniform: bool = True, is_stratified: bool = True
    ) -> None:
        """Offer a batch to the uniform sample, to those of its labels, or to both. Skip negative labels."""
        if not (self._is_writable and len(labels)):
            return
        keys = compute_sample_keys(tensors, self._salt)
        try:
            self._limit_disk_use(_FILE_OVERHEAD_BYTES + sum(tensor[0].nbytes for tensor in tensors), labels)
            for row in np.flatnonzero(labels >= 0).tolist():
                label, sample = labels[row], (f"{keys[row]}-{labels[row]}", tensors, row)
                if is_uniform:
                    _offer_sample(self._uniform_directory, self._uniform_names, self._uniform_limit, *sample)
                if is_stratified:
                    names = self.class_sample_names[label]
                    _offer_sample(self._class_directory, names, self.class_limit, *sample)
                    self.class_counts[label] = len(names)
        except OSError as error:  # Days of training are worth more than these samples.
            logger.warning("No more training samples are saved for this round's update: %s", error)
            self._is_writable = False

    def _limit_disk_use(self, sample_bytes: int, labels: Array) -> None:
        """Divide the capacity between the uniform sample and the labels that are stored or in ``labels``.

        A rank may see few of all labels. Each keeps one sample, until those alone take twice the capacity.
        """
        if self._capacity is None:
            stored_count = self.uniform_count + self.class_counts.sum()
            self._capacity = int(_DISK_FRACTION * (stored_count + self._free_bytes / sample_bytes))
        is_present = self.class_counts > 0
        if is_present.sum() >= max(2 * self._capacity, 1):
            raise OSError(f"{self._class_directory} takes half of the free disk with one sample per class.")
        is_present[labels[labels >= 0]] = True
        label_count = max(int(is_present.sum()), 1)
        uniform_share = max(self._capacity - label_count * CLASS_SAMPLE_COUNT, self._capacity // 2, 1)
        uniform_limit = min(self._uniform_limit, uniform_share)
        class_limit = min(self.class_limit, max((self._capacity - uniform_limit) // label_count, 1))
        if (uniform_limit, class_limit) == (self._uniform_limit, self.class_limit):
            return
        if (self._uniform_limit, self.class_limit) == (IMPORTANCE_SAMPLE_COUNT, CLASS_SAMPLE_COUNT):
            logger.warning(
                "The disk of %s has room for %d samples of %d bytes, which is fewer than %d uniform ones and "
                "%d of each class. The update's importance and class statistics may be less accurate.",
                self._class_directory,
                self._capacity,
                sample_bytes,
                IMPORTANCE_SAMPLE_COUNT,
                CLASS_SAMPLE_COUNT,
            )
        self._uniform_limit, self.class_limit = uniform_limit, class_limit
        _remove_excess_samples(self._uniform_directory, self._uniform_names, uniform_limit)
        for label in np.flatnonzero(self.class_counts > class_limit):
            _remove_excess_samples(self._class_directory, self.class_sample_names[label], class_limit)
            self.class_counts[label] = class_limit

    def read_uniform_samples(self) -> Iterator[Sample]:
        return _read_samples(self._uniform_directory, list(self._uniform_names))

    def read_class_samples(self, other_names: Sequence[Sequence[Sequence[str]]] = ()) -> Iterator[Sample]:
        """Omit what a merge with other stores drops. ``other_names`` are their ``class_sample_names``."""
        kept_names = (
            sorted({*names[0]}.intersection(sorted({*chain.from_iterable(names)})[:CLASS_SAMPLE_COUNT]))
            for names in zip(self.class_sample_names, *other_names, strict=True)
        )
        return _read_samples(self._class_directory, [*chain.from_iterable(kept_names)])


def _parse_label(name: str) -> int:
    return int(name.rpartition("-")[2])


def _remove_excess_samples(directory: Path, names: list[str], limit: int) -> None:
    while len(names) > limit:
        (directory / names.pop()).unlink(missing_ok=True)


def _offer_sample(
    directory: Path, names: list[str], limit: int, name: str, tensors: Sequence[Tensor], row: int
) -> None:
    """Keep ``row`` of ``tensors`` if ``name`` is among the ``limit`` lowest of the sorted ``names``.

    The rename protects against a kill. There is no fsync, because a power loss costs only a few samples.
    """
    position = bisect.bisect_left(names, name)
    if position >= limit or names[position : position + 1] == [name]:
        return
    sample = {str(index): tensor[[row]].contiguous().cpu() for index, tensor in enumerate(tensors)}
    temporary_path = directory / "partial"
    temporary_path.write_bytes(safetensors.torch.save(sample))
    _remove_excess_samples(directory, names, limit - 1)
    temporary_path.replace(directory / name)
    names.insert(position, name)


def _read_samples(directory: Path, names: Sequence[str]) -> Iterator[Sample]:
    for name in names:
        try:
            sample = safetensors.torch.load((directory / name).read_bytes())
        except (OSError, safetensors.SafetensorError) as error:
            logger.warning("Continuing without the sample %s: %s", directory / name, error)
        else:
            yield _parse_label(name), [sample[str(index)] for index in range(len(sample))]
