"""The model and the members' updates."""

from dataclasses import dataclass

from threadpoolctl import threadpool_limits

from benchmarks.merge.updates import Start, create_base_model, create_member_update
from benchmarks.round.traffic import MemberProfile
from fedmerge.client.base import BaseClient
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.protocol.operator_messages import MAX_MEMBER_COUNT


@dataclass(frozen=True)
class Workload:
    """Generation uses one BLAS thread, so that the offline check reproduces each update's bits."""

    spec: ModelSpec
    importance: ImportanceKind
    start: Start
    realignment_count: int | None
    seed: int
    quantizes_changes: bool = False

    def create_initial_model(self) -> dict[str, Array] | None:
        with threadpool_limits(1):
            return create_base_model(self.spec, self.seed) if self.start == "shared" else None

    def create_update(
        self, profile: MemberProfile, round_number: int, client: BaseClient | None = None
    ) -> Update:
        """Every round has new data, with the statistics of the first round. ``client`` downloads its base."""
        stream_index = (round_number - 1) * MAX_MEMBER_COUNT + profile.index
        with threadpool_limits(1):
            update = create_member_update(self.spec, stream_index, self.importance, self.start, self.seed)
        update = Update(update.arrays, profile.sample_count, round_number - 1)
        if client and self.quantizes_changes and (self.start == "shared" or round_number > 1):
            base = client.get_version(round_number - 1)
            arrays = ModelArrays.load(client.download_model(base))
            return update.encode_changes(self.spec, arrays, base.model_digest)
        return update
