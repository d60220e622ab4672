"""The classes on which a member scores a version."""

from fedmerge.client import Client, Version
from fedmerge.formats.spec import ModelSpec


def select_scored_classes(client: Client, version: Version) -> tuple[ModelSpec | None, str]:
    """Return the current spec with the version's retired classes too, or None if no class stays active.

    The cluster compares two reports by the current spec and the metric, so other classes need the second
    result as a suffix of the metric.
    """
    current, published = client.get_spec(), client.get_spec(version.manifest.spec_digest)
    names = {*current.retired_class_names, *published.retired_class_names} & {*(current.class_names or ())}
    if names and len(names) == current.class_count:
        return None, ""
    spec = current.replace_retired_classes(names)
    return spec, "" if spec.digest == current.digest else f"_{spec.digest[-16:]}"
