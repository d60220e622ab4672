"""The archiver's view of the metadata store, whose load does not grow with the number of objects."""

from collections.abc import Sequence

from fedmerge.metadata.batching import BatchingStore
from fedmerge.metadata.group_commit import GroupCommitter
from fedmerge.metadata.store import Guard, MetadataStore, Write


class GroupingStore(BatchingStore):
    """Also combines concurrent commits. If a group's guard fails, each of its commits is repeated alone."""

    def __init__(self, store: MetadataStore) -> None:
        super().__init__(store)
        self._committer = GroupCommitter(store)

    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        return await self._committer.commit_in_group(guards, writes) or await super()._commit(guards, writes)
