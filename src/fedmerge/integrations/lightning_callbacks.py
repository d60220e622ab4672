"""What a round needs from the script's other callbacks. Checked in the source of Lightning 2.6."""

import copy
from typing import Any

_CONVERGENCE_REASONS = ("PATIENCE_EXHAUSTED", "STOPPING_THRESHOLD")
_PROGRESS_ATTRIBUTES = {
    "ModelCheckpoint": (
        *("best_k_models", "kth_best_model_path", "kth_value", "best_model_path", "best_model_score"),
        "_last_global_step_saved",
    ),
    "EarlyStopping": ("wait_count", "best_score", "stopped_epoch"),
    "Timer": ("_start_time", "_end_time", "_offset"),
    "WeightAveraging": ("_latest_update_step", "_latest_update_epoch"),
    "StochasticWeightAveraging": (
        *("n_averaged", "_init_n_averaged", "_initialized", "_latest_update_epoch"),
        *("_swa_scheduler", "_scheduler_state"),
    ),
}


def list_callbacks(trainer: Any, class_name: str) -> list[Any]:
    """Each of Lightning's two packages has its own class of that name."""
    names = {(package, class_name) for package in ("lightning", "pytorch_lightning")}
    return [
        item
        for item in trainer.callbacks
        if any((base.__module__.partition(".")[0], base.__name__) in names for base in type(item).__mro__)
    ]


def find_unsupported_callback(trainer: Any) -> str | None:
    for callback in list_callbacks(trainer, "ModelPruning"):
        if not callback._make_pruning_permanent:
            return "ModelPruning(make_pruning_permanent=False), whose masks are not in the spec"
        if callback._resample_parameters and callback._use_lottery_ticket_hypothesis:
            return "ModelPruning(resample_parameters=True), which replaces the version by random weights"
    return None


def prepare_callbacks(trainer: Any, round_name: str) -> None:
    """Call it once the model has the round's starting point, and before a checkpoint is restored."""
    for class_name, names in _PROGRESS_ATTRIBUTES.items():
        for callback in list_callbacks(trainer, class_name):
            _reset_progress(callback, names, round_name)
    for callback in trainer.early_stopping_callbacks:
        callback.stopping_reason = type(callback.stopping_reason).NOT_STOPPED
    for callback in list_callbacks(trainer, "ModelPruning"):
        # Its setup has copied the layers to which it rewinds, before the round loaded the version.
        for layer in (callback._original_layers or {}).values():
            layer["data"] = copy.deepcopy(callback._parameters_to_prune[layer["names"][0][0]][0])


def _reset_progress(callback: Any, names: tuple[str, ...], round_name: str) -> None:
    """A callback that has served an earlier round would keep that round's best checkpoint or skip steps."""
    attributes = vars(callback)
    initial_values = attributes.setdefault(
        "_fedmerge_initial_values", {name: copy.copy(attributes[name]) for name in names}
    )
    if attributes.get("_fedmerge_round_name", round_name) != round_name:
        attributes.update({name: copy.copy(value) for name, value in initial_values.items()})
    attributes["_fedmerge_round_name"] = round_name


def has_converged(trainer: Any) -> bool:
    """A stop for divergence or for a metric that is not finite does not count."""
    return any(item.stopping_reason.name in _CONVERGENCE_REASONS for item in trainer.early_stopping_callbacks)


def is_trial_run(trainer: Any) -> bool:
    """``Tuner`` ends ``fit`` after the search of a callback with ``_early_exit``."""
    return bool(trainer.fast_dev_run) or any(
        getattr(item, "_early_exit", False) for item in trainer.callbacks
    )
