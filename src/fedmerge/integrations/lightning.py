"""A federation's round around Lightning's ``Trainer.fit``."""

import warnings
from collections.abc import Callable, Iterator
from functools import partial
from importlib import import_module
from importlib.util import find_spec
from typing import TYPE_CHECKING, Any

from torch import nn
from torch.utils.data import DataLoader, IterableDataset

from fedmerge.client import Client
from fedmerge.errors import InvalidInputError
from fedmerge.integrations.model_copies import list_class_axes, select_label_rows
from fedmerge.integrations.script_round import MemberSource, ScriptRound
from fedmerge.protocol.messages import Receipt
from fedmerge.torch import Member
from fedmerge.torch.data.samplers import is_sharded_by_rank
from fedmerge.torch.member.label_logits import has_logit_hook
from fedmerge.torch.member.ranks import RankGroup

__all__ = ["MemberCallback"]

_CHECKPOINT_KEY = "fedmerge_round"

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
        self._has_trained = False

    @property
    def member(self) -> Member | None:
        """The member of the current or last round."""
        return self._round.member

    @property
    def receipt(self) -> Receipt | None:
        """The receipt of the last ``fit`` call's update."""
        return self._round.receipt

    def setup(self, trainer: Any, pl_module: Any, stage: str) -> None:
        """No hook runs after the module's ``setup`` and before the checkpoint is read, so wrap that call."""
        if stage != "fit":
            return
        if trainer.strategy.restore_checkpoint_after_setup:
            raise InvalidInputError(
                "unsupported_model",
                f"MemberCallback does not support {type(trainer.strategy).__name__}; use the strategy "
                "'ddp', or Member with fully_shard.",
            )
        connector = trainer._checkpoint_connector
        connector.resume_start = partial(self._start_round, trainer, pl_module)

    def _start_round(self, trainer: Any, module: Any, path: Any = None, **options: Any) -> None:
        connector = trainer._checkpoint_connector
        connector.resume_start = partial(_read_checkpoint_file, connector, module)
        # Other callbacks, such as WeightAveraging, replace the state dictionary that this one converts.
        trainer.callbacks = [*(item for item in trainer.callbacks if item is not self), self]
        module.to(trainer.strategy.root_device)
        if not isinstance(self._round.config, Member):
            self._create_member(trainer, module)
        holders = [module, *trainer.callbacks[:-1]]
        selected = self._round.start_round(
            holders, path, partial(self._find_checkpoint, trainer, path, options)
        )
        if selected is None:
            connector._loaded_checkpoint = {}
            connector.resume_start(None)
        self._has_trained = selected is not None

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
        name = RankGroup().run_on_first_rank(partial(self._find_model_name, module))
        self._round.create_member(module.get_submodule(name), defaults)

    def _find_model_name(self, module: nn.Module) -> str:
        """Prefer a trained module to its EMA. Without a match, ``Member`` reports the differing tensors."""
        config: Any = self._round.config
        names = (config if isinstance(config, Client) else Client(config)).get_spec().tensors_by_name.keys()

        def compute_fit(item: tuple[str, nn.Module]) -> tuple[bool, ...]:
            own_names = item[1].state_dict().keys()
            is_trained = any(parameter.requires_grad for parameter in item[1].parameters())
            # transformers 5 has renamed tensors, so only their number may match.
            is_complete = len(own_names) == len(names)
            return own_names == names, is_complete and is_trained, is_complete and bool(item[0])

        return str(max(module.named_modules(), key=compute_fit)[0])

    def _find_checkpoint(self, trainer: Any, requested: Any, options: dict[str, Any]) -> Any:
        """Make Lightning read the requested or the last checkpoint. Return the first that is this round's."""
        connector = trainer._checkpoint_connector
        for path in _iterate_checkpoint_paths(trainer, requested):
            connector.resume_start(path, **options)
            entry = connector._loaded_checkpoint.get(_CHECKPOINT_KEY, {})
            if self._round.accepts_checkpoint(entry.get("base_name")):
                return path
        return None

    def on_fit_start(self, trainer: Any, pl_module: Any) -> None:
        self._round.attach_optimizers(trainer.optimizers)

    def on_after_backward(self, trainer: Any, pl_module: Any) -> None:
        self._has_trained = True
        self._round.check_first_step()

    def on_save_checkpoint(self, trainer: Any, pl_module: Any, checkpoint: dict[str, Any]) -> None:
        """Save the script's own classifier, for ``load_from_checkpoint``, and the catalog's beside it."""
        if (current := self._round.current) is None:
            return
        class_tensors: dict[str, dict[str, Any]] = {}
        if current.mapping is not None:
            axes = self._list_class_axes(pl_module)
            # WeightAveraging saves a second state dictionary.
            for name, state in checkpoint.items():
                for key in axes.keys() & state.keys() if isinstance(state, dict) else ():
                    class_tensors.setdefault(name, {})[key] = state[key]
                    state[key] = select_label_rows(state[key], axes[key], current.mapping)
        checkpoint[_CHECKPOINT_KEY] = {"base_name": current.training_name, "class_tensors": class_tensors}

    def _list_class_axes(self, pl_module: nn.Module) -> dict[str, int]:
        """Return the class tensors of the member's model and of its copies among the submodules."""
        assert self.member is not None
        return {
            f"{prefix}.{name}".lstrip("."): axis
            for prefix, module in pl_module.named_modules()
            if type(module) is type(self.member.model) and has_logit_hook(module)
            for name, axis in list_class_axes(module).items()
        }

    def on_fit_end(self, trainer: Any, pl_module: Any) -> None:
        """This follows each ``on_train_end``, where EMA and SWA write their weights into the model."""
        if trainer.fast_dev_run:
            return
        if not self._has_trained:
            raise InvalidInputError(
                "invalid_argument",
                "fit has trained no batch, so there is no update. Create a new Trainer for each round.",
            )
        device = pl_module.device  # Lightning has moved the model to the CPU.
        pl_module.to(trainer.strategy.root_device)
        try:
            self._round.finish_round()
        finally:
            pl_module.to(device)


def _read_checkpoint_file(connector: Any, module: nn.Module, *args: Any, **options: Any) -> None:
    """While the model has the catalog's rows, a checkpoint loads those, also for ``Tuner`` and ``test``."""
    type(connector).resume_start(connector, *args, **options)
    checkpoint = connector._loaded_checkpoint
    if _CHECKPOINT_KEY in checkpoint and has_logit_hook(module):
        for name, tensors in checkpoint[_CHECKPOINT_KEY]["class_tensors"].items():
            checkpoint[name].update(tensors)


def _select_loader(source: Any) -> Any:
    """Return None unless the source defines exactly one loader. A list may also hold the batches."""
    loader = source.dataloader() if source.is_defined() else None
    if isinstance(loader, list | tuple) and loader and all(isinstance(item, DataLoader) for item in loader):
        return loader[0] if len(loader) == 1 else None
    return None if isinstance(loader, dict) or hasattr(loader, "flattened") else loader


def _iterate_checkpoint_paths(trainer: Any, requested: Any) -> Iterator[Any]:
    """``ModelCheckpoint`` keeps an earlier round's last.ckpt, and names the new one last-v1.ckpt."""
    yield requested
    with warnings.catch_warnings(action="ignore"):  # It warns if there is none.
        last = trainer._checkpoint_connector._parse_ckpt_path(trainer.state.fn, "last", True, True)
    if last and last != requested:
        yield last
