"""A member's whole part in a federation, around its own training loop."""

import logging
import os
from collections.abc import Iterable
from functools import partial
from typing import Any

from numpy.typing import ArrayLike
from torch import Tensor, nn
from torch.optim import Optimizer

from fedmerge.client import Client, Version
from fedmerge.errors import FedmergeError, InvalidInputError
from fedmerge.formats.catalog import RowNames
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.settings import DEFAULT_IMPORTANCE
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.update import Update
from fedmerge.importance.probe import validate_class_counts
from fedmerge.protocol.messages import Receipt
from fedmerge.torch.batches import BatchUnpacker, check_reiterable
from fedmerge.torch.classifier_rows import get_recorded_classes
from fedmerge.torch.drift import DriftState
from fedmerge.torch.evaluation import measure_accuracy
from fedmerge.torch.inference import convert_class_counts
from fedmerge.torch.label_counts import count_labels
from fedmerge.torch.losses import LossFunction, ScoreFunction, measure_score, refuse_classifier_options
from fedmerge.torch.member_state import MemberState
from fedmerge.torch.model_state import ModelSource, isolate_model, unwrap_model
from fedmerge.torch.personalization import personalize_model
from fedmerge.torch.ranks import RankGroup
from fedmerge.torch.trainer import NewerVersion, RoundTrainer, StartingPoint

logger = logging.getLogger("fedmerge")


class Member:
    """Trains ``model`` in a federation's rounds, with the recipe and drift correction.

    What must last between rounds is in the client's state directory, so each round can be a new process.
    With ``torch.distributed``, every rank makes the same calls, and rank 0 talks to the cluster.

    Args:
        config: The path of the member's credentials file, or a ``Client``.
        model: The member's model, with or without parallel and ``torch.compile`` wrappers.
        loader: A re-iterable of the member's training batches.
        class_names: The class of each of the member's labels. A federation with a catalog requires it.
        validation_loader: Held-out batches, on which the member scores and reports each version.
        class_counts: The number of training samples of each label; by default they are counted.
        unpack_batch: Returns ``(inputs, labels)`` for a batch that is neither a pair nor a dictionary.
        loss_function: For any model but a single-label classifier. ``loss_function(model, batch)`` returns
            the mean training loss of one item of a loader.
        score_function: ``score_function(model, validation_loader)`` returns the score to report, where higher
            is better. It requires ``loss_function``, whose negated mean is the default.
    """

    def __init__(
        self,
        config: str | os.PathLike[str] | Client,
        model: nn.Module,
        loader: Iterable[Any],
        *,
        class_names: Iterable[str] | None = None,
        validation_loader: Iterable[Any] | None = None,
        class_counts: ArrayLike | Tensor | None = None,
        unpack_batch: BatchUnpacker | None = None,
        loss_function: LossFunction | None = None,
        score_function: ScoreFunction | None = None,
    ) -> None:
        if loss_function is not None:
            refuse_classifier_options(
                class_names=class_names, class_counts=class_counts, unpack_batch=unpack_batch
            )
        elif score_function is not None:
            raise InvalidInputError("invalid_argument", "score_function requires loss_function.")
        check_reiterable(loader, "loader")
        check_reiterable(validation_loader, "validation_loader")
        self.client = config if isinstance(config, Client) else Client(config)
        self._model, self._loader, self._validation_loader = model, loader, validation_loader
        self._unpack_batch, self._score_function = unpack_batch, score_function
        self._given_counts = (
            None if class_counts is None else validate_class_counts(convert_class_counts(class_counts))
        )
        self._counts = self._given_counts
        self._trainer = RoundTrainer(
            model, loader, self._get_label_counts, class_names, loss_function=loss_function
        )
        self._state, self._ranks = MemberState(self.client), RankGroup()
        self._unsaved_update: Update | None = None
        self._base_version: Version | None = None
        self._importance = DEFAULT_IMPORTANCE

    @property
    def row_names(self) -> RowNames | None:
        """The class of each of the model's logits, once a version with a catalog is loaded."""
        with unwrap_model(self._model) as root:
            return get_recorded_classes(root)[0]

    def start_round(self) -> Version | None:
        """Load the round's starting point into the model, and return the version that it comes from.

        The call first waits until the member's pending upload, if any, is merged or rejected. If the
        federation has no version yet, it leaves the model unchanged and returns None.
        """
        version, start, self._trainer.state, self._counts = self._ranks.run_on_first_rank(self._prepare_round)
        self._trainer.start_round(start)
        return version

    def attach_optimizer(self, optimizer: Optimizer) -> None:
        """Make each ``optimizer.step()`` clip the gradients and add a part of the drift correction."""
        self._trainer.attach_optimizer(optimizer)

    def compute_loss(self, logits: Any, labels: Tensor) -> Tensor:
        """Return the recipe's loss of the model's output, for the member's own label indices."""
        return self._trainer.compute_loss(logits, labels)

    def finish_round(self, **update_options: Any) -> Receipt:
        """Create, save and upload the update; wait for an open round, but not for publication.

        ``update_options`` go to ``create_update``. After a failure, a repeated call or the next
        ``start_round`` resumes the upload.
        """
        return self._ranks.run_on_first_rank(partial(self._upload_update, update_options))

    def load_version(self, version: Version | int | None = None, *, personalize: bool = False) -> Version:
        """Load a version for production, by default the latest approved one. It ends a round in progress.

        ``personalize`` fits the version to the member's own data and class mix, with no exchange.
        """
        if self._trainer.loss_function is not None:
            refuse_classifier_options(personalize=personalize)
        loaded, spec, arrays = self._ranks.run_on_first_rank(partial(self._fetch_model, version, personalize))
        self._trainer.load_model(spec, arrays)
        return loaded

    def _get_label_counts(self) -> Array:
        if self._counts is None:
            self._state.create_directory()
            cache_path = self.client.get_state_path("label-counts.json")
            with isolate_model(self._model, self._loader) as root:
                context = repr(self._trainer.class_names)
                self._counts = count_labels(root, self._loader, self._unpack_batch, cache_path, context)
        return self._counts

    def _prepare_round(self) -> tuple[Version | None, StartingPoint, DriftState, Array | None]:
        spec, self._counts = self.client.get_spec(), self._given_counts
        self._importance = self.client.get_federation().settings.importance  # finish_round can be offline.
        self._unsaved_update = None
        self._trainer.check_class_names(spec)
        # Counting later would restart the loader inside the training loop.
        if spec.classifier is not None and self._trainer.loss_function is None:
            self._get_label_counts()
        self._state.wait_for_pending_update()
        version = self._base_version = self._review_latest_version()
        spec = self.client.get_spec()
        if version is None:
            return None, StartingPoint(spec), DriftState(), self._counts
        # A memory map outlasts the deletion of the state directory.
        model, manifest = ModelArrays.load(self.client.download_model(version)), version.manifest
        mean_step, previous_model = self._state.read_mean_step(version), None
        if mean_step is None and manifest.base_digest and self.client.has_cached_model(manifest.base_digest):
            previous_model = ModelArrays.load(self.client.download_model(manifest.base_version))
        start = StartingPoint(spec, version, model, mean_step, previous_model)
        return version, start, self._state.read_drift_state(), self._counts

    def _review_latest_version(self) -> Version | None:
        """Report on the latest version. If that withdraws it, return the version that replaces it."""
        version = self.client.get_latest_version()
        if version is None or self._validation_loader is None:
            return version
        spec, loader, sample_count = self.client.get_spec(), self._validation_loader, 0

        def score_model(source: ModelSource) -> float:
            nonlocal sample_count
            mapping = self._trainer.load_model(spec, source)
            if (loss_function := self._trainer.loss_function) is not None:
                score, sample_count = measure_score(self._model, loader, loss_function, self._score_function)
                return score
            accuracy, sample_count = measure_accuracy(
                self._model, loader, self._unpack_batch, mapping, self._trainer.compute_log_prior
            )
            return accuracy

        own_score, update = None, self._state.read_update()
        if update is not None and any(item.digest == update.digest for item in version.manifest.inputs):
            own_score = score_model(ModelArrays(update.tensors, update.class_names, spec.class_tensor_names))
        version = self.client.review_version(
            version, score_model, own_score=own_score, sample_count=lambda: sample_count
        )
        return self.client.get_version() if version.status == "withdrawn" else version

    def _fetch_newer_version(self) -> NewerVersion | None:
        """Return the latest version, if merges and no rollback have followed the round's own."""
        if self._base_version is None:
            return None
        try:
            newer = [item for item in self.client.list_versions() if item.version > self._base_version.number]
            if not newer or any(item.restores_version is not None for item in newer):
                return None
            version = self.client.get_version(newer[-1].version)
            model = ModelArrays.load(self.client.download_model(version))
        except FedmergeError as error:  # The update must still be saved.
            logger.warning("The update keeps version %d as its base: %s", self._base_version.number, error)
            return None
        if model.class_names is not None and self._trainer.class_names is None:
            return None  # The operator has named the classes since, and the upload reports that.
        return NewerVersion(version, model, len(newer))

    def _upload_update(self, update_options: dict[str, Any]) -> Receipt:
        if self._trainer.is_in_round:
            defaults = {
                "importance": self._importance,
                "unpack_batch": self._unpack_batch,
                "noise_seed": self._state.read_record().noise_seed,
            }
            self._unsaved_update = self._trainer.finish_round(
                self._fetch_newer_version(), **defaults | update_options
            )
        if (update := self._unsaved_update) is not None:
            self._state.save_update(update, self._trainer.state)
            self._unsaved_update = None
        if (receipt := self._state.upload_update(update)) is None:
            raise InvalidInputError("round_not_started", "Call start_round before finish_round.")
        return receipt

    def _fetch_model(
        self, number: Version | int | None, personalize: bool
    ) -> tuple[Version, ModelSpec, ModelArrays]:
        if number is None:
            latest, number = self._review_latest_version(), self.client.get_approved_version()
            if latest is not None and number is None:
                logger.warning("No version is approved, so load_version loads the latest, %d.", latest.number)
            elif latest is not None and number is not None and number.number < latest.number:
                logger.warning(
                    "Version %d is not approved yet, so load_version loads version %d. It needs the reports "
                    "of members with a validation_loader, or the operator's approval.",
                    latest.number,
                    number.number,
                )
        version, spec = self.client.get_version(number), self.client.get_spec()
        arrays = ModelArrays.load(self.client.download_model(version))
        if personalize:
            mapping = self._trainer.load_model(spec, arrays)
            arrays = personalize_model(
                self._model,
                spec,
                self._loader,
                self._validation_loader,
                self._unpack_batch,
                mapping,
                self._trainer.compute_log_prior,
            )
        return version, spec, arrays
