"""Handlers that delete a federation or erase a member's updates, and report the progress."""

from fedmerge.node.api.call import Call
from fedmerge.protocol.deletion_messages import (
    DeleteFederationQuery,
    DeletionList,
    DeletionStatus,
    EraseMember,
    Erasure,
)
from fedmerge.rounds.keys import DELETION_PREFIX
from fedmerge.rounds.records import Deletion
from fedmerge.rounds.removal import deletion, purging


async def delete_federation(call: Call) -> DeletionStatus:
    federation_id = call.parse_query(DeleteFederationQuery).id
    return await _read_status(
        call, await call.run_federation_command(deletion.delete_federation, federation_id)
    )


async def erase_member(call: Call) -> Erasure:
    repository, member = call.node.repository, call.request.match_info["member"]
    status = None
    if not (await call.read_document(EraseMember)).dry_run:
        status = await _read_status(call, await call.run_federation_command(deletion.erase_member, member))
    federation = await repository.read_federation(call.federation.name)
    stop_round = await deletion.find_erasure_bound(repository, federation, member)
    versions = await deletion.list_dependent_versions(repository, federation.name, member, stop_round)
    return Erasure(member=member, unreplayable_versions=tuple(versions), deletion=status)


async def list_deletions(call: Call) -> DeletionList:
    records = await call.node.repository.list_records(DELETION_PREFIX, Deletion)
    deletion_ids = sorted(records, key=lambda deletion_id: records[deletion_id].requested_at)
    return DeletionList(deletions=tuple([await _read_status(call, item) for item in deletion_ids]))


async def _read_status(call: Call, deletion_id: str) -> DeletionStatus:
    return await purging.read_deletion_status(call.node.repository, call.node.membership, deletion_id)
