"""Writes a version to a directory for a member's stores, and verifies such a directory."""

import os
import shutil
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING

from fedmerge.client.evidence import read_signed_manifests
from fedmerge.client.file_switch import create_staging_directory, switch_files
from fedmerge.client.versions import Version
from fedmerge.errors import ConflictError, IntegrityError, InvalidInputError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.file_locks import lock_descriptor
from fedmerge.formats.files import create_directory, replace_file, sync_directory
from fedmerge.formats.model_export import (
    DESCRIPTION_NAME,
    EVIDENCE_NAME,
    MODEL_CONFIG_NAME,
    MODEL_NAME,
    UNMERGED_MODEL_NAME,
    ModelExport,
    UnknownThreshold,
)
from fedmerge.formats.model_file import ModelArrays

if TYPE_CHECKING:
    from fedmerge.client.base import BaseClient


@contextmanager
def stage_export(directory: Path) -> Iterator[Path]:
    """Yield an empty directory on the same file system, after deleting those of killed processes."""
    if directory.exists() and not directory.is_dir():
        raise InvalidInputError("invalid_output", f"The output path {directory} is not a directory.")
    create_directory(directory)
    with ExitStack() as stack:
        stack.callback(os.close, descriptor := os.open(directory, os.O_RDONLY))
        lock_descriptor(descriptor, directory)
        yield stack.enter_context(create_staging_directory(directory))


def read_earlier_threshold(directory: Path, model_path: Path) -> UnknownThreshold | None:
    """Return the threshold of the export in ``directory``, if it was measured for the same model file."""
    if not (directory / DESCRIPTION_NAME).exists():
        return None
    export = ModelExport.load(directory)
    is_same_model = export.files.get(export.model_file) == compute_file_digest(model_path)
    return export.unknown_threshold if is_same_model else None


def commit_export(staging_directory: Path, directory: Path, export: ModelExport) -> ModelExport:
    """Replace an earlier export by the staged files, and no other file.

    That is atomic if the file system has links. Otherwise the weights are deleted first and added last, so
    they never lie beside another export's class names or preprocessing, and the description moves before the
    other files, so an interrupted export can be repeated.
    """
    files = {path.name: compute_file_digest(path) for path in sorted(staging_directory.iterdir())}
    earlier_files = ModelExport.load(directory).files if (directory / DESCRIPTION_NAME).exists() else {}
    for name in files.keys() - earlier_files.keys():
        if (path := directory / name).exists() and compute_file_digest(path) != files[name]:
            raise ConflictError(
                "output_exists", f"{path} is not part of an earlier export; choose another directory."
            )
    export = export.model_copy(update={"files": files})
    with replace_file(staging_directory / DESCRIPTION_NAME, 0o666) as file:
        file.write(f"{export.model_dump_json(indent=1)}\n".encode())
    for name in files:
        # Some writers ignore the umask and use mode 0600, so a store's service account could not read them.
        shutil.copymode(staging_directory / DESCRIPTION_NAME, staging_directory / name)
        with (staging_directory / name).open("rb") as file:
            os.fsync(file.fileno())
    weight_names = [name for name in (UNMERGED_MODEL_NAME, MODEL_NAME) if name in files]
    names = [DESCRIPTION_NAME, *(files.keys() - weight_names), *weight_names]
    obsolete_names = earlier_files.keys() - files.keys()
    if files != earlier_files:
        # A file with the same content needs no link, through which a concurrent open can fail.
        unchanged_names = [name for name in files if files[name] == earlier_files.get(name)]
        changed_names = [name for name in names if name not in unchanged_names]
        if switch_files(staging_directory, directory, changed_names, obsolete_names):
            names = unchanged_names
        else:
            for name in (*weight_names, *obsolete_names):
                (directory / name).unlink(missing_ok=True)
    for name in names:
        sync_directory(directory)
        (staging_directory / name).replace(directory / name)
    sync_directory(directory)
    return export


def verify_export(client: "BaseClient", directory: Path, expected: Version | int | None) -> Version:
    """Compare the files with the description, and the description with what the cluster has published."""
    export = ModelExport.load(directory)
    export.check_files(directory)
    model_path = directory / export.model_file
    version = client.verify_model(model_path, export.version if expected is None else expected)
    manifests = read_signed_manifests(directory / EVIDENCE_NAME, client.credentials.unlabeled_certificate)
    if all(manifest.digest != export.manifest_digest for manifest in manifests):
        message = (
            f"No statement in {directory / EVIDENCE_NAME} signs the manifest of version {export.version}."
        )
        raise IntegrityError("invalid_signature", message)
    revision = client.get_training_config(version=version)
    model = ModelArrays.load(model_path)
    published_values = {
        "federation": client.federation,
        "manifest_digest": client.get_version(export.version).manifest.digest,
        "refitted_by": version.refitted_by,
        "class_names": model.apply_catalog(client.get_spec() if export.class_names else None).class_names,
        "training_config": revision.config,
        "training_config_revision": revision.revision,
        # The export adds the class names to the model's configuration.
        "files": export.files
        | {a.name: a.digest for a in revision.attachments if a.name != MODEL_CONFIG_NAME},
    }
    for field, value in published_values.items():
        if getattr(export, field) != value:
            message = (
                f"{field} in {directory / DESCRIPTION_NAME} differs from what the cluster has published."
            )
            raise IntegrityError("digest_mismatch", message)
    return version
