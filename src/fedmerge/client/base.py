"""The calls that members and the operator share: configuration, downloads and evidence."""

import operator
import os
from contextlib import suppress
from dataclasses import replace
from functools import partial
from pathlib import Path

from fedmerge.client.cache import write_cached_file
from fedmerge.client.download import download_whole_file
from fedmerge.client.evidence import write_evidence
from fedmerge.client.state import (
    find_operator_directory,
)
from fedmerge.client.training_configs import fetch_attachment, prepare_attachment_path
from fedmerge.client.transfer import ProgressCallback, create_transfer_timer, transfer_parts
from fedmerge.client.transport import (
    logger,
)
from fedmerge.client.unfinished_round import read_unfinished_revision
from fedmerge.client.version_files import VersionFiles
from fedmerge.client.version_queries import VersionQueries
from fedmerge.client.versions import Version
from fedmerge.errors import (
    IntegrityError,
    NotFoundError,
)
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import replace_file
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.statements import SignedStatement
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.protocol import messages
from fedmerge.protocol.catalog_messages import Catalog


def _warn_if_withdrawn(version: Version) -> None:
    if version.status == "withdrawn":
        logger.warning("Version %d is withdrawn. Do not deploy it or train from it.", version.number)


class BaseClient(VersionQueries):
    """``ClientSession`` describes the arguments."""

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

        While a ``Member`` has an unfinished round in the state directory, that is the revision of its round.
        One argument may select another: by its number, by a round, or by the round that trained a version.
        For a version with ``is_refitted``, that is the round that fitted its classifier.
        """
        if isinstance(version, Version) and version.is_refitted:
            version = version.refitted_by or self.get_refitted_version(version).refitted_by
        selectors = {"revision": revision, "round": round_number, "version": version}
        query = {name: operator.index(value) for name, value in selectors.items() if value is not None}
        if not query and self.credentials.member and not self.credentials.read_only:
            if (number := read_unfinished_revision(self.get_state_path("member.json"))) == 0:
                return TrainingConfig()
            if number is not None:
                with suppress(NotFoundError):  # A restore has lost it.
                    return self._fetch_training_config({"revision": number})
        return self._fetch_training_config(query)

    def get_next_training_config(self) -> TrainingConfig:
        """Return the revision for a training that starts now."""
        return self._fetch_training_config({})

    def _fetch_training_config(self, query: dict[str, int]) -> TrainingConfig:
        if "revision" not in query and not self.get_federation().training_config_revision:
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
        numbers = range(self.get_federation().training_config_revision, 0, -1)
        for path in paths.values():
            prepare_attachment_path(path, (self.get_training_config(revision=number) for number in numbers))
        for name, path in paths.items():
            with replace_file(path, 0o666) as file:
                file.write(self.get_attachment(name, selected))
        return paths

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
        refitted = refitted or (isinstance(version, Version) and version.is_refitted)
        fetch_version = self._fetch_refitted_version if refitted else self._fetch_version
        info, selected = fetch_version(self.get_version() if version is None else version)
        _warn_if_withdrawn(selected)
        if output_path:
            self._state.check_output_path(Path(output_path))
        if refitted:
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

    def verify_model(self, path: str | os.PathLike[str], version: Version | int | None = None) -> Version:
        """Check the whole manifest chain, and return the newest version whose model is the file at ``path``.

        With ``version``, only that version may match. The result's ``status`` can be ``withdrawn``.

        ``path`` may be a directory of ``Member.export_model``, whose other files are then checked too.

        For a refitted model, and only then, the result has ``refitted_by`` and ``is_refitted``. It is
        ``withdrawn`` if either version is, and ``approved`` only if its classifier is too. That check
        downloads the version's own model, unless the state directory holds it.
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
                if source is None:
                    return replace(candidate, refitted_by=None)
                _warn_if_withdrawn(source)
                info, status = self._fetch_version(candidate)[0], candidate.status
                if source.status == "withdrawn":
                    status = source.status
                elif status == "approved" and (info.refitted_by, info.is_refit_approved) != (
                    source.number,
                    True,
                ):
                    status = "unreviewed"
                return replace(candidate, status=status, refitted_by=source.number, is_refitted=True)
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
    def _files(self) -> VersionFiles:
        return VersionFiles(self.transport, self._state.directory, lambda n: self._fetch_version(n)[0])
