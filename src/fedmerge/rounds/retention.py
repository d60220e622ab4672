"""A federation's retention policy, and the versions whose files it has removed."""

from fedmerge.errors import ConflictError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.formats.schema import StoredRecord
from fedmerge.metadata.keys import Key
from fedmerge.protocol.retention_messages import KeptCount
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader

# The latest version, and the bases of late updates in a week of four rounds.
_MIN_RECENT_VERSION_COUNT = 5


class VersionRemovedError(ConflictError):
    def __init__(self, number: int) -> None:
        super().__init__(
            "version_removed", f"The retention policy has removed the files of version {number}."
        )


class Retention(StoredRecord):
    """The versions before ``oldest_kept_version`` are removed, except ``spared_versions``.

    With ``has_undeleted_files``, some of their objects may still lack a tombstone.
    """

    keep_inputs: KeptCount = "all"
    keep_versions: KeptCount = "all"
    oldest_kept_version: int = 0
    spared_versions: tuple[int, ...] = ()
    has_undeleted_files: bool = False

    def is_removed(self, number: int) -> bool:
        return number < self.oldest_kept_version and number not in self.spared_versions

    def check_not_removed(self, *numbers: int | None) -> None:
        for number in numbers:
            if number is not None and self.is_removed(number):
                raise VersionRemovedError(number)

    def find_oldest_recent_version(self, federation: Federation) -> int:
        """Return the number from which the policy keeps every version."""
        if self.keep_versions == "all":
            return self.oldest_kept_version
        count, numbers = max(self.keep_versions, _MIN_RECENT_VERSION_COUNT), federation.list_version_numbers()
        return max(self.oldest_kept_version, numbers[-count] if len(numbers) > count else 0)


def list_base_versions(request: MergeRequest) -> list[int]:
    """Return the versions whose models the merge reads."""
    return [model.version for model in (request.base, *request.old_bases) if model]


def get_retention_key(federation_name: str) -> Key[Retention]:
    return Key(FederationKeys(federation_name).data_prefix + "retention", Retention)


async def read_retention(reader: Reader, federation_name: str) -> Retention:
    return await reader.read_record(get_retention_key(federation_name)) or Retention()
