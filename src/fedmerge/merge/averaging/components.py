"""The partition of a model into components: sets of tensors that are merged together and add to J."""

from collections import defaultdict
from collections.abc import Callable, Collection
from dataclasses import dataclass, replace

from fedmerge.formats.spec import LayerSpec, ModelSpec, SpectralNorm
from fedmerge.formats.update_schema import WEIGHT_PREFIX
from fedmerge.merge.averaging.batch_norm import (
    has_statistics,
)
from fedmerge.merge.averaging.buffers import (
    has_dissenting_minority,
)
from fedmerge.merge.averaging.class_statistics import list_classifier_reads
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.rebasing import list_rebasing_reads
from fedmerge.merge.graph import BASE_INDEX, Arrays, MergePlan, TensorReference
from fedmerge.merge.importance import list_importance_reads
from fedmerge.merge.reads import ReadBlocks, join_reads


@dataclass(frozen=True)
class Component:
    """A layer followed by the BatchNorms that read its output, or no layer and only buffers.

    ``tensor_names`` includes the vectors of ``spectral_norms``, whose weights belong to ``layers``.
    """

    name: str
    layers: tuple[LayerSpec, ...]
    tensor_names: tuple[str, ...]
    spectral_norms: tuple[SpectralNorm, ...] = ()


@dataclass(frozen=True)
class ComponentPart:
    """A step of a component's merge that has a task of its own, and sees the same inputs as the rest.

    ``dependencies`` name the earlier parts that it reads.
    """

    name: str
    reads: tuple[TensorReference, ...]
    compute: Callable[[AlignedInputs], Arrays]
    dependencies: tuple[str, ...] = ()


def list_components(spec: ModelSpec) -> list[Component]:
    """Return components that hold every untied tensor once, in execution order."""
    layers_by_source: dict[str, list[LayerSpec]] = defaultdict(list)
    for layer in spec.layers:
        source = spec.layers_by_name[layer.source_layer] if layer.source_layer else layer
        if _is_source(spec, source, layer):
            layers_by_source[source.name].append(layer)
        else:
            layers_by_source[layer.name].insert(0, layer)
    components = [
        Component(f"layer/{name}", tuple(layers), tuple(n for layer in layers for n in layer.tensor_names))
        for name, layers in layers_by_source.items()
    ]
    components = [_add_spectral_norms(spec, component) for component in components]
    layer_tensors = {name for component in components for name in component.tensor_names}
    buffers = [tensor.name for tensor in spec.tensors if not (tensor.tied_to or tensor.name in layer_tensors)]
    components.append(Component("buffers", (), tuple(buffers)))
    return [component for component in components if component.tensor_names]


def _add_spectral_norms(spec: ModelSpec, component: Component) -> Component:
    norms = tuple(norm for norm in spec.spectral_norms if norm.weight in component.tensor_names)
    vectors = (name for norm in norms for name in (norm.left_vector, norm.right_vector))
    return replace(component, tensor_names=(*component.tensor_names, *vectors), spectral_norms=norms)


def _is_source(spec: ModelSpec, source: LayerSpec, batch_norm: LayerSpec) -> bool:
    """Return whether ``batch_norm`` has one running statistic for each row of the weight of ``source``."""
    if source.kind not in ("linear", "convolution", "grouped_convolution") or source.weight is None:
        return False
    if batch_norm.running_mean is None or not has_statistics(spec, batch_norm):
        return False
    weight = spec.tensors_by_name[source.weight]
    return (
        weight.element_count > 0 and weight.shape[:1] == spec.tensors_by_name[batch_norm.running_mean].shape
    )


def list_component_reads(plan: MergePlan, component: Component) -> Collection[TensorReference]:
    keys = [read.key for layer in component.layers for read in list_importance_reads(plan, 0, layer)]
    keys += [WEIGHT_PREFIX + name for name in component.tensor_names]
    reads: list[TensorReference] = []
    for layer in component.layers:
        reads += list_classifier_reads(plan, layer)
    reads += list_rebasing_reads(plan, component.tensor_names)
    if plan.has_base:
        reads += [TensorReference(BASE_INDEX, WEIGHT_PREFIX + name) for name in component.tensor_names]
    buffers = [name for name in component.tensor_names if not plan.spec.tensors_by_name[name].has_importance]
    old_indices = sorted(set(plan.old_base_indices.values()))
    reads += [TensorReference(index, WEIGHT_PREFIX + name) for index in old_indices for name in buffers]
    return join_reads(ReadBlocks.from_product(range(len(plan.inputs)), keys), dict.fromkeys(reads))


def needs_equal_shares(inputs: AlignedInputs, component: Component) -> bool:
    """Return whether a member that plants a value in the component could read its share from the result."""
    return not component.layers or any(
        has_dissenting_minority(inputs, name) for name in component.tensor_names
    )
