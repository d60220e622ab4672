"""The limits and timeouts of a node's storage service."""

from dataclasses import dataclass

from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS

_MIB = 2**20


@dataclass(frozen=True)
class StorageSettings:
    # Chunks from members, chunks from other nodes and fetched chunks have separate budgets, so that two
    # nodes that wait for each other cannot deadlock. Together they bound the service's memory.
    upload_buffer_bytes: int = 1024 * _MIB
    replica_buffer_bytes: int = 384 * _MIB
    fetch_buffer_bytes: int = 256 * _MIB
    cache_bytes: int = 512 * _MIB
    reserved_disk_bytes: int = 256 * _MIB

    queue_timeout_seconds: float = 10.0
    stall_timeout_seconds: float = 30.0
    upload_stall_timeout_seconds: float = UPLOAD_STALL_TIMEOUT_SECONDS
    min_write_hedge_seconds: float = 4.0
    optional_write_seconds: float = 4.0  # A publication waits this long for a version's third replicas.
    min_read_hedge_seconds: float = 0.5
    disk_check_timeout_seconds: float = 5.0
    local_read_hedge_seconds: float = 2.0
    read_timeout_seconds: float = 30.0
    read_stall_seconds: float = 10.0  # A replica counts as absent while one read of it takes longer.

    maintenance_interval_seconds: float = 2.0
    # A restart takes less, and so causes no copying.
    repair_delay_seconds: float = 30.0
    # The node of rank r repairs an object whose record has needed that for r times this duration.
    repair_takeover_seconds: float = 30.0
    min_scrub_interval_seconds: float = 10.0
    scrub_time_fraction: float = 0.02
    third_replica_idle_seconds: float = 60.0
    third_replica_max_disk_fraction: float = 0.7
    surplus_release_disk_fraction: float = 0.85
    repair_max_disk_fraction: float = 0.95  # For a chunk that survives one failure already.
    uncommitted_lifetime_seconds: float = 3600.0
