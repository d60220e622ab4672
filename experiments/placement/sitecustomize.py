"""The rejected placements of journal/design/placement.md, patched into every process that starts.

PYTHONPATH=experiments/placement PLACEMENT=whole_updates python -m benchmarks.round --nodes 8
PYTHONPATH=experiments/placement PLACEMENT=whole_model python -m benchmarks.transfer --nodes 8
"""

import os

from fedmerge.storage import placement, upload_plan, writer

write_chunk = writer.ChunkWriter.write_chunk


def place_whole_update(span, member_index):
    """Put all chunks of a member on the same two nodes. Exactly balanced for 8 nodes."""
    return (member_index + 0.5) / 8 % 1


async def write_model_to_first_nodes(self, replica, position, *arguments, **options):
    is_update = bool(replica.header.sums_of_squares)
    return await write_chunk(self, replica, position if is_update else 0.0, *arguments, **options)


if os.environ["PLACEMENT"] == "whole_updates":
    upload_plan.compute_position = place_whole_update
    placement._MAX_PRIMARY_SPAN_NODE_COUNT = 0
elif os.environ["PLACEMENT"] == "whole_model":
    writer.ChunkWriter.write_chunk = write_model_to_first_nodes
