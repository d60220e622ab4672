# Versions after a loss of metadata

**Problem.** A backup at version 2 was restored after version 3 had been published. HTTP clients saw 3, 2 and another 3,
and an update that was trained on the lost version 3 was merged, because bases were compared by number. `force-quorum`
has the same fault, since the survivor can lack the last publications.

**The digest alone is not enough.** An update now names its base's model digest, but 0.1.0 updates and HTTP clients that
pass a number have none. Refusing those after a restore would lock such members out for good. If numbers never recur, a
number is as good as a digest, so both were done.

**Which number comes next** (reasoned, not measured). Nothing that survives says how far the lost history went.

| Option | Verdict |
| --- | --- |
| The operator passes the highest number seen | A wrong guess brings the fault back, and it is no safe default. |
| Add a fixed gap, such as 1,000 | A second restore of the same backup reuses the first one's numbers. |
| A gap from the time since the backup | Restoring an old backup and then a newer one gives a lower number. |
| Weekly limit + seconds since the federation's creation | Chosen. All backups agree on the creation time, so it grows with every restore. It assumes a right clock and under one version a second on average. The numbers are large: about 8 million after three months. |

**Why it is a rollback.** Skipping numbers alone leaves `latest` at 2 until the next round, which is backward. Keeping
the backup's open round was the first plan, because its uploads have receipts. But that round may have been published
with more inputs, and the difference of the two models is then a late member's update. A rollback cancels the round,
refuses all older bases, and needed no new transaction. It costs the members one round of training.

**A mistake on the way.** The first version ran the recovery before deleting the restore's marker and let a repeated
command load the backup again. That reset the federation but kept the round's outcome, so the rollback took itself for a
repeat and did nothing. The marker now has a second state, after which the records are not loaded again.

**Left open.** Round numbers recur. With no surviving version, `latest` is
null until the next publication.
