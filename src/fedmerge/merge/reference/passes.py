"""The tasks that run backbones on the reference inputs. Each takes some of the batches, or several models.

    weights/<model>/<group>  ->  features/<model>/<batch>  ->  joined/<model>/<batch>

Only a costly backbone has the first and the last. See journal/design/reference-pass-time.md.
"""

import math
from collections.abc import Iterable, Mapping, Sequence
from functools import cached_property, partial
from itertools import pairwise
from typing import NamedTuple, TypeVar

import numpy as np

from fedmerge.formats.backbone import Shape
from fedmerge.formats.dtypes import Array
from fedmerge.formats.reference import INPUTS_KEY, MAX_SAMPLE_COUNT, count_batches, has_large_backbone
from fedmerge.formats.reference_samples import create_file_batch, create_synthetic_batch
from fedmerge.formats.spec import LayerSpec
from fedmerge.formats.update_schema import UNBLINDED_PREFIX, WEIGHT_PREFIX
from fedmerge.merge.graph import (
    BASE_INDEX,
    REFERENCE_INDEX,
    Arrays,
    MergePlan,
    Task,
    TaskContext,
    TensorReference,
    join_parts,
)
from fedmerge.merge.memory import estimate_backbone_bytes
from fedmerge.merge.parallel import map_in_parallel
from fedmerge.merge.reference.distribution import (
    create_layer_batch,
    list_distribution_reads,
    list_scale_reads,
    list_training_inputs,
    pool_distribution,
    pool_scales,
)
from fedmerge.merge.reference.interpreter import Interpreter
from fedmerge.merge.reference.packed_weights import WeightPacker

DISTRIBUTION_KEY = "reference/distribution"
REFINED_BATCHES_KEY = "refined_batches"
"""If the result of that task has this array, it replaces the default batches."""
_SECONDS_PER_COST = 5e-11
_TASK_SECONDS = 1.0
_MAX_PART_COUNT = 128
_LIVE_VALUE_COUNT = 8
_SECONDS_PER_PACKED_COST = 1e-11
_SECONDS_PER_PACKED_ELEMENT = 5e-9
# With several short tasks per core, a faster machine takes more of them.
_PACKED_TASK_SECONDS = 0.4
_MAX_PACKED_PART_COUNT = 512
_JOINED_PART_COUNT = 64
_PACKING_BYTES_PER_ELEMENT = 20

Item = TypeVar("Item")


class ScaledChange(NamedTuple):
    """The base's tensor plus ``factor`` times the change in the result of ``task_key``."""

    task_key: str
    factor: float


TensorSource = int | ScaledChange | Sequence[str]
"""An input index, a change, or task keys whose first nonempty result has the tensor."""
TensorSources = Mapping[str, TensorSource]
"""A model, by tensor name."""


def split_evenly(items: Sequence[Item], max_part_count: int) -> list[Sequence[Item]]:
    count = min(max(max_part_count, 1), len(items))
    bounds = (len(items) * part // max(count, 1) for part in range(count + 1))
    return [items[start:stop] for start, stop in pairwise(bounds)]


class ForwardPasses:
    """Builds the tasks of a plan whose spec has a backbone, and reads their features by a model's name."""

    def __init__(
        self,
        plan: MergePlan,
        outlier_key: str,
        max_sample_count: int = MAX_SAMPLE_COUNT,
        file_key: str | None = None,
        min_packed_cost: float = math.inf,
    ) -> None:
        """If the result of the task ``file_key`` is empty, the default inputs replace the operator's file.

        A backbone that costs at least ``min_packed_cost`` per sample gets int16 matrices.
        """
        assert plan.spec.backbone is not None
        self._plan, self._backbone, self._outlier_key = plan, plan.spec.backbone, outlier_key
        self._batches = range(
            min(count_batches(plan.spec, plan.has_base), -(-max_sample_count // self._backbone.batch_size))
        )
        self.sample_count = len(self._batches) * self._backbone.batch_size
        self._is_packed = plan.spec.backbone_cost >= min_packed_cost
        seconds_per_cost = _SECONDS_PER_PACKED_COST if self._is_packed else _SECONDS_PER_COST
        self._pass_seconds = seconds_per_cost * plan.spec.backbone_cost * self.sample_count
        self.task_keys: dict[str, list[str]] = {}
        # Members that compute their own features do not know the pooled distribution.
        are_uploaded = plan.has_base and has_large_backbone(plan.spec)
        self._file_key = None if are_uploaded else file_key
        is_fixed = are_uploaded or (plan.reference_inputs and not file_key)
        self._distribution_reads = [] if is_fixed else list_scale_reads(plan)
        self._layers: list[LayerSpec] = []
        if (first_layer := self._backbone.first_layer) and not is_fixed:
            self._layers = [plan.spec.layers_by_name[n] for n in (first_layer.name, *first_layer.other_names)]
            self._distribution_reads += [
                r for item in self._layers for r in list_distribution_reads(plan, item)
            ]
        self._source = first_layer.operand if first_layer and not is_fixed else 0

    @cached_property
    def _shapes(self) -> list[Shape]:
        return self._backbone.infer_shapes(self._plan.spec.backbone_shapes)

    @cached_property
    def _value_bytes(self) -> int:
        return 4 * _LIVE_VALUE_COUNT * max(map(math.prod, self._shapes))

    @cached_property
    def _packer(self) -> WeightPacker:
        return WeightPacker(self._plan.spec)

    def build_shared_tasks(self) -> list[Task]:
        task = Task(
            DISTRIBUTION_KEY, self._pool_distribution, (*self._distribution_reads,), (self._outlier_key,)
        )
        return [task] if task.reads else []

    def build_tasks(self, models: Mapping[str, TensorSources], condition_key: str | None) -> list[Task]:
        """``models`` is keyed by names that no other call uses."""
        groups = split_evenly(list(models), round(len(models) * self._pass_seconds / _TASK_SECONDS * 4))
        part_count = min(
            round(self._pass_seconds / _TASK_SECONDS), _MAX_PART_COUNT // min(len(groups) or 1, 8)
        )
        memory_bytes = estimate_backbone_bytes(self._plan.spec) + self._value_bytes
        shared_reads, shared_keys = self.list_batch_sources()
        dependencies, tasks = (*filter(None, [condition_key]), *shared_keys), []
        for names in groups:
            reads, result_keys = self._list_sources(item for name in names for item in models[name].items())
            for batches in split_evenly(self._batches, part_count):
                task = Task(
                    f"reference/features/{names[0]}/{batches[0]}",
                    partial(self._run_models, {name: models[name] for name in names}, batches, condition_key),
                    (*reads, *shared_reads),
                    (*dependencies, *result_keys),
                    self._pass_seconds * len(names) * len(batches) / len(self._batches),
                    condition_key,
                    memory_bytes + 4 * len(batches) * math.prod(self._shapes[self._source]),
                )
                tasks.append(task)
                for name in names:
                    self.task_keys.setdefault(name, []).append(task.key)
        return tasks

    def build_merged_tasks(self, name: str, sources: TensorSources, condition_key: str | None) -> list[Task]:
        """Like ``build_tasks``, for one model that other tasks compute, and that every node must fetch."""
        if not self._is_packed:
            return self.build_tasks({name: sources}, condition_key)
        conditions, tasks = tuple(filter(None, [condition_key])), []
        for group_index, names in enumerate(self._packer.groups):
            reads, keys = self._list_sources((item, sources[item]) for item in names)
            size = sum(math.prod(self._plan.spec.backbone_shapes[item]) for item in names)
            task = Task(
                f"reference/weights/{name}/{group_index}",
                partial(self._pack_weights, sources, names, condition_key),
                reads,
                (*conditions, *keys),
                _SECONDS_PER_PACKED_ELEMENT * size,
                condition_key,
                _PACKING_BYTES_PER_ELEMENT * size,
            )
            tasks.append(task)
        weight_keys, (reads, keys) = tuple(task.key for task in tasks), self.list_batch_sources()
        part_count = min(round(self._pass_seconds / _PACKED_TASK_SECONDS), _MAX_PACKED_PART_COUNT)
        memory_bytes = estimate_backbone_bytes(self._plan.spec) // 2 + self._value_bytes
        parts = [
            Task(
                f"reference/features/{name}/{batches[0]}",
                partial(self._run_packed_model, name, weight_keys, batches, condition_key),
                reads,
                (*conditions, *keys, *weight_keys),
                self._pass_seconds * len(batches) / len(self._batches),
                condition_key,
                memory_bytes + 4 * len(batches) * math.prod(self._shapes[self._source]),
                shares_dependencies=True,
            )
            for batches in split_evenly(self._batches, part_count)
        ]
        # The coordinator would send each small result to every node that fits a regression.
        joins = [
            Task(
                group[0].replace("/features/", "/joined/", 1),
                partial(_join_results, group),
                dependencies=(*conditions, *group),
                condition_key=condition_key,
            )
            for group in split_evenly([task.key for task in parts], len(parts) // _JOINED_PART_COUNT)
        ]
        self.task_keys[name] = [task.key for task in joins]
        return [*tasks, *parts, *joins]

    def read_features(self, context: TaskContext, name: str) -> Array:
        """Return the float32 features (N, D), in a task that depends on ``task_keys[name]``."""
        return np.concatenate([context.get_result(key)[name] for key in self.task_keys[name]])

    def list_batch_sources(self) -> tuple[tuple[TensorReference, ...], tuple[str, ...]]:
        """Return the reads and the dependencies of ``create_batches``."""
        reads = (TensorReference(REFERENCE_INDEX, INPUTS_KEY),) if self._plan.reference_inputs else ()
        keys = (self._file_key, DISTRIBUTION_KEY if self._distribution_reads else None)
        return reads, tuple(filter(None, keys))

    def create_batches(self, context: TaskContext, batches: Sequence[int]) -> tuple[int, list[Array]]:
        """Return the index of the operation at which the reference inputs enter, and the ``batches``."""
        distribution = context.get_result(DISTRIBUTION_KEY) if self._distribution_reads else {}
        if (file := self._plan.reference_inputs) and (
            not self._file_key or context.get_result(self._file_key)
        ):
            read_samples, source = partial(context.read_tensor, REFERENCE_INDEX, INPUTS_KEY), 0
            inputs = [
                create_file_batch(read_samples, file.sample_count, self._backbone.batch_size, i)
                for i in batches
            ]
        else:
            source = 0 if "input_scale" in distribution else self._source
            inputs = [self._create_default_batch(distribution, index) for index in batches]
        return source, inputs

    def _pool_distribution(self, context: TaskContext) -> Arrays:
        """A frozen layer has no factors, so the layer that most inputs trained describes the operand."""
        trained = ((layer, list_training_inputs(context, self._plan, layer)) for layer in self._layers)
        layer, indices = max(trained, key=lambda item: len(item[1]), default=(None, []))
        if layer is None or not indices:
            return pool_scales(context, self._plan)
        factors = context.get_result(self._outlier_key)["weight_factors"][indices]
        # One input with the wrong scale would dominate the variance, so only the least discounted ones count.
        indices = [
            index for index, factor in zip(indices, factors, strict=True) if 2 * factor >= factors.max()
        ]
        channel_count = self._plan.spec.tensors_by_name[str(layer.weight)].shape[1]
        return pool_distribution(context, layer, channel_count, indices)

    def _run_models(
        self,
        models: Mapping[str, TensorSources],
        batches: Sequence[int],
        condition_key: str | None,
        context: TaskContext,
    ) -> Arrays:
        if condition_key and not context.get_result(condition_key):
            return {}
        source, inputs = self.create_batches(context, batches)
        features = {}
        for name, sources in models.items():
            read_tensor = partial(self._read_tensor, context, sources)
            if self._is_packed:
                arrays = self._packer.pack_tensors(self._backbone.tensor_names, read_tensor)
                interpreter = self._packer.create_interpreter(arrays, source)
            else:
                interpreter = Interpreter(self._backbone, read_tensor, source)
            features[name] = self._compute_features(interpreter, inputs)
        return features

    def _pack_weights(
        self, sources: TensorSources, names: Sequence[str], condition_key: str | None, context: TaskContext
    ) -> Arrays:
        if condition_key and not context.get_result(condition_key):
            return {}
        return self._packer.pack_tensors(names, partial(self._read_tensor, context, sources))

    def _run_packed_model(
        self,
        name: str,
        weight_keys: Sequence[str],
        batches: Sequence[int],
        condition_key: str | None,
        context: TaskContext,
    ) -> Arrays:
        if condition_key and not context.get_result(condition_key):
            return {}
        source, inputs = self.create_batches(context, batches)
        arrays = {
            key: array for result in map(context.get_result, weight_keys) for key, array in result.items()
        }
        return {name: self._compute_features(self._packer.create_interpreter(arrays, source), inputs)}

    def _compute_features(self, interpreter: Interpreter, inputs: Sequence[Array]) -> Array:
        # The operations of a small backbone are too short to release the GIL for long.
        element_count = self._plan.spec.backbone_cost if has_large_backbone(self._plan.spec) else 0
        return np.concatenate(map_in_parallel(interpreter.compute_features, inputs, element_count))

    def _list_sources(
        self, sources: Iterable[tuple[str, TensorSource]]
    ) -> tuple[tuple[TensorReference, ...], tuple[str, ...]]:
        """Return the reads and the dependencies of ``_read_tensor`` for tensors with these sources."""
        reads, result_keys = [], dict[str, None]()
        for name, source in sources:
            if isinstance(source, int):
                reads.append(self._locate_tensor(source, name))
            elif isinstance(source, ScaledChange):
                reads.append(self._locate_tensor(BASE_INDEX, name))
                result_keys[source.task_key] = None
            else:
                result_keys |= dict.fromkeys(source)
        return tuple(reads), tuple(result_keys)

    def _create_default_batch(self, distribution: Arrays, index: int) -> Array:
        if REFINED_BATCHES_KEY in distribution:
            return np.asarray(distribution[REFINED_BATCHES_KEY][index])
        if "input_scale" in distribution:
            batch = create_synthetic_batch(self._shapes[0], index)
            return np.asarray(distribution["input_mean"] + distribution["input_scale"] * batch)
        if distribution:
            return create_layer_batch(self._layers[0], self._shapes[self._source], distribution, index)
        return create_synthetic_batch(self._shapes[self._source], index)

    def _locate_tensor(self, index: int, name: str) -> TensorReference:
        """A member computes its class statistics before it adds blinding noise."""
        is_blinded = index >= 0 and UNBLINDED_PREFIX + name in self._plan.inputs[index].keys
        return TensorReference(index, (UNBLINDED_PREFIX if is_blinded else WEIGHT_PREFIX) + name)

    def _read_tensor(self, context: TaskContext, sources: TensorSources, name: str) -> Array:
        if isinstance(source := sources[name], int):
            return context.read_tensor(*self._locate_tensor(source, name))
        if isinstance(source, ScaledChange):
            change = context.get_result(source.task_key)[WEIGHT_PREFIX + name].astype(np.float32)
            base = context.read_tensor(BASE_INDEX, WEIGHT_PREFIX + name).astype(np.float32, copy=False)
            return np.asarray(base + np.float32(source.factor) * change)
        return next(filter(None, map(context.get_result, source)))[WEIGHT_PREFIX + name]


def _join_results(keys: Sequence[str], context: TaskContext) -> Arrays:
    return join_parts([context.get_result(key) for key in keys])
