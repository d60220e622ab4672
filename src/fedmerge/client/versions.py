"""Published versions, and the persistent record that keeps them from going backward or forking."""

import itertools
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from pathlib import Path

from fedmerge.client.files import (
    STATE_DIRECTORY_VARIABLE,
    get_partial_path,
    lock_partial_file,
    translate_state_errors,
)
from fedmerge.client.transport import logger
from fedmerge.errors import IntegrityError
from fedmerge.formats.files import commit_file, create_directory, replace_file
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.protocol.messages import VersionStatus
from fedmerge.protocol.operator_messages import VersionOverview

REPORTED_VERSION_FILE_NAME = "reported-version.json"


@dataclass(frozen=True)
class Version:
    """A published model. It converts to its ``number`` wherever an integer index is expected.

    ``refitted_by`` is the later version whose merge refitted this model's classifier, if there is one. It and
    ``status`` are as of the call that returned the version, and are ignored by ``==``. So is
    ``is_refitted``, with which ``download_model`` gives the refitted model; a version for production has it.
    """

    number: int
    model_digest: str
    manifest: Manifest = field(repr=False)
    status: VersionStatus = field(default="unreviewed", compare=False)
    refitted_by: int | None = field(default=None, compare=False)
    is_refitted: bool = field(default=False, compare=False)
    # That of the client that returned the version. It has the secret seed of create_update's noise.
    state_directory: Path | None = field(default=None, compare=False, repr=False, kw_only=True)

    def __index__(self) -> int:
        return self.number


def resolve_base_number(versions: Sequence[VersionOverview], number: int, model_digest: str | None) -> int:
    """Return ``number``, or if a recovery lost that version and published its model again, the new number."""
    first = next((item for item in versions if item.version >= number), None)
    return first.version if first and first.model_digest == model_digest else number


def is_base_undone(versions: Sequence[VersionOverview], number: int) -> bool:
    """Whether a rollback has undone version ``number``, which is then withdrawn or lost in a restore."""
    return all(item.status == "withdrawn" for item in versions if item.version == number) and any(
        item.version > number and item.restores_version is not None for item in versions
    )


class _HistoryFile(StoredRecord):
    manifest_digests: dict[int, Digest] = {}  # noqa: RUF012 (pydantic copies the default)


class _ReportedVersion(StoredRecord):
    """The highest number that a status or a version list reported. SDK 0.1.0 refuses it in ``_HistoryFile``.

    ``federation_id`` identifies a state directory that has no evidence.
    """

    number: int
    federation_id: Digest | None


class VersionHistory:
    """The digests of a contiguous run of manifests that ends at the highest version seen.

    The first manifest is trusted because it arrived over TLS. Every later one must be linked to the run
    by ``parent_digest``, so the cluster cannot replace or withdraw a version without detection. A manifest
    can declare the versions before it lost in a restore; those leave the run with a warning.
    """

    def __init__(
        self, path: Path, fetch_chain: Callable[[int, int], list[Version]], federation_id: str | None = None
    ) -> None:
        self._federation_id = federation_id
        self._path = path
        self._reported_path = path.with_name(REPORTED_VERSION_FILE_NAME)
        self._fetch_chain = fetch_chain
        self._unsaved_version: int | None = None
        self._reported_loss: int | None = None

    @translate_state_errors()
    def get_highest_version(self) -> int | None:
        numbers = (*self._read_digests(), self._read_reported_number(), self._unsaved_version)
        return max((number for number in numbers if number is not None), default=None)

    @translate_state_errors()
    def get_newest_entry(self) -> tuple[int, str] | None:
        """Return the version number and the digest of the newest recorded manifest."""
        return max(self._read_digests().items(), default=None)

    @translate_state_errors()
    def list_lost_ranges(self) -> list[range]:
        """Return the version numbers that the recorded manifests declare lost in a restore."""
        pairs = itertools.pairwise(sorted(self._read_digests()))
        return [range(parent + 1, number) for parent, number in pairs if number > parent + 1]

    @translate_state_errors()
    def has_manifest(self, manifest: Manifest) -> bool:
        return self._read_digests().get(manifest.version) == manifest.digest

    def record_number(self, number: int) -> None:
        """Record that version ``number`` exists. A status stays readable with a full or read-only disk."""
        try:
            with self._change_digests():
                highest_number = max(number, self._read_reported_number() or 0)
                reported = _ReportedVersion(number=highest_number, federation_id=self._federation_id)
                with replace_file(self._reported_path, 0o666) as file:
                    file.write(reported.model_dump_json().encode())
                self._unsaved_version = None
        except OSError as error:
            self._unsaved_version = max(number, self._unsaved_version or 0)
            logger.warning(
                "Version %d is recorded only in memory: %s. Set %s to a writable directory.",
                number,
                error,
                STATE_DIRECTORY_VARIABLE,
            )

    def report_loss(self, highest_version: int) -> None:
        """Warn once that no version is left. The digests stay, so the next manifest must declare the loss."""
        if self._reported_loss != highest_version:
            self._reported_loss = highest_version
            logger.warning(
                "Version %d and all earlier versions were lost in a restore of the cluster.", highest_version
            )

    def check_not_older(self, latest_version: int | None, highest_version: int | None) -> None:
        """``highest_version`` must have been read before the request that returned ``latest_version``."""
        if highest_version is not None and (latest_version is None or latest_version < highest_version):
            actual = "no version" if latest_version is None else f"version {latest_version} as the latest"
            raise IntegrityError(
                "version_regressed",
                f"The cluster reports {actual}, but this client has already seen version {highest_version}. "
                f"If the operator confirms a restore from a backup, delete {self._path}.",
            )

    @translate_state_errors()
    def record_manifest(self, manifest: Manifest) -> None:
        """Link ``manifest`` to the known run, fetching the manifests in between, and persist the result."""
        if self.has_manifest(manifest):
            return
        with self._change_digests() as digests:
            highest = max(digests, default=manifest.version)
            successor = min(
                (number for number in digests if number >= manifest.version), default=manifest.version
            )
            self._add_digest(digests, manifest.version, manifest.digest)
            if manifest.version > highest:
                ancestors = self._iterate_chain(manifest.parent_version, highest + 1)
                self._link_parents(digests, itertools.chain([manifest], ancestors), highest)
            elif manifest.version < successor:
                descendants = self._iterate_chain(successor, manifest.version + 1)
                self._link_parents(digests, descendants, manifest.version)

    @translate_state_errors()
    def record_chain(self, manifests: Sequence[Manifest]) -> None:
        """Check and persist a manifest that is already recorded, followed by one or more of its ancestors."""
        oldest = manifests[-1]
        with self._change_digests() as digests:
            self._link_parents(digests, manifests, oldest.version)
            self._add_digest(digests, oldest.version, oldest.digest)

    @contextmanager
    def _change_digests(self) -> Iterator[dict[int, str]]:
        """Yield the digests under the file's lock, and persist them if the ``with`` block succeeds."""
        create_directory(self._path.parent)
        with lock_partial_file(self._path) as descriptor:
            if not self._path.exists():
                self._reported_path.unlink(missing_ok=True)
            digests = self._read_digests()
            yield digests
            with open(descriptor, "wb", closefd=False) as file:
                file.write(_HistoryFile(manifest_digests=digests).model_dump_json(indent=1).encode())
                file.truncate()
            commit_file(descriptor, get_partial_path(self._path), self._path)

    def _iterate_chain(self, newest_version: int, lowest_version: int) -> Iterator[Manifest]:
        """A generator, so that a manifest that directly follows the run causes no request."""
        for version in self._fetch_chain(newest_version, lowest_version):
            yield version.manifest

    def _link_parents(self, digests: dict[int, str], chain: Iterable[Manifest], target_version: int) -> None:
        for manifest in chain:
            parent = manifest.parent_version
            self._add_digest(digests, manifest.version, manifest.digest)
            for number in [number for number in digests if parent < number < manifest.version]:
                del digests[number]
                logger.warning(
                    "Version %d was lost in a restore of the cluster, and version %d follows version %d. "
                    "Train from the latest version.",
                    number,
                    manifest.version,
                    parent,
                )
            if manifest.parent_digest is None and parent == 0 and parent not in digests:
                return
            self._add_digest(digests, parent, manifest.parent_digest or "none")
            if parent <= target_version:
                return
        raise IntegrityError(
            "version_forked",
            f"The manifest chain ends before it reaches version {target_version}. The digests seen earlier "
            f"are in {self._path}.",
        )

    def _add_digest(self, digests: dict[int, str], version: int, digest: str) -> None:
        if digests.setdefault(version, digest) != digest:
            raise IntegrityError(
                "version_forked",
                f"The manifest chain has forked: version {version} has the manifest digest {digest}, but "
                f"{digests[version]} was expected. The digests seen earlier are in {self._path}.",
            )

    def _read_reported_number(self) -> int | None:
        """Deleting the history file resets this number too."""
        if not (self._path.exists() and self._reported_path.exists()):
            return None
        content, source = self._reported_path.read_bytes(), f"The file {self._reported_path}"
        return _ReportedVersion.parse_document(content, "invalid_state_file", source).number

    def _read_digests(self) -> dict[int, str]:
        try:
            content = self._path.read_bytes()
        except FileNotFoundError:
            return {}
        source = f"The version history {self._path}"
        return _HistoryFile.parse_document(content, "invalid_state_file", source).manifest_digests
