"""How a classifier stores its rows, if it is not a plain linear layer."""

from collections.abc import Iterable, Sequence
from typing import Literal, Self

from fedmerge.formats.schema import Schema


class HeadSpec(Schema):
    """The tensors of a classifier whose logits are features · rowsᵀ + bias_scale · bias.

    The features include the head's scale and any normalisation of its input. ``weight`` has one row per class
    on ``class_axis``, and may end in axes of length 1. With ``normalizes_rows``, each row is divided by its
    norm, and multiplied by its entry of ``magnitude`` if there is one.
    """

    weight: str
    bias: str | None = None
    magnitude: str | None = None
    normalizes_rows: bool = False
    class_axis: Literal[0, 1] = 0

    @property
    def tensor_names(self) -> tuple[str, ...]:
        return tuple(name for name in (self.weight, self.bias, self.magnitude) if name)

    @property
    def has_unit_rows(self) -> bool:
        return self.normalizes_rows and self.magnitude is None


class ClassTensors(tuple[str, ...]):
    """The names of the tensors that have an axis of classes. Without a ``head``, that is always axis 0."""

    head: HeadSpec | None

    def __new__(cls, names: Iterable[str] = (), head: HeadSpec | None = None) -> Self:
        instance = super().__new__(cls, names)
        instance.head = names.head if isinstance(names, ClassTensors) else head
        return instance

    def get_axis(self, name: str) -> int:
        return self.head.class_axis if self.head and name == self.head.weight else 0

    def count_classes(self, name: str, shape: Sequence[int]) -> int:
        """Return the number of classes in tensor ``name`` with ``shape``, or 0 if it lacks that axis."""
        return shape[axis] if (axis := self.get_axis(name)) < len(shape) else 0

    def resize_shape(self, name: str, shape: Sequence[int], class_count: int) -> tuple[int, ...]:
        axis = self.get_axis(name)
        return (*shape[:axis], class_count, *shape[axis + 1 :])
