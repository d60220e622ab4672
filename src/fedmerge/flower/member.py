"""A member's side of ``MergeStrategy``, inside the train function of a ClientApp."""

import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

from flwr.app import ArrayRecord, Context, Message
from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.client.files import STATE_DIRECTORY_VARIABLE
from fedmerge.client.noise_seed import derive_noise_seed
from fedmerge.errors import InvalidInputError
from fedmerge.flower import records
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest, read_tensor_file
from fedmerge.member.drift import DriftState
from fedmerge.member.recipe import LARGE_DISCOUNT
from fedmerge.torch.data.batches import BatchUnpacker
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.round_state import RoundSettings
from fedmerge.torch.member.trainer import StartingPoint
from fedmerge.torch.member.training import LocalTraining
from fedmerge.torch.model.losses import LossFunction

# A record of ``context.state``, which stays on the SuperNode.
_DRIFT_RECORD_KEY = "fedmerge-drift"


def _get_state_directory() -> Path:
    """``context.state`` lasts for one run, so the secret of the noise is a file beside Flower's own."""
    flower_home = os.environ.get("FLWR_HOME") or Path.home() / ".flwr"
    return Path(os.environ.get(STATE_DIRECTORY_VARIABLE) or Path(flower_home, "fedmerge"))


@dataclass(frozen=True)
class _BaseVersion:
    number: int
    model_digest: str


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
        loss_function: LossFunction | None = None,
        check_inputs: bool = True,
    ) -> None:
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
        self._state = context.state
        self._noise_seed = derive_noise_seed(_get_state_directory(), context.node_id)
        ranks = RankGroup(is_local=True)
        self._training = LocalTraining(
            model, loader, ranks, class_names, class_counts, unpack_batch, loss_function, check_inputs
        )
        self._trainer = self._training.trainer
        self._trainer.state = self._read_drift_state()
        spec = records.decode_file(self._files[records.SPEC_KEY], ModelSpec.load)
        self._trainer.check_class_names(spec)
        self._training.inspect_data(spec, {})
        base_model = records.decode_model(message.content.array_records[self._config.arrayrecord_key], spec)
        start = StartingPoint(
            spec,
            _BaseVersion(self._config.base_version, compute_model_digest(base_model)),
            base_model,
            self._read_file(records.MEAN_STEP_KEY, MeanStep.load),
            self._read_file(records.PREVIOUS_MODEL_KEY, ModelArrays.load),
        )
        self._sample_directory = TemporaryDirectory()
        self._training.start_round(
            start, RoundSettings(self._config.importance, Path(self._sample_directory.name, "samples"))
        )

    @property
    def label_rows(self) -> Tensor | None:
        """The index of each label's logit, if the spec has a catalog."""
        return self._training.get_label_rows()

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Make each ``optimizer.step()`` clip the gradients and add a part of the drift correction."""
        self._training.attach_optimizer(optimizer)

    def compute_loss(self, logits: Any, labels: Tensor) -> Tensor:
        """Return the recipe's loss of the model's output, for the member's own label indices."""
        return self._training.compute_loss(logits, labels)

    def finish_round(self, **update_options: Any) -> ArrayRecord:
        """Return the update as the reply's ``ArrayRecord``. ``update_options`` go to ``create_update``."""
        if (create_update := self._training.prepare_update(update_options)) is None:
            raise InvalidInputError("round_not_started", "finish_round was already called for this message.")
        inputs = self._read_file(records.REFERENCE_INPUTS_KEY, lambda path: read_tensor_file(path)[1])
        update, drift = create_update(
            None, noise_seed=self._noise_seed, quantize_changes=False, reference_inputs=inputs
        )
        self._training.complete_round()
        self._sample_directory.cleanup()
        self._state[_DRIFT_RECORD_KEY] = ArrayRecord({"file": records.encode_file(drift.save)})
        return ArrayRecord({records.UPDATE_KEY: records.encode_file(update.save)})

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
