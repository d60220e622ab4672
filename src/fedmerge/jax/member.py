"""A JAX member's part in a federation, around its own training loop."""

import logging
import os
from collections.abc import Iterable
from copy import deepcopy
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from fedmerge.client import Client, Receipt, Version
from fedmerge.client.reviews import Measurement
from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import check_known_classes, find_rows, match_class_names, parse_class_names
from fedmerge.formats.dtypes import Array
from fedmerge.formats.model_file import read_model
from fedmerge.formats.spec import ModelSpec
from fedmerge.jax.estimation import ImportanceEstimator, IndexedInputs, Samples
from fedmerge.jax.rounds import Round
from fedmerge.jax.tracing import Apply, Tensors
from fedmerge.member.instructions import Instructions
from fedmerge.member.lifecycle import RoundPlan, TrainingLifecycle
from fedmerge.member.reports import select_scored_classes
from fedmerge.member.state import MemberState

logger = logging.getLogger("fedmerge")


def _parse_samples(inputs: Any, labels: ArrayLike, subject: str) -> tuple[IndexedInputs, Array]:
    array = np.asarray(labels)
    if array.ndim != 1 or array.dtype.kind not in "iu":
        message = f"{subject} is {array.dtype} {list(array.shape)}; expected one integer for each sample."
        raise InvalidInputError("invalid_labels", message)
    if hasattr(inputs, "__len__") and len(inputs) != len(array):
        raise InvalidInputError(
            "invalid_labels", f"{subject} has {len(array)} entries for {len(inputs)} inputs."
        )
    return inputs, array.astype(np.int64)


class Member:
    """Takes part in a federation's rounds. The state directory has what must last between them.

    Args:
        config: The path of the member's credentials file, or a ``Client``.
        apply: ``apply(tensors, inputs)`` returns the logits in evaluation mode. ``tensors`` has the names and
            shapes of the spec.
        inputs: The training inputs: ``inputs[indices]`` is the batch for an ascending array of indices.
        labels: The label of each training input. A negative one is ignored.
        class_names: The class of each of the member's labels. A federation with a catalog requires it.
        validation_data: Held-out ``(inputs, labels)``, on which the member scores and reports each version.
    """

    def __init__(
        self,
        config: str | os.PathLike[str] | Client,
        apply: Apply,
        inputs: IndexedInputs,
        labels: ArrayLike,
        *,
        class_names: Iterable[str] | None = None,
        validation_data: tuple[IndexedInputs, ArrayLike] | None = None,
    ) -> None:
        self.client = config if isinstance(config, Client) else Client(config)
        self._apply = apply
        self._training_data = _parse_samples(inputs, labels, "labels")
        self._validation_data = validation_data and _parse_samples(*validation_data, "validation_data[1]")
        self._class_names = None if class_names is None else parse_class_names(class_names)
        self._state = MemberState(self.client)
        self._lifecycle = TrainingLifecycle(self.client, self._state)
        self._plan: RoundPlan
        self._round: Round | None = None
        self._instructions: Instructions | None = None

    @property
    def training_id(self) -> str | None:
        """Identifies the training in progress, also after a restart. Name its checkpoints after it."""
        return (self._plan.training_id or self._round.version.model_digest) if self._round else None

    @property
    def training_config(self) -> dict[str, Any]:
        """The operator's JSON object for the round of ``start_round``, or else for the next upload."""
        return deepcopy(self._get_instructions().revision.config)

    def get_attachment(self, name: str) -> bytes:
        return self._get_instructions().get_attachment(name)

    def _get_instructions(self) -> Instructions:
        return self._instructions or Instructions.download(self.client, self.client.get_training_config())

    def start_round(self, *, restart: bool = False) -> Round:
        """Wait for the outcome of the pending upload, report on the latest version, and start from it.

        A round that an earlier process left unfinished continues with its base, unless ``restart`` is true.
        """
        restart, self._round = restart or self._round is not None, None
        self._state.acquire_ownership()
        try:
            self._round = self._load_round(restart)
            logger.info("Training from version %d.", self._round.version.number)
            return self._round
        finally:
            if self._round is None:
                self._state.release_ownership()

    def _load_round(self, restart: bool) -> Round:
        client, lifecycle = self.client, self._lifecycle
        plan = lifecycle.plan_round(restart, self._review_latest_version)
        spec, version = plan.spec, plan.base
        if version is None:
            message = "The federation has no version; a JAX member needs `federation create --initial-model`."
            raise InvalidInputError("no_version", message)
        samples = self._map_samples(spec, *self._training_data)
        if not (samples.rows >= 0).any():
            raise InvalidInputError("invalid_labels", "labels has no sample of an active class.")
        started = Round(
            self._apply,
            spec,
            client.get_federation().settings.importance,
            samples,
            self._find_label_rows(spec),
            version,
            read_model(client.download_model(version), spec=spec),
            lifecycle.read_mean_step(version),
            lifecycle.read_drift_state(),
            self._state.read_recipe_usage(plan.training_id),
            partial(self._state.record_recipe_usage, plan.training_id),
        )
        self._instructions, self._plan = Instructions.download(client, plan.training_config), plan
        lifecycle.record_start(plan)
        lifecycle.check_training_config(plan.training_config.revision, is_required=True)
        return started

    def _save_update(self, current: Round, tensors: Tensors) -> None:
        """Save the update, and then replace it if a version was published during the training."""
        noise_seed = self._state.read_record().noise_seed
        self._lifecycle.save_update(self._plan, *current.create_update(tensors, noise_seed), {})
        self._round = None
        if (newer := self._lifecycle.fetch_newer_base(self._plan)) is not None:
            self._state.replace_update(*current.create_update(tensors, noise_seed, newer))

    def finish_round(self, tensors: Tensors) -> Receipt:
        """Create, save and upload the update of the trained ``tensors``. Others keep the version's values.

        After a failed upload, a repeated call or the next ``start_round`` resumes it.
        """
        self._state.acquire_ownership()
        try:
            if self._round is not None:
                self._save_update(self._round, tensors)
            receipt = self._lifecycle.upload_update()
        finally:
            if self._round is None:
                self._state.release_ownership()
        logger.info("Round %d has accepted the update.", receipt.round)
        return receipt

    def _find_label_rows(self, spec: ModelSpec) -> Array:
        if spec.class_names is None:
            if self._class_names is not None:
                raise InvalidInputError("no_catalog", "class_names is given, but spec has no class names.")
            return np.arange(spec.class_count)
        if self._class_names is None:
            raise InvalidInputError("missing_class_names", "The federation has a catalog; pass class_names.")
        # An unfinished round's catalog can lack classes of the current one.
        check_known_classes(self._class_names, self.client.get_spec().class_names or (), "The catalog")
        rows = np.array(find_rows(match_class_names(self._class_names, spec.class_names), spec.class_names))
        return np.where(np.isin(rows, spec.retired_rows), -1, rows)

    def _map_samples(self, spec: ModelSpec, inputs: IndexedInputs, labels: Array) -> Samples:
        rows = self._find_label_rows(spec)
        if labels.max(initial=0) >= len(rows):
            raise InvalidInputError(
                "invalid_labels", f"A label is {labels.max()}; expected 0 to {len(rows) - 1}."
            )
        return Samples(inputs, np.where(labels < 0, -1, rows[labels.clip(0)]))

    def _review_latest_version(self) -> Version | None:
        """If the report withdraws the version, return the one that replaces it."""
        version = self.client.get_latest_version()
        if version is None or self._validation_data is None:
            return version
        spec, metric_suffix = select_scored_classes(self.client, version)
        if spec is None or not ((samples := self._map_samples(spec, *self._validation_data)).rows >= 0).any():
            logger.warning("Version %d gets no report: validation_data has no active class.", version.number)
            return version

        tensors = read_model(self.client.download_model(version), spec=spec)
        # It refuses a wrong apply, whose scores could withdraw a good version.
        estimator = ImportanceEstimator(
            self._apply, spec, version.manifest.settings.importance, tensors, samples
        )

        def score_model(path: Path) -> Measurement:
            accuracy = estimator.measure_accuracy(read_model(path, spec=spec))
            return Measurement(accuracy, int((samples.rows >= 0).sum()), f"balanced_accuracy{metric_suffix}")

        version = self.client.review_version(version, score_model)
        return self.client.get_version() if version.status == "withdrawn" else version
