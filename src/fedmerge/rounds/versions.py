"""Reads published versions, and checks that their inputs are still stored."""

from fedmerge.errors import ConflictError
from fedmerge.formats.manifest import Manifest
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import (
    Federation,
    Version,
)
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.retention import list_base_versions, read_retention


async def read_version(reader: Reader, federation_name: str, number: int) -> Version:
    key = FederationKeys(federation_name).get_version_key(number)
    return await reader.require_record(key, "version_not_found", f"Version {number} does not exist.")


async def read_merged_version(reader: Reader, federation_name: str, number: int) -> Manifest:
    """Return the manifest of the merge that produced a version's bytes, if its inputs are still stored."""
    manifest = (await read_version(reader, federation_name, number)).manifest
    while manifest.restores_version is not None:
        manifest = (await read_version(reader, federation_name, manifest.restores_version)).manifest
    if not manifest.inputs:
        raise ConflictError("version_not_merged", f"Version {number} is the initial model and has no inputs.")
    federation = await reader.read_federation(federation_name)
    check_not_pruned(federation, manifest.version)
    retention = await read_retention(reader, federation_name)
    retention.check_not_removed(manifest.version, manifest.base_version)
    if retention.oldest_kept_version and (
        digest := (await read_version(reader, federation_name, manifest.version)).request_digest
    ):
        key = FederationKeys(federation_name).get_request_key(digest)
        request = await reader.read_version_record(federation_name, manifest.version, key)
        retention.check_not_removed(*(list_base_versions(request) if request else ()))
    for item in (*manifest.inputs, *manifest.carried_inputs):
        check_not_erased(federation, item.member, manifest.round)
    return manifest


def check_not_pruned(federation: Federation, version: int) -> None:
    if version <= federation.pruned_through_version:
        raise ConflictError("inputs_pruned", f"The operator pruned the inputs of version {version}.")


def check_not_erased(federation: Federation, member: str, round_number: int) -> None:
    if federation.is_erased(member, round_number):
        message = f"The operator erased the update of member {member!r} that round {round_number} used."
        raise ConflictError("inputs_erased", message)
