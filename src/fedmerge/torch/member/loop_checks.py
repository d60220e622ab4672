"""The checks that refuse a training loop whose inputs, arguments or loss differ from the declared ones."""

from collections.abc import Callable
from functools import partial

from torch import Tensor, nn

from fedmerge.errors import InvalidInputError
from fedmerge.formats.catalog import match_class_names
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.round_state import ActiveRound
from fedmerge.torch.member.task_check import refuse_other_loss
from fedmerge.torch.member.training_data import DataSource, TrainingData
from fedmerge.torch.model.sharding import unshard_model
from fedmerge.torch.model.state import get_parameters


class LoopInputCheck:
    """Compares one round's forward passes with the loader. ``on_input_mismatch`` precedes each refusal."""

    def __init__(
        self,
        model: nn.Module,
        data: TrainingData,
        ranks: RankGroup,
        on_input_mismatch: Callable[[], None] | None,
    ) -> None:
        self._model, self._data, self._ranks = model, data, ranks
        self._on_input_mismatch = on_input_mismatch

    def check_inputs(self, labels: Tensor | None = None) -> None:
        self._run_input_check(partial(self._data.check_loop_inputs, labels))

    def check_arguments(self) -> None:
        """It runs the model, so it must not be called between a forward pass and its backward pass."""
        check = self._data.argument_check

        def refuse_differences() -> None:
            if check is not None:
                self._run_input_check(partial(check.refuse_differences, self._model))

        if self._ranks.run_on_first_rank(lambda: check is not None and check.has_differences):
            with unshard_model(self._model):
                self._ranks.run_on_first_rank(refuse_differences)

    def _run_input_check(self, check_inputs: Callable[[], None]) -> None:
        try:
            check_inputs()
        except InvalidInputError:
            if callback := self._on_input_mismatch:
                callback()
            raise


class LoopLossCheck:
    """``has_read_rows`` tells that the program has asked for the order of the logits."""

    def __init__(self, model: nn.Module, source: DataSource) -> None:
        self.has_read_rows = False
        self._model, self._source = model, source
        self._initial_shapes = {name: item.shape for name, item in get_parameters(model).items()}

    def may_assume_label_order(self, spec: ModelSpec) -> bool:
        """Whether the classifier was built with one row per label, although logit i is not label i."""
        names = self._source.class_names
        if names is None or spec.class_names is None or self.has_read_rows:
            return False
        weight_name = spec.class_tensor_names[0]
        shape = self._initial_shapes.get(weight_name)
        has_row_per_label = shape is not None and spec.class_tensor_names.count_classes(
            weight_name, shape
        ) == len(names)
        return has_row_per_label and spec.class_names[: len(names)] != match_class_names(
            names, spec.class_names
        )

    def check_loss(self, current: ActiveRound) -> None:
        self._check_label_order(current)
        self._check_task(current)

    def _check_label_order(self, current: ActiveRound) -> None:
        """Refuse a loop that takes its labels for row indices, which would train other classes' rows."""
        is_mapped = current.has_computed_loss or current.logit_hook is not None
        if not is_mapped and self.may_assume_label_order(current.start.spec):
            raise InvalidInputError(
                "invalid_labels",
                "The logits follow the catalog and not class_names, but this step did not use compute_loss. "
                "Call it, or give your own loss logits[:, member.label_rows].",
            )

    def _check_task(self, current: ActiveRound) -> None:
        source = self._source
        is_declared = current.has_computed_loss or source.class_names or source.class_counts is not None
        if source.has_labels and source.check_inputs and not is_declared:
            refuse_other_loss(self._model, current.start.spec)
