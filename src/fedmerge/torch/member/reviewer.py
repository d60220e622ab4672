"""A member's reports on versions, and its choice of the version for production."""

import logging
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import partial
from itertools import islice
from operator import index, length_hint
from typing import Any

from fedmerge.client import Client, Version
from fedmerge.client.reviews import Measurement, normalize_measurement
from fedmerge.errors import InvalidInputError
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.member.reports import select_scored_classes
from fedmerge.member.selection import fetch_deployable_version, repeat_stale_selection
from fedmerge.rounds.review.score_comparison import Comparison, is_refit_preferred
from fedmerge.torch.comparison import VersionComparison
from fedmerge.torch.data.batches import BatchUnpacker, LabeledBatches
from fedmerge.torch.evaluation import PriorFunction, measure_accuracy
from fedmerge.torch.loss_scores import measure_score
from fedmerge.torch.member.scoring import Baseline, HeldOutScorer
from fedmerge.torch.member.trainer import RoundTrainer
from fedmerge.torch.model.losses import ScoreFunction
from fedmerge.torch.model.state import ModelSource, isolate_model, isolate_parameters

logger = logging.getLogger("fedmerge")

_TRAINING_BATCH_COUNT = 64
_COMPARED_VERSION_COUNT = 4


def _is_refitted(version: Version | int) -> bool:
    return isinstance(version, Version) and version.is_refitted


@dataclass(frozen=True)
class _FirstBatches:
    """The start of a training loader, which can be endless."""

    loader: Iterable[Any]

    def __iter__(self) -> Iterator[Any]:
        return islice(self.loader, _TRAINING_BATCH_COUNT)


@dataclass(frozen=True)
class VersionReviewer:
    """A report overwrites the trainer's model. ``own_update`` is the member's last update, if any.

    Without ``compute_prior``, the member's class mix is unknown.
    """

    client: Client
    trainer: RoundTrainer
    validation_loader: Iterable[Any] | None
    unpack_batch: BatchUnpacker | None
    score_function: ScoreFunction | None
    compute_prior: PriorFunction | None
    training_loader: Iterable[Any]
    baseline: Baseline | None
    has_input_scale: Callable[[Version], bool]

    def review_latest_version(self, own_update: Update | None) -> Version | None:
        """Report on the latest version. If that withdraws it, return the version that replaces it."""
        version = self.client.get_latest_version()
        if version is None or self.validation_loader is None or self.client.credentials.read_only:
            return version
        if not self.has_input_scale(version):
            logger.warning(
                "Version %d gets no report: the inputs of loader have another scale than it was trained on.",
                version.number,
            )
            return version
        (spec, suffix), own_score = select_scored_classes(self.client, version), None
        if spec is None or self._has_only_ignored_samples(spec, self.validation_loader):
            logger.warning(
                "Version %d gets no report: validation_loader has only samples of classes that are retired "
                "in that version or the catalog, or are not in the catalog.",
                version.number,
            )
            return version
        score_model = partial(
            self._score_model, spec, self.validation_loader, self.compute_prior, metric_suffix=suffix
        )
        own_digest = own_update and self.client.get_uploaded_digest(own_update.digest)
        is_merged = any(item.digest == own_digest for item in version.manifest.inputs)
        if self.baseline is not None:
            own_score = self._create_scorer(spec).score_baseline(self.baseline).score
        elif own_update and is_merged and own_update.base_version == 0:  # A later base has others' training.
            tensors = own_update.tensors
            if own_update.omitted_names or own_update.quantized_names:
                base_path = self.client.download_model(own_update.base_version)
                tensors = own_update.resolve_tensors(ModelArrays.load(base_path))
            own = score_model(ModelArrays(tensors, own_update.class_names, spec.class_tensor_names))
            own_score = own.score if own.adjusted_score is None else own.adjusted_score
        version = self.client.review_version(version, score_model, own_score=own_score)
        return self.client.get_version() if version.status == "withdrawn" else version

    def _create_scorer(self, spec: ModelSpec) -> HeldOutScorer:
        if (loader := self.validation_loader) is None:
            raise InvalidInputError("invalid_argument", "compare_versions requires a validation_loader.")
        return HeldOutScorer(
            self.trainer, spec, loader, self.unpack_batch, self.score_function, self.compute_prior
        )

    def compare_versions(self, versions: Iterable[Version | int] | None) -> VersionComparison:
        scorer = self._create_scorer(self.client.get_spec())
        baseline = None if self.baseline is None else scorer.score_baseline(self.baseline)

        def score_versions(selected: Iterable[Version | int]) -> VersionComparison:
            models: dict[int, Version | int] = {}
            for item in selected:
                if _is_refitted(models.setdefault(index(item), item)) != _is_refitted(item):
                    message = (
                        f"versions has version {index(item)} with and without is_refitted; expected one."
                    )
                    raise InvalidInputError("invalid_argument", message)
            scores = {n: scorer.score_version(self.client.download_model(m)) for n, m in models.items()}
            return VersionComparison(
                baseline, scores, frozenset(n for n in models if _is_refitted(models[n]))
            )

        if versions is not None:
            return score_versions(versions)
        return repeat_stale_selection(lambda: score_versions(self._list_compared_versions()))

    def _list_compared_versions(self) -> list[Version | int]:
        """Return the last stored versions that are not withdrawn, and the deployed one as it is deployed."""
        overviews = self.client.list_versions()
        numbers = [item.version for item in overviews if item.status != "withdrawn" and not item.is_removed]
        models: dict[int, Version | int] = {number: number for number in numbers[-_COMPARED_VERSION_COUNT:]}
        if models:
            with isolate_parameters(self.trainer.model, self.training_loader):
                deployed = replace(self, trainer=self.trainer.copy_without_round())._find_deployed_version()
            models[deployed.number] = deployed
        return [models[number] for number in sorted(models)]

    def select_version(self) -> Version:
        """Return the version to deploy. ``repeat_stale_selection`` handles its errors."""
        selected, latest = self._find_deployed_version(), self.client.get_version()
        if selected.status != "approved":
            logger.warning("No version is approved, so production gets version %d.", selected.number)
        elif latest.status == "unreviewed":
            logger.warning(
                "Version %d is not approved yet, so production gets version %d. It needs the reports "
                "of members with a validation_loader, or the operator's approval.",
                latest.number,
                selected.number,
            )
        return selected

    def _find_deployed_version(self) -> Version:
        """Return the best version. Without one, the member's data choose the latest or its refitted base."""
        if best := self.client.get_best_version():
            return best
        selected = latest = self.client.get_version()
        if latest.manifest.refitted_classifier_digest is not None:
            base = replace(self.client.get_version(latest.manifest.base_version), is_refitted=True)
            is_offered = base.status != "withdrawn" and base.refitted_by is not None
            comparisons = self._compare_refit(base, latest) if is_offered and self._is_stored(base) else []
            if comparisons and is_refit_preferred(comparisons):
                selected = base
        # Reports may have approved or withdrawn a version during the comparison.
        return self.client.get_best_version() or fetch_deployable_version(self.client, selected)

    def _is_stored(self, version: Version) -> bool:
        return any(
            item.version == version.number and not item.is_removed for item in self.client.list_versions()
        )

    def _compare_refit(self, base: Version, reference: Version) -> list[Comparison]:
        """Compare ``base`` with its refitted classifier to ``reference`` as it was published.

        The result is empty if the member has no sample to score.
        """
        spec, loader = self.client.get_spec(), self.validation_loader
        if loader is None or self._has_only_ignored_samples(spec, loader):
            loader = _FirstBatches(self.training_loader)
            if not length_hint(self.training_loader, 1) or self._has_only_ignored_samples(spec, loader):
                return []
        score_model = partial(self._score_model, spec, loader, None)
        refitted = score_model(self.client.download_model(base, refitted=True))
        reference_score = score_model(self.client.download_model(reference.number)).score
        return [Comparison(refitted.score, reference_score, refitted.sample_count)]

    def _has_only_ignored_samples(self, spec: ModelSpec, loader: Iterable[Any]) -> bool:
        mapping = self.trainer.map_classes(spec)
        if mapping is None or (mapping.label_rows >= 0).all():
            return False
        with isolate_model(self.trainer.model, loader) as root:
            return next(mapping.map_batches(LabeledBatches(root, loader, self.unpack_batch)), None) is None

    def _score_model(
        self,
        spec: ModelSpec,
        loader: Iterable[Any],
        compute_prior: PriorFunction | None,
        source: ModelSource,
        metric_suffix: str = "",
    ) -> Measurement:
        trainer = self.trainer
        mapping = trainer.load_model(spec, source)
        if trainer.loss_function is None:
            measurement = measure_accuracy(trainer.model, loader, self.unpack_batch, mapping, compute_prior)
            measurement = measurement._replace(metric=f"{measurement.metric}{metric_suffix}")
        else:
            measurement = measure_score(trainer.model, loader, trainer.loss_function, self.score_function)
        return normalize_measurement(measurement)
