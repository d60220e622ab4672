"""The calls that members and the operator share: status, versions and downloads."""

import hashlib
import math
import operator
import os
import time
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Self

from fedmerge.client.evidence import EvidenceStore, write_evidence
from fedmerge.client.files import STATE_DIRECTORY_VARIABLE, translate_state_errors
from fedmerge.client.transfer import ProgressCallback
from fedmerge.client.transport import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    LONG_POLL_SECONDS,
    Document,
    RetryTimer,
    Transport,
    logger,
)
from fedmerge.client.version_files import VersionFiles
from fedmerge.client.versions import Version, VersionHistory
from fedmerge.errors import (
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.protocol import messages
from fedmerge.protocol.catalog_messages import Catalog
from fedmerge.protocol.operator_messages import FederationList, VersionList, VersionOverview


def iterate_long_polls(timeout: float | None, subject: str) -> Iterator[tuple[float, RetryTimer]]:
    """Yield the ``wait`` parameter and the retry timer of each poll. An outage ends only a timed wait."""
    deadline = math.inf if timeout is None else time.monotonic() + timeout
    while True:
        remaining_seconds = max(deadline - time.monotonic(), 0)
        yield round(min(remaining_seconds, LONG_POLL_SECONDS), 3), RetryTimer(remaining_seconds)
        if time.monotonic() >= deadline:
            raise UnavailableError("wait_timeout", f"Timed out after {timeout:g} s waiting for {subject}.")


def _warn_if_withdrawn(version: Version) -> None:
    if version.status == "withdrawn":
        logger.warning("Version %d is withdrawn. Do not deploy it or train from it.", version.number)


class BaseClient:
    """A thread-safe connection to one federation.

    ``config`` is the path of a credentials file. ``state_directory`` holds the version history, evidence and
    downloaded models; the default is ``$FEDMERGE_STATE_DIRECTORY``, or ``.fedmerge`` beside ``config``.
    A call raises ``UnavailableError`` once no node has served it for ``retry_timeout_seconds``; a transfer
    that has started does so after ten times as long without progress.
    """

    _requires_operator = False

    def __init__(
        self,
        config: str | os.PathLike[str],
        federation: str | None = None,
        *,
        state_directory: str | os.PathLike[str] | None = None,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self.credentials = Credentials.load(config)
        if self._requires_operator and self.credentials.member is not None:
            raise PermissionDeniedError(
                "permission_denied",
                f"{config} belongs to member {self.credentials.member!r}; expected the operator's file.",
            )
        if self.credentials.federation and federation not in (None, self.credentials.federation):
            raise InvalidInputError(
                "wrong_federation",
                f"{config} belongs to federation {self.credentials.federation!r}, not to {federation!r}.",
            )
        self.transport = Transport(self.credentials, retry_timeout_seconds)
        self._federation = federation or self.credentials.federation
        self._state_root = Path(
            state_directory or os.environ.get(STATE_DIRECTORY_VARIABLE) or Path(config).parent / ".fedmerge"
        ).absolute()
        self._federation_info: messages.FederationInfo | None = None
        self._specs: dict[str, ModelSpec] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    @property
    def federation(self) -> str:
        """The federation's name. For the operator it defaults to the only federation of the cluster."""
        if self._federation is None:
            names = self.list_federations()
            if not names:
                raise NotFoundError("no_federation", "The cluster has no federation; create one first.")
            if len(names) > 1:
                raise InvalidInputError(
                    "ambiguous_federation", f"Select a federation with --federation: {', '.join(names)}."
                )
            self._federation = names[0]
        return self._federation

    def list_federations(self) -> tuple[str, ...]:
        """Operator only."""
        return self.transport.fetch_document("list_federations", FederationList).federations

    def get_federation(self) -> messages.FederationInfo:
        """Return the members and the settings, including the importance kind that updates must hold."""
        info = self._federation_info = self._fetch("get_federation", messages.FederationInfo)
        return info

    def get_spec(self, digest: str | None = None) -> ModelSpec:
        """Return the federation's current spec, or the one with ``digest``."""
        digest = digest or self.get_federation().spec_digest
        if digest not in self._specs:
            spec = self.transport.fetch_document(
                "get_spec", ModelSpec, query={"digest": digest}, federation=self.federation
            )
            if spec.digest != digest:
                message = f"The cluster sent a spec with the digest {spec.digest}; expected {digest}."
                raise IntegrityError("digest_mismatch", message)
            self._specs[digest] = spec
        return self._specs[digest]

    def get_catalog(self) -> Catalog:
        """Return the classifier's current row count, and its class names if the spec has any."""
        return self._fetch("get_catalog", Catalog)

    def get_status(self) -> messages.RoundStatus:
        highest_version = self._history.get_highest_version()
        status = self._fetch("get_status", messages.RoundStatus)
        self._history.check_not_older(status.latest_version, highest_version)
        return status

    def wait_for_open_round(self, timeout: float | None = None) -> messages.RoundStatus:
        """Block until the current round accepts uploads, for at most ``timeout`` seconds."""
        polls = iterate_long_polls(timeout, "a round to open")
        while True:
            status = self._poll("get_status", messages.RoundStatus, *next(polls))
            if status.state in ("open", "delayed"):
                return status

    def get_latest_version(self) -> Version | None:
        """Return the latest version, or None until one exists. It is never older than an earlier result."""
        return self._poll_latest_version(-1, 0, None)

    def get_approved_version(self) -> Version | None:
        """Return the latest approved version, or None. A withdrawal can lower its number."""
        info = self._fetch("get_approved_version", messages.LatestVersion).version
        return None if info is None else self._accept_version(info, info.number)

    def get_best_version(self) -> Version | None:
        """Return the approved version that the members' reports rank highest, or None. Deploy this one."""
        best = self._fetch("get_best_version", messages.BestVersion)
        if best.version is None:
            return None
        return replace(self._accept_version(best.version, best.version.number), is_refitted=best.is_refitted)

    def list_versions(self) -> tuple[VersionOverview, ...]:
        """Return a summary and the status of every version, the oldest first."""
        return self._fetch("list_versions", VersionList).versions

    def wait_for_newer_version(self, version: Version | int | None, timeout: float | None = None) -> Version:
        """Block until the latest version is above ``version`` (exists, for None), and return it."""
        number = -1 if version is None else operator.index(version)
        polls = iterate_long_polls(timeout, f"version {max(number + 1, 1)}")
        while True:
            latest = self._poll_latest_version(number, *next(polls))
            if latest is not None and latest.number > number:
                return latest

    def get_version(self, version: Version | int | None = None) -> Version:
        """Return one version, by default the latest. Raises ``NotFoundError`` if it does not exist."""
        if version is not None:
            return self._fetch_version(version)[1]
        latest = self.get_latest_version()
        if latest is None:
            raise NotFoundError("no_version", f"Federation {self.federation!r} has not published a version.")
        return latest

    def download_model(
        self,
        version: Version | int | None = None,
        output_path: str | os.PathLike[str] | None = None,
        *,
        refitted: bool = False,
        on_progress: ProgressCallback | None = None,
    ) -> Path:
        """Download and verify a model, by default the latest, and return its path.

        A verified copy is not downloaded again. Without ``output_path`` the file goes to the state directory,
        which keeps the four models returned last, and any other for a day after its last return.

        With ``refitted``, the file has the classifier that the next merge fitted to the model's features, and
        that merge's classes. Only the classifier is transferred if the state directory or ``output_path``
        holds the model. Raises ``no_refitted_classifier`` while ``Version.refitted_by`` is None.
        """
        info, selected = self._fetch_version(self.get_version() if version is None else version)
        _warn_if_withdrawn(selected)
        if refitted or (isinstance(version, Version) and version.is_refitted):
            return self._files.download_refitted_model(info, output_path, on_progress)
        return self._files.download_file(info, "model", output_path, on_progress)

    def download_mean_step(
        self, version: Version | int, output_path: str | os.PathLike[str] | None = None
    ) -> Path | None:
        """Download and verify the mean step of ``version``, like ``download_model``, and return its path.

        Return None if the version has none. The file is auxiliary, so if no node can serve it, the call logs
        a warning and returns None too.
        """
        return self._files.download_side_output(operator.index(version), "mean_step", output_path)

    def has_cached_model(self, model_digest: str) -> bool:
        """Return whether the state directory holds the model, which ``download_model`` then verifies."""
        return self._files.has_cached_model(model_digest)

    def get_state_path(self, name: str) -> Path:
        """Return the path of a file in the part of the state directory that belongs to these credentials."""
        return self._state_directory / name

    def verify_model(self, path: str | os.PathLike[str], version: Version | int | None = None) -> Version:
        """Check the whole manifest chain, and return the newest version whose model is the file at ``path``.

        With ``version``, only that version may match. The result's ``status`` can be ``withdrawn``.

        For a refitted model, and only then, the result has ``refitted_by``. It is ``withdrawn`` if either
        version is. That check downloads the version's own model, unless the state directory holds it.
        """
        digest = compute_file_digest(path)
        chain = self._list_chain(self.get_version(), 0)
        source = self._files.find_refitting_version(chain, path, digest)
        for candidate in chain if version is None else [self.get_version(version)]:
            if candidate.model_digest == (digest if source is None else source.manifest.base_digest):
                _warn_if_withdrawn(candidate)
                if source is not None and source.status == "withdrawn":
                    _warn_if_withdrawn(source)
                    candidate = replace(candidate, status=source.status)
                return replace(candidate, refitted_by=None if source is None else source.number)
        expected = "any version" if version is None else f"version {operator.index(version)}"
        message = f"{path} has the SHA-256 {digest}, which is not the model_digest of {expected}."
        raise IntegrityError("digest_mismatch", message)

    def list_evaluations(self) -> tuple[messages.EvaluationSummary, ...]:
        """Return the aggregate of the members' reports for each version, and a member's own report."""
        return self._fetch("list_evaluations", messages.EvaluationList).evaluations

    @property
    def evidence_directory(self) -> Path:
        """Holds each signed manifest and receipt that this client has seen, and the CA certificate."""
        return self._state_directory / "evidence"

    def export_evidence(self, output_path: str | os.PathLike[str], *, offline: bool = False) -> int:
        """Write the evidence directory to one file for ``verify_evidence``, and return its statement count.

        Unless ``offline``, it first adds the cluster's whole manifest chain, even one that has forked.
        """
        if not offline and (latest := self._fetch("get_latest_version", messages.LatestVersion).version):
            self._evidence.fetch_chain(latest.number, 0)
        with translate_state_errors():
            statements = self._evidence.list_statements()
        write_evidence(Path(output_path), statements)
        return len(statements)

    @property
    def _successor_id(self) -> str | None:
        """The federation's id, if a deleted one had its name. A member trusts only its credentials for it."""
        if self.credentials.member is not None:
            return self.credentials.federation_id
        info = self._federation_info or self.get_federation()
        return info.id if info.generation else None

    @property
    def _state_directory(self) -> Path:
        # Names can recur in another cluster, so the certificate authority is part of the key.
        cluster_id = hashlib.sha256("".join(self.credentials.ca_certificate.split()).encode()).hexdigest()[
            :16
        ]
        suffix = f"@{successor_id[:16]}" if (successor_id := self._successor_id) else ""
        return (
            self._state_root
            / f"{cluster_id}-{self.federation}{suffix}"
            / (self.credentials.member or "_operator")
        )

    @property
    def _evidence(self) -> EvidenceStore:
        return EvidenceStore(
            self.evidence_directory,
            self.credentials.ca_certificate,
            self.transport,
            self.federation,
        )

    @property
    def _files(self) -> VersionFiles:
        return VersionFiles(self.transport, self._state_directory, lambda n: self._fetch_version(n)[0])

    @property
    def _history(self) -> VersionHistory:
        return VersionHistory(self._state_directory / "versions.json", self._evidence.fetch_chain)

    def _fetch(
        self, route_name: str, response_type: type[Document], request: Schema | None = None, **path: str | int
    ) -> Document:
        return self.transport.fetch_document(
            route_name, response_type, request, query=None, timer=None, federation=self.federation, **path
        )

    def _fetch_version(self, version: Version | int) -> tuple[messages.VersionInfo, Version]:
        number = operator.index(version)
        info = self._fetch("get_version", messages.VersionInfo, version=number)
        return info, self._accept_version(info, number)

    def _poll(
        self,
        route_name: str,
        response_type: type[Document],
        wait: float,
        timer: RetryTimer,
        **path: str | int,
    ) -> Document:
        return self.transport.fetch_document(
            route_name,
            response_type,
            None,
            query={"wait": wait},
            timer=timer,
            federation=self.federation,
            **path,
        )

    def _poll_latest_version(self, newer_than: int, wait: float, timer: RetryTimer | None) -> Version | None:
        highest_version = self._history.get_highest_version()
        info = self.transport.fetch_document(
            "get_latest_version",
            messages.LatestVersion,
            query={"newer_than": newer_than, "wait": wait},
            timer=timer,
            federation=self.federation,
        ).version
        self._history.check_not_older(None if info is None else info.number, highest_version)
        return None if info is None else self._accept_version(info, info.number)

    def _list_chain(self, newest: Version, lowest_number: int) -> list[Version]:
        """Return ``newest`` and its ancestors down to ``lowest_number``, across any skipped numbers."""
        if not newest.manifest.parent_digest or newest.manifest.parent_version < lowest_number:
            return [newest]
        chain = [newest, *self._evidence.fetch_chain(newest.manifest.parent_version, lowest_number)]
        self._history.record_chain([version.manifest for version in chain])
        return chain

    def _accept_version(self, info: messages.VersionInfo, number: int) -> Version:
        manifest = info.manifest
        actual = (manifest.federation, manifest.version, info.number, manifest.model_digest)
        if actual != (self.federation, number, number, info.model_digest):
            raise IntegrityError("unexpected_response", f"The manifest does not describe version {number}.")
        self._evidence.keep_manifest(manifest)  # First, so that a forked manifest is kept too.
        self._history.record_manifest(manifest)
        return Version(number, manifest.model_digest, manifest, info.status, info.refitted_by)
