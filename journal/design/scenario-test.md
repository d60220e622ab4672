# A month in one test

**Problem.** Commit e9feae8 passed its fault tests, and a frozen layer still stopped a federation for ever. The history
test sent random updates, and the accuracy benchmark never used a cluster, so no test combined real training with real
nodes, or one feature with another.

## Choices

| Question | Chosen | Rejected |
| --- | --- | --- |
| Time | A file shifts every node's clock, so the default weekly limit and a deadline of 36 hours apply. | Short deadlines and a high limit never reach `scheduled` or an expired base. They remain for external clusters. |
| Members | Processes forked from one that has imported torch and `torch._dynamo`. | Threads cannot be killed. A new interpreter costs about 6 core-seconds, and a month starts about 100. |
| Control | The operator's thread runs a round's phases, and supplies whatever the status says is missing. | Free-running members reach more interleavings, but a seed would not repeat a failure. Of six failing seeds that were run again, four failed in the same way. |
| Reference | `merge_round` after the month, on the members' own copies and its own earlier results. | The cluster's replay agrees with its own mistakes: the planted bug that ignores sample counts passes it. |
| A restore | The answers between the backup and the restore are marked as lost, and the rest must be a valid history. | Teaching every check about recurring round numbers. |
| 8-bit changes | 70% of the seeds have 128 units per layer, and train them at a fifth of the learning rate. A check fails a run in which most inputs are exact. | The earlier 32 units are below the size at which a matrix is quantised. |
| Retention | The operator downloads each version after its round, and the checker derives from the policy which later errors are permitted. | Reading everything at the end finds the old files removed. |
| A restore from the archive | The open round is cancelled first if it has uploads. | `start_round` sends such an update again and waits for its version, which this runner would never supply. |

Most of the cost is not training. On a loaded machine, three idle nodes with etcd and the partition relay took 0.39
cores, and a node's start 3 to 4 core-seconds.

## What it found

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `catalog add` of a retired class, the model predicted only that class (5%). | With diagonal importance, the rows of classes that no input holds were filled after the retirement. That moved the mean row, and restoring multiplies the difference by 64. | Retire last. |
| Five exchanges within 4.5 days, after a restore. | The recovery's rollback published its version before it cancelled the round, so the round was refunded as unused. | Decide that before the rollback. |
| Production fell 22 points after the operator withdrew an old version. | The best version had won through the classifier that the withdrawn one refitted. | Fall back to the latest approved version. |
| Eight sound versions in a row stayed unreviewed. | Five reports were required of five members, one of which had no validation data. | A majority suffices once the next round is sealed. |
| Round 1 never reached its quorum, under algorithm 2. | Three members had frozen the backbone, so all that trained their adapters were outliers. | Algorithm 3 compares a layer among the inputs that changed it. |
| In 9 of 80 months, an honest update was rejected for its distance. | `Member` itself doubles a change with the correction after a faulty or late round, and shrinks those of late peers. | An update reports its learning rate. At the usual rate, a change of up to 5 times the median is only discounted. |

## Wrong guesses

- The checker did not know `all_inputs_rejected`, until every member of a round could scale its weights. It accepts that code
  only for an update with an accident.
- The exploding row looked like feedback through the mean step. Inputs never contribute to a retired row.
- A fixed floor of 40% for deployed models failed on first merges of 25% to 39%, from a random base. The floor is now 20%
  for a first merge and 50% for the others.
- A published row can equal a member's row without a leak: a dead unit gets only momentum and weight decay, and is the
  same in every member.
- A version that gains new classes and loses old ones can be better on the whole catalog, and still be rightly withdrawn
  by members that do not stock the new ones.
- "At most four rounds accept uploads in any 7 days" cannot hold literally for rounds of 42 hours in succession, because
  any week overlaps five. The check uses the times at which they open.
