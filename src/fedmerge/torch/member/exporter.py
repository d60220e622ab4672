"""Exports a version for a member's stores, without changing the member's model or its round."""

import logging
import shutil
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fedmerge.client import Version
from fedmerge.client.evidence import write_evidence
from fedmerge.client.model_export import commit_export, read_earlier_threshold, stage_export
from fedmerge.formats.model_export import EVIDENCE_NAME, MODEL_NAME, ModelExport, UnknownThreshold
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.member.selection import fetch_deployable_version
from fedmerge.torch.data.batches import Batch, LabeledBatches
from fedmerge.torch.member.input_check import InputCheck, LoaderInputs
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.model.input_hook import list_tensors
from fedmerge.torch.model.pretrained import write_pretrained_files
from fedmerge.torch.model.state import isolate_parameters, load_model
from fedmerge.torch.unknown_threshold import measure_threshold, read_unknown_batches

logger = logging.getLogger("fedmerge")

_CHECKED_BATCH_COUNT = 16


@dataclass(frozen=True)
class ModelExporter:
    reviewer: VersionReviewer
    unknown_loader: Iterable[Any] | None
    rejection_rate: float
    check_inputs: bool

    def export_version(self, requested: Version | int, directory: Path) -> ModelExport:
        client = self.reviewer.client
        version = fetch_deployable_version(client, requested)
        spec, revision = client.get_spec(), client.get_training_config(version=version)
        refitted_by = version.refitted_by if version.is_refitted else None
        with stage_export(directory) as staging_directory:
            shutil.copyfile(model_path := client.download_model(version), staging_directory / MODEL_NAME)
            arrays = ModelArrays.load(model_path).apply_catalog(spec)
            threshold = self._measure_threshold(spec, arrays) or read_earlier_threshold(directory, model_path)
            if threshold is None and self.reviewer.trainer.loss_function is None:
                logger.warning(
                    "The export has no threshold for unknown products. It needs a validation_loader with "
                    "samples of the version's classes."
                )
            client.download_attachments(staging_directory, revision)
            model_name = write_pretrained_files(self.reviewer.trainer.model, arrays, staging_directory)
            numbers = [version.number] if refitted_by is None else [version.number, refitted_by]
            write_evidence(
                staging_directory / EVIDENCE_NAME, [client.get_signed_manifest(n) for n in numbers]
            )
            retired_names = {*arrays.retired_class_names, *spec.retired_class_names}
            export = ModelExport(
                federation=client.federation,
                version=version.number,
                refitted_by=refitted_by,
                status=fetch_deployable_version(client, version).status,  # The measurement takes time.
                manifest_digest=version.manifest.digest,
                model_file=model_name,
                class_names=arrays.class_names,
                retired_class_names=tuple(n for n in arrays.class_names or () if n in retired_names),
                training_config_revision=revision.revision,
                training_config=revision.config,
                unknown_threshold=threshold,
            )
            export = commit_export(staging_directory, directory, export)
        logger.info("Exported version %d to %s.", version.number, directory)
        return export

    def _measure_threshold(self, spec: ModelSpec, arrays: ModelArrays) -> UnknownThreshold | None:
        trainer, loader, unpack_batch = (
            self.reviewer.trainer,
            self.reviewer.validation_loader,
            self.reviewer.unpack_batch,
        )
        if trainer.loss_function is not None or loader is None:
            return None
        with isolate_parameters(trainer.model, loader) as root:
            load_model(root, arrays)  # The rows of classes that are newer than the version stay.
            known: Iterable[Batch] = LabeledBatches(root, loader, unpack_batch)
            if mapping := trainer.map_classes(spec.replace_retired_classes(arrays.retired_class_names)):
                known = mapping.map_batches(known)
            unknown = None
            if self.unknown_loader is not None:
                unknown = read_unknown_batches(root, self.unknown_loader, unpack_batch, loader)
                if self.check_inputs:
                    known = _record_inputs(known, known_inputs := LoaderInputs())
                    unknown = _check_unknown_inputs(unknown, known_inputs)
            class_count = None if arrays.class_names is None else len(arrays.class_names)
            return measure_threshold(root, known, unknown, class_count, self.rejection_rate)


def _record_inputs(batches: Iterable[Batch], inputs: LoaderInputs) -> Iterator[Batch]:
    for batch in batches:
        inputs.add_batch(list_tensors(batch.inputs), None)
        yield batch


def _check_unknown_inputs(batches: Iterable[Batch], known_inputs: LoaderInputs) -> Iterator[Batch]:
    """Unknown products may be atypical, so only a scale that no augmentation explains is refused."""
    check = InputCheck(known_inputs, "unknown_loader", "It must yield inputs as validation_loader does.")
    for batch_index, batch in enumerate(batches):
        if batch_index < _CHECKED_BATCH_COUNT:
            check.add_batch([list_tensors(batch.inputs)], None)
        yield batch
    check.refuse_mismatch(min_batch_count=_CHECKED_BATCH_COUNT + 1)
