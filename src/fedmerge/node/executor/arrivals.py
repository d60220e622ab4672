"""Decides from the workers' reports when a chunk of a pending upload has arrived."""

from collections.abc import Iterable, Mapping, Sequence, Set

from fedmerge.node.executor.job import ChunkReference

ChunkHolders = dict[ChunkReference, set[str]]


class ChunkArrivals:
    """A task waits for all replicas of a chunk, or its node would fetch what it is about to receive.

    ``worker_names`` is a live view of the workers that still report.
    """

    def __init__(
        self, predicted_holders: Mapping[ChunkReference, Iterable[str]], worker_names: Set[str]
    ) -> None:
        self._predicted_holders = predicted_holders
        self._worker_names = worker_names
        self._reported_holders: ChunkHolders = {chunk: set() for chunk in predicted_holders}

    def add_report(self, name: str, chunks: Iterable[ChunkReference]) -> ChunkHolders:
        """Record that worker ``name`` has ``chunks``, and return those of them that have arrived."""
        pending_chunks = self._reported_holders.keys() & chunks
        for chunk in pending_chunks:
            self._reported_holders[chunk].add(name)
        return {chunk: self._reported_holders[chunk] for chunk in filter(self._has_arrived, pending_chunks)}

    def list_arrived_chunks(self) -> ChunkHolders:
        return {chunk: names for chunk, names in self._reported_holders.items() if self._has_arrived(chunk)}

    def accept_remaining_chunks(
        self, recorded_holders: Mapping[int, Sequence[Iterable[str]]]
    ) -> ChunkHolders:
        """Return the chunks that lack reports, with their holders, and ignore all later reports.

        ``recorded_holders[input_index][chunk_index]`` replaces the prediction, which a burst often refutes.
        """
        remaining = {
            chunk: names.union(
                recorded_holders[chunk.input_index][chunk.chunk_index]
                if chunk.input_index in recorded_holders
                else self._predicted_holders[chunk]
            )
            for chunk, names in self._reported_holders.items()
            if not self._has_arrived(chunk)
        }
        self._reported_holders = {}
        return remaining

    def _has_arrived(self, chunk: ChunkReference) -> bool:
        names = self._reported_holders[chunk]
        predicted = set(self._predicted_holders[chunk])
        return len(names) >= (1 if self._worker_names.isdisjoint(predicted - names) else len(predicted))
