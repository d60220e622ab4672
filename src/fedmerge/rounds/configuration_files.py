"""The stored objects that a federation's rounds require: its spec, reference inputs and attachments.

History pages count as such files, because each replaces records of the metadata.
"""

from fedmerge.metadata.store import Entry
from fedmerge.rounds.history.pages import find_page_object_id, get_version_page_prefix
from fedmerge.rounds.keys import FederationKeys
from fedmerge.rounds.specs import get_spec_record_key


def list_configuration_prefixes(name: str) -> tuple[str, ...]:
    """Return the prefixes of a federation's records of such files."""
    keys, spec_prefix = FederationKeys(name), get_spec_record_key(name, "").path
    return spec_prefix, keys.reference_prefix, keys.attachment_prefix, get_version_page_prefix(name)


def find_metadata_object_id(entry: Entry) -> str | None:
    """Return the object that ``entry`` names, if it is the record of a history page or a large spec."""
    parts = entry.key.split("/")
    if len(parts) == 4 and (key := get_spec_record_key(parts[1], parts[3])).path == entry.key:
        return key.decode_record(entry.value).object_id
    return find_page_object_id(entry)


def find_configuration_object_id(entry: Entry) -> str | None:
    """Return the object that ``entry`` names, if it is the record of such a file."""
    if object_id := find_metadata_object_id(entry):
        return object_id
    parts = entry.key.split("/")
    if len(parts) != 4:
        return None
    _, name, _, digest = parts
    keys = FederationKeys(name)
    for key in (keys.get_reference_key(digest), keys.get_attachment_key(digest)):
        if key.path == entry.key:
            return key.decode_record(entry.value).object_id
    return None
