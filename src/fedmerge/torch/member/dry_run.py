"""Creates an update from a few samples before the training, so that no refusal comes only after it."""

from torch import nn

from fedmerge.formats.settings import ImportanceKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.data.class_mapping import ClassMapping
from fedmerge.torch.member.ranks import RankGroup
from fedmerge.torch.member.spec_dtypes import use_spec_dtypes
from fedmerge.torch.member.training_data import DataSource
from fedmerge.torch.model.sharding import unshard_model
from fedmerge.torch.model.state import isolate_model
from fedmerge.torch.updates import create_update

_SAMPLE_COUNT = 16


def _describe_structure(model: nn.Module) -> object:
    """Return a value that changes if a library wraps, patches, hooks, shards or converts the model."""
    modules = [
        (name, type(module), id(vars(module).get("forward")), *module._forward_hooks)
        for name, module in model.named_modules()
    ]
    return modules, [(item.dtype, item.shape, item.device) for item in model.parameters()]


class DryRun:
    """Every rank makes the same calls."""

    def __init__(
        self,
        model: nn.Module,
        source: DataSource,
        ranks: RankGroup,
        spec: ModelSpec,
        importance: ImportanceKind,
    ) -> None:
        self._model, self._source, self._ranks = model, source, ranks
        self._spec, self._importance = spec, importance
        self._checked_structure: object = None
        # Reading these in the first step would restart a loader with persistent workers.
        with isolate_model(model, source.loader) as root:
            self._items = list(source.read_first_items(root, _SAMPLE_COUNT))
            self.largest_item = max(
                self._items, key=lambda item: len(source.read_labels(root, item)), default=None
            )

    def check_model(self) -> None:
        """Create an update of the unsharded model, and validate it as the cluster will."""
        self._ranks.run_on_first_rank(self._validate_update)
        self._checked_structure = _describe_structure(self._model)

    def check_changed_model(self) -> None:
        """Repeat ``check_model`` if a library has changed the model since."""
        is_changed = self._checked_structure != _describe_structure(self._model)
        if self._ranks.run_on_first_rank(lambda: is_changed):
            with unshard_model(self._model), use_spec_dtypes(self._model, self._spec):
                self.check_model()
            self._checked_structure = _describe_structure(self._model)

    def _validate_update(self) -> None:
        source, spec, mapping = self._source, self._spec, None
        if source.class_names and spec.class_names:
            # Every label gets the first row, because the true mapping may ignore all of these samples.
            mapping = ClassMapping(spec.class_names[:1] * len(source.class_names), spec.class_names)
        create_update(
            self._model,
            self._items,
            importance=self._importance,
            importance_sample_count=_SAMPLE_COUNT,
            unpack_batch=source.unpack_batch,
            class_names=mapping,
            spec=spec,
            loss_function=source.loss_function,
        ).validate(spec, self._importance)
