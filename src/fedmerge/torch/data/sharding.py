"""How the ranks of a member share its samples. journal/design/declared-sharding.md has the reasons."""

from collections.abc import Sequence
from typing import Any, Literal, NamedTuple, get_args

from fedmerge.errors import InvalidInputError
from fedmerge.torch.data.samplers import (
    can_rebuild_loader,
    find_shard_sampler,
    has_index_batches,
    is_dispatched_loader,
    is_indexed_loader,
    is_prepared_loader,
    is_stream_shard,
)

Sharding = Literal["disjoint", "replicated"]


class LoaderShard(NamedTuple):
    """The loader yields part ``position`` of ``part_count`` of a data set that the SDK can read whole."""

    position: int
    part_count: int
    dataset_size: int | None = None


def validate_sharding(sharding: Sharding | None) -> None:
    if sharding not in (None, *get_args(Sharding)):
        raise InvalidInputError(
            "invalid_argument", f"sharding is {sharding!r}; expected one of {get_args(Sharding)}."
        )


def describe_shard(loader: Any, rank: int, rank_count: int) -> LoaderShard | Sharding | None:
    """Return what a ``DistributedSampler`` or accelerate shows about this rank's ``loader``."""
    if is_dispatched_loader(loader) or is_stream_shard(getattr(loader, "dataset", None)):
        return LoaderShard(rank, rank_count)
    base = getattr(loader, "base_dataloader", loader)
    if not is_indexed_loader(base):
        return "disjoint" if is_prepared_loader(loader) else None  # accelerate has divided its files.
    if (sampler := find_shard_sampler(base)) is None:
        return None
    if not (has_index_batches(base) or can_rebuild_loader(base)):  # Only this rank's part can be counted.
        return "disjoint"
    part_count = getattr(sampler, "num_replicas", None) or sampler.num_processes
    position = getattr(sampler, "rank", getattr(sampler, "process_index", rank % part_count))
    return LoaderShard(position, part_count, len(base.dataset))  # type: ignore[arg-type]


def select_shard_ranks(
    sharding: Sharding | None, shards: Sequence[LoaderShard | Sharding | None]
) -> list[int]:
    """Return one rank for each distinct data set. ``shards`` has each rank's ``describe_shard``."""
    parts = [shard for shard in shards if isinstance(shard, LoaderShard) and shard.part_count == len(shards)]
    if len(parts) == len(shards) and len({part.dataset_size for part in parts}) == 1:
        return [0]
    if all(shard == "disjoint" for shard in shards) or (sharding == "disjoint" and parts):
        return list(range(len(shards)))
    if sharding is None:
        raise InvalidInputError(
            "missing_sharding",
            f"The job has {len(shards)} ranks, and loader does not show how they share the samples. Pass "
            'sharding="disjoint" to Member if each rank loads other samples, or sharding="replicated" if '
            "every rank loads all of them, in any order and with any augmentation.",
        )
    if sharding == "replicated":
        return [0]
    # A sampler may divide the data set of one machine among the ranks of that machine.
    return [
        rank for rank, shard in enumerate(shards) if not (isinstance(shard, LoaderShard) and shard.position)
    ]
