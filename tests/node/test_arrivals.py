from fedmerge.node.executor.arrivals import ChunkArrivals
from fedmerge.node.executor.job import ChunkReference


def test_accepted_chunks_have_their_recorded_holders_or_else_the_predicted_ones():
    recorded, unrecorded = ChunkReference(0, 1), ChunkReference(1, 0)
    arrivals = ChunkArrivals({recorded: "ab", unrecorded: "ab"}, set("abc"))
    holders = arrivals.accept_remaining_chunks({0: ["ab", "ac"]})
    assert holders == {recorded: set("ac"), unrecorded: set("ab")}
