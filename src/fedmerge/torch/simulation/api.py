"""``simulate_federation``: its arguments, its files and its progress bar."""

import inspect
import os
import tempfile
from collections.abc import Callable, Iterable, Mapping
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any

import torch
from torch import nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import write_tensor_file
from fedmerge.torch.data.batches import BatchUnpacker, check_reiterable, parse_batch
from fedmerge.torch.member.api import Member
from fedmerge.torch.model.losses import LossFunction, ScoreFunction
from fedmerge.torch.model.state import copy_model_arrays, isolate_model, preserve_random_state
from fedmerge.torch.simulation.results import SimulationResult
from fedmerge.torch.spec.derivation import derive_spec

_TRAINING_PARAMETERS = ("model", "loader", "member")


def simulate_federation(
    create_model: Callable[[], nn.Module],
    loaders: Iterable[Iterable[Any]],
    train_model: Callable[..., object],
    *,
    test_loader: Iterable[Any],
    round_count: int = 4,
    seed: int = 0,
    unpack_batch: BatchUnpacker | None = None,
    loss_function: LossFunction | None = None,
    score_function: ScoreFunction | None = None,
    check_inputs: bool = True,
    reference_inputs: str | os.PathLike[str] | None = None,
    output_directory: str | os.PathLike[str] | None = None,
    verbose: bool = True,
) -> SimulationResult:
    """Run a federation in this process, beside stand-alone, FedAvg and pooled training.

    For the same updates, a cluster publishes the same versions, bit for bit. ``unpack_batch``,
    ``loss_function``, ``score_function`` and ``check_inputs`` are those of ``Member``.

    Args:
        create_model: Returns a new model on its device. The first one is the initial model of all methods.
        loaders: One re-iterable of training batches for each member. All use the same label indices.
        train_model: ``train_model(model, loader, member)`` trains one round in place, with a new optimizer.
            It is the code between a member's ``start_round`` and ``finish_round``.
        test_loader: Held-out batches with samples of all classes.
        round_count: The number of exchanges.
        seed: Seeds the initial model and each call of ``train_model``. The caller's generators are restored.
        reference_inputs: The file of ``federation create --reference-inputs``.
        output_directory: Receives the spec, every update and every version.
        verbose: Whether to show a progress bar on a terminal, and to print the result's table.
    """
    from fedmerge.torch.simulation.runner import Simulation, Task, seed_generators  # It imports Numba.

    if not isinstance(round_count, int) or round_count < 1 or not isinstance(seed, int) or seed < 0:
        raise InvalidInputError(
            "invalid_argument",
            f"round_count is {round_count!r} and seed is {seed!r}; expected integers of at least 1 and 0.",
        )
    if isinstance(create_model, nn.Module) or not callable(create_model):
        raise InvalidInputError(
            "invalid_argument",
            f"create_model is a {type(create_model).__name__}; expected a function that returns a new model.",
        )
    if score_function is not None and loss_function is None:
        raise InvalidInputError("invalid_argument", "score_function requires loss_function.")
    loaders = _list_loaders(loaders)
    check_reiterable(test_loader, "test_loader")
    task = Task(
        create_model,
        _bind_training_function(train_model),
        test_loader,
        unpack_batch,
        loss_function,
        score_function,
        check_inputs,
        seed,
    )
    with ExitStack() as stack:
        stack.enter_context(preserve_random_state(range(torch.cuda.device_count())))
        seed_generators(seed)
        model = create_model()
        spec = _derive_model_spec(model, loaders[0], unpack_batch, loss_function)
        initial_model = copy_model_arrays(model)
        del model
        task.score_model(initial_model)  # A faulty test_loader fails before any training.
        if (directory := None if output_directory is None else Path(output_directory)) is not None:
            directory.mkdir(parents=True, exist_ok=True)
            spec.save(directory / "spec.json")
            write_tensor_file(directory / "version-0.safetensors", initial_model)
        simulation = Simulation(
            task,
            spec,
            initial_model,
            loaders,
            None if reference_inputs is None else Path(reference_inputs),
            Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fedmerge-simulation-"))),
            _start_progress_bar(stack, round_count * (3 * len(loaders) + 1), verbose),
        )
        for _ in range(round_count):
            simulation.run_round(directory)
        result = simulation.create_result()
    if verbose:
        print(result)
    return result


def _list_loaders(loaders: Iterable[Iterable[Any]]) -> list[Iterable[Any]]:
    is_loader = isinstance(loaders, torch.utils.data.DataLoader)
    items = [] if is_loader else list(loaders.values() if isinstance(loaders, Mapping) else loaders)
    if len(items) < 2:
        actual = "is a single DataLoader" if is_loader else f"has length {len(items)}"
        raise InvalidInputError(
            "invalid_argument", f"loaders {actual}; expected one loader for each of at least two members."
        )
    for index, loader in enumerate(items):
        check_reiterable(loader, f"loaders[{index}]")
    return items


def _bind_training_function(train_model: Callable[..., object]) -> Callable[[nn.Module, Any, Member], object]:
    """A function that names all three parameters may have them in any order."""
    try:
        signature = inspect.signature(train_model)
        if {*_TRAINING_PARAMETERS} <= signature.parameters.keys():
            signature.bind(**dict.fromkeys(_TRAINING_PARAMETERS))
            return lambda model, loader, member: train_model(model=model, loader=loader, member=member)
        signature.bind(*_TRAINING_PARAMETERS)
    except TypeError as error:
        raise InvalidInputError(
            "invalid_argument",
            f"train_model cannot be called as train_model(model, loader, member): {error}.",
        ) from None
    return train_model


def _derive_model_spec(
    model: nn.Module,
    loader: Iterable[Any],
    unpack_batch: BatchUnpacker | None,
    loss_function: LossFunction | None,
) -> ModelSpec:
    with isolate_model(model, loader) as root:
        if (item := next(iter(loader), None)) is None:
            raise InvalidInputError("invalid_loader", "loaders[0] yielded no batch.")
        example_input = item if loss_function is not None else parse_batch(root, item, unpack_batch).inputs
    return derive_spec(model, example_input, loss_function=loss_function)


def _start_progress_bar(stack: ExitStack, step_count: int, is_enabled: bool) -> Callable[[], None]:
    """Return the function that completes one step."""
    from rich.console import Console
    from rich.progress import Progress

    console = Console(stderr=True)
    is_shown = is_enabled and (console.is_terminal or console.is_jupyter)
    bar = Progress(console=console, transient=True, redirect_stdout=False, disable=not is_shown)
    stack.enter_context(bar)
    return partial(bar.advance, bar.add_task("Simulating the federation", total=step_count))
