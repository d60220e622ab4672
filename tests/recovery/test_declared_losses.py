"""Repair keeps a recovery's declaration of a lost chunk until a node has that chunk."""

import pytest

from fedmerge.membership.topology import Redundancy
from fedmerge.storage.records import StoredObject
from fedmerge.storage.repair import build_repaired_record
from fedmerge.storage.replica_file import describe_chunk
from fedmerge.storage.replication import Locations
from tests.recovery.test_source_selection import NODES


@pytest.mark.parametrize(("holders", "expected"), [([], ((0,), True)), ([NODES[0]], ((), False))])
def test_holder_that_has_not_started_does_not_undo_a_declared_loss(holders, expected):
    record = StoredObject(
        object_id="a" * 32,
        chunks=(describe_chunk(b"model", (5,)),),
        replicas=(("a", "b"),),
        disk_ids={"a": "a", "b": "b"},
        missing_indices=(0,),
        is_declared_lost=True,
    )
    locations = Locations(record.object_id, record.chunks, [holders], answered_names={"a"})
    repaired = build_repaired_record(record, locations, {node.name: node for node in NODES}, Redundancy(2))
    assert (repaired.missing_indices, repaired.is_declared_lost) == expected
