"""The calls that members and the operator share: status, versions and downloads."""

import operator
import os
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Self

from fedmerge.client.cache import write_cached_file
from fedmerge.client.download import download_whole_file
from fedmerge.client.evidence import EvidenceStore, write_evidence
from fedmerge.client.files import STATE_DIRECTORY_VARIABLE
from fedmerge.client.inheritance import inherit_training_state
from fedmerge.client.state import (
    FederationState,
    find_operator_directory,
    list_other_authority_directories,
    select_state_directory,
)
from fedmerge.client.training_configs import fetch_attachment
from fedmerge.client.transfer import ProgressCallback, create_transfer_timer, transfer_parts
from fedmerge.client.transport import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    LONG_POLL_SECONDS,
    Document,
    Query,
    Transport,
    logger,
    wait_for_result,
)
from fedmerge.client.version_files import VersionFiles
from fedmerge.client.versions import Version, VersionHistory
from fedmerge.errors import (
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
)
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import replace_file
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.statements import SignedStatement
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.protocol import messages
from fedmerge.protocol.catalog_messages import Catalog
from fedmerge.protocol.operator_messages import FederationList, VersionList, VersionOverview

_MAX_CACHED_SPEC_COUNT = 4


def _create_poll_query(deadline: float, **parameters: int) -> Query:
    """Return the query of a long poll that ends by the ``time.monotonic()`` value ``deadline``."""
    return {**parameters, "wait": round(min(max(deadline - time.monotonic(), 0), LONG_POLL_SECONDS), 3)}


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
        self._cached_state: FederationState | None = None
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
        return self._fetch("get_federation", messages.FederationInfo)

    def get_spec(self, digest: str | None = None) -> ModelSpec:
        """Return the federation's current spec, or the one with ``digest``."""
        digest = digest or self.get_federation().spec_digest
        if (spec := self._specs.get(digest)) is None:
            spec = self.transport.fetch_document(
                "get_spec", ModelSpec, query={"digest": digest}, federation=self.federation
            )
            if spec.digest != digest:
                message = f"The cluster sent a spec with the digest {spec.digest}; expected {digest}."
                raise IntegrityError("digest_mismatch", message)
            # Each catalog change adds a spec. The dictionary is replaced, because threads share it.
            self._specs = dict([*self._specs.items(), (digest, spec)][-_MAX_CACHED_SPEC_COUNT:])
        return spec

    def get_catalog(self) -> Catalog:
        """Return the classifier's current row count, and its class names if the spec has any."""
        return self._fetch("get_catalog", Catalog)

    def get_training_config(
        self,
        *,
        revision: int | None = None,
        round_number: int | None = None,
        version: Version | int | None = None,
    ) -> TrainingConfig:
        """Return a revision of the operator's training configuration, by default that for the next upload.

        One argument may select another: by its number, by a round, or by the round that trained a version.
        """
        selectors = {"revision": revision, "round": round_number, "version": version}
        query = {name: operator.index(value) for name, value in selectors.items() if value is not None}
        if revision is None and not self.get_federation().training_config_revision:
            return TrainingConfig()  # A cluster of an earlier release lacks the route.
        return self.transport.fetch_document(
            "get_training_config", TrainingConfig, query=query, federation=self.federation
        )

    def get_attachment(self, name: str, training_config: TrainingConfig | None = None) -> bytes:
        """Return the verified content of an attachment, by default of ``get_training_config()``."""
        attachment = (training_config or self.get_training_config()).get_attachment(name)
        return fetch_attachment(self.transport, self.federation, attachment)

    def download_attachments(
        self, output_directory: str | os.PathLike[str], training_config: TrainingConfig | None = None
    ) -> dict[str, Path]:
        """Write each attachment to ``output_directory``, and return the paths by name."""
        selected = training_config or self.get_training_config()
        paths = {item.name: Path(output_directory, item.name) for item in selected.attachments}
        for path in paths.values():
            prepare_output_path(path)
        for name, path in paths.items():
            with replace_file(path, 0o666) as file:
                file.write(self.get_attachment(name, selected))
        return paths

    def get_status(self) -> messages.RoundStatus:
        return self._fetch_monotonic(
            lambda: self._fetch("get_status", messages.RoundStatus), lambda status: status.latest_version
        )

    def wait_for_open_round(self, timeout: float | None = None) -> messages.RoundStatus:
        """Block until the current round accepts uploads, for at most ``timeout`` seconds."""

        def poll_status(deadline: float) -> messages.RoundStatus | None:
            status = self._fetch_monotonic(
                lambda: self._poll("get_status", messages.RoundStatus, deadline),
                lambda status: status.latest_version,
            )
            return status if status.state in ("open", "delayed") else None

        return wait_for_result(poll_status, timeout, "a round to open")

    def get_latest_version(self) -> Version | None:
        """Return the latest version, or None until one exists. It is never older than an earlier result."""
        return self._poll_latest_version(-1, time.monotonic())

    def get_approved_version(self) -> Version | None:
        """Return the latest approved version, or None. A withdrawal can lower its number."""
        info = self._fetch("get_approved_version", messages.LatestVersion).version
        self.get_latest_version()  # Distinguishes a withdrawal from a regressed or forked history.
        return None if info is None else self._accept_version(info, info.number)

    def get_best_version(self) -> Version | None:
        """Return the approved version that the members' reports rank highest, or None. Deploy this one."""
        best = self._fetch("get_best_version", messages.BestVersion)
        self.get_latest_version()  # Distinguishes a withdrawal from a regressed or forked history.
        if best.version is None:
            return None
        return replace(self._accept_version(best.version, best.version.number), is_refitted=best.is_refitted)

    def list_versions(self) -> tuple[VersionOverview, ...]:
        """Return a summary and the status of every version, the oldest first."""
        return self._fetch_monotonic(
            lambda: self._fetch("list_versions", VersionList),
            lambda response: max((item.version for item in response.versions), default=None),
        ).versions

    def wait_for_newer_version(self, version: Version | int | None, timeout: float | None = None) -> Version:
        """Block until the latest version is above ``version`` (exists, for None), and return it."""
        number = -1 if version is None else operator.index(version)

        def poll_version(deadline: float) -> Version | None:
            latest = self._poll_latest_version(number, deadline)
            return latest if latest is not None and latest.number > number else None

        return wait_for_result(poll_version, timeout, f"version {max(number + 1, 1)}")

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
        if output_path:
            self._state.check_output_path(Path(output_path))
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

    def download_reference_inputs(
        self, digest: str | None = None, output_path: str | os.PathLike[str] | None = None
    ) -> Path | None:
        """Download and verify a file of reference inputs, like ``download_model``, and return its path.

        Without ``digest`` it is the federation's current file, and the result is None if there is none.
        """
        if digest is None:
            file = self.get_federation().reference_inputs
            return self.download_reference_inputs(file.digest, output_path) if file else None

        def write_file(path: Path) -> None:
            prepare_output_path(path)
            timer, parameters = (
                create_transfer_timer(self.transport),
                {"federation": self.federation, "digest": digest},
            )
            route_name = "download_reference_inputs"
            download = partial(download_whole_file, self.transport, timer, route_name, parameters, path)
            transfer_parts([partial(download, digest, compute_file_digest)], timer, None, 0, 0, 1)

        if output_path is None:
            return write_cached_file(self.get_state_path("reference-inputs"), digest, write_file)
        write_file(Path(output_path))
        return Path(output_path)

    def get_signed_manifest(self, version: Version | int) -> SignedStatement:
        """Return the version's manifest with a node's verified signature."""
        return self._evidence.fetch_signed_manifest(operator.index(version))

    def has_cached_model(self, model_digest: str) -> bool:
        """Return whether the state directory holds the model, which ``download_model`` then verifies."""
        return self._files.has_cached_model(model_digest)

    def get_state_path(self, name: str) -> Path:
        """Return the path of a file in the part of the state directory that belongs to these credentials."""
        return self._state.directory / name

    def verify_model(self, path: str | os.PathLike[str], version: Version | int | None = None) -> Version:
        """Check the whole manifest chain, and return the newest version whose model is the file at ``path``.

        With ``version``, only that version may match. The result's ``status`` can be ``withdrawn``.

        ``path`` may be a directory of ``Member.export_model``, whose other files are then checked too.

        For a refitted model, and only then, the result has ``refitted_by``. It is ``withdrawn`` if either
        version is. That check downloads the version's own model, unless the state directory holds it.
        """
        if os.path.isdir(path):
            from fedmerge.client.model_export import verify_export

            return verify_export(self, Path(path), version)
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
        return self._evidence.path

    def export_evidence(self, output_path: str | os.PathLike[str], *, offline: bool = False) -> int:
        """Write the evidence directory to one file for ``verify_evidence``, and return its statement count.

        Unless ``offline``, it first adds the cluster's whole manifest chain, even one that has forked.
        """
        prepare_output_path(Path(output_path))
        if not offline:
            evidence = self._refresh_state().evidence
            if latest := self._fetch("get_latest_version", messages.LatestVersion).version:
                evidence.fetch_chain(latest.number, 0)
        elif self.credentials.member is None and self._cached_state is None:
            self._federation, directory = find_operator_directory(
                self._state_root, self.credentials, self._federation
            )
            self._cached_state = self._open_state(directory, None)
        self._state.check_output_path(Path(output_path))
        statements = self._evidence.list_statements()
        write_evidence(Path(output_path), statements)
        return len(statements)

    @property
    def _state(self) -> FederationState:
        return self._cached_state or self._refresh_state()

    @property
    def _evidence(self) -> EvidenceStore:
        return self._state.evidence

    @property
    def _files(self) -> VersionFiles:
        return VersionFiles(self.transport, self._state.directory, lambda n: self._fetch_version(n)[0])

    def _refresh_state(self) -> FederationState:
        """Return the state of the federation that has the name now. A member trusts only its credentials."""
        credentials, state = self.credentials, self._cached_state
        select_directory = partial(select_state_directory, self._state_root, credentials, self.federation)
        if credentials.member is None:
            info = self.get_federation()
            if state is None or state.federation_id != info.id:
                state = self._open_state(select_directory(info.id, info.generation > 0), info.id)
        elif state is None:
            federation_id = credentials.federation_id or credentials.issuing_federation_id
            directory = select_directory(federation_id, bool(credentials.federation_id))
            if federation_id and (others := list_other_authority_directories(directory, federation_id)):
                inherit_training_state(directory, others)
            state = self._open_state(directory, federation_id)
        self._cached_state = state
        return state

    def _open_state(self, directory: Path, federation_id: str | None) -> FederationState:
        # Only the operator's token outlives a federation. A member keeps a statement with any id as evidence.
        required_id = None if self.credentials.member else federation_id
        certificate = self.credentials.unlabeled_certificate
        evidence = EvidenceStore(
            directory / "evidence", certificate, self.transport, self.federation, required_id
        )
        history = VersionHistory(directory / "versions.json", evidence.fetch_chain, federation_id)
        return FederationState(federation_id, directory, evidence, history)

    def _fetch_monotonic(
        self, fetch_response: Callable[[], Document], get_latest_number: Callable[[Document], int | None]
    ) -> Document:
        """Return a response of a cluster that has every version seen earlier, and record its latest one."""
        while True:
            state = self._state
            highest_number = state.history.get_highest_version()
            response = fetch_response()
            number = get_latest_number(response)
            if number == highest_number or self._refresh_state().federation_id == state.federation_id:
                break
        state.history.check_not_older(number, highest_number)
        # The caller checks and records the manifest of a LatestVersion.
        if number is not None and not isinstance(response, messages.LatestVersion):
            digest = response.latest_manifest_digest if isinstance(response, messages.RoundStatus) else None
            self._check_not_forked(state.history, digest)
            if number != highest_number:
                state.history.record_number(number)
        return response

    def _check_not_forked(self, history: VersionHistory, latest_digest: str | None) -> None:
        """Compare the newest manifest of ``history`` with the cluster's. Only a fork writes to the disk.

        ``latest_digest`` is that of the cluster's latest manifest; if known, it can save the request.
        """
        if (newest := history.get_newest_entry()) is None or newest[1] == latest_digest:
            return
        with suppress(NotFoundError):  # A restore lost the version.
            info = self._fetch("get_version", messages.VersionInfo, version=newest[0])
            if info.manifest.digest != newest[1]:
                self._accept_version(info, newest[0])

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
        self, route_name: str, response_type: type[Document], deadline: float, **path: str | int
    ) -> Document:
        query = partial(_create_poll_query, deadline)
        return self.transport.fetch_document(
            route_name, response_type, None, query=query, timer=None, federation=self.federation, **path
        )

    def _poll_latest_version(self, newer_than: int, deadline: float) -> Version | None:
        query = partial(_create_poll_query, deadline, newer_than=newer_than)
        info = self._fetch_monotonic(
            lambda: self.transport.fetch_document(
                "get_latest_version", messages.LatestVersion, query=query, federation=self.federation
            ),
            lambda response: None if response.version is None else response.version.number,
        ).version
        return None if info is None else self._accept_version(info, info.number)

    def _list_chain(self, newest: Version, lowest_number: int) -> list[Version]:
        """Return ``newest`` and its ancestors down to ``lowest_number``, across any skipped numbers."""
        if not newest.manifest.parent_digest or newest.manifest.parent_version < lowest_number:
            return [newest]
        chain = [newest, *self._evidence.fetch_chain(newest.manifest.parent_version, lowest_number)]
        self._state.history.record_chain([version.manifest for version in chain])
        return chain

    def _accept_version(self, info: messages.VersionInfo, number: int) -> Version:
        manifest = info.manifest
        actual = (manifest.federation, manifest.version, info.number, manifest.model_digest)
        if actual != (self.federation, number, number, info.model_digest):
            raise IntegrityError("unexpected_response", f"The manifest does not describe version {number}.")
        state = self._state
        if not state.history.has_manifest(manifest):
            state = self._refresh_state()
        state.evidence.keep_manifest(manifest)  # First, so that a forked manifest is kept too.
        if not state.history.has_manifest(manifest):
            if number < (state.history.get_highest_version() or 0):
                self.get_latest_version()  # Its chain removes the versions that a restore lost.
            state.history.record_manifest(manifest)
        return Version(
            number,
            manifest.model_digest,
            manifest,
            info.status,
            info.refitted_by,
            state_directory=self._state.directory,
        )
