"""The operator's client: federations, members, rounds and audits."""

import operator
import os
import time
from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import TYPE_CHECKING, Any

from fedmerge.client.base import BaseClient
from fedmerge.client.new_credentials import NewCredentials
from fedmerge.client.round_selection import check_unambiguous_round, check_unambiguous_uploads
from fedmerge.client.training_configs import AttachmentPaths, ConfigSource, create_change
from fedmerge.client.transfer import ProgressCallback
from fedmerge.client.transport import Document
from fedmerge.client.versions import Version
from fedmerge.errors import FedmergeError, InvalidInputError, NotFoundError
from fedmerge.formats.catalog import parse_class_names
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, ImportanceKind
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.protocol import operator_messages as messages
from fedmerge.protocol.catalog_messages import CatalogChange, ClassList
from fedmerge.protocol.deletion_messages import DeletionList, DeletionStatus, EraseMember, Erasure
from fedmerge.protocol.messages import FederationInfo, RoundStatus, VersionInfo, VersionStatus
from fedmerge.protocol.retention_messages import KeptCount, RetentionPolicy

if TYPE_CHECKING:
    from fedmerge.formats.export import ExportDirectory

_REPLAY_POLL_SECONDS = 1.0
_DELETION_POLL_SECONDS = 0.25
_MAX_MODEL_TRANSFER_COUNT = 10
_DELETION_WAIT_SECONDS = 30.0


def _create_request(request_type: type[Document], **fields: Any) -> Document:
    return request_type.parse_document(fields, "invalid_request", "The request")


def _create_retention(
    keep_inputs: KeptCount | None, keep_versions: KeptCount | None
) -> RetentionPolicy | None:
    if keep_inputs is None and keep_versions is None:
        return None
    return _create_request(RetentionPolicy, keep_inputs=keep_inputs, keep_versions=keep_versions)


def _check_confirmation(name: str, confirm: str) -> None:
    if confirm != name:
        raise InvalidInputError(
            "deletion_not_confirmed",
            f"The data cannot be recovered. To proceed, pass --confirm {name} (confirm={name!r} in the SDK).",
        )


class OperatorClient(BaseClient):
    """The operator's connection to a cluster. ``federation`` is optional while the cluster has only one.

    A call that acts on a round is bound to ``round_number``, by default the round that is current when the
    call starts. It fails with ``round_not_current`` if that round has ended. Without ``round_number``, a call
    that would end a new round with accepted uploads fails with ``ambiguous_round``.
    """

    _requires_operator = True

    def get_cluster_status(self) -> messages.ClusterStatus:
        return self.transport.fetch_document("get_cluster_status", messages.ClusterStatus)

    def fetch_credentials_template(self) -> Credentials:
        """Return these credentials with the public address, or else with the current nodes' endpoints."""
        status = self.get_cluster_status()
        if address := status.public_address:
            return self.credentials.model_copy(update={"endpoints": (address.url,), "tls_ca": address.tls_ca})
        nodes, endpoints = status.nodes, self.credentials.endpoints
        member_urls = {node.url for node in nodes if node.state not in ("lost", "removed")}
        retired_urls = {node.url for node in nodes} - member_urls
        current_endpoints = tuple(url for url in endpoints if url.rstrip("/") not in retired_urls)
        listed_urls = {url.rstrip("/") for url in endpoints}
        if listed_urls <= member_urls | retired_urls:  # Otherwise the nodes are reached at other addresses.
            current_endpoints += tuple(sorted(member_urls - listed_urls))
        return self.credentials.model_copy(update={"endpoints": current_endpoints or endpoints})

    def list_audit_entries(self) -> tuple[messages.AuditEntry, ...]:
        return self.transport.fetch_document("list_audit_entries", messages.AuditLog).entries

    def create_federation(
        self,
        name: str,
        spec: ModelSpec,
        members: Sequence[str],
        quorum: int,
        deadline_seconds: float,
        output_directory: str | os.PathLike[str],
        initial_model: str | os.PathLike[str] | None = None,
        importance: ImportanceKind = DEFAULT_IMPORTANCE,
        max_rounds_per_week: int = 4,
        realignment_count: int | None = None,
        on_progress: ProgressCallback | None = None,
        *,
        allow_small_quorum: bool = False,
        reference_inputs: str | os.PathLike[str] | None = None,
        training_config: ConfigSource | None = None,
        attachments: AttachmentPaths = (),
        keep_inputs: KeptCount | None = None,
        keep_versions: KeptCount | None = None,
    ) -> dict[str, Path]:
        """Create a federation, open round 1, and return each member's credentials file by name.

        A ``quorum`` below 3 needs ``allow_small_quorum``. Later calls on this client refer to the new
        federation.
        """
        for member, count in Counter(members).items():
            if count > 1:
                raise InvalidInputError("duplicate_member", f"members lists {member!r} {count} times.")
        spec = spec.normalize_class_names()
        if reference_inputs is not None:
            _check_reference_inputs(spec, reference_inputs)
        training = create_change(training_config, attachments)
        credentials = NewCredentials(self.fetch_credentials_template(), name, members, Path(output_directory))
        settings: dict[str, Any] = {"importance": importance}
        if realignment_count is not None:
            settings["realignment_count"] = realignment_count
        request = _create_request(
            messages.CreateFederation,
            name=name,
            spec=spec,
            members=credentials.describe_members(),
            quorum=quorum,
            deadline_seconds=deadline_seconds,
            max_rounds_per_week=max_rounds_per_week,
            settings=settings,
            training=training,
            retention=_create_retention(keep_inputs, keep_versions),
            allow_small_quorum=allow_small_quorum,
        )
        messages.check_quorum_size(request)  # Fails before the transfer of the initial model.
        with credentials.stage_files():
            for remaining_count in reversed(range(_MAX_MODEL_TRANSFER_COUNT)):
                if initial_model is not None:
                    from fedmerge.client.upload import upload_initial_model

                    model_id = upload_initial_model(self.transport, spec, Path(initial_model), on_progress)
                    request = request.model_copy(update={"initial_model_id": model_id})
                if reference_inputs is not None:
                    from fedmerge.client.upload import stage_reference_inputs

                    file_id = stage_reference_inputs(self.transport, Path(reference_inputs), on_progress)
                    request = request.model_copy(update={"reference_inputs_id": file_id})
                try:
                    info = self.transport.fetch_document("create_federation", FederationInfo, request)
                    break
                except NotFoundError:  # Deleting a federation purges all staged copies of its initial model.
                    if initial_model is None or not remaining_count:
                        raise
        self._federation, self._cached_state = name, None
        credentials.publish_files(info)
        return credentials.paths

    def delete_federation(
        self, *, confirm: str, wait_seconds: float = _DELETION_WAIT_SECONDS
    ) -> DeletionStatus:
        """Delete the federation with all its data. ``confirm`` must be its name.

        It is gone at once. The call waits up to ``wait_seconds`` until its chunks have left all disks.
        """
        _check_confirmation(self.federation, confirm)
        federation_id = self.get_federation().id
        with suppress(NotFoundError):  # The response to an earlier attempt was lost.
            self.transport.send_request(
                "delete_federation", query={"id": federation_id}, federation=self.federation
            )
        return self._wait_for_deletion(federation_id, wait_seconds)

    def erase_member(
        self,
        member: str,
        *,
        confirm: str = "",
        dry_run: bool = False,
        wait_seconds: float = _DELETION_WAIT_SECONDS,
    ) -> Erasure:
        """Erase the updates of a removed member, and return the versions that no longer replay.

        ``confirm`` must be ``member``, unless ``dry_run`` is set. It waits as ``delete_federation`` does.
        """
        if not dry_run:
            _check_confirmation(member, confirm)
        erasure = self._fetch("erase_member", Erasure, EraseMember(dry_run=dry_run), member=member)
        deletion = erasure.deletion and self._wait_for_deletion(erasure.deletion.id, wait_seconds)
        return erasure.model_copy(update={"deletion": deletion})

    def list_deletions(self) -> tuple[DeletionStatus, ...]:
        """Return the progress of every deletion and erasure in the cluster, the oldest first."""
        return self.transport.fetch_document("list_deletions", DeletionList).deletions

    def change_federation(
        self,
        quorum: int | None = None,
        deadline_seconds: float | None = None,
        *,
        allow_small_quorum: bool = False,
        reference_inputs: str | os.PathLike[str] | None = None,
        training_config: ConfigSource | None = None,
        attachments: AttachmentPaths = (),
        detached_names: Sequence[str] = (),
        keep_inputs: KeptCount | None = None,
        keep_versions: KeptCount | None = None,
    ) -> FederationInfo:
        """Change the limits of the rounds that open from now on, or the next seal's reference inputs.

        The other arguments are those of ``change_training_config`` and ``change_retention``. If the cluster
        refuses one argument, none takes effect.
        """
        request = _create_request(
            messages.ChangeFederation,
            quorum=quorum,
            deadline_seconds=deadline_seconds,
            allow_small_quorum=allow_small_quorum,
            training=create_change(training_config, attachments, detached_names),
            retention=_create_retention(keep_inputs, keep_versions),
        )
        if reference_inputs is not None:
            from fedmerge.client.upload import stage_reference_inputs

            _check_reference_inputs(self.get_spec(), reference_inputs)
            file_id = stage_reference_inputs(self.transport, Path(reference_inputs), None)
            request = request.model_copy(update={"reference_inputs_id": file_id})
        return self._fetch("change_federation", FederationInfo, request)

    def change_training_config(
        self,
        training_config: ConfigSource | None = None,
        attachments: AttachmentPaths = (),
        detached_names: Sequence[str] = (),
    ) -> TrainingConfig:
        """Publish a revision, which applies from the first round that has no accepted upload yet.

        ``training_config`` is a dictionary or a JSON file. ``attachments`` are files, which replace those
        with the same base names. Whatever the call does not name stays.
        """
        if (training := create_change(training_config, attachments, detached_names)) is None:
            raise InvalidInputError(
                "invalid_argument", "Pass training_config, attachments or detached_names."
            )
        info = self._fetch("change_federation", FederationInfo, messages.ChangeFederation(training=training))
        return self.get_training_config(revision=info.training_config_revision)

    def get_retention(self) -> RetentionPolicy:
        return self._fetch("get_retention", RetentionPolicy)

    def change_retention(
        self, *, keep_inputs: KeptCount | None = None, keep_versions: KeptCount | None = None
    ) -> RetentionPolicy:
        """Keep the inputs of the last ``keep_inputs`` merges, and the last ``keep_versions`` versions.

        ``"all"`` ends a limit. Versions that are deployed, or that a merge needs, stay too.
        """
        self.change_federation(keep_inputs=keep_inputs, keep_versions=keep_versions)
        return self.get_retention()

    def add_classes(self, class_names: Sequence[str]) -> CatalogChange:
        """Append new classes, and restore retired ones. Updates may hold them at once."""
        request = ClassList(class_names=parse_class_names(class_names, "The list of classes"))
        return self._fetch("add_classes", CatalogChange, request)

    def retire_classes(self, class_names: Sequence[str]) -> CatalogChange:
        """From the next merge on, no version predicts these classes. ``add_classes`` restores one."""
        request = ClassList(class_names=parse_class_names(class_names, "The list of classes"))
        return self._fetch("retire_classes", CatalogChange, request)

    def name_classes(self, class_names: Sequence[str]) -> CatalogChange:
        """Name each row of a classifier that has no class names. Later updates must name their classes."""
        request = ClassList(class_names=parse_class_names(class_names, "The list of classes"))
        return self._fetch("name_classes", CatalogChange, request)

    def add_member(self, member: str, output_directory: str | os.PathLike[str]) -> Path:
        """Add a member from the next round on, and return its credentials file."""
        credentials = NewCredentials(
            self.fetch_credentials_template(),
            self.federation,
            [member],
            Path(output_directory),
            federation_id=self.get_federation().id,
        )
        with credentials.stage_files():
            info = self._fetch("add_member", FederationInfo, credentials.describe_members()[0])
        credentials.publish_files(info)
        return credentials.paths[member]

    def remove_member(self, member: str) -> FederationInfo:
        """Revoke a member's token, and stop awaiting the member. Its accepted upload stays."""
        return self._fetch("remove_member", FederationInfo, member=member)

    def confirm_members(self, lost_round_count: int = 1) -> FederationInfo:
        """Accept the current members' tokens again, after a recovery has suspended them."""
        request = _create_request(messages.ConfirmMembers, lost_round_count=lost_round_count)
        return self._fetch("confirm_members", FederationInfo, request)

    def rotate_token(self, member: str, output_directory: str | os.PathLike[str]) -> Path:
        """Revoke a member's token now, and return a credentials file with a new one."""
        return self._register_token("replace_token", member, output_directory, is_read_only=False)

    def add_read_only_token(self, member: str, output_directory: str | os.PathLike[str]) -> Path:
        """Return a credentials file for the member's stores, which only downloads published models."""
        return self._register_token("add_read_only_token", member, output_directory, is_read_only=True)

    def remove_read_only_tokens(self, member: str) -> None:
        """Revoke all of the member's read-only tokens now."""
        self.transport.send_request("remove_read_only_tokens", federation=self.federation, member=member)

    def _register_token(
        self, route_name: str, member: str, output_directory: str | os.PathLike[str], is_read_only: bool
    ) -> Path:
        info = self.get_federation()  # The file needs its id, and no request may follow the registration.
        credentials = NewCredentials(
            self.fetch_credentials_template(),
            self.federation,
            [member],
            Path(output_directory),
            federation_id=info.id,
            reuses_pending_tokens=False,
            is_read_only=is_read_only,
        )
        request = messages.ReplaceToken(token_hash=credentials.describe_members()[0].token_hash)
        with credentials.stage_files():
            self.transport.send_request(route_name, request, federation=self.federation, member=member)
        credentials.publish_files(info)
        return credentials.paths[member]

    def change_round(
        self,
        quorum: int | None = None,
        deadline_seconds: float | None = None,
        *,
        round_number: int | None = None,
        allow_small_quorum: bool = False,
    ) -> RoundStatus:
        """Change the open round's quorum, or move its deadline to ``deadline_seconds`` from now."""
        request = _create_request(
            messages.ChangeLimits,
            quorum=quorum,
            deadline_seconds=deadline_seconds,
            allow_small_quorum=allow_small_quorum,
        )
        return self._fetch("change_round", RoundStatus, request, round=self._resolve_round(round_number))

    def cancel_round(self, reason: str = "", *, round_number: int | None = None) -> RoundStatus:
        """Cancel the current round, reject its uploads, and return the status of the next round.

        Just after a publication, a call without ``round_number`` fails with ``ambiguous_round``.
        """
        request = _create_request(messages.CancelRound, reason=reason)
        if round_number is None:
            status = self._get_unambiguous_status()
            if status.latest_version:
                check_unambiguous_round(
                    status, self.get_version(status.latest_version).manifest, self._fetch_cluster_time()
                )
            round_number = status.round
        else:
            round_number = self._resolve_round(round_number)
        return self._fetch("cancel_round", RoundStatus, request, round=round_number)

    def reject_input(self, member: str, reason: str = "", *, round_number: int | None = None) -> RoundStatus:
        """Reject a member's accepted upload of the current round. The member can send a corrected update."""
        request = _create_request(messages.RejectInput, member=member, reason=reason)
        round_number = self._resolve_unambiguous_round(round_number)
        return self._fetch("reject_input", RoundStatus, request, round=round_number)

    def roll_back(self, version: int, reason: str = "", *, round_number: int | None = None) -> Version:
        """Cancel the current round and publish the bytes of ``version`` again as the next version.

        That approves ``version``, and withdraws the versions that were merged after it.
        """
        round_number = self._resolve_unambiguous_round(round_number)
        request = _create_request(messages.Rollback, version=version, round=round_number, reason=reason)
        info = self._fetch("roll_back", VersionInfo, request)
        return self._accept_version(info, info.number)

    def approve_version(self, version: Version | int, reason: str = "") -> Version:
        """Approve a version, whatever the members report."""
        return self._change_status(version, "approved", reason)

    def withdraw_version(self, version: Version | int, reason: str = "") -> Version:
        """Withdraw an earlier version. ``roll_back`` withdraws the latest one."""
        return self._change_status(version, "withdrawn", reason)

    def prune_inputs(self, through_version: int) -> int:
        """Delete the inputs of all versions up to ``through_version``. Return the highest pruned version."""
        request = _create_request(messages.Prune, through_version=through_version)
        return self._fetch("prune_inputs", messages.PruneResult, request).pruned_through_version

    def replay_on_cluster(self, version: int, on_progress: ProgressCallback | None = None) -> str:
        """Recompute ``version`` on the nodes and return the resulting model digest."""
        status = self._fetch("start_replay", messages.ReplayStatus, version=version)
        while status.state == "running":
            if on_progress is not None and status.progress is not None:
                on_progress(status.progress.completed_task_count, status.progress.task_count)
            poll_deadline = time.monotonic() + _REPLAY_POLL_SECONDS
            status = self._poll("get_replay", messages.ReplayStatus, poll_deadline, version=version)
        if status.model_digest is None:
            code, message = (
                (status.error.code, status.error.message) if status.error else ("replay_failed", "")
            )
            raise FedmergeError(code, f"The replay of version {version} failed. {message}")
        return status.model_digest

    def export_version(
        self,
        version: int,
        output_directory: str | os.PathLike[str],
        on_progress: ProgressCallback | None = None,
    ) -> "ExportDirectory":
        """Write a version with everything that a replay needs. A repeated call skips complete files."""
        from fedmerge.client.export import download_updates
        from fedmerge.formats.export import ExportDirectory

        exported = self.get_version(version)
        inputs = self._fetch("list_inputs", messages.VersionInputs, version=version)
        chain = [ancestor.manifest for ancestor in self._list_chain(exported, inputs.version)]
        export = ExportDirectory(output_directory)
        request = inputs.request
        export.write_documents(
            request, {key: self.get_spec(key) for key in request.exported_spec_digests}, chain
        )
        for model in request.models:
            self.download_model(model.version, export.get_base_path(request, model))
        self.download_model(exported, export.model_path)
        if request.reference_inputs:
            self.download_reference_inputs(request.reference_inputs.digest, export.reference_path)
        for kind in SIDE_OUTPUT_KINDS:
            self._files.download_side_output(exported.number, kind, export.get_file_path(kind))
        inputs_by_path = {export.get_input_path(item.member): item for item in inputs.inputs}
        download_updates(self.transport, self.federation, inputs_by_path, on_progress)
        self.export_evidence(export.evidence_path)
        export.write_status(exported.status)
        return export

    def _resolve_round(self, round_number: int | None) -> int:
        status = self.get_status()  # Refuses a regressed or forked cluster before the action changes it.
        return status.round if round_number is None else round_number

    def _resolve_unambiguous_round(self, round_number: int | None) -> int:
        if round_number is None:
            return self._get_unambiguous_status().round
        return self._resolve_round(round_number)

    def _get_unambiguous_status(self) -> RoundStatus:
        status = self.get_status()
        check_unambiguous_uploads(status, self._fetch_cluster_time())
        return status

    def _fetch_cluster_time(self) -> datetime:
        return self.transport.fetch_document("get_overview", messages.Overview).time

    def _change_status(self, version: Version | int, status: VersionStatus, reason: str) -> Version:
        request = _create_request(messages.ChangeVersionStatus, status=status, reason=reason)
        info = self._fetch("change_version_status", VersionInfo, request, version=operator.index(version))
        return self._accept_version(info, info.number)

    def _wait_for_deletion(self, deletion_id: str, wait_seconds: float) -> DeletionStatus:
        deadline = time.monotonic() + wait_seconds
        while True:
            status = next(item for item in self.list_deletions() if item.id == deletion_id)
            if status.state in ("complete", "held") or time.monotonic() >= deadline:
                return status
            time.sleep(_DELETION_POLL_SECONDS)


def _check_reference_inputs(spec: ModelSpec, path: str | os.PathLike[str]) -> None:
    """Fail before anything has changed. The cluster validates the file too, but only after its transfer."""
    from fedmerge.formats.reference_file import load_reference_inputs

    load_reference_inputs(spec, path)
