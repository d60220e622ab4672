# Which bases survive a recovery

A recovery skips version numbers and publishes the latest surviving model again, as a rollback. A rollback refuses
all older bases. So after a `force-quorum` that had lost nothing, every member's update was refused with
`base_version_too_old`, although the new version had the bytes that it was trained from.

| Option | Result |
| --- | --- |
| Accept any update whose `base_digest` is the latest model's | Rejected without a trial. After a rollback from version 2 to 1, the very updates that made version 2 have that digest. |
| Publish no version in a recovery | Rejected without a trial. The recovery cannot know that no member saw a later version, and versions must not go backward. |
| A recovery keeps `oldest_base_version` if it restores the latest digest | Chosen. |

Three things followed from it:

- An input's age was a difference of version numbers. Across a recovery that is the federation's age in seconds, which
  would have given the update almost no weight. It is now a count of merges.
- A second restore of one backup loses the first restore's version. Its digest maps it to the new number.
- A recovery can lose a rollback. The nodes' records supply its `oldest_base_version`, so it still applies.

`tests/cluster/test_bases_after_recovery.py` and `tests/torch/test_member_recovery.py` check each of them.
