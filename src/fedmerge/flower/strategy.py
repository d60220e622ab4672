"""The merge as a strategy of Flower's Message API."""

import logging
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple

from flwr.app import Array, ArrayRecord, ConfigRecord, Message, MetricRecord, RecordDict
from flwr.serverapp import Grid
from flwr.serverapp.strategy import FedAvg

from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.flower import records
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.reference import INPUTS_KEY, has_large_backbone
from fedmerge.formats.reference_file import ReferenceSource, load_reference_inputs
from fedmerge.formats.settings import (
    DEFAULT_IMPORTANCE,
    ImportanceKind,
    MergeSettings,
    is_extrapolating_merge,
)
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import ArraysWithMetadata, compute_model_digest, write_tensor_file
from fedmerge.formats.update import Update
from fedmerge.formats.values import validate_model
from fedmerge.merge.graph import InputReport
from fedmerge.protocol.operator_messages import MIN_PRIVATE_QUORUM
from fedmerge.rounds.in_memory import merge_round

logger = logging.getLogger("flwr")  # Flower streams this logger to `flwr run` and `flwr log`.


class _MergedUpdate(NamedTuple):
    """A node's last merged update, with the mean step of that merge unless it was aligned."""

    digest: str
    weight_factor: float
    mean_step: MeanStep | None


class MergeStrategy(FedAvg):
    """Replaces the average of ``FedAvg`` by the merge. The ClientApp trains with ``fedmerge.flower.Member``.

    Args:
        spec: The model's spec, from ``fedmerge.torch.derive_spec``.
        importance: The importance kind that the members estimate.
        allow_small_quorum: Also merge one or two updates, from which a node can compute another's weights.
        thread_count: The merge's threads; by default one per core.
        fedavg_options: The arguments of ``FedAvg``. They govern sampling, evaluation and metrics.

    Attributes:
        input_reports: The weight factor or the rejection of each update of the last round, by node id.
        refitted_arrays: The last merge's base with the classifier that was fitted to its features, or None.
    """

    def __init__(
        self,
        spec: ModelSpec,
        *,
        importance: ImportanceKind = DEFAULT_IMPORTANCE,
        allow_small_quorum: bool = False,
        thread_count: int | None = None,
        reference_inputs: ReferenceSource | None = None,
        **fedavg_options: Any,
    ) -> None:
        super().__init__(**fedavg_options)
        if not isinstance(spec, ModelSpec):
            raise InvalidInputError(
                "invalid_spec",
                f"spec has type {type(spec).__name__}; expected the result of fedmerge.torch.derive_spec.",
            )
        settings = MergeSettings.parse_document({"importance": importance}, "wrong_importance", "A setting")
        self.spec, self.importance, self.thread_count = spec, settings.importance, thread_count
        self._reference_inputs = None
        if reference_inputs is not None:
            self._reference_inputs = {INPUTS_KEY: load_reference_inputs(spec, reference_inputs)[1]}
        self.quorum = 1 if allow_small_quorum else MIN_PRIVATE_QUORUM
        self.min_train_nodes: int = max(self.min_train_nodes, self.quorum)
        self.input_reports: dict[int, InputReport] = {}
        self._reset_state()

    def _reset_state(self) -> None:
        self.refitted_arrays: ArrayRecord | None = None
        self._base_version = 0
        self._base_digest: str | None = None
        self._tensor_names: dict[str, str] = {}
        self._models: dict[int, ModelArrays] = {}
        self._mean_step: MeanStep | None = None
        self._merged_updates: dict[int, _MergedUpdate] = {}

    def configure_train(
        self, server_round: int, arrays: ArrayRecord, config: ConfigRecord, grid: Grid
    ) -> Iterable[Message]:
        """Return the messages of ``FedAvg``, with the spec and each node's mean steps."""
        if server_round == 1:
            self._reset_state()
        model = records.decode_model(arrays, self.spec)
        validate_model(self.spec, model)
        self._models[self._base_version], self._base_digest = model, compute_model_digest(model)
        self._tensor_names = records.map_tensor_names(arrays, self.spec)
        messages = list(super().configure_train(server_round, arrays, config, grid))
        # A restarted SuperNode returns under a new id, so its old entry would only hold memory.
        node_ids = set(grid.get_node_ids())
        self._merged_updates = {key: item for key, item in self._merged_updates.items() if key in node_ids}

        encoded_files: dict[int, Array] = {}

        def encode_tensors(tensors: ArraysWithMetadata) -> Array:
            if id(tensors) not in encoded_files:  # Most nodes get the same mean step.
                encoded_files[id(tensors)] = records.encode_file(partial(write_tensor_file, arrays=tensors))
            return encoded_files[id(tensors)]

        common_files = {records.SPEC_KEY: records.encode_file(self.spec.save)}
        if self._reference_inputs is not None and has_large_backbone(self.spec):  # The nodes run it.
            write_inputs = partial(write_tensor_file, arrays=self._reference_inputs)
            common_files[records.REFERENCE_INPUTS_KEY] = records.encode_file(write_inputs)
        previous_model = self._models.get(self._base_version - 1)
        if self._mean_step is not None:
            common_files[records.MEAN_STEP_KEY] = encode_tensors(self._mean_step)
        elif previous_model is not None and not is_extrapolating_merge(self.importance):
            common_files[records.PREVIOUS_MODEL_KEY] = encode_tensors(previous_model)
        for message in messages:
            files, merged = dict(common_files), self._merged_updates.get(message.metadata.dst_node_id)
            if merged and merged.mean_step is not None:
                files[records.MERGED_MEAN_STEP_KEY] = encode_tensors(merged.mean_step)
            message.content = RecordDict(dict(message.content))  # The messages of FedAvg share their content.
            message.content[records.FILES_RECORD_KEY] = ArrayRecord(files)
            message.content[records.CONFIG_RECORD_KEY] = self._create_round_config(merged)
        return messages

    def _create_round_config(self, merged: _MergedUpdate | None) -> ConfigRecord:
        config = records.RoundConfig(
            base_version=self._base_version,
            importance=self.importance,
            arrayrecord_key=self.arrayrecord_key,
            merged_digest=merged.digest if merged else None,
            weight_factor=merged.weight_factor if merged else 1.0,
        )
        return ConfigRecord(config.model_dump(exclude_none=True))

    def aggregate_train(
        self, server_round: int, replies: Iterable[Message]
    ) -> tuple[ArrayRecord | None, MetricRecord | None]:
        """Return the merged model and the accepted nodes' metrics; or None, without the quorum."""
        valid_replies, _ = self._check_and_log_replies(list(replies), is_train=True)
        contents = {reply.metadata.src_node_id: reply.content for reply in valid_replies}
        updates, self.input_reports = {}, {}
        for node_id, content in sorted(contents.items()):
            array = _get_update_array(node_id, content)
            try:
                updates[node_id] = self._decode_update(array)
            except FedmergeError as error:
                self.input_reports[node_id] = InputReport(0.0, error.code, error.message)
        outcome = merge_round(
            self.spec,
            updates,
            self._base_version,
            self._models,
            merged_updates={},
            thread_count=self.thread_count,
            reference_inputs=self._reference_inputs,
        )
        self.input_reports |= outcome.reports
        self._log_reports()
        accepted = {key: report for key, report in outcome.reports.items() if not report.rejection_code}
        if outcome.result is None or len(accepted) < self.quorum:
            message = "Round %d has %d accepted updates and needs %d, so the model is unchanged."
            logger.warning(message, server_round, len(accepted), self.quorum)
            return None, None
        base_model = self._models[self._base_version]
        self._models = {self._base_version: base_model}
        self._base_version += 1
        self._mean_step = outcome.result.mean_step
        for key, report in accepted.items():
            self._merged_updates[key] = _MergedUpdate(
                updates[key].digest, report.weight_factor, None if outcome.result.aligned else self._mean_step
            )
        classifier = outcome.result.refitted_classifier
        self.refitted_arrays = self._encode_model(classifier.apply_to(base_model)) if classifier else None
        metrics = self.train_metrics_aggr_fn([contents[key] for key in accepted], self.weighted_by_key)
        return self._encode_model(outcome.result.tensors), metrics

    def _encode_model(self, tensors: Mapping[str, Any]) -> ArrayRecord:
        """Return ``tensors`` under the keys of the app's own state dictionary."""
        return ArrayRecord({key: Array(tensors[name]) for key, name in self._tensor_names.items()})

    def _decode_update(self, array: Array) -> Update:
        update = records.decode_file(array, partial(Update.load, source="The update"))
        update.validate(self.spec, self.importance)
        if update.base_version != self._base_version:
            raise InvalidInputError(
                "invalid_base_version",
                f"The update has base_version {update.base_version}; expected {self._base_version}.",
            )
        if update.base_digest not in (None, self._base_digest):
            raise InvalidInputError(
                "wrong_base_digest",
                f"The update has base_digest {update.base_digest}; expected {self._base_digest}.",
            )
        return update

    def _log_reports(self) -> None:
        for node_id, report in self.input_reports.items():
            if report.rejection_code:
                logger.warning("Node %d is rejected (%s): %s", node_id, report.rejection_code, report.message)
            elif report.weight_factor < 1:
                logger.info("Node %d has weight factor %g: %s", node_id, report.weight_factor, report.message)


def _get_update_array(node_id: int, content: RecordDict) -> Array:
    """All nodes run the same ClientApp, so a reply without an update ends the run."""
    (record,) = content.array_records.values()
    if records.UPDATE_KEY not in record:
        raise InvalidInputError(
            "not_an_update",
            f"The reply of node {node_id} holds no update; expected the ArrayRecord that "
            "fedmerge.flower.Member.finish_round returns.",
        )
    return record[records.UPDATE_KEY]
