"""A federation's round around Lightning's ``Trainer.fit``."""

import time
from collections.abc import Callable
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from typing import TYPE_CHECKING, Any

from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from fedmerge.client import Client
from fedmerge.errors import InvalidInputError
from fedmerge.integrations.lightning_callbacks import (
    find_unsupported_callback,
    has_converged,
    is_trial_run,
    list_callbacks,
    prepare_callbacks,
)
from fedmerge.integrations.lightning_checkpoints import (
    convert_checkpoint,
    get_round_name,
    iterate_checkpoint_paths,
    read_checkpoint_file,
    reopen_epoch,
    skip_trained_batches,
)
from fedmerge.integrations.lightning_model import has_gradient, list_model_names, refuse_other_model
from fedmerge.integrations.script_round import MemberSource, ScriptRound
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member
from fedmerge.torch.data.samplers import is_sharded_by_rank
from fedmerge.torch.member.ranks import RankGroup

__all__ = ["MemberCallback"]

if TYPE_CHECKING:
    from lightning.pytorch import Callback
else:  # Lightning has two packages, and the Trainer of each accepts only its own Callback.
    _packages = [name for name in ("lightning.pytorch", "pytorch_lightning") if find_spec(name.split(".")[0])]
    Callback = type(
        "Callback", tuple(import_module(name).Callback for name in _packages or ["lightning"]), {}
    )


class MemberCallback(Callback):
    """Makes each ``trainer.fit()`` one round: ``Trainer(callbacks=[MemberCallback(config)])``.

    The member's model is the ``LightningModule``, or its submodule that has the tensors of the spec.

    Args:
        config: The path of the member's credentials file, a ``Client``, or a ``Member``.
        options: Arguments of ``Member``, such as ``class_names``. They may replace the trainer's loaders.
    """

    def __init__(self, config: MemberSource, **options: Any) -> None:
        self._round = ScriptRound(config, options)
        self._is_resumed = self._has_gradient = self._has_train_end = False
        self._model_names: list[str] = []

    @property
    def member(self) -> Member | None:
        """The member of the current or last round."""
        return self._round.member

    @property
    def receipt(self) -> Receipt | None:
        """The receipt of the last ``fit`` call's update."""
        return self._round.receipt

    def mark_training_finished(self) -> None:
        """Declare that the stop which the script requests, as its own early stopping, ends the training."""
        self._round.is_marked_finished = True

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        """No hook runs after the module's ``setup`` and before the checkpoint is read, so wrap that call."""
        if stage != "fit":
            return
        if (feature := _find_unsupported_feature(trainer)) is not None:
            raise InvalidInputError("unsupported_model", f"MemberCallback does not support {feature}.")
        connector = trainer._checkpoint_connector
        connector.resume_start = partial(self._start_round, trainer, pl_module)
        # A callback's on_save_checkpoint misses the checkpoints of save_weights_only.
        connector.dump_checkpoint = partial(self._dump_checkpoint, trainer)
        trainer._run_stage = partial(self._run_stage, trainer)

    def _start_round(self, trainer: Any, module: Any, path: Any = None, **options: Any) -> None:
        connector = trainer._checkpoint_connector
        connector.resume_start = partial(read_checkpoint_file, connector, module)
        # The upload follows the on_fit_end of all other callbacks.
        trainer.callbacks = [*(item for item in trainer.callbacks if item is not self), self]
        module.to(trainer.strategy.root_device)
        if not isinstance(self._round.config, Member):
            self._create_member(trainer, module)
        holders = [module, *trainer.callbacks[:-1]]
        if not path and is_trial_run(trainer):
            selected = None
            self._round.start_trial(holders)
        else:
            find_checkpoint = partial(self._find_checkpoint, trainer, path, options)
            selected = self._round.start_round(holders, path, find_checkpoint)
        if selected is None:
            connector._loaded_checkpoint = {}
            connector.resume_start(None)
        self._is_resumed, self._has_gradient = selected is not None, False
        assert self._round.current is not None
        prepare_callbacks(trainer, self._round.current.training_name)
        if not _has_only_time_limit(trainer):
            for callback in list_callbacks(trainer, "Timer"):  # max_time limits each job of the round.
                connector._loaded_checkpoint.get("callbacks", {}).pop(callback.state_key, None)

    def _create_member(self, trainer: Any, module: nn.Module) -> None:
        def create_loader() -> Any:
            if (loader := _select_loader(trainer.fit_loop._data_source)) is None:
                raise InvalidInputError(
                    "invalid_loader", "fit has no single training loader; pass loader to MemberCallback."
                )
            return loader

        def create_validation_loader() -> Any:
            source = trainer.fit_loop.epoch_loop.val_loop._data_source
            return _select_loader(source) if trainer.limit_val_batches else None

        loader = self._round.options["loader"] if "loader" in self._round.options else create_loader()
        is_replicated = (
            isinstance(loader, DataLoader)
            and not isinstance(loader.dataset, IterableDataset)
            and not is_sharded_by_rank(loader)
            and trainer._accelerator_connector.use_distributed_sampler
        )
        defaults: dict[str, Callable[[], Any]] = {
            "loader": lambda: loader,
            "validation_loader": create_validation_loader,
            "sharding": lambda: "replicated" if is_replicated else None,
        }
        self._model_names = RankGroup().run_on_first_rank(partial(self._list_model_names, module))
        self._round.create_member(module.get_submodule(self._model_names[0]), defaults)

    def _list_model_names(self, module: nn.Module) -> list[str]:
        config: Any = self._round.config
        spec = (config if isinstance(config, Client) else Client(config)).get_spec()
        return list_model_names(module, spec.tensors_by_name)

    def _find_checkpoint(self, trainer: Any, requested: Any, options: dict[str, Any]) -> Any:
        """Make Lightning read the requested or the last checkpoint. Return the first that is this round's."""
        connector = trainer._checkpoint_connector
        for path in iterate_checkpoint_paths(trainer, requested):
            connector.resume_start(path, **options)
            if self._round.accepts_checkpoint(get_round_name(connector._loaded_checkpoint)):
                return path
        return None

    def on_fit_start(self, trainer: Any, pl_module: Any) -> None:
        optimized = {
            item
            for optimizer in trainer.optimizers
            for group in optimizer.param_groups
            for item in group["params"]
        }
        self._check_model(pl_module, lambda model: not optimized.isdisjoint(model.parameters()))
        self._round.attach_optimizers(trainer.optimizers)

    def _check_model(self, module: nn.Module, is_trained: Callable[[nn.Module], bool]) -> bool:
        """Return whether the script trains the member's model. Raise if it trains another one instead."""
        assert self.member is not None
        if is_trained(self.member.model):
            return True
        for name in self._model_names[1:]:
            if is_trained(module.get_submodule(name)):
                refuse_other_model(self._model_names[0], name)
        return False

    def on_after_backward(self, trainer: Any, pl_module: Any) -> None:
        self._has_gradient = self._has_gradient or self._check_model(pl_module, has_gradient)
        self._round.check_first_step()

    def _dump_checkpoint(self, trainer: Any, *args: Any, **options: Any) -> dict[str, Any]:
        connector, current = trainer._checkpoint_connector, self._round.current
        checkpoint = type(connector).dump_checkpoint(connector, *args, **options)
        if current is not None and _is_epoch_cut_short(trainer) and not self._has_finished(trainer):
            reopen_epoch(checkpoint)
        round_name = None if current is None else current.training_name
        return convert_checkpoint(checkpoint, trainer.lightning_module, round_name)

    def _run_stage(self, trainer: Any) -> Any:
        """A resumed ``fit`` without an epoch left skips ``on_train_end``, where EMA and SWA are applied."""
        del trainer._run_stage
        self._has_train_end = False
        result = trainer._run_stage()
        if trainer.state.fn == "fit" and self._is_resumed and not self._has_train_end:
            for callback in list_callbacks(trainer, "StochasticWeightAveraging"):
                callback._accumulate_grad_batches = trainer.accumulate_grad_batches  # Its last epoch sets it.
            trainer.fit_loop.reset()
            trainer.fit_loop.on_run_start()
            trainer.fit_loop.on_run_end()
        return result

    def on_train_start(self, trainer: Any, pl_module: Any) -> None:
        """The skip does not count toward ``max_time``, or it could leave a job no time to train."""
        if self._is_resumed:
            start_time = time.monotonic()
            skip_trained_batches(trainer)
            for timer in list_callbacks(trainer, "Timer"):
                timer._offset -= time.monotonic() - start_time

    def on_train_end(self, trainer: Any, pl_module: Any) -> None:
        self._has_train_end = True

    def _has_finished(self, trainer: Any) -> bool:
        """Whether the training has reached its own limit, and was not just stopped by ``should_stop``."""
        if (
            self._round.is_marked_finished
            or not trainer.should_stop
            or 0 <= trainer.max_steps <= trainer.global_step
        ):
            return True
        if has_converged(trainer):
            return True
        if _has_only_time_limit(trainer):
            remaining_times = [timer.time_remaining() for timer in list_callbacks(trainer, "Timer")]
            return any(seconds is not None and seconds <= 0 for seconds in remaining_times)
        is_last_epoch = 0 <= trainer.max_epochs <= trainer.fit_loop.epoch_progress.current.started
        return is_last_epoch and not _is_epoch_cut_short(trainer)

    def on_fit_end(self, trainer: Any, pl_module: Any) -> None:
        """This follows each ``on_train_end``, where EMA and SWA write their weights into the model."""
        if trainer.fast_dev_run:
            return
        if not (self._has_gradient or self._is_resumed):
            raise InvalidInputError(
                "invalid_argument",
                "fit has trained no batch with the member's model, so there is no update. Create a new "
                "Trainer for each round.",
            )
        interruption = None if self._has_finished(trainer) else f"at step {trainer.global_step}"
        device = pl_module.device  # Lightning has moved the model to the CPU.
        pl_module.to(trainer.strategy.root_device)
        try:
            self._round.end_training(interruption)
        finally:
            pl_module.to(device)


def _find_unsupported_feature(trainer: Any) -> str | None:
    if trainer.strategy.restore_checkpoint_after_setup:
        return f"{type(trainer.strategy).__name__}; use the strategy 'ddp', or Member with fully_shard"
    return find_unsupported_callback(trainer)


def _has_only_time_limit(trainer: Any) -> bool:
    return bool(trainer.max_epochs == trainer.max_steps == -1)


def _is_epoch_cut_short(trainer: Any) -> bool:
    loop = trainer.fit_loop.epoch_loop
    has_batches = loop.batch_progress.current.ready > 0
    return bool(trainer.should_stop and has_batches and not loop._num_ready_batches_reached())


def _select_loader(source: Any) -> Any:
    """Return None unless the source defines exactly one loader. A list may also hold the batches."""
    loader = source.dataloader() if source.is_defined() else None
    if isinstance(loader, list | tuple) and loader and all(isinstance(item, DataLoader) for item in loader):
        return loader[0] if len(loader) == 1 else None
    return None if isinstance(loader, dict) or hasattr(loader, "flattened") else loader
