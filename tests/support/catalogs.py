"""Class names, and random updates that hold a given list of classes."""

from fedmerge import Update
from fedmerge.formats.update import encode_row_names
from fedmerge.formats.update_schema import CLASS_NAMES_KEY, get_kronecker_keys
from tests.support.federations import create_random_update


def create_class_names(count, start=0):
    """Return GTINs with leading zeros, which are not in sorted order."""
    return tuple(f"{index * 7919 % 1_000_003:014}" for index in range(start, start + count))


def create_named_update(spec, class_names, seed=0, importance="diagonal", base_version=None):
    update = create_random_update(spec.resize_classifier(len(class_names)), seed, importance)
    arrays = update.arrays | {CLASS_NAMES_KEY: encode_row_names(tuple(class_names))}
    return Update(arrays, update.sample_count, base_version)


def select_update_classes(spec, update, class_names):
    """Return ``update`` with only the rows of ``class_names``, in that order."""
    indices = {name: index for index, name in enumerate(update.class_names)}
    rows, factors = [indices[name] for name in class_names], get_kronecker_keys(spec.classifier)
    arrays = update.arrays | {CLASS_NAMES_KEY: encode_row_names(tuple(map(str, class_names)))}
    for key, array in update.arrays.items():
        if key.partition("/")[2] in spec.class_tensor_names:
            arrays[key] = array[rows]
        elif key in (factors.output_basis, factors.output_diagonal):
            arrays[key] = array[..., rows]
    return Update(arrays, update.sample_count, update.base_version)
