"""The model and the members' updates."""

from dataclasses import dataclass

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.merge.updates import Start, create_base_model, create_member_update
from benchmarks.round.catalog import CatalogSchedule, create_class_names
from benchmarks.round.reference import ReferenceDecision, create_reference_arrays
from benchmarks.round.traffic import MemberProfile
from fedmerge.client.base import BaseClient
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update, encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY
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
    catalog: CatalogSchedule | None = None
    reference_decision: ReferenceDecision | None = None

    def create_initial_spec(self) -> ModelSpec:
        """``spec`` has no class names, so that a member process does not hold them."""
        if self.catalog is None:
            return self.spec
        return self.spec.name_classes(create_class_names(range(self.spec.class_count)))

    def create_initial_model(self) -> dict[str, Array] | None:
        with threadpool_limits(1):
            return create_base_model(self.spec, self.seed) if self.start == "shared" else None

    def create_update(
        self, profile: MemberProfile, round_number: int, client: BaseClient | None = None
    ) -> Update:
        """Every round has new data. ``client`` downloads the base, which is else the initial model."""
        base = base_arrays = None
        if client and (self.start == "shared" or round_number > 1):
            base = client.get_version(round_number - 1)
            base_arrays = ModelArrays.load(client.download_model(base))
        with threadpool_limits(1):
            arrays = self._create_arrays(profile.index, round_number, base_arrays)
            if self.reference_decision:
                arrays |= create_reference_arrays(
                    self.spec, arrays, self.reference_decision, self.seed, round_number
                )
        update = Update(arrays, profile.sample_count, round_number - 1)
        if base and base_arrays and self.quantizes_changes:
            return update.encode_changes(self.spec, base_arrays, base.model_digest)
        return update

    def _create_arrays(
        self, member_index: int, round_number: int, base_arrays: ModelArrays | None
    ) -> dict[str, Array]:
        stream_index = (round_number - 1) * MAX_MEMBER_COUNT + member_index
        base_model = dict(base_arrays or create_base_model(self.spec, self.seed))
        if self.catalog is None:
            return create_member_update(
                self.spec, stream_index, self.importance, self.start, self.seed, base_model=base_model
            ).arrays
        stocked_rows = self.catalog.select_stocked_rows(member_index, round_number, self.seed)
        class_count = self.catalog.get_active_rows(round_number).stop
        rows = stocked_rows if self.catalog.has_own_rows else np.arange(class_count)
        spec = self.spec.resize_classifier(len(rows))
        for name in spec.class_tensor_names:
            base_model[name] = base_model[name].take(
                rows, spec.class_tensor_names.get_axis(name), mode="wrap"
            )
        update = create_member_update(
            spec,
            stream_index,
            self.importance,
            self.start,
            self.seed,
            base_model=base_model,
            stocked_rows=np.searchsorted(rows, stocked_rows),
            catalog_rows=rows,
        )
        return update.arrays | {CLASS_NAMES_KEY: encode_row_names(create_class_names(rows))}
