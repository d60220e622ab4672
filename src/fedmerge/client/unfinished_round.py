"""The training configuration of the round that a ``Member`` has left unfinished in the state directory.

A program builds its model and loader before ``start_round``, so it needs that round's revision by then.
"""

import json
from pathlib import Path

_returned_revisions: dict[Path, int] = {}  # By record path, because a process can have several clients.


def read_unfinished_revision(record_path: Path) -> int | None:
    """Return None unless a round is unfinished. An unreadable record has no round."""
    _returned_revisions.pop(record_path, None)
    try:
        record = json.loads(record_path.read_bytes())
        if record.get("is_pending"):
            return None
        revision = int(record["unfinished_round"].get("training_config_revision", 0))
    except (AttributeError, KeyError, OSError, TypeError, ValueError):
        return None
    _returned_revisions[record_path] = revision
    return revision


def pop_returned_revision(record_path: Path) -> int | None:
    """Return this process's last result of ``read_unfinished_revision``, once."""
    return _returned_revisions.pop(record_path, None)
