"""Turns a merge request into the plan of its task graph, on one machine and on a cluster alike."""

from collections.abc import Mapping, Sequence
from dataclasses import replace

import numpy as np

from fedmerge.errors import InvalidInputError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.formats.merge_request import MergeRequest, ModelReference
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update_schema import CLASS_STATISTIC_KEYS, WEIGHT_PREFIX, depends_on_base
from fedmerge.merge.algorithms import get_algorithm
from fedmerge.merge.graph import BASE_INDEX, InputSummary, MergePlan, get_canonical_sort_key


def get_models_by_index(request: MergeRequest) -> dict[int, ModelReference]:
    """Return the base models by the input index under which tasks read them."""
    old_bases = {BASE_INDEX - 1 - position: model for position, model in enumerate(request.old_bases)}
    return old_bases if request.base is None else {BASE_INDEX: request.base, **old_bases}


def compute_order_digest(spec: ModelSpec, summary: DescriptorSummary) -> str:
    """Return the digest of the tensors that no order of the hidden units changes.

    It sorts inputs of equal size, whose sequence decides how they are matched to each other.
    """
    keys = [WEIGHT_PREFIX + tensor.name for tensor in spec.tensors if not any(tensor.axes)]
    keys.append(CLASS_STATISTIC_KEYS.counts)
    return summary.compute_subset_digest(keys)


def create_plan(
    request: MergeRequest,
    spec: ModelSpec,
    summaries: Sequence[InputSummary],
    base_catalogs: Mapping[int, ModelSpec | ModelArrays],
) -> tuple[MergePlan, list[int]]:
    """Return the plan, and for each of its input indices the position of that input in ``request.inputs``.

    ``summaries[position]`` describes the content of ``request.inputs[position]``. ``base_catalogs`` has
    each base model or its spec, by input index.
    """
    algorithm = get_algorithm(request.algorithm_version)
    for keys in filter(depends_on_base, {summary.keys for summary in summaries}):
        if not algorithm.accepts_keys(keys):
            message = (
                f"algorithm_version {algorithm.version} takes no update that omits tensors or holds changes."
            )
            raise InvalidInputError("invalid_argument", message)
        if request.base is None:
            message = "An update omits the tensors of its base. Pass that model as base_model (--base-model)."
            raise InvalidInputError("missing_base_model", message)
    indices = {
        model.version: index for index, model in get_models_by_index(request).items() if index != BASE_INDEX
    }
    inputs = []
    for item, summary in zip(request.inputs, summaries, strict=True):
        summary = replace(summary, is_carried=item.kind == "carried")
        if algorithm.accepts_old_bases:
            base_index = indices.get(item.base_version, None if item.age else BASE_INDEX)
            is_published = item.base_version > 0 or item.base_digest is not None
            summary = replace(summary, age=item.age, base_index=base_index, has_published_base=is_published)
        inputs.append(summary if algorithm.sorts_by_order_digest else replace(summary, order_digest=""))
    order = sorted(range(len(inputs)), key=lambda position: get_canonical_sort_key(inputs[position]))
    sorted_inputs = tuple(inputs[position] for position in order)
    masks = {
        index: np.array([name in retired_names for name in catalog.class_names or ()])
        for index, catalog in base_catalogs.items()
        if (retired_names := set(catalog.retired_class_names))
    }
    plan = MergePlan(
        spec,
        request.settings,
        sorted_inputs,
        request.base is not None,
        request.algorithm_version,
        masks,
        request.noise_variance,
        reference_inputs=request.reference_inputs,
        base_version=request.base.version if request.base else 0,
        base_class_counts={
            index: item.class_count
            if isinstance(item, ModelSpec)
            else item[name].shape[spec.class_tensor_names.get_axis(name)]
            for index, item in base_catalogs.items()
            for name in spec.class_tensor_names[:1]
        },
    )
    return plan, order
