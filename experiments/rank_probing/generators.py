"""Finds and seeds the random generators of a loader, its sampler, its data set and their transforms."""

import gc
import pickle
import random
import sys
from collections import deque
from collections.abc import Iterable
from itertools import count
from types import CodeType, FunctionType, ModuleType
from typing import Any

import numpy as np
import torch

_GENERATOR_TYPES = (torch.Generator, np.random.Generator, np.random.RandomState, random.Random)
_SKIPPED_PACKAGES = sys.stdlib_module_names | {"fedmerge", "numpy", "torch"}
# A data set can hold millions of objects.
_MAX_OBJECT_COUNT = 100_000
_MAX_REFERENCE_COUNT = 1024


def find_generators(roots: Iterable[Any]) -> list[Any]:
    """Search breadth-first through containers, attributes, classes, closures and the globals of functions."""
    objects = {id(root): root for root in roots}
    pending = deque(objects.values())
    while pending and len(objects) < _MAX_OBJECT_COUNT:
        for item in _list_references(pending.popleft())[:_MAX_REFERENCE_COUNT]:
            if id(item) not in objects:
                objects[id(item)] = item
                pending.append(item)
    return [item for item in objects.values() if issubclass(type(item), _GENERATOR_TYPES)]


def _list_references(item: Any) -> list[Any]:
    """``isinstance`` is avoided, because it evaluates ``__class__``, which a proxy object overrides."""
    if issubclass(type(item), ModuleType):
        return []
    is_definition = issubclass(type(item), type | FunctionType)
    if is_definition and str(getattr(item, "__module__", "")).partition(".")[0] in _SKIPPED_PACKAGES:
        return []
    if type(item) is not FunctionType:
        return gc.get_referents(item)
    names = _list_names(item.__code__)
    values = [item.__globals__.get(name) for name in names]
    attributes = [vars(value).get(name) for value in values if type(value) is ModuleType for name in names]
    return [item.__closure__, item.__defaults__, item.__kwdefaults__, *values, *attributes]


def _list_names(code: CodeType) -> list[str]:
    """Return the global and attribute names in ``code`` and in its nested functions."""
    nested_codes = (constant for constant in code.co_consts if isinstance(constant, CodeType))
    return [*code.co_names, *(name for nested_code in nested_codes for name in _list_names(nested_code))]


def seed_generators(generators: Iterable[Any]) -> None:
    """Give ``generators`` distinct seeds, because a data set may redraw until two of them differ.

    Global generators get the seed 0: each rank uses that of its own GPU, and may reference other ones.
    """
    global_generators = (
        vars(random)["_inst"],
        vars(np.random.mtrand)["_rand"],
        torch.default_generator,
        *torch.cuda.default_generators,
    )
    global_ids, seeds = set(map(id, global_generators)), count(1)
    for generator in generators:
        _seed_generator(generator, 0 if id(generator) in global_ids else next(seeds))


def serialize_state(generator: Any) -> bytes:
    """Return bytes that change if ``generator`` advances. They are empty if it cannot be seeded."""
    if isinstance(generator, torch.Generator):
        return generator.get_state().numpy().tobytes()
    if isinstance(generator, np.random.Generator):
        return pickle.dumps(generator.bit_generator.state)
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    return pickle.dumps(generator.getstate()) if type(generator) is random.Random else b""


def _seed_generator(generator: Any, seed: int) -> None:
    """Set the state of ``seed``. ``preserve_values`` cannot restore a subclass of ``random.Random``."""
    if isinstance(generator, torch.Generator):
        generator.manual_seed(seed)
    elif isinstance(generator, np.random.Generator):
        generator.bit_generator.state = type(generator.bit_generator)(seed).state
    elif isinstance(generator, np.random.RandomState):
        generator.set_state(
            np.random.RandomState(type(generator._bit_generator)(seed)).get_state(legacy=False)
        )
    elif type(generator) is random.Random:
        generator.seed(seed)
