"""An input that left a layer unchanged takes its importance for that layer from an input that trained it.

A reduced update holds no such importance. The rule compares values, so a full update merges alike. See
journal/design/reduced-updates.md.
"""

from dataclasses import replace
from itertools import cycle

from fedmerge.formats.update_schema import list_weighted_names
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.graph import BASE_INDEX, MergePlan
from fedmerge.merge.omission import is_omitted


def assign_importance_sources(inputs: AlignedInputs, component: Component) -> AlignedInputs:
    """The trained inputs take turns as the source, so their weights relative to each other stay similar."""
    sources = {}
    for layer_name, names in _list_compared_names(inputs.plan, component).items():
        is_unchanged = [all(_equals_base(inputs, index, name) for name in names) for index in inputs.indices]
        unchanged = [index for index in inputs.indices if is_unchanged[index]]
        trained = [index for index in inputs.indices if not is_unchanged[index]]
        for index, source in zip(unchanged, cycle(trained)):
            sources[layer_name, index] = source
    return replace(inputs, importance_sources=sources)


def _list_compared_names(plan: MergePlan, component: Component) -> dict[str, list[str]]:
    return {
        layer.name: list_weighted_names(plan.spec, layer)
        for layer in component.layers
        if plan.has_base and layer.name != plan.spec.classifier
    }


def _equals_base(inputs: AlignedInputs, index: int, name: str) -> bool:
    return is_omitted(inputs.plan, index, name) or inputs.has_equal_tensor(index, BASE_INDEX, name)
