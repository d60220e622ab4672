"""The objects that a ``Member`` uses both in a round and to deploy a version."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from torch import nn

from fedmerge.client import Client
from fedmerge.errors import ConflictError, FedmergeError, InvalidInputError
from fedmerge.formats.spec import ModelSpec
from fedmerge.member.retries import is_outage, is_transient, retry_call
from fedmerge.member.state import MemberState
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.member.training import LocalTraining
from fedmerge.torch.member.training_data import NamedCounts

Result = TypeVar("Result")


@dataclass
class MemberContext:
    """Every rank makes the same calls. ``loop_timeout`` is set while ``Member.iterate_rounds`` runs."""

    model: nn.Module
    client: Client
    state: MemberState
    ranks: RankGroup
    training: LocalTraining
    reviewer: VersionReviewer
    loop_timeout: float | None = None
    _has_known_classes: bool = False

    def call_cluster(self, function: Callable[[], Result], subject: str) -> Result:
        """Call ``function`` on rank 0. Within ``iterate_rounds``, it is repeated until an outage ends."""
        return self.ranks.run_on_first_rank(partial(self.retry_in_loop, function, subject, is_outage))

    def run_round_step(self, function: Callable[[], Result], subject: str) -> Result:
        """Like ``call_cluster``, but it also outlasts a change of the cluster's state during the call."""
        return self.ranks.run_on_first_rank(partial(self.retry_in_loop, function, subject))

    def retry_in_loop(
        self,
        function: Callable[[], Result],
        subject: str,
        should_retry: Callable[[FedmergeError], bool] = is_transient,
    ) -> Result:
        timeout = self.loop_timeout
        return function() if timeout is None else retry_call(function, should_retry, timeout, subject)

    def inspect_data(self, spec: ModelSpec | None = None) -> None:
        self.training.inspect_data(*self.run_round_step(partial(self._fetch_data_context, spec), "the spec"))
        self.ranks.run_on_first_rank(self._check_validation_inputs)

    def _check_validation_inputs(self) -> None:
        if self.reviewer.validation_loader is not None and self.reviewer.score_function is None:
            self.training.check_validation_inputs(self.reviewer.validation_loader)

    def _fetch_data_context(self, spec: ModelSpec | None) -> tuple[ModelSpec, NamedCounts]:
        spec = spec or self.client.get_spec()
        try:
            self.training.trainer.check_class_names(spec)
        except InvalidInputError as error:
            if not (self._has_known_classes and self.loop_timeout is not None):
                raise
            # Only a restore removes classes from the catalog, and the operator must add them again.
            raise ConflictError(error.code, error.message) from None
        self._has_known_classes = spec.class_names is not None
        return spec, self.state.read_trained_counts()
