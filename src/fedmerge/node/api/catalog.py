"""Handlers for the catalog: the names of the classifier's rows."""

from pydantic import JsonValue

from fedmerge.errors import ConflictError
from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.algorithms import get_algorithm
from fedmerge.node.api import limits
from fedmerge.node.api.call import Call
from fedmerge.node.capacity import check_merge_fits
from fedmerge.protocol.catalog_messages import Catalog, CatalogChange, ClassList
from fedmerge.rounds import catalog
from fedmerge.rounds.merge_requests import select_algorithm_version
from fedmerge.rounds.repository import Transaction


async def get_catalog(call: Call) -> Catalog:
    return catalog.describe_catalog(
        await call.node.get_spec(call.federation.name, call.federation.spec_digest)
    )


async def add_classes(call: Call) -> CatalogChange:
    federation = call.federation

    def append_classes(spec: ModelSpec, names: tuple[str, ...]) -> ModelSpec:
        changed = catalog.append_classes(spec, names)
        if changed is not spec:
            check_merge_fits(
                call.node.membership,
                changed,
                federation.settings.importance,
                len(federation.members),
                has_base=federation.has_model,
            )
        return changed

    return await _change_catalog(call, append_classes)


async def retire_classes(call: Call) -> CatalogChange:
    def retire_if_supported(spec: ModelSpec, names: tuple[str, ...]) -> ModelSpec:
        version = select_algorithm_version(call.node.membership.list_nodes())
        if not get_algorithm(version).retires_classes:
            raise ConflictError(
                "unsupported_algorithm_version",
                f"A node implements only algorithm_version {version}, which cannot retire classes. "
                "Upgrade it.",
            )
        return catalog.retire_classes(spec, names)

    return await _change_catalog(call, retire_if_supported)


async def name_classes(call: Call) -> CatalogChange:
    return await _change_catalog(call, catalog.name_classes)


async def _change_catalog(call: Call, change_spec: catalog.ChangeSpec) -> CatalogChange:
    request = await call.read_document(ClassList, limits.MAX_FEDERATION_REQUEST_BYTES)

    async def change_catalog(transaction: Transaction, name: str) -> JsonValue:
        change = await catalog.change_catalog(
            transaction, name, call.node.specs, change_spec, request.class_names
        )
        return change.model_dump(mode="json")

    return CatalogChange.model_validate(await call.run_federation_command(change_catalog), extra="ignore")
