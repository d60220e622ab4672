"""Access to a member's model that leaves it as it was: wrappers, modes, random state and tensors."""

import os
import random
import sys
from collections.abc import Collection, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import cache
from typing import Any

import numpy as np
import torch
from threadpoolctl import ThreadpoolController
from torch import Tensor, nn
from torch.ao.quantization import PerChannelMinMaxObserver

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import RowNames
from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.formats.entries import DtypeName
from fedmerge.formats.file_maps import map_writable_copies
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec, TensorSpec
from fedmerge.formats.tensor_file import describe_array, write_tensor_file
from fedmerge.formats.update_schema import validate_model_entries
from fedmerge.torch.data.loader_state import list_loader_generators, preserve_loader_state
from fedmerge.torch.model.adapters import (
    refuse_merged_adapters,
    refuse_merged_inference_model,
    unmerge_adapters,
)
from fedmerge.torch.model.classifier_rows import (
    get_recorded_classes,
    list_resized_tensors,
    pad_row_names,
    record_classes,
    resize_classifier,
)
from fedmerge.torch.model.hooks import suspend_hooks
from fedmerge.torch.model.loss_buffers import separate_loss_buffers, use_published_buffers
from fedmerge.torch.model.modes import has_custom_modes, set_evaluation_mode, use_training_mode
from fedmerge.torch.model.naming import select_module_names, use_module_names
from fedmerge.torch.model.sharding import is_sharded_module
from fedmerge.torch.model.snapshots import (
    TensorSnapshot,
    list_reachable_objects,
    preserve_attributes,
    preserve_values,
)

ModelSource = str | os.PathLike[str] | Mapping[str, Array]

_DTYPE_NAMES: dict[torch.dtype, DtypeName] = {
    getattr(torch, dtype.name): name for name, dtype in NUMPY_DTYPES.items()
}


def convert_to_numpy(tensor: Tensor) -> Array:
    """Return a C-contiguous copy in host memory."""
    return _view_as_numpy(tensor.detach().to("cpu", memory_format=torch.contiguous_format, copy=True))


def _view_as_numpy(copy: Tensor) -> Array:
    if copy.dtype == torch.bfloat16:
        return copy.view(torch.int16).numpy().view(NUMPY_DTYPES["BF16"])
    return copy.numpy()


def convert_to_tensor(array: Array) -> Tensor:
    """Return a copy on the CPU; ``array`` may be read-only."""
    return _view_as_tensor(np.array(array, order="C"))


def convert_to_tensors(arrays: Mapping[str, Array]) -> dict[str, Tensor]:
    """Like ``convert_to_tensor``. The copy of a memory-mapped array takes memory only where it is written."""
    mapped = map_writable_copies(arrays)
    return {n: _view_as_tensor(mapped[n]) if n in mapped else convert_to_tensor(a) for n, a in arrays.items()}


def _view_as_tensor(copy: Array) -> Tensor:
    if copy.dtype == NUMPY_DTYPES["BF16"]:
        return torch.from_numpy(copy.view(np.int16)).view(torch.bfloat16)
    return torch.from_numpy(copy)


def _strip_wrappers(module: nn.Module) -> nn.Module:
    if isinstance(module, nn.DataParallel | nn.parallel.DistributedDataParallel):
        return _strip_wrappers(module.module)
    is_opacus_module = type(module).__module__.startswith(("opacus.grad_sample", "opacus.distributed"))
    for name in ("_module", "module") if is_opacus_module else ("_orig_mod", "_checkpoint_wrapped_module"):
        if (inner := module._modules.get(name)) is not None:
            return _strip_wrappers(inner)
    return module


def _refuse_sharded_module(module: nn.Module) -> None:
    """A rank holds only a part of each tensor, and gathering it would block until all ranks call too."""
    if is_sharded_module(module):
        raise InvalidInputError(
            "unsupported_model",
            f"Module {type(module).__name__} is sharded with FSDP or DTensor. Member supports fully_shard. "
            "Otherwise call load_model before sharding, and for an update pass an unsharded copy with the "
            "full state dictionary, on one rank.",
        )


@contextmanager
def unwrap_model(model: nn.Module, *, allow_sharded: bool = False) -> Iterator[nn.Module]:
    """Yield the model without the wrappers of a training stack, including those of submodules.

    These are the wrappers for data parallelism, compilation, activation checkpointing and Opacus, and the
    ``forward`` with autocast that accelerate installs for mixed precision.
    """
    if not isinstance(model, nn.Module):
        raise InvalidInputError(
            "unsupported_model",
            f"The model argument has type {type(model).__name__}; expected a torch.nn.Module.",
        )
    root = _strip_wrappers(model)
    with ExitStack() as stack:
        for parent in root.modules():  # The traversal is lazy, so it descends into the replaced children.
            if not allow_sharded:
                _refuse_sharded_module(parent)
            if isinstance(parent, nn.modules.loss._Loss):
                stack.enter_context(use_published_buffers(parent))
            if (original_forward := vars(parent).get("_original_forward")) is not None:
                stack.callback(setattr, parent, "forward", parent.forward)
                parent.forward = original_forward
            for name, child in list(parent._modules.items()):  # named_children omits a second name.
                if child is not None and (inner := _strip_wrappers(child)) is not child:
                    stack.callback(setattr, parent, name, child)
                    setattr(parent, name, inner)
        stack.enter_context(use_module_names(root))
        yield root


def adopt_tensor_names(model: nn.Module, tensor_names: Collection[str]) -> None:
    """Make ``unwrap_model`` present ``tensor_names``, if another release of transformers has them."""
    with unwrap_model(model) as root:
        select_module_names(root, tensor_names)


def adopt_loss_buffers(model: nn.Module, spec: ModelSpec) -> None:
    """With a catalog, make ``unwrap_model`` present the spec's class weights of a loss, not the member's."""
    if spec.class_names is not None:
        with unwrap_model(model) as root:
            separate_loss_buffers(root, spec)


def get_parameters(model: nn.Module) -> dict[str, nn.Parameter]:
    """Return the parameters, which may be sharded, under the names that they have in the spec."""
    with unwrap_model(model, allow_sharded=True) as root:
        return dict(root.named_parameters())


def get_first_parameter(model: nn.Module) -> Tensor:
    """Return the parameter whose device and dtype the model's inputs must have."""
    for parameter in model.parameters():
        if parameter.is_floating_point():
            return parameter
    raise InvalidInputError("unsupported_model", "The model has no floating-point parameter.")


@contextmanager
def preserve_random_state(cuda_devices: Sequence[int] = ()) -> Iterator[None]:
    with torch.random.fork_rng(devices=cuda_devices, device_type="cuda"), ExitStack() as stack:
        stack.callback(random.setstate, random.getstate())
        stack.callback(np.random.set_state, np.random.get_state())
        yield


@contextmanager
def use_fixed_seeds() -> Iterator[None]:
    """Seed the global generators of the CPU, and restore their states on exit."""
    with preserve_random_state():
        random.seed(0)
        np.random.seed(0)
        torch.default_generator.manual_seed(0)
        yield


@contextmanager
def _limit_blas_threads() -> Iterator[None]:
    """NumPy's BLAS would use every core despite ``torch.set_num_threads``, and stall on a busy machine."""
    with ExitStack() as stack:
        for library in _list_blas_libraries():
            if library.num_threads > torch.get_num_threads():
                stack.callback(library.set_num_threads, library.num_threads)
                library.set_num_threads(torch.get_num_threads())
        yield


@cache
def _list_blas_libraries() -> list[Any]:
    return list(ThreadpoolController().select(user_api="blas").lib_controllers)


@contextmanager
def isolate_model(model: nn.Module, loader: Any = None) -> Iterator[nn.Module]:
    """Yield the unwrapped model in eval mode; then restore all of its state, and the random generators.

    Iterating ``loader`` draws from its own generators and from those of torch, NumPy and ``random``.
    """
    with _isolate_model(model, loader) as (root, _):
        yield root


@contextmanager
def isolate_with_weights(model: nn.Module, loader: Any) -> Iterator[tuple[nn.Module, dict[str, Array]]]:
    """Like ``isolate_model``, and also yield a copy of the state dictionary, which must not be changed.

    The arrays are the copy that restores the model, unless a module's own ``train`` can change tensors.
    """
    with _isolate_model(model, loader) as (root, snapshots):
        refuse_merged_adapters(root)
        shared = {} if any(map(has_custom_modes, root.modules())) else snapshots
        weights = {
            name: _view_as_numpy(shared[id(tensor)].values)
            if id(tensor) in shared
            else convert_to_numpy(tensor)
            for name, tensor in get_state_tensors(root).items()
        }
        yield root, weights


@contextmanager
def _isolate_model(model: nn.Module, loader: Any) -> Iterator[tuple[nn.Module, dict[int, TensorSnapshot]]]:
    with ExitStack() as stack:
        root = stack.enter_context(unwrap_model(model))
        for name, module in root.named_modules():
            if isinstance(module, torch.jit.ScriptModule):
                raise InvalidInputError(
                    "unsupported_model",
                    f"Module {name or 'model'!r} is compiled with TorchScript; pass the original nn.Module.",
                )
            if isinstance(module, PerChannelMinMaxObserver) and module.min_val.numel() == 0:
                raise InvalidInputError(
                    "unsupported_model",
                    f"The buffers of observer {name!r} have no shape yet; run one batch after prepare_qat.",
                )
            if module._forward_hooks:  # The member's own passes need the logits of the whole catalog.
                stack.enter_context(suspend_hooks(module, "fedmerge.torch.member.label_logits"))
            if "opacus" in sys.modules:  # Its backward hooks fail in eval mode.
                stack.enter_context(suspend_hooks(module, "opacus"))
        device = get_first_parameter(root).device
        devices = {parameter.device.index for parameter in root.parameters() if parameter.is_cuda}
        stack.enter_context(preserve_random_state(sorted(devices)))
        stack.enter_context(_limit_blas_threads())
        stack.enter_context(torch.inference_mode(False))
        stack.enter_context(torch.no_grad())
        stack.enter_context(torch.autocast(device.type, enabled=False))
        if any(isinstance(module, nn.RNNBase) for module in root.modules()):
            # cuDNN's recurrent layers have no backward pass in eval mode.
            stack.callback(setattr, torch.backends.cudnn, "enabled", torch.backends.cudnn.enabled)
            torch.backends.cudnn.enabled = False
        if "torch._dynamo" in sys.modules:  # Importing it takes a second, and nothing is compiled without it.
            stack.enter_context(torch.compiler.set_stance("force_eager"))
        objects = list_reachable_objects(root, list_loader_generators(loader))
        snapshots = stack.enter_context(preserve_values(objects))
        stack.enter_context(preserve_attributes(root))
        stack.enter_context(preserve_loader_state(loader))
        set_evaluation_mode(root, snapshots)
        yield root, snapshots


@contextmanager
def isolate_parameters(model: nn.Module, loader: Any = None) -> Iterator[nn.Module]:
    """Like ``isolate_model``, with other parameter objects on the same memory, for ``load_model`` to resize.

    ``fully_shard`` refuses to resize the model's own, and ``DistributedDataParallel`` would lose them.
    """
    with isolate_model(model, loader) as root:
        aliases: dict[int, Tensor] = {
            id(item): nn.Parameter(item.detach(), item.requires_grad) for item in root.parameters()
        }
        with preserve_attributes(root, aliases):
            yield root


def get_state_tensors(model: nn.Module) -> dict[str, Tensor]:
    """Return the state dictionary's own tensor objects, so that tied entries are identical."""
    tensors = model.state_dict(keep_vars=True)
    for name, tensor in tensors.items():
        if not isinstance(tensor, Tensor) or nn.parameter.is_lazy(tensor) or tensor.is_meta:
            raise InvalidInputError(
                "unsupported_model", f"Entry {name!r} of the state dictionary is not an initialised tensor."
            )
        if tensor.dtype not in _DTYPE_NAMES or tensor.layout != torch.strided:
            problem = f"dtype {tensor.dtype}" if tensor.layout == torch.strided else f"layout {tensor.layout}"
            raise InvalidInputError(
                "wrong_dtype",
                f"Tensor {name!r} has the unsupported {problem}. If it is a constant, register it as a "
                "buffer with persistent=False.",
            )
    return tensors


def index_tensor_names(tensors: Mapping[str, Tensor]) -> dict[int, str]:
    """Map ``id(tensor)`` to the tensor's first name; its later names are aliases."""
    return {id(tensor): name for name, tensor in reversed(list(tensors.items()))}


def get_dtype_name(tensor: Tensor) -> DtypeName:
    return _DTYPE_NAMES[tensor.dtype]


def read_model_source(source: ModelSource) -> ModelArrays:
    if isinstance(source, Mapping):
        return source if isinstance(source, ModelArrays) else ModelArrays(source)
    if not isinstance(source, str | os.PathLike):
        raise InvalidInputError(
            "invalid_model_source",
            f"Cannot read a published model from type {type(source).__name__}; expected the path that "
            "Client.download_model returns, or NumPy arrays by tensor name.",
        )
    try:
        return ModelArrays.load(source)
    except InvalidInputError as error:
        if error.code != "not_an_update":
            raise
        raise InvalidInputError(
            "invalid_model_source",
            f"{source} is a pickle or zip file; expected a safetensors model. Load a PyTorch checkpoint "
            "with model.load_state_dict, and convert it with fedmerge.torch.save_model.",
        ) from None


def read_model_arrays(
    source: ModelSource,
    tensors: Mapping[str, Tensor],
    row_names: RowNames | None = None,
    spec: ModelSpec | None = None,
) -> ModelArrays:
    """Return the arrays of ``source``; raise unless they have the names and shapes of ``tensors``.

    If ``source`` or ``spec`` names the classes, the classifier gets the rows ``row_names``.
    """
    arrays = read_model_source(source).apply_catalog(spec)
    if row_names is not None and arrays.class_names is not None:
        arrays = arrays.select_classes(row_names)
    _check_architecture(source, arrays, tensors)
    return arrays


def _check_architecture(source: ModelSource, arrays: ModelArrays, tensors: Mapping[str, Tensor]) -> None:
    entries = {name: describe_array(name, np.asarray(array)) for name, array in arrays.items()}
    # Any dtype is accepted: like load_state_dict, loading converts to the model's own.
    expected = tuple(
        TensorSpec(
            name=name,
            shape=tuple(tensor.shape),
            dtype=entries[name].dtype if name in entries else get_dtype_name(tensor),
            role="buffer",
        )
        for name, tensor in tensors.items()
    )
    try:
        validate_model_entries(ModelSpec(tensors=expected, layers=()), list(entries.values()))
    except InvalidInputError as error:
        name = "The given arrays" if isinstance(source, Mapping) else f"The file {source}"
        message = (
            f"{name} and the nn.Module, which sets the expected tensors, differ in architecture. {error}"
        )
        raise InvalidInputError(error.code, message) from None


def load_model(
    model: nn.Module,
    source: ModelSource,
    *,
    class_names: Iterable[str] | None = None,
    spec: ModelSpec | None = None,
) -> RowNames | None:
    """Copy a published model into ``model``, in place. ``source`` is a path, or NumPy arrays by name.

    Each tensor keeps its device, dtype and memory format. A missing, extra or misshapen tensor raises
    ``InvalidInputError`` before anything changes.

    With a catalog, the classifier is resized in place, and the result is the class of each of its rows:
    exactly ``class_names`` if given, and otherwise the catalog. Create the optimizer afterwards. ``spec`` is
    the federation's current one: it supplies the classes that were added after the model's publication.
    """
    if spec is not None:
        adopt_loss_buffers(model, spec)
    with unwrap_model(model) as root:
        arrays = read_model_source(source).arrange_classes(class_names, spec)
        select_module_names(root, arrays)
    with unwrap_model(model) as root:
        tensors = get_state_tensors(root)
        if arrays.class_names is not None and class_names is None and spec is None:
            # The model may already have rows for classes that were added after this version.
            names = arrays.class_tensor_names
            row_count = max(
                (names.count_classes(n, tensors[n].shape) for n in names if n in tensors), default=0
            )
            arrays = arrays.select_classes(pad_row_names(arrays.class_names, row_count))
        resized_tensors = list_resized_tensors(tensors, arrays)
        _check_architecture(source, arrays, tensors | resized_tensors)
        resize_classifier(model, root, resized_tensors, arrays.class_tensor_names)
        with use_training_mode(root):
            # Without the module versions in its _metadata, a state dictionary loads as a legacy checkpoint.
            state = root.state_dict()
            state.update(convert_to_tensors(arrays))
            unmerge_adapters(root, state)
            root.load_state_dict(state)
        record_classes(root, arrays)
    return arrays.class_names


def copy_model_arrays(model: nn.Module) -> ModelArrays:
    with ExitStack() as stack:
        root = stack.enter_context(unwrap_model(model))
        refuse_merged_adapters(root)
        if any(map(has_custom_modes, root.modules())):
            stack.enter_context(isolate_model(root))
        tensors = get_state_tensors(root)
        arrays = {name: convert_to_numpy(tensor) for name, tensor in tensors.items()}
        return ModelArrays(arrays, *get_recorded_classes(root))


def save_model(model: nn.Module, path: str | os.PathLike[str]) -> None:
    """Write the model's tensors in the format of a published model, for example as an initial model."""
    with unwrap_model(model) as root:
        refuse_merged_inference_model(root)
    write_tensor_file(path, copy_model_arrays(model))


def load_substitutes(tensors: Mapping[str, Tensor], arrays: Mapping[str, Array]) -> dict[str, Tensor]:
    """Return ``arrays`` with the devices, dtypes and strides of ``tensors``, for ``run_model``."""
    mapped, substitutes = map_writable_copies(arrays), {}
    for name in index_tensor_names(tensors).values():
        source = _view_as_tensor(mapped[name]) if name in mapped else convert_to_tensor(arrays[name])
        tensor = tensors[name]
        is_alike = all(getattr(source, key) == getattr(tensor, key) for key in ("device", "dtype", "shape"))
        is_alike = is_alike and source.stride() == tensor.stride()
        substitutes[name] = source if is_alike else torch.empty_like(tensor).copy_(source)
    return substitutes
