# A deletion waits for a node's earlier volumes

**Problem.** A container that starts without its volume sees an empty directory, and so does a node with a new disk. It confirmed each
deletion, which became `complete` while the volume kept the weights.

| Option | Result |
| --- | --- |
| Marker files beside a mount point | Built earlier, and kept because it also stops writes. Three fixes each added a case, and an empty directory that is mounted instead stays undecidable. |
| Wait for every id in `replaced_disk_ids` | The disk id is in `data`, so it misses an exchanged `data/chunks`. |
| **An id inside the replicas' volume, recorded per node** | Covers both. The node decides nothing: the volume returns, or the operator runs `cluster confirm-erased`. |

When the volume returns, the empty directory becomes an absent volume itself, and repair may have filled it. So an incomplete deletion
records which volumes have confirmed it, and a later deletion waits for the operator's word on that directory.

**Cost.** One command after each replaced disk, at the latest with the next deletion.
