"""The files of versions, at an output path or in the state directory: as published, or refitted."""

import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fedmerge.client.cache import get_model_path, list_cached_models, write_cached_file
from fedmerge.client.download import download_file
from fedmerge.client.files import get_partial_path, lock_partial_file
from fedmerge.client.transfer import ProgressCallback, treat_downloads_as_optional
from fedmerge.client.transport import Transport, logger
from fedmerge.client.versions import Version
from fedmerge.errors import ConflictError, IntegrityError, UnavailableError
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.files import commit_file
from fedmerge.formats.output_paths import prepare_output_path
from fedmerge.formats.side_outputs import FileKind, SideOutputKind, describe_kind, get_file_stem
from fedmerge.protocol.messages import VersionInfo

OutputPath = str | os.PathLike[str] | None


@dataclass(frozen=True)
class VersionFiles:
    """``fetch_info(number)`` describes a version after checking its manifest against the client's history.

    NumPy is imported only for a refitted model, so that other commands start quickly.
    """

    transport: Transport
    state_directory: Path
    fetch_info: Callable[[int], VersionInfo]

    def has_cached_model(self, model_digest: str) -> bool:
        return self.find_cached_model(model_digest) is not None

    def find_cached_model(self, model_digest: str) -> Path | None:
        """Return the path of a cached model, without verifying it."""
        path = get_model_path(self._get_cache_directory("model"), model_digest)
        return path if path.exists() else None

    def download_file(
        self,
        info: VersionInfo,
        kind: FileKind,
        output_path: OutputPath = None,
        on_progress: ProgressCallback | None = None,
    ) -> Path:
        if not info.ranges:
            raise ConflictError("version_removed", f"The cluster no longer keeps version {info.number}.")
        source_path = self._find_earlier_model(info, output_path) if kind == "model" else None
        base_path = get_model_path(self._get_cache_directory("model"), str(info.manifest.base_digest))
        is_base = kind == "model" and bool(info.model_change_ranges) and base_path.is_file()
        write_file = partial(
            download_file,
            self.transport,
            info,
            kind,
            on_progress,
            source_path=base_path if is_base else source_path,
            is_base=is_base,
        )
        if output_path:
            write_file(Path(output_path))
            return Path(output_path)
        digest = str(info.manifest.get_file_digest(kind))
        return write_cached_file(self._get_cache_directory(kind), digest, write_file)

    def download_side_output(self, number: int, kind: SideOutputKind, output_path: OutputPath) -> Path | None:
        """Return None if the version has no such file, or, with a warning, if no node can serve it."""
        info = self.fetch_info(number)
        if info.manifest.get_file_digest(kind) is None or not info.ranges:
            return None
        try:
            with treat_downloads_as_optional():
                return self.download_file(info, kind, output_path)
        except (IntegrityError, UnavailableError) as error:
            logger.warning("Continuing without the %s of version %d: %s", describe_kind(kind), number, error)
            return None

    def download_refitted_model(
        self, info: VersionInfo, output_path: OutputPath, on_progress: ProgressCallback | None
    ) -> Path:
        source = self._fetch_refitting_version(info)
        path, base_path = Path(output_path) if output_path else None, None
        if path is not None:
            prepare_output_path(path)
            base_path = path if path.exists() and compute_file_digest(path) == info.model_digest else None
        base_path = base_path or self.download_file(info, "model", None, on_progress)
        classifier_path = self.download_file(source, "refitted_classifier", None, on_progress)
        write_file = partial(_write_refitted_model, base_path, classifier_path)
        if path is None:
            return write_cached_file(
                self.state_directory / "refitted-models", source.manifest.digest, write_file
            )
        write_file(path)
        return path

    def find_refitting_version(
        self, versions: Iterable[Version], path: str | os.PathLike[str], file_digest: str
    ) -> Version | None:
        """Return the first of ``versions`` whose base and refitted classifier give the file at ``path``."""
        from fedmerge.formats.refitted_classifier import read_classifier_digest, read_refitted_model
        from fedmerge.formats.tensor_file import compute_model_digest

        classifier_digest = read_classifier_digest(path)
        for source in versions if classifier_digest else ():
            if source.manifest.refitted_classifier_digest == classifier_digest:
                base_path = self.download_file(self.fetch_info(source.manifest.base_version or 0), "model")
                classifier_path = self.download_file(self.fetch_info(source.number), "refitted_classifier")
                if compute_model_digest(read_refitted_model(base_path, classifier_path)) == file_digest:
                    return source
        return None

    def _find_earlier_model(self, info: VersionInfo, output_path: OutputPath) -> Path | None:
        """Return the file that most likely holds the version's unchanged tensors, if it has any."""
        if info.unchanged_mask is None:
            return None
        directory = self._get_cache_directory("model")
        paths = [get_model_path(directory, str(info.manifest.base_digest)), *list_cached_models(directory)]
        return next(filter(os.path.isfile, [*paths, Path(output_path)] if output_path else paths), None)

    def _fetch_refitting_version(self, info: VersionInfo) -> VersionInfo:
        assert info.refitted_by is not None
        source = self.fetch_info(info.refitted_by)
        if not source.manifest.refitted_classifier_digest or source.manifest.base_digest != info.model_digest:
            message = f"The manifest of version {source.number} has no classifier for version {info.number}."
            raise IntegrityError("unexpected_response", message)
        return source

    def _get_cache_directory(self, kind: FileKind) -> Path:
        return self.state_directory / f"{get_file_stem(kind)}s"


def _write_refitted_model(base_path: Path, classifier_path: Path, path: Path) -> None:
    """Replace ``path``, which may be ``base_path``, unless it already holds the refitted model."""
    from fedmerge.formats.refitted_classifier import read_refitted_model
    from fedmerge.formats.tensor_file import compute_model_digest, serialize_tensors

    prepare_output_path(path)
    with lock_partial_file(path) as descriptor:
        model = read_refitted_model(base_path, classifier_path)
        if path.exists() and compute_file_digest(path) == compute_model_digest(model):
            get_partial_path(path).unlink()
            return
        with open(descriptor, "wb", closefd=False) as file:
            file.writelines(serialize_tensors(model))
            file.truncate()
        commit_file(descriptor, get_partial_path(path), path)
