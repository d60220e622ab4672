"""Identifies the model that an update was trained from. See journal/design/bases-after-a-recovery.md."""

from fedmerge.errors import UploadRejectedError
from fedmerge.formats.digest import UpdateDescriptor
from fedmerge.formats.schema import StoredRecord
from fedmerge.formats.update_schema import depends_on_base
from fedmerge.metadata.keys import Key
from fedmerge.rounds import lifecycle
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.retention import read_retention


class RepublishedBases(StoredRecord):
    """A recovery's rollback published the model of ``base_versions`` as ``version``. They stay valid."""

    version: int
    base_versions: frozenset[int]


def get_republished_key(federation_name: str) -> Key[RepublishedBases]:
    return Key(FederationKeys(federation_name).data_prefix + "republished-bases", RepublishedBases)


async def identify_base(
    reader: Reader, federation: Federation, descriptor: UpdateDescriptor, now: float
) -> int:
    """Return the number of the stored version that is the update's base, or reject the update."""
    number = checked_number = descriptor.base_version
    if federation.is_lost_version(number):
        number = await _find_republished_base(reader, federation, descriptor)
    elif number < federation.oldest_base_version:
        republished = await reader.read_record(get_republished_key(federation.name))
        if republished and number in republished.base_versions:
            number = checked_number = republished.version
    lifecycle.check_base_version(federation, checked_number, now, descriptor.is_base_omitted)
    await _check_retained(reader, federation, number)
    if descriptor.base_digest is None:
        return number
    expected_digest = await _read_model_digest(reader, federation, number)
    # Base 0 of a federation without an initial model is the member's own start.
    if federation.latest_version is None or expected_digest is None:
        if depends_on_base(descriptor.tensors_by_key):
            raise UploadRejectedError(
                "wrong_base_digest",
                f"The update needs the tensors of version {number}, which has no model. Send a full update.",
            )
    elif descriptor.base_digest != expected_digest:
        raise UploadRejectedError(
            "wrong_base_digest",
            f"base_digest is {descriptor.base_digest}, but version {number} has the model digest "
            f"{expected_digest}. Download version {federation.latest_version.number} and train from it.",
        )
    return number


async def _check_retained(reader: Reader, federation: Federation, number: int) -> None:
    """Also refuse a version that is only due for removal, which an upload could not prevent in time."""
    if federation.latest_version is not None and number < federation.latest_version.number:
        oldest = (await read_retention(reader, federation.name)).find_oldest_recent_version(federation)
        if number < oldest:
            raise UploadRejectedError(
                "base_version_too_old",
                f"base_version {number} is older than {oldest}, the oldest that the retention policy keeps. "
                "Train from the latest version.",
            )


async def _find_republished_base(reader: Reader, federation: Federation, descriptor: UpdateDescriptor) -> int:
    """A lost rollback, such as that of an earlier recovery, can have had the restored model."""
    number = min(stop for _, stop in federation.lost_version_ranges if stop > descriptor.base_version)
    digest = await _read_model_digest(reader, federation, number)
    if digest is None or digest != descriptor.base_digest:
        raise UploadRejectedError(
            "unknown_base_version",
            f"base_version {descriptor.base_version} was lost in a restore. Train from the latest version.",
        )
    return number


async def _read_model_digest(reader: Reader, federation: Federation, number: int) -> str | None:
    if (latest := federation.latest_version) is None:
        return None
    if number == latest.number:
        return latest.model_digest
    version = await reader.read_record(FederationKeys(federation.name).get_version_key(number))
    return version.manifest.model_digest if version else None
