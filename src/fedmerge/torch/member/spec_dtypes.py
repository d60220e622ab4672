"""Undoes a library's widening of tensors, as when peft loads 16-bit adapters from a checkpoint."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager

import torch
from torch import nn

from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.model.state import get_state_tensors, unwrap_model


@contextmanager
def use_spec_dtypes(model: nn.Module, spec: ModelSpec) -> Iterator[None]:
    """Until the exit, round each floating-point tensor that is wider than in ``spec`` to that dtype."""
    with ExitStack() as stack:
        with unwrap_model(model) as root:
            tensors = get_state_tensors(root)
        for item in spec.tensors:
            tensor, dtype = tensors.get(item.name), getattr(torch, NUMPY_DTYPES[item.dtype].name)
            is_float = tensor is not None and tensor.is_floating_point() and dtype.is_floating_point
            if tensor is not None and is_float and tensor.element_size() > dtype.itemsize:
                stack.callback(setattr, tensor, "grad", tensor.grad)
                stack.callback(setattr, tensor, "data", tensor.data)
                tensor.grad, tensor.data = None, tensor.data.to(dtype)
        yield
