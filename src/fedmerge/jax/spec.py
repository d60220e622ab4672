"""Describes a JAX model for ``federation create``."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import ArrayLike

from fedmerge.errors import InvalidInputError
from fedmerge.formats.entries import FLOAT_DTYPES
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import describe_array
from fedmerge.jax.tracing import Apply, Tensors, TracedModel

_STATISTIC_ROLES = ("running_mean", "running_var")


def derive_spec(
    apply: Apply, tensors: Tensors, example_inputs: ArrayLike, class_names: Iterable[str] | None = None
) -> ModelSpec:
    """Return a spec without permutation groups, so the federation needs an initial model.

    ``tensors`` follow PyTorch's convention: a layer has ``<layer>.weight``, outputs first,
    ``<layer>.bias``, and for a BatchNorm ``<layer>.running_mean`` and ``<layer>.running_var``. Any other
    floating-point tensor is a parameter of its own. The last linear layer must give the logits.
    """
    arrays, example = (
        {name: np.asarray(tensor) for name, tensor in tensors.items()},
        np.asarray(example_inputs)[0],
    )
    matrix_names = [name for name, array in arrays.items() if name.endswith(".weight") and array.ndim > 1]
    model = TracedModel(apply, arrays, example, matrix_names)
    layers = {
        use.name.removesuffix(".weight"): {"kind": "convolution" if use.is_convolution else "linear"}
        for use in model.uses
    }
    classifier = next(reversed(layers), None)
    tensor_specs = []
    for name, array in arrays.items():
        entry, (layer_name, _, role) = describe_array(name, array), name.rpartition(".")
        if entry.dtype not in FLOAT_DTYPES:
            role = "buffer"
        else:
            if role not in ("weight", "bias", *_STATISTIC_ROLES):
                layer_name, role = name, "weight"
            kind = "batch_norm" if f"{layer_name}.running_mean" in arrays else "other"
            layers.setdefault(layer_name, {"kind": kind})[role] = name
        tensor_specs.append({"name": name, "shape": entry.shape, "dtype": entry.dtype, "role": role})
    if classifier is None or arrays[f"{classifier}.weight"].shape[:-1] != (model.class_count,):
        raise InvalidInputError(
            "no_classifier",
            f"The last product of apply needs a <layer>.weight of shape ({model.class_count}, features).",
        )
    layer_specs = [{"name": name, **layer} for name, layer in layers.items()]
    document = {"tensors": tensor_specs, "layers": layer_specs, "classifier": classifier}
    spec = ModelSpec.parse_document(document, "invalid_spec", "The model")
    return spec if class_names is None else spec.name_classes(class_names)
