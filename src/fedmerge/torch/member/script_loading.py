"""The public ``load_model``, which keeps the row order that a round's logit hook depends on."""

from collections.abc import Iterable
from functools import wraps

from torch import nn

from fedmerge.formats.catalog import RowNames
from fedmerge.formats.spec import ModelSpec
from fedmerge.torch.member.label_logits import find_logit_hook
from fedmerge.torch.model import state


@wraps(state.load_model, assigned=["__doc__"])
def load_model(
    model: nn.Module,
    source: state.ModelSource,
    *,
    class_names: Iterable[str] | None = None,
    spec: ModelSpec | None = None,
) -> RowNames | None:
    hook = find_logit_hook(model) if isinstance(model, nn.Module) else None
    if class_names is None and hook is not None and hook.row_order is not None:
        class_names, spec = hook.row_order.row_names, spec or hook.row_order.spec
    return state.load_model(model, source, class_names=class_names, spec=spec)
