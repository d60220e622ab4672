"""An exported version: a directory with everything that a replay needs, and no reference to a cluster."""

import json
import os
from collections.abc import Mapping, Sequence
from datetime import UTC, datetime
from pathlib import Path
from typing import TypeVar

from fedmerge.errors import ConflictError, IntegrityError, InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import create_directory, replace_file
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.merge_request import MergeRequest, ModelReference
from fedmerge.formats.schema import StoredDocument
from fedmerge.formats.side_outputs import SIDE_OUTPUT_KINDS, FileKind, get_file_stem
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update

Document = TypeVar("Document", bound=StoredDocument)


class ExportDirectory:
    """The files of an export. Each ``load_`` method checks what it reads against the manifest,
    directly or through the merge request.

    A rollback has no inputs of its own. Its export holds those of the version that it restores, and
    ``history/<version>.json`` links ``manifest.json`` to that version's manifest.
    """

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path)
        self.manifest_path = self.path / "manifest.json"
        self.evidence_path = self.path / "evidence.json"
        self.request_path = self.path / "request.json"
        self.spec_path = self.path / "spec.json"
        self.model_path = self.get_file_path("model")
        self.reference_path = self.path / "reference-inputs.safetensors"
        self.base_path = self.path / "base.safetensors"

    def get_file_path(self, kind: FileKind) -> Path:
        return self.path / f"{get_file_stem(kind)}.safetensors"

    def get_input_path(self, member: str) -> Path:
        return self.path / "inputs" / f"{member}.safetensors"

    def get_base_path(self, request: MergeRequest, model: ModelReference) -> Path:
        return self.base_path if model == request.base else self.path / f"base-{model.version}.safetensors"

    def write_documents(
        self, request: MergeRequest, specs: Mapping[str, ModelSpec], manifests: Sequence[Manifest]
    ) -> None:
        """Write to a new directory or to the same export. ``manifests`` is a chain, newest first."""
        content = manifests[0].content
        if not self._can_hold_export(content):
            raise ConflictError(
                "output_exists",
                f"{self.path} is neither empty nor an export of version {manifests[0].version}.",
            )
        # Members' updates are confidential, and an existing directory keeps its mode.
        create_directory(self.path, 0o700)
        _write_file(self.manifest_path, content)
        create_directory(self.path / "inputs", 0o700)
        _write_file(self.request_path, request.content)
        for digest, spec in specs.items():
            _write_file(self._get_spec_path(request, digest), spec.content)
        for manifest in manifests[1:]:
            _write_file(self._get_history_path(manifest.version), manifest.content)

    def write_status(self, status: str) -> None:
        """The status can change later, and no digest covers it."""
        document = {"status": status, "exported_at": datetime.now(UTC).isoformat(timespec="seconds")}
        _write_file(self.path / "status.json", json.dumps(document).encode())

    def load_manifest(self) -> Manifest:
        return _load_manifest(self.manifest_path)

    def load_merge_manifest(self) -> Manifest:
        """Return the manifest of the merge that produced the model, following rollbacks."""
        manifest = self.load_manifest()
        model_digest = manifest.model_digest
        while (target_version := manifest.restores_version) is not None:
            while True:
                path = self._get_history_path(manifest.parent_version)
                parent = _load_manifest(path)
                _check_digest(path, parent.digest, manifest.parent_digest)
                manifest = parent
                if manifest.version <= target_version:
                    break
            _check_digest(f"The model of version {manifest.version}", manifest.model_digest, model_digest)
        if not manifest.inputs:
            raise InvalidInputError(
                "not_replayable",
                f"Version {manifest.version} is the initial model; it has no inputs to merge.",
            )
        return manifest

    def load_request(self, manifest: Manifest) -> MergeRequest:
        """Return the merge request of ``manifest``, which ``load_merge_manifest`` returned."""
        if manifest.algorithm_version == 1 and not self.request_path.exists():  # Release 0.1.0 wrote none.
            return MergeRequest.from_manifest(manifest)
        request = _load_document(MergeRequest, self.request_path, "invalid_manifest")
        for field, value in request.describe_manifest_fields().items():
            if getattr(manifest, field) != value:
                message = f"{self.request_path} differs from the manifest in {field}."
                raise IntegrityError("digest_mismatch", message)
        return request

    def load_specs(self, request: MergeRequest) -> dict[str, ModelSpec]:
        specs = {}
        for digest in request.exported_spec_digests:
            path = self._get_spec_path(request, digest)
            specs[digest] = _load_document(ModelSpec, path, "invalid_spec")
            _check_digest(path, specs[digest].digest, digest)
        return specs

    def load_inputs(self, request: MergeRequest) -> list[Update]:
        updates = [Update.load(self.get_input_path(item.member)) for item in request.inputs]
        for item, update in zip(request.inputs, updates, strict=True):
            _check_digest(self.get_input_path(item.member), update.digest, item.digest)
        return updates

    def load_base_paths(self, request: MergeRequest) -> dict[int, Path]:
        """Return the verified file of each base model, by version."""
        paths = {model.version: self.get_base_path(request, model) for model in request.models}
        for model in request.models:
            _check_digest(paths[model.version], compute_file_digest(paths[model.version]), model.model_digest)
        return paths

    def load_reference_path(self, request: MergeRequest) -> Path | None:
        if request.reference_inputs is None:
            return None
        path = self.reference_path
        _check_digest(path, compute_file_digest(path), request.reference_inputs.digest)
        return path

    def check_model(self, manifest: Manifest) -> None:
        _check_digest(self.model_path, compute_file_digest(self.model_path), manifest.model_digest)
        for kind in SIDE_OUTPUT_KINDS:  # A replay recomputes them, so an export is complete without them.
            if (path := self.get_file_path(kind)).exists():
                _check_digest(path, compute_file_digest(path), manifest.get_file_digest(kind))

    def _can_hold_export(self, manifest_content: bytes) -> bool:
        """Whether the directory has this manifest, or nothing but an interrupted write of a manifest."""
        stored_content = self.manifest_path.read_bytes() if self.manifest_path.exists() else b""
        other_paths = {*self.path.glob("*")} - {
            self.manifest_path,
            *self.path.glob("manifest.json.*.partial"),
        }
        return stored_content == manifest_content or (
            manifest_content.startswith(stored_content) and not other_paths
        )

    def _get_spec_path(self, request: MergeRequest, digest: str) -> Path:
        return self.spec_path if digest == request.spec_digest else self.path / f"spec-{digest}.json"

    def _get_history_path(self, version: int) -> Path:
        return self.path / "history" / f"{version}.json"


def _write_file(path: Path, content: bytes) -> None:
    create_directory(path.parent)
    with replace_file(path, 0o666) as file:
        file.write(content)


def _check_digest(subject: Path | str, actual: str, expected: str | None) -> None:
    if actual != expected:
        raise IntegrityError(
            "digest_mismatch", f"{subject} has the digest {actual}; the manifest has {expected}."
        )


def _load_manifest(path: Path) -> Manifest:
    return _load_document(Manifest, path, "invalid_manifest")


def _load_document(document_type: type[Document], path: Path, code: str) -> Document:
    return document_type.parse_document(path.read_bytes(), code, f"The file {path}", is_stored=True)
