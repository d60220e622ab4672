"""The transactions that change a federation's catalog. Each stores a new spec, and does nothing if repeated.

The new spec applies to uploads at once. Accepted updates stay valid, because each names its own classes, and
a sealed round keeps the spec of its merge request.
"""

import asyncio
from collections.abc import Callable

from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.barcodes import find_repeated_gtin
from fedmerge.formats.catalog import match_class_names, parse_class_names
from fedmerge.formats.spec import ModelSpec
from fedmerge.protocol.catalog_messages import Catalog, CatalogChange
from fedmerge.rounds.repository import Transaction
from fedmerge.rounds.specs import SpecAccess

ChangeSpec = Callable[[ModelSpec, tuple[str, ...]], ModelSpec]

_MAX_AUDITED_NAME_COUNT = 100


def describe_catalog(spec: ModelSpec) -> Catalog:
    return Catalog(
        spec_digest=spec.digest,
        class_count=spec.class_count,
        class_names=spec.class_names,
        retired_class_names=spec.retired_class_names,
    )


def _require_catalog(spec: ModelSpec) -> tuple[str, ...]:
    if spec.class_names is None:
        hint = f"Name its {spec.class_count} rows with `fedmerge catalog name`."
        message = f"The spec has no class names. {hint if spec.classifier else 'It has no classifier.'}"
        raise ConflictError("no_catalog", message)
    return spec.class_names


def append_classes(spec: ModelSpec, names: tuple[str, ...]) -> ModelSpec:
    catalog = tuple(dict.fromkeys((*_require_catalog(spec), *names)))
    spec = spec.replace_retired_classes({*spec.retired_class_names}.difference(names))
    return spec if catalog == spec.class_names else spec.resize_classifier(len(catalog), catalog)


def retire_classes(spec: ModelSpec, names: tuple[str, ...]) -> ModelSpec:
    _require_catalog(spec)
    return spec.replace_retired_classes((*spec.retired_class_names, *names))


def name_classes(spec: ModelSpec, names: tuple[str, ...]) -> ModelSpec:
    if spec.class_names is None:
        return spec.name_classes(names)
    if spec.class_names[: len(names)] != names:
        raise ConflictError(
            "catalog_exists", "The classes already have other names. `fedmerge catalog add` adds classes."
        )
    return spec


def _check_distinct_products(previous: ModelSpec, spec: ModelSpec) -> None:
    """A retired class does not count, so that the operator can replace one form of a barcode by another."""
    known_names = previous.class_names or ()
    restored_names = sorted({*previous.retired_class_names}.difference(spec.retired_class_names))
    active_names = {*known_names}.difference(spec.retired_class_names, restored_names)
    new_names = (*restored_names, *_require_catalog(spec)[len(known_names) :])
    if pair := find_repeated_gtin(new_names, active_names):
        raise InvalidInputError(
            "duplicate_class",
            f"{pair[0]!r} and {pair[1]!r} are one barcode: they differ only in their leading zeros.",
        )


async def change_catalog(
    transaction: Transaction, name: str, specs: SpecAccess, change_spec: ChangeSpec, names: tuple[str, ...]
) -> CatalogChange:
    """``change_spec`` is ``append_classes``, ``retire_classes`` or ``name_classes``."""
    federation = await transaction.read_federation(name)
    previous = await specs.get_spec(name, federation.spec_digest)

    def create_spec() -> tuple[ModelSpec, str]:
        spec = change_spec(previous, match_class_names(parse_class_names(names), previous.class_names or ()))
        _check_distinct_products(previous, spec)
        return spec, spec.digest

    spec, digest = await asyncio.to_thread(create_spec)
    added_names = _require_catalog(spec)[len(previous.class_names or ()) :]
    retired_names = sorted({*spec.retired_class_names}.difference(previous.retired_class_names))
    restored_names = sorted({*previous.retired_class_names}.difference(spec.retired_class_names))
    if spec is not previous:
        await specs.put_spec(transaction, federation, spec, previous)
        transaction.put_federation(federation, federation.model_copy(update={"spec_digest": digest}))
    for action, count_field, changed_names in (
        ("classes_named" if previous.class_names is None else "classes_added", "added_count", [*added_names]),
        ("classes_retired", "retired_count", retired_names),
        ("classes_restored", "restored_count", restored_names),
    ):
        if changed_names:
            transaction.add_audit_entry(
                action,
                name,
                class_count=spec.class_count,
                **{count_field: len(changed_names)},
                first_names=[*changed_names[:_MAX_AUDITED_NAME_COUNT]],
                spec_digest=digest,
            )
    return CatalogChange(
        spec_digest=digest,
        class_count=spec.class_count,
        added_count=len(added_names),
        retired_count=len(retired_names),
        restored_count=len(restored_names),
        skipped_count=len(names) - len(added_names) - len(retired_names) - len(restored_names),
        first_round=federation.round.number + (federation.round.seal_id is not None),
    )
