"""Lets rank 0 read the loaders of all ranks, while the other ranks wait for its result."""

import pickle
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, ExitStack
from dataclasses import dataclass
from functools import cache, partial
from itertools import count
from typing import Any

from torch import Tensor
from torch.utils._pytree import tree_map_only

from fedmerge.torch.member.collectives import isolate_rank
from fedmerge.torch.member.ranks import RankGroup, Result


@dataclass(frozen=True)
class _Request:
    """Asks each rank for the next item of a pass over a loader. Only the passes in ``open_ids`` continue."""

    loader_index: int
    pass_id: int
    open_ids: frozenset[int]


class _LoaderReader:
    def __init__(
        self, ranks: RankGroup, loaders: Sequence[Iterable[Any]], prepare_reads: Callable[[], None]
    ) -> None:
        self._ranks, self._loaders, self._prepare_reads = ranks, loaders, cache(prepare_reads)
        self._iterators: dict[int, Iterator[Any]] = {}
        self._pass_ids = count()
        self._open_ids: set[int] = set()

    def interleave_items(self, loader_index: int) -> Iterator[Any]:
        """On rank 0, yield one item of each rank in turn."""
        self._open_ids.add(pass_id := next(self._pass_ids))
        try:
            while items := self.exchange_items(_Request(loader_index, pass_id, frozenset(self._open_ids))):
                yield from map(pickle.loads, items)
        finally:
            self._open_ids.remove(pass_id)

    @isolate_rank(is_isolated=False)
    def exchange_items(self, request: _Request | None) -> list[bytes] | None:
        """Answer the ``request`` of rank 0. The result is None if it has no more requests."""
        if (request := self._ranks.run_on_first_rank(lambda: request)) is None:
            return None
        return [*filter(None, self._ranks.gather_on_first_rank(partial(self._read_item, request)))]

    def _read_item(self, request: _Request) -> bytes:
        self._prepare_reads()
        self._iterators = {key: item for key, item in self._iterators.items() if key in request.open_ids}
        if request.pass_id not in self._iterators:
            # Some iterators start again after their end, which a generator never does.
            self._iterators[request.pass_id] = (item for item in self._loaders[request.loader_index])
        for item in self._iterators[request.pass_id]:
            # pickle would write the whole storage of a view.
            return pickle.dumps(tree_map_only(Tensor, lambda tensor: tensor.to("cpu", copy=True), item))
        return b""


@dataclass(frozen=True)
class _InterleavedLoader:
    reader: _LoaderReader
    loader_index: int

    def __iter__(self) -> Iterator[Any]:
        return self.reader.interleave_items(self.loader_index)


def run_with_shared_loaders(
    ranks: RankGroup,
    function: Callable[..., Result],
    loaders: Sequence[Iterable[Any]],
    isolate_reads: Callable[[], AbstractContextManager[Any]],
) -> Result:
    """Like ``run_on_first_rank``. Argument i of ``function`` interleaves ``loaders[i]`` of all ranks.

    The other ranks enter ``isolate_reads()`` before their first read.
    """
    if ranks.size == 1:
        return function(*loaders)

    def prepare_reads() -> None:
        if ranks.rank:
            stack.enter_context(isolate_reads())

    def run_function() -> Result:
        try:
            return function(*(_InterleavedLoader(reader, index) for index in range(len(loaders))))
        finally:
            reader.exchange_items(None)

    with ExitStack() as stack:
        reader = _LoaderReader(ranks, loaders, prepare_reads)
        while ranks.rank and reader.exchange_items(None) is not None:
            pass
    return ranks.run_on_first_rank(run_function)
