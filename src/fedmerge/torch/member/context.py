"""The objects that a ``Member`` uses both in a round and to deploy a version."""

import logging
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import TypeVar

from torch import nn

from fedmerge.client import Client
from fedmerge.client.transport import RetryTimeoutError, wait_for_result
from fedmerge.formats.spec import ModelSpec
from fedmerge.member.state import MemberState
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.reviewer import VersionReviewer
from fedmerge.torch.member.training import LocalTraining
from fedmerge.torch.member.training_data import NamedCounts

logger = logging.getLogger("fedmerge")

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

    def call_cluster(self, function: Callable[[], Result], subject: str) -> Result:
        """Call ``function`` on rank 0. Within ``iterate_rounds``, it is repeated until an outage ends."""

        def attempt_call(_deadline: float) -> list[Result] | None:
            try:
                return [function()]
            except RetryTimeoutError as error:  # A transfer has a timeout of its own.
                logger.warning("Still waiting for %s: %s", subject, error)
                return None

        if (timeout := self.loop_timeout) is None:
            return self.ranks.run_on_first_rank(function)
        return self.ranks.run_on_first_rank(lambda: wait_for_result(attempt_call, timeout, subject)[0])

    def inspect_data(self, spec: ModelSpec | None = None) -> None:
        self.training.inspect_data(*self.call_cluster(partial(self._fetch_data_context, spec), "the spec"))
        self.ranks.run_on_first_rank(self._check_validation_inputs)

    def _check_validation_inputs(self) -> None:
        if self.reviewer.validation_loader is not None and self.reviewer.score_function is None:
            self.training.check_validation_inputs(self.reviewer.validation_loader)

    def _fetch_data_context(self, spec: ModelSpec | None) -> tuple[ModelSpec, NamedCounts]:
        spec = spec or self.client.get_spec()
        self.training.trainer.check_class_names(spec)
        return spec, self.state.read_trained_counts()
