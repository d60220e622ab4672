"""The marker that ``force-quorum`` leaves on the survivor: an id until it has finished, then a fingerprint.

The survivor starts without the reports of the former voters, whose machines may be gone. A copy of its disk
must not, because they may have rejoined and acknowledged writes since. The fingerprint no longer matches
after a reboot, in a copy of the files, and once another voter has joined.
"""

import re
import uuid
from pathlib import Path

from fedmerge.errors import ConflictError
from fedmerge.formats.files import write_file_durably
from fedmerge.node.config import NodeConfig

_MARKER_NAME = "etcd-forced"
_UNFINISHED_PREFIX = b"unfinished-"
# The prefix or the id identifies it, in case the other is damaged. An earlier release left it empty.
_UNFINISHED_PATTERN = re.compile(rb"(%b.*|.*[0-9a-f]{32})?" % _UNFINISHED_PREFIX, re.DOTALL)
_BOOT_ID_PATH = Path("/proc/sys/kernel/random/boot_id")


def mark_unfinished(config: NodeConfig) -> str:
    """Return the id of the recovery, which stays the same until ``mark_finished``."""
    path = config.data_directory / _MARKER_NAME
    if not (path.exists() and path.read_bytes().startswith(_UNFINISHED_PREFIX)):
        write_file_durably(path, _UNFINISHED_PREFIX + uuid.uuid4().hex.encode())
    return path.read_text(errors="replace")


def mark_finished(config: NodeConfig) -> None:
    write_file_durably(config.data_directory / _MARKER_NAME, _compute_fingerprint(config))


def check_finished(config: NodeConfig) -> None:
    """Before the federations are recovered, the survivor would publish lost version numbers again."""
    path = config.data_directory / _MARKER_NAME
    if path.exists() and _UNFINISHED_PATTERN.fullmatch(path.read_bytes()):
        raise ConflictError(
            "force_quorum_unfinished",
            f"`fedmerge cluster force-quorum` did not finish on node {config.name}. Run it again.",
        )


def may_start_alone(config: NodeConfig) -> bool:
    try:
        return (config.data_directory / _MARKER_NAME).read_bytes() == _compute_fingerprint(config)
    except FileNotFoundError:
        return False


def _compute_fingerprint(config: NodeConfig) -> bytes:
    return b"%d %b" % (config.voter_list_path.stat().st_ctime_ns, _BOOT_ID_PATH.read_bytes())
