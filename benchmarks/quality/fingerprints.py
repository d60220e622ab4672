"""A digest of the code that an object depends on, for the cache key.

Functions, classes and constants of ``FOLLOWED_PACKAGES`` are followed by name, without
comments, docstrings and formatting. Any other use of fedmerge depends on ``PRODUCT_PATTERNS``.
"""

import ast
import hashlib
import inspect
import sys
from dataclasses import fields, is_dataclass
from functools import cache, partial
from pathlib import Path

import fedmerge

FOLLOWED_PACKAGES = ("benchmarks.", "fedmerge.demo", "fedmerge.errors", "fedmerge.torch.augmentation")
PRODUCT_PATTERNS = (
    *(f"{name}/**/*.py" for name in ("formats", "importance", "member", "merge", "torch")),
    "rounds/in_memory.py",
)


def get_overrides(instance):
    """Return the dataclass fields that differ from their defaults, so that a new field keeps old keys."""
    values = {field: getattr(instance, field.name) for field in fields(instance)}
    return {field.name: value for field, value in values.items() if value != field.default}


def parse_code(source):
    tree = ast.parse(source)
    for node in ast.walk(tree):
        if isinstance(node, ast.Module | ast.ClassDef | ast.FunctionDef) and ast.get_docstring(node):
            node.body = node.body[1:] or [ast.Pass()]
    return tree


@cache
def read_product_code():
    root = Path(fedmerge.__file__).parent
    paths = sorted(path for pattern in PRODUCT_PATTERNS for path in root.glob(pattern))
    return "".join(ast.unparse(parse_code(path.read_bytes())) for path in paths)


def resolve_name(node, namespace):
    """Return the global value that an expression such as ``name`` or ``module.name`` refers to, or None."""
    if isinstance(node, ast.Name):
        return namespace.get(node.id)
    if isinstance(node, ast.Attribute) and inspect.ismodule(module := resolve_name(node.value, namespace)):
        return (
            getattr(module, node.attr, None)
            if module.__name__.startswith(("benchmarks", "fedmerge"))
            else None
        )
    return None


def describe_value(value, visited):
    """Yield strings that together change whenever the behavior of ``value`` can."""
    children = ()
    if isinstance(value, str | int | float):
        yield repr(value)
    elif isinstance(value, partial):
        children = (value.func, value.args, value.keywords)
    elif isinstance(value, dict | tuple | list):
        children = value.items() if isinstance(value, dict) else value
    elif is_dataclass(value) and not inspect.isclass(value):
        children = (get_overrides(value),)
    elif callable(value) and value not in visited:
        visited.add(value)
        if value.__module__.startswith(FOLLOWED_PACKAGES):
            tree = parse_code(inspect.getsource(value))
            yield ast.unparse(tree)
            children = [resolve_name(node, vars(sys.modules[value.__module__])) for node in ast.walk(tree)]
        elif value.__module__.startswith("fedmerge"):
            yield read_product_code()
    for child in children:
        yield from describe_value(child, visited)


@cache
def compute_fingerprint(value):
    return hashlib.sha256("\n".join(describe_value(value, set())).encode()).hexdigest()
