"""The client that connects a ``Member`` to a simulated federation."""

import os
from operator import index
from pathlib import Path
from typing import Any, NoReturn

from fedmerge.client import Client, Version
from fedmerge.errors import InvalidInputError, NotFoundError, UploadRejectedError
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import write_tensor_file
from fedmerge.formats.training_config import TrainingConfig
from fedmerge.formats.update import Update
from fedmerge.protocol.messages import Discount, FederationInfo, Receipt, RoundStatus, UploadStatus
from fedmerge.protocol.operator_messages import VersionOverview
from fedmerge.torch.simulation.federation import (
    FEDERATION_NAME,
    SimulatedFederation,
    SimulatedVersion,
    format_member_name,
)


class SimulatedClient(Client):
    """Answers the calls of a training round from ``federation``. Any other raises ``needs_cluster``.

    No call blocks, so the caller publishes a round's version before the member starts the next round. While
    ``max_version`` is set, later versions are hidden, which starts the round of a late member.
    """

    def __init__(self, federation: SimulatedFederation, member_index: int, state_directory: Path) -> None:
        self.credentials = Credentials.model_construct(
            federation=FEDERATION_NAME, member=format_member_name(member_index)
        )
        self.max_version: int | None = None
        self._simulation, self._index, self._directory = federation, member_index, state_directory
        self._federation = FEDERATION_NAME

    def __getattr__(self, name: str) -> NoReturn:
        if name in ("transport", "_cached_state"):
            raise InvalidInputError(
                "needs_cluster", "This call needs a cluster; a simulated member only trains its rounds."
            )
        raise AttributeError(name)

    def get_state_path(self, name: str) -> Path:
        return self._directory / name

    def get_spec(self, digest: str | None = None) -> ModelSpec:
        return self._simulation.spec

    def get_federation(self) -> FederationInfo:
        return FederationInfo.model_construct(
            name=FEDERATION_NAME, spec_digest=self.get_spec().digest, settings=self._simulation.settings
        )

    def get_training_config(self, **_: Any) -> TrainingConfig:
        return TrainingConfig()

    def get_next_training_config(self) -> TrainingConfig:
        return TrainingConfig()

    def get_status(self) -> RoundStatus:
        latest_number = max(self._simulation.versions, default=None)
        return RoundStatus.model_construct(
            round=(latest_number or 0) + 1,
            state="open",
            accepted_members=tuple(map(format_member_name, self._simulation.uploads)),
            latest_version=latest_number,
        )

    def get_latest_version(self) -> Version | None:
        numbers = [n for n in self._simulation.versions if self.max_version is None or n <= self.max_version]
        return self.get_version(max(numbers)) if numbers else None

    def get_version(self, version: Version | int | None = None) -> Version:
        return self._find_version(version).version

    def list_versions(self) -> tuple[VersionOverview, ...]:
        manifests = (item.version.manifest for item in self._simulation.versions.values())
        return tuple(
            VersionOverview.model_construct(
                version=item.version, round=item.round, model_digest=item.model_digest, restores_version=None
            )
            for item in manifests
        )

    def has_cached_model(self, model_digest: str) -> bool:
        return any(item.model_digest == model_digest for item in self.list_versions())

    def download_model(self, version: Version | int | None = None, *_: Any, **__: Any) -> Path:
        return self._write_file(self._find_version(version), "model")

    def download_mean_step(self, version: Version | int, *_: Any, **__: Any) -> Path | None:
        found = self._find_version(version)
        return self._write_file(found, "mean_step") if "mean_step" in found.files else None

    def download_reference_inputs(self, *_: Any, **__: Any) -> Path | None:
        source = self._simulation.reference_inputs
        return Path(source) if isinstance(source, str | os.PathLike) else None

    def upload(self, update: Update | str | os.PathLike[str], **_: Any) -> Receipt:
        update = update if isinstance(update, Update) else Update.load(update)
        update.validate(self.get_spec(), self._simulation.importance)
        self._simulation.uploads[self._index] = update
        return Receipt(upload_id=update.digest, round=self.get_status().round, digest=update.digest)

    def get_upload(self, receipt: Receipt) -> UploadStatus:
        fields: dict[str, Any] = {"state": "accepted", "receipt": receipt}
        if (found := self._simulation.versions.get(receipt.round)) is not None:
            report = found.reports.get(receipt.digest)
            if report is None:
                reason = {"code": "round_closed", "message": "The round ended without this update."}
                fields = {"state": "rejected", "reason": reason}
            elif report.rejection_code:
                reason = {"code": report.rejection_code, "message": report.message or ""}
                fields = {"state": "rejected", "reason": reason}
            else:
                fields |= {"state": "published", "version": receipt.round}
                if report.weight_factor < 1:
                    fields["discount"] = Discount(
                        member=format_member_name(self._index),
                        round=receipt.round,
                        weight_factor=report.weight_factor,
                        message=report.message or "",
                    )
        return UploadStatus.model_validate(
            receipt.model_dump() | fields | {"member": self.credentials.member}
        )

    def wait_for_version(self, receipt: Receipt, timeout: float | None = None) -> Version:
        if (number := self.get_upload(receipt).raise_if_rejected().version) is None:
            raise UploadRejectedError(
                "round_closed",
                f"The simulation has not merged round {receipt.round}, and cannot wait for it.",
            )
        return self.get_version(number)

    def _find_version(self, version: Version | int | None) -> SimulatedVersion:
        versions = self._simulation.versions
        if (number := max(versions, default=0) if version is None else index(version)) not in versions:
            raise NotFoundError("no_version", f"The simulation has not published version {number}.")
        return versions[number]

    def _write_file(self, version: SimulatedVersion, kind: FileKind) -> Path:
        """Each file replaces the last of its kind, whose memory maps stay valid."""
        self._directory.mkdir(parents=True, exist_ok=True)
        write_tensor_file(path := self._directory / f"{kind}.safetensors", version.files[kind])
        return path
