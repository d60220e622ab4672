"""Selects a version for production, and loads it into a member's model or exports it."""

import logging
from collections.abc import Iterable
from dataclasses import replace
from functools import partial
from operator import length_hint
from pathlib import Path
from typing import Any

from fedmerge.client import Version
from fedmerge.formats.model_export import ModelExport
from fedmerge.formats.model_file import ModelArrays
from fedmerge.member.instructions import Instructions
from fedmerge.member.offline import CachedVersion, OfflineVersions
from fedmerge.member.selection import fetch_current_version, repeat_stale_selection
from fedmerge.torch.data.samplers import unwrap_loader
from fedmerge.torch.member.context import MemberContext
from fedmerge.torch.member.exporter import ModelExporter
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.member.shared_loaders import run_with_shared_loaders
from fedmerge.torch.model.sharding import unshard_model
from fedmerge.torch.model.state import isolate_model, isolate_parameters
from fedmerge.torch.personalization import personalize_model

logger = logging.getLogger("fedmerge")


class Deployment:
    """Every rank makes the same calls. ``Member`` validates and documents their arguments."""

    def __init__(self, context: MemberContext) -> None:
        self._context, self._model, self._ranks = context, context.model, context.ranks
        self._client, self._reviewer, self._training = context.client, context.reviewer, context.training
        self._trainer, self._source = context.training.trainer, context.training.source
        self._offline_versions = OfflineVersions(context.client)

    def load_version(self, version: Version | int | None, personalize: bool) -> tuple[Version, Instructions]:
        cached = self._ranks.run_on_first_rank(partial(self._offline_versions.find_fallback, version))
        is_scored = version is None and cached is None and self._reviewer.validation_loader is not None
        needs_counts = self._source.has_labels and self._source.class_counts is None
        # A machine that only deploys may have an empty loader.
        batch_counts = self._ranks.run_on_all_ranks(partial(length_hint, self._source.loader, 1))
        can_check_inputs = self._source.check_inputs and all(batch_counts)
        reviewer = self._reviewer
        if needs_counts and not any(batch_counts):
            needs_counts, reviewer = False, replace(reviewer, compute_prior=None)
        needs_data = personalize or (is_scored and (needs_counts or can_check_inputs))

        def fetch_model(
            rank_batches: Iterable[Any], shards: Iterable[Any]
        ) -> tuple[CachedVersion, ModelArrays]:
            # A loss_function needs its batches on their device, and a dispatched loader has all batches.
            is_shared = self._source.has_labels and not self._source.is_dispatched and any(batch_counts)
            selector = replace(reviewer, training_loader=rank_batches) if is_shared else reviewer
            fetched = cached or self._fetch_version(selector, version)
            return fetched, self._read_model(fetched, shards if personalize else None)

        with unshard_model(self._model):
            if self._ranks.run_on_first_rank(lambda: needs_data):  # Other ranks need no validation_loader.
                self._context.inspect_data(cached.spec if cached else None)
            loaders = self._source.loader, self._training.select_shard() if personalize else ()
            (loaded, spec, _, instructions), arrays = run_with_shared_loaders(
                self._ranks, fetch_model, loaders, partial(isolate_model, self._model, self._source.loader)
            )
            self._trainer.load_model(spec, arrays)
        if self._training.loss_check.may_assume_label_order(spec):
            logger.warning(
                "The logits follow the catalog and not class_names. member.row_names names them, and "
                "logits[:, member.label_rows] has them in the order of class_names."
            )
        return loaded, instructions

    def export_model(
        self,
        directory: Path,
        version: Version | int | None,
        unknown_loader: Iterable[Any] | None,
        rejection_rate: float,
    ) -> ModelExport:
        reviewer = replace(self._reviewer, trainer=self._trainer.copy_without_round())
        can_report = version is None and not self._training.is_in_round
        unknown_loader = unwrap_loader(unknown_loader, keeps_device=False)
        exporter = ModelExporter(reviewer, unknown_loader, rejection_rate, self._source.check_inputs)

        def export_version(is_reporting: bool) -> ModelExport:
            if version is not None:
                return exporter.export_version(version, directory)
            if is_reporting:
                with isolate_parameters(self._model, self._source.loader):
                    reviewer.review_latest_version(self._context.state.read_update())
            return repeat_stale_selection(export_selected_version)

        def export_selected_version() -> ModelExport:
            with isolate_parameters(self._model, self._source.loader):
                selected = reviewer.select_version()
            return exporter.export_version(selected, directory)

        with unshard_model(self._model):
            is_reporting = self._ranks.run_on_first_rank(
                lambda: (
                    can_report
                    and reviewer.validation_loader is not None
                    and length_hint(self._source.loader, 1) > 0
                )
            )
            if is_reporting:
                self._context.inspect_data()
            return self._context.call_cluster(partial(export_version, is_reporting), "the export")

    def _fetch_version(self, reviewer: VersionReviewer, requested: Version | int | None) -> CachedVersion:
        def download_version(version: Version) -> CachedVersion:
            path = self._client.download_model(version)
            return self._offline_versions.record_version(version, path, is_selected=requested is None)

        if requested is not None:
            return download_version(fetch_current_version(self._client, requested))
        reviewer.review_latest_version(self._context.state.read_update())
        return repeat_stale_selection(lambda: download_version(reviewer.select_version()))

    def _read_model(self, cached: CachedVersion, shards: Iterable[Any] | None) -> ModelArrays:
        """With ``shards``, the result is personalised."""
        spec, arrays = cached.spec, ModelArrays.load(cached.model_path)
        if shards is not None:
            mapping = self._trainer.load_model(spec, arrays)
            arrays = personalize_model(
                self._model,
                spec,
                self._training.limit_loader(shards),
                self._reviewer.validation_loader,
                self._source.unpack_batch,
                mapping,
                self._training.compute_scoring_prior,
                self._training.compute_shard_prior,
            )
        return arrays
