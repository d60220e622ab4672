"""A member's side of ``MergeStrategy``, inside the train function of a ClientApp."""

import secrets
from collections.abc import Callable, Iterable
from functools import cached_property
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from flwr.app import ArrayRecord, ConfigRecord, Context, Message
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.errors import InvalidInputError
from fedmerge.flower import records
from fedmerge.formats.dtypes import Array
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.importance.probe import validate_class_counts
from fedmerge.torch.batches import BatchUnpacker, check_reiterable
from fedmerge.torch.drift import DriftState
from fedmerge.torch.inference import convert_class_counts
from fedmerge.torch.label_counts import count_labels
from fedmerge.torch.model_state import isolate_model
from fedmerge.torch.trainer import LARGE_DISCOUNT, RoundTrainer, StartingPoint

# Records of ``context.state``, which stays on the SuperNode.
_DRIFT_RECORD_KEY = "fedmerge-drift"
_SECRETS_RECORD_KEY = "fedmerge-secrets"


class Member:
    """One round of one node. Construction loads the starting point from ``message`` into ``model``.

    The drift correction lasts between rounds in ``context.state``. The other arguments and the methods are
    those of ``fedmerge.torch.Member``.
    """

    def __init__(
        self,
        message: Message,
        context: Context,
        model: nn.Module,
        loader: Iterable[Any],
        *,
        class_names: Iterable[str] | None = None,
        class_counts: ArrayLike | Tensor | None = None,
        unpack_batch: BatchUnpacker | None = None,
    ) -> None:
        check_reiterable(loader, "loader")
        if records.CONFIG_RECORD_KEY not in message.content:
            raise InvalidInputError(
                "invalid_argument",
                f"message lacks the record {records.CONFIG_RECORD_KEY!r}; expected a train message of "
                "fedmerge.flower.MergeStrategy.",
            )
        self._config = records.RoundConfig.parse_document(
            dict(message.content.config_records[records.CONFIG_RECORD_KEY]), "invalid_argument", "message"
        )
        self._files = message.content.array_records[records.FILES_RECORD_KEY]
        self._state, self._class_counts, self._unpack_batch = context.state, class_counts, unpack_batch
        self._trainer = RoundTrainer(model, loader, lambda: self._label_counts, class_names)
        self._trainer.state = self._read_drift_state()
        spec = records.decode_file(self._files[records.SPEC_KEY], ModelSpec.load)
        if spec.classifier is not None:  # Counting later would restart the loader inside the training loop.
            _ = self._label_counts
        start = StartingPoint(
            spec,
            self._config.base_version,
            records.decode_model(message.content.array_records[self._config.arrayrecord_key], spec),
            self._read_file(records.MEAN_STEP_KEY, MeanStep.load),
            self._read_file(records.PREVIOUS_MODEL_KEY, ModelArrays.load),
        )
        self._trainer.start_round(start)

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Make each ``optimizer.step()`` clip the gradients and add a part of the drift correction."""
        self._trainer.attach_optimizer(optimizer)

    def compute_loss(self, logits: Any, labels: Tensor) -> Tensor:
        """Return the recipe's loss of the model's output, for the member's own label indices."""
        return self._trainer.compute_loss(logits, labels)

    def finish_round(self, **update_options: Any) -> ArrayRecord:
        """Return the update as the reply's ``ArrayRecord``. ``update_options`` go to ``create_update``."""
        if _SECRETS_RECORD_KEY not in self._state:
            self._state[_SECRETS_RECORD_KEY] = ConfigRecord({"noise_seed": secrets.token_hex(16)})
        defaults = {
            "importance": self._config.importance,
            "unpack_batch": self._unpack_batch,
            "noise_seed": int(str(self._state[_SECRETS_RECORD_KEY]["noise_seed"]), 16),
        }
        update = self._trainer.finish_round(**defaults | update_options)
        self._state[_DRIFT_RECORD_KEY] = ArrayRecord({"file": records.encode_file(self._trainer.state.save)})
        return ArrayRecord({records.UPDATE_KEY: records.encode_file(update.save)})

    @cached_property
    def _label_counts(self) -> Array:
        if self._class_counts is not None:
            return validate_class_counts(convert_class_counts(self._class_counts))
        loader = self._trainer.loader
        with TemporaryDirectory() as directory, isolate_model(self._trainer.model, loader) as root:
            return count_labels(root, loader, self._unpack_batch, Path(directory, "label-counts.json"), "")

    def _read_file(self, key: str, load: Callable[[Path], records.Content]) -> records.Content | None:
        return records.decode_file(self._files[key], load) if key in self._files else None

    def _read_drift_state(self) -> DriftState:
        """Return the completed correction; none if the last update was lost, rejected or discounted."""
        if _DRIFT_RECORD_KEY not in self._state or self._config.weight_factor <= LARGE_DISCOUNT:
            return DriftState()
        state = records.decode_file(self._state.array_records[_DRIFT_RECORD_KEY]["file"], DriftState.load)
        if state.pending_digest != self._config.merged_digest:
            return DriftState()
        return state.add_mean_step(self._read_file(records.MERGED_MEAN_STEP_KEY, MeanStep.load))
