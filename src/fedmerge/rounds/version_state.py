"""The part of a federation's record that describes its versions: their numbers, statuses and ranking."""

from typing import Self

from fedmerge.formats.schema import StoredRecord
from fedmerge.protocol.messages import VersionStatus


class VersionSummary(StoredRecord):
    number: int
    model_digest: str
    manifest_digest: str
    manifest_format_version: int = 1


class RemovedVersions(StoredRecord):
    """The versions before ``oldest_kept_version`` are removed, except ``spared_versions``."""

    oldest_kept_version: int = 0
    spared_versions: tuple[int, ...] = ()

    def is_removed(self, number: int) -> bool:
        return number < self.oldest_kept_version and number not in self.spared_versions


class VersionState(StoredRecord):
    """The origin of a version is the version that first published its model."""

    has_initial_model: bool = False
    latest_version: VersionSummary | None = None
    oldest_base_version: int = 0
    pruned_through_version: int = 0
    lost_version_ranges: tuple[tuple[int, int], ...] = ()  # Ascending (start, stop); see recovery/.
    unused_version_ranges: tuple[tuple[int, int], ...] = ()  # The lost ranges that had no version.
    version_statuses: dict[int, VersionStatus] = {}  # noqa: RUF012 (by origin; see version_status.py)
    rollback_origins: dict[int, int] = {}  # noqa: RUF012
    best_origin: int | None = None
    former_best_origins: tuple[int | None, ...] = ()
    # By origin: the version with whose refitted classifier that model replaced another best one.
    best_refit_versions: dict[int, int] = {}  # noqa: RUF012 (pydantic copies the default)
    # The version whose refitted classifier won the initial model its approval, which depends on that one's.
    initial_refit_version: int | None = None
    # A copy from the ``Retention`` record, so that no selection of a version returns a removed one.
    removed_versions: RemovedVersions = RemovedVersions()
    # By origin whose approval a restore removed while retention spared it: the latest version at that time.
    # A restore also adds the last model that it found on a disk, if only absent nodes can have later ones.
    unconfirmed_origins: dict[int, int] = {}  # noqa: RUF012

    @property
    def has_model(self) -> bool:
        """Whether the next merge has a base, unless every version is withdrawn."""
        return self.has_initial_model or self.latest_version is not None

    def get_origin(self, number: int) -> int:
        """Return the version that first published the model of version ``number``."""
        return self.rollback_origins.get(number, number)

    def get_version_status(self, number: int) -> VersionStatus:
        origin, source = self.get_origin(number), self.initial_refit_version
        if origin == 0 and source is not None and self.version_statuses.get(source) != "approved":
            return "unreviewed"
        return self.version_statuses.get(origin, "unreviewed")

    def get_newest_number(self, origin: int) -> int:
        """Return the newest version that has the model of ``origin``."""
        return max((n for n, value in self.rollback_origins.items() if value == origin), default=origin)

    def is_model_removed(self, origin: int) -> bool:
        return self.removed_versions.is_removed(self.get_newest_number(origin))

    def list_approved_numbers(self) -> list[int]:
        """Return the approved versions that are not removed, in ascending order."""
        return sorted(
            number
            for number in (*self.version_statuses, *self.rollback_origins)
            if self.get_version_status(number) == "approved" and not self.removed_versions.is_removed(number)
        )

    def get_approved_number(self) -> int | None:
        return max(self.list_approved_numbers(), default=None)

    def get_reference_number(self) -> int | None:
        """Return the version that reports compare a new one with, and that a withdrawal restores."""
        if (number := self.get_approved_number()) is not None:
            return number
        is_stored = self.has_initial_model and not self.removed_versions.is_removed(0)
        return 0 if is_stored and self.get_version_status(0) != "withdrawn" else None

    def get_best_number(self) -> int | None:
        """Return the newest version of ``best_origin`` while that is approved, or the latest approved one."""
        origin = self.best_origin
        if origin is None or self.get_version_status(origin) != "approved" or self.is_model_removed(origin):
            return self.get_approved_number()
        return self.get_newest_number(origin)

    def list_best_origins(self) -> tuple[int | None, ...]:
        """Return every value that ``best_origin`` has had, the current one last."""
        return *self.former_best_origins, self.best_origin

    def replace_best_origin(self, origin: int | None) -> Self:
        changes = {"best_origin": origin, "former_best_origins": self.list_best_origins()}
        return self if origin == self.best_origin else self.model_copy(update=changes)

    def get_required_version(self, best_origin: int) -> int:
        """Return the newest version without which ``best_origin`` would not have become the best model."""
        return self.best_refit_versions.get(best_origin, best_origin)

    def get_epoch(self, number: int | None = None) -> int:
        """Return the epoch (see ``formats.statements``) of a version, by default of the current round."""
        return max(
            (stop for _, stop in self.lost_version_ranges if number is None or stop <= number), default=0
        )

    def is_lost_version(self, number: int) -> bool:
        return any(start <= number < stop for start, stop in self.lost_version_ranges)

    def list_version_numbers(self) -> list[int]:
        """Return the numbers of all versions, in ascending order."""
        numbers: list[int] = []
        first = 0 if self.has_initial_model else 1
        for start, stop in self.lost_version_ranges:
            numbers += range(first, start)
            first = stop
        return [*numbers, *range(first, self.latest_version.number + 1 if self.latest_version else 0)]
