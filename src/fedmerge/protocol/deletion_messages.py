"""The JSON documents for the deletion of a federation and the erasure of a member's updates."""

from typing import Literal

from pydantic import Field

from fedmerge.formats.schema import Digest, Identifier, Schema


class DeleteFederationQuery(Schema):
    """``id`` is that of ``get_federation``, so a repeated request spares a successor with the same name."""

    id: Digest


class DeletionStatus(Schema):
    """The deletion of a federation, whose ``id`` it has, or with ``member`` the erasure of its updates.

    ``purging``: the coordinator deletes the records. ``held``: a backup keeps the chunks until it finishes.
    ``collecting``: ``pending_nodes`` have not confirmed that their disks are free of the chunks.
    Of those, ``absent_volume_nodes`` had another disk, which must return or be confirmed as erased.
    """

    id: Digest
    federation: Identifier
    member: Identifier | None
    state: Literal["purging", "held", "collecting", "complete"]
    pending_nodes: tuple[str, ...] = ()
    is_archive_pending: bool = Field(default=False, exclude_if=lambda value: not value)
    absent_volume_nodes: tuple[str, ...] = ()


class DeletionList(Schema):
    deletions: tuple[DeletionStatus, ...]


class EraseMember(Schema):
    """With ``dry_run``, nothing changes."""

    dry_run: bool


class Erasure(Schema):
    """``unreplayable_versions`` merged or carried one of the updates, or restore a version that did."""

    member: Identifier
    unreplayable_versions: tuple[int, ...]
    deletion: DeletionStatus | None
