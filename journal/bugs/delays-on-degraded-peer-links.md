# Three delays on degraded peer links break no promise

**Found by.** An independent test of the cluster. The product is unchanged. The figures are from single runs on three nodes.

| Fault | Measured | Explanation |
| --- | --- | --- |
| A follower's peer packets over 3,000 bytes are dropped | Every upload succeeded within 50 s. The reported 137 s did not recur. | A write is hedged after 4 s, or 16 s for a primary node, and its receiver ends a silent stream after 30 s. The SDK then uses another node. If the receiver does not answer, the sender's timeout of 120 s applies, which would explain 137 s. It [recurred later](uploads-with-dropped-large-packets.md). |
| Peer links of 600 kbit/s | The round had `merge_progress` and no `delay_reason`, and published after 31 s. | A `delay_reason` is for a round that cannot finish. Transfers that advance are no stall. |
| `round reject`, 12 s after the coordinator's transfers stalled | The new merge's last task finished at 16 s. `transfers_stalled` followed at 32 s, and the publication at 39 s. | A rejection replaces the seal and the merge. The documented 15 s count from the last finished task. |
