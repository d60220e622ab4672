# The last checks of 0.5.0

They ran on c1bca714. Only the fix for a [partial S3 outage](s3-partial-outage.md) changed the product afterwards.

## Recorded requests

An independent test recorded clients' requests while nodes and zones were killed, paused, cut off and emptied. Its checker detected 20 of 20 planted violations.

| Scenario | Records | Receipts | Versions | Faults |
| --- | --- | --- | --- | --- |
| Five nodes in three zones | 24,669 | 380 | 72 | 26 |
| The same with overlapping faults | 28,247 | 424 | 83 | 51 |
| Replaced nodes | 17,529 | 234 | 49 | 11 |
| Models above 16 MiB behind HAProxy | 8,587 | 106 | 26 | 26 |
| 40 members behind nginx | 26,626 | 540 | 17 | 19 |
| Rolling upgrade from 0.4.0 | 27,497 | 380 | 66 | 0 |
| The same with large models and faults | 13,026 | 163 | 37 | 17 |

No confirmed data was lost, no answer was wrong, and all 279 replays matched. With overlapping faults, one backup got `metadata_unavailable`: two of three voters were in the zone that was
then killed, which exceeds the promised single failure. The record covers neither restores, the archive, clock skew, lost unsynced writes, privacy nor merge quality.

After the last fix, another independent test repeated the first scenario on 0152ce4b: 13,707 records, 161 receipts and 19 faults, without a loss or a wrong answer.
Its checker flagged one `metadata_unavailable` six seconds after all nodes were killed, which is the correct answer.

`python -m tests.scenario --first-seed 9100 --seeds 3` found no violation in 48 merges with 60 crashes of members and three restores.

## Reproduction scripts of earlier bugs

| Scripts | Commit | Passed | The others |
| --- | --- | --- | --- |
| Bugs of 0.4.0 | 3da06778 | 91 of 93 | One calls a removed internal method, and passes with its successor. One no longer reaches its trigger, a pass over the validation set after the member's report. |
| Bugs of earlier releases | 9414b5e2 | 195 of 201 | Two concern the objective, and three assume a restore without commit logs; those five also fail on 0.4.0. One waits for nodes whose data directories were put back, and which now demand a restore. With the commit logs put back too, it passes. |

## Leads, not reproduced

- With overlapping faults, a returning voter was demoted while another awaited promotion, which left one zone with the majority.
- A node once logged `cannot schedule new futures after shutdown` in `commit_log/follower.py`.
- `/v1/federations` and `/v1/webhooks` do not wait for the commit logs.
- Writes of the archive's metadata do not check that its directory is mounted.
- `start_upload` reuses a pending upload of equal digest without recording the new training id, and `find_copies` can reject the original instead of the copy.
- `simulate_federation` copies the arrays of a merged `peft` model without its merged state.
- bfloat16 training at a low learning rate leaves up to 24% of a layer's changed rows at the base's value. The effect on accuracy is unknown.
