# Two restores undid a part of an erasure by release e9feae8

**Found by.** An independent test of backup, restore and upgrade.

**Symptom.** Under e9feae8: backup A, three rounds, backup B, `member erase`. After the upgrade, a restore of A and then of B
showed the deletion as `complete`, but `export` wrote the member's updates from the rounds between A and B.

**Cause.** That release recorded only the erasure's stop round. The first restore lowered it to A's current round, the nodes
recorded the lower value, and the second restore applied that to B.

**Fix.** A recovery keeps such an erasure's stop round in `original_erasure_stop_rounds`. A later one applies it to a backup that
precedes the first recovery. A backup from after it keeps its own stop round, because the original numbers can belong to a new
holder of the name there. Deriving a stop generation instead fails for a name with several holders: only the last one's first
round is stored.

**Test.** `test_erasure_by_an_earlier_release_survives_restores_of_older_and_newer_backups` in
tests/cluster/test_repeated_recoveries.py.

**Cost.** One more field in the federation's record.
