"""What a member needs, beside the cached models, to load a version while the cluster is down."""

import logging
from contextlib import suppress
from dataclasses import replace
from operator import index
from pathlib import Path
from typing import NamedTuple

from fedmerge.client import Client, Version
from fedmerge.client.cache import reserve_model_path
from fedmerge.client.files import lock_file, translate_state_errors
from fedmerge.client.transport import RetryTimer
from fedmerge.errors import FedmergeError, RateLimitedError, UnavailableError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import create_directory, write_file_durably
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.member.instructions import Instructions
from fedmerge.protocol.messages import FederationInfo, VersionStatus

logger = logging.getLogger("fedmerge")

_PROBE_TIMEOUT_SECONDS = 10.0
_OVERLOAD_CODES = ("node_overloaded", "too_many_requests")


class _ProbeTimer(RetryTimer):
    """Ends the probe at the first answer that only asks for a later attempt, because it proves service."""

    is_throttled = False

    def record_failure(self, error: UnavailableError) -> None:
        if isinstance(error, RateLimitedError) or error.code in _OVERLOAD_CODES:
            self.is_throttled = True
            raise error
        super().record_failure(error)


class _Entry(StoredRecord):
    """``model_path`` is relative to the state directory. ``is_selected`` marks production's last version."""

    manifest: Manifest
    status: VersionStatus
    refitted_by: int | None
    model_path: str
    file_digest: Digest
    training_config: TrainingConfig
    is_selected: bool


class _Index(StoredRecord):
    spec_digest: Digest | None = None
    entries: tuple[_Entry, ...] = ()


class CachedVersion(NamedTuple):
    version: Version
    spec: ModelSpec
    model_path: Path
    instructions: Instructions


class OfflineVersions:
    """An index of the cached models that ``Member`` has loaded. Its other files are named by digest."""

    def __init__(self, client: Client) -> None:
        self._client = client
        self._directory = client.get_state_path("offline")
        self._index_path = self._directory / "index.json"

    def _read_index(self) -> _Index:
        with suppress(FedmergeError, OSError):  # The next record_version replaces a damaged file.
            content = self._index_path.read_bytes()
            return _Index.parse_document(content, "invalid_state_file", "The index", is_stored=True)
        return _Index()

    def record_version(self, version: Version, path: Path, *, is_selected: bool = False) -> CachedVersion:
        """Add ``version``, whose model is cached at ``path``, and drop the withdrawn versions.

        A refitted version adds its published model too, which a request by number gets.
        """
        if version.is_refitted:
            published = replace(version, is_refitted=False)
            self.record_version(published, self._client.download_model(published))
        client, root = self._client, self._directory.parent
        revision, spec = client.get_training_config(version=version), client.get_spec()
        instructions = self._read_instructions(revision) or Instructions.download(client, revision)
        statuses = {item.version: item.status for item in client.list_versions()}
        added = _Entry(
            manifest=version.manifest,
            status=version.status,
            refitted_by=version.refitted_by if version.is_refitted else None,
            model_path=str(path.relative_to(root)),
            file_digest=compute_file_digest(path) if version.is_refitted else version.model_digest,
            training_config=revision,
            is_selected=is_selected,
        )
        files = {item.digest: instructions.contents[item.name] for item in revision.attachments}
        self._write_entry(added, statuses, spec, files | {spec.digest: spec.content})
        return CachedVersion(version, spec, path, instructions)

    @translate_state_errors()
    def _write_entry(
        self, added: _Entry, statuses: dict[int, VersionStatus], spec: ModelSpec, files: dict[str, bytes]
    ) -> None:
        create_directory(self._directory)
        with lock_file(self._directory / "index.lock"):
            entries: dict[tuple[int, int | None], _Entry] = {}
            for entry in (*self._read_index().entries, added):
                key, path = (
                    (entry.manifest.version, entry.refitted_by),
                    self._directory.parent / entry.model_path,
                )
                if path.exists() and all(
                    statuses.get(n, "withdrawn") != "withdrawn" for n in key if n is not None
                ):
                    was_selected = entries.get(key, entry).is_selected and not added.is_selected
                    status = statuses[key[0]]
                    if entry.refitted_by is not None and status == "approved":
                        status = entry.status  # The approval of a version does not cover that classifier.
                    changes = {
                        "status": status,
                        "is_selected": was_selected or (entry is added and added.is_selected),
                    }
                    entries[key] = entry.model_copy(update=changes)
                    if entries[key].is_selected:  # Rounds of training must not evict it.
                        reserve_model_path(path.parent, path.stem)
            for digest, content in files.items():
                if self._read_file(digest) is None:
                    write_file_durably(self._directory / digest, content)
            index = _Index(spec_digest=spec.digest, entries=tuple(entries.values()))
            write_file_durably(self._index_path, index.model_dump_json().encode())
            kept_names = {item.digest for e in index.entries for item in e.training_config.attachments}
            for path in self._directory.glob("[0-9a-f]*"):
                if path.name not in {spec.digest, *kept_names}:
                    path.unlink()

    def _read_file(self, digest: str | None) -> bytes | None:
        path = self._directory / str(digest)
        return path.read_bytes() if path.exists() and compute_file_digest(path) == digest else None

    def _read_instructions(self, revision: TrainingConfig) -> Instructions | None:
        contents = {item.name: self._read_file(item.digest) or b"" for item in revision.attachments}
        return Instructions(revision, contents) if all(contents.values()) else None

    def find_fallback(self, requested: Version | int | None) -> CachedVersion | None:
        """Return an intact cached version, but only if no node can serve requests.

        The default is the last one that was selected for production, and otherwise the newest approved one.
        """
        stored = self._read_index()
        entries = [entry for entry in stored.entries if requested is None or _is_requested(entry, requested)]
        if not entries:
            return None
        client, timer = self._client, _ProbeTimer(_PROBE_TIMEOUT_SECONDS)
        try:
            client.transport.fetch_document(
                "get_federation", FederationInfo, timer=timer, federation=client.federation
            )
        except UnavailableError as error:
            if timer.is_throttled:
                return None
            entries.sort(
                key=lambda e: (e.is_selected, e.status == "approved", e.manifest.version, e.refitted_by or 0),
                reverse=True,
            )
            for cached in filter(None, (self._load_entry(entry, stored) for entry in entries)):
                logger.warning(
                    "Loading version %d from the cache, whose last known status is %s. %s",
                    cached.version.number,
                    cached.version.status,
                    error,
                )
                return cached
        return None

    def _load_entry(self, entry: _Entry, stored: _Index) -> CachedVersion | None:
        path, manifest = self._directory.parent / entry.model_path, entry.manifest
        content, instructions = (
            self._read_file(stored.spec_digest),
            self._read_instructions(entry.training_config),
        )
        if not (
            content and instructions and path.exists() and compute_file_digest(path) == entry.file_digest
        ):
            return None
        version = Version(manifest.version, manifest.model_digest, manifest, entry.status, entry.refitted_by)
        version = replace(
            version, is_refitted=entry.refitted_by is not None, state_directory=self._directory.parent
        )
        return CachedVersion(version, ModelSpec.decode_stored(content), path, instructions)


def _is_requested(entry: _Entry, requested: Version | int) -> bool:
    if not (isinstance(requested, Version) and requested.is_refitted):
        return (entry.manifest.version, entry.refitted_by) == (index(requested), None)
    return (entry.manifest.version, entry.refitted_by) == (requested.number, requested.refitted_by)
