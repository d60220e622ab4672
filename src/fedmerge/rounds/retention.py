"""A federation's retention policy, and the versions whose files it has removed."""

from fedmerge.errors import ConflictError
from fedmerge.formats.merge_request import MergeRequest
from fedmerge.metadata.keys import Key
from fedmerge.protocol.retention_messages import KeptCount, RetentionPolicy
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Reader
from fedmerge.rounds.version_state import RemovedVersions

# The latest version, and the bases of late updates in a week of four rounds.
_MIN_RECENT_VERSION_COUNT = 5


class VersionRemovedError(ConflictError):
    def __init__(self, number: int) -> None:
        super().__init__(
            "version_removed", f"The retention policy has removed the files of version {number}."
        )


class Retention(RemovedVersions):
    """With ``has_undeleted_files``, some objects of the removed versions may still lack a tombstone.

    While ``keep_inputs`` is ``all``, the last ``replayable_merge_count`` merges keep their models and bases.
    """

    keep_inputs: KeptCount = "all"
    keep_versions: KeptCount = "all"
    replayable_merge_count: int = 1
    has_undeleted_files: bool = False

    def check_not_removed(self, *numbers: int | None) -> None:
        for number in numbers:
            if number is not None and self.is_removed(number):
                raise VersionRemovedError(number)

    def get_replayable_merge_count(self) -> int:
        return self.replayable_merge_count if self.keep_inputs == "all" else self.keep_inputs

    def apply_policy(self, policy: RetentionPolicy) -> "Retention":
        """Ending ``keep_inputs`` keeps as many merges replayable, until ``keep_versions`` is lowered."""
        changed = self.model_copy(update=policy.model_dump(exclude_none=True))
        previous, limit = self.keep_versions, changed.keep_versions
        is_lowered = limit != "all" and (previous == "all" or limit < previous)
        count = 1 if is_lowered else self.get_replayable_merge_count()
        return changed.model_copy(update={"replayable_merge_count": count})

    def list_recent_versions(self, federation: Federation) -> list[int]:
        """Return the numbers within ``keep_versions``. A lower limit can have removed some of them."""
        numbers = federation.list_version_numbers()
        if self.keep_versions == "all":
            return numbers
        return numbers[-max(self.keep_versions, _MIN_RECENT_VERSION_COUNT) :]

    def find_oldest_recent_version(self, federation: Federation) -> int:
        """Return the number from which every version is stored, and stays so under the policy."""
        recent = self.list_recent_versions(federation)
        has_expired_version = len(recent) < len(federation.list_version_numbers())
        return max(self.oldest_kept_version, recent[0] if has_expired_version else 0)


def list_base_versions(request: MergeRequest) -> list[int]:
    """Return the versions whose models the merge reads."""
    return [model.version for model in (request.base, *request.old_bases) if model]


def get_retention_key(federation_name: str) -> Key[Retention]:
    return Key(FederationKeys(federation_name).data_prefix + "retention", Retention)


async def read_retention(reader: Reader, federation_name: str) -> Retention:
    return await reader.read_record(get_retention_key(federation_name)) or Retention()
