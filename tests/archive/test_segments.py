"""The selection of the chain of segments, also if two coordinators have written at once."""

import pytest

from fedmerge.archive.segments import Segment, select_chain


@pytest.mark.parametrize(
    ("expected", "others"),
    [
        pytest.param([], [(0, 5, 9)], id="no_snapshot"),
        pytest.param([(0, 0, 5), (0, 5, 9)], [(0, 10, 12)], id="gap"),
        pytest.param(
            [(0, 0, 5), (0, 5, 7), (0, 7, 12)], [(0, 0, 8), (0, 8, 9), (0, 5, 11)], id="two_writers"
        ),
        pytest.param([(0, 0, 9)], [(0, 0, 5), (0, 5, 9)], id="interrupted_compaction"),
        pytest.param([(7, 0, 3)], [(0, 0, 3), (0, 3, 900)], id="later_epoch"),
    ],
)
def test_chain_leads_from_a_snapshot_to_the_highest_position(expected, others):
    assert select_chain(Segment(*fields) for fields in [*others, *expected]) == expected
