# Fault testing

## Problem

The promises must hold for every fault in four phases of a round. The seal and the publication last a few
milliseconds, so a fault at a random time almost never occurs between their reads and their commit. The product
must have no fault hooks, and on separate machines the test cannot signal a node at the moment that it chooses:
faults come from a schedule. The checker was written by a model that did not write the product.

## Options for reaching a phase

| Option | Result |
| --- | --- |
| Poll the status, and inject on a change | Not built: it cannot see the inside of a transaction. |
| Many concurrent federations, and random faults | Kept as the random mode. It runs unchanged nodes, but cannot prove that a phase was hit. |
| Holds in a wrapper around the real node, released at a time that the federation's name carries | Chosen. Four federations wait in four phases, so one fault covers four cells, and the matrix needs 16 faults instead of 64. |

## What went wrong in the test

No promise was broken before the second audit (below). Every failure was the test's own, and most made it weaker
than it looked.

- **Partitions on one machine.** The relay first found a connection's owner with psutil. On a busy machine that
  reads `/proc/net/tcp` for seconds, so isolating one node stalled all links for 38 s. One `sock_diag` lookup per
  connection replaced it, and the trial fell from 66 s to 24 s.
- **Healing after a fixed 6 s** would have passed a cluster that waits for the failed node. Local trials now keep
  the fault until the held rounds are published.
- **The stale coordinator often did nothing.** With all guards removed from the publication, one run failed and
  the next passed: the woken node saw its lost lease and cancelled the transaction first. Held transactions are
  now shielded from cancellation, and that mutation is a fifth planted bug. The first audit's runs on separate
  machines predate this change.
- **A held burst could end.** An upload that missed the previous round completed the quorum. The nodes' logs showed
  this in 4 of 24 trials on separate machines; repeats covered two of those faults. Burst federations now have a
  long deadline.
- **Scheduled faults came too early.** With 16 s from the start of a trial to its fault, 7 of 17 trials had not
  reached all holds. Two of them were caused by a node that started with a skewed clock and so saw every hold as
  released. With 22 s, all 7 repeats reached all holds, at least 6 s before the fault.
- **The first early-receipt bug** skipped the sync of the local replica too, and so tested a cruder bug.
- **The audit held the interpreter lock:** 150 s for 68 federations on 6 threads. It now runs in processes.

## Observations on the product

- The lease timeout doubles for a process that lost the lease while it ran, and pauses and partitions count as
  such losses. The scheduled matrix returns the lease to the same node before each fault, so its factor grew: it was
  not replaced during two 7 s partitions, and there was no coordinator for 20 s after its power loss. That is safe
  and documented. Applying the factor only to a holder that answers heartbeats would shorten it, but the factor
  exists for overload, which also silences heartbeats. Not changed.
- From reading the code, not reproduced: a node adopts the cluster time only when it sees the lease change. One
  that starts with a skewed clock and wins the next election moves deadlines by the skew. The quorum still holds.
- A member can go 6 s without sending at peak load with no fault, and 11 s with one. The cluster as a whole resumes
  within 2.5 s, but a bound of 5 s does not hold for each member. The cause was not profiled.

## The second audit: a wrong model was published

A model that wrote neither the product nor the checker repeated the runs on 627120f with new seeds. The random run
had 6 violations in 250 rounds, from two bugs.

**Two versions had a digest that the offline merge did not give,** and the one that was replayed on the cluster
gave the offline digest too. They were published 3 s and 8 s after bits were flipped in one node's replicas. A
replica was hashed when it was opened, and the merge then read its memory map for the rest of the job, so a later
change went unnoticed. The matrix could not find this: its chunks are below 1 MiB, and so are copied, not mapped.

| Option | Result |
| --- | --- |
| Copy local replicas into memory | Not built: 2 GB or more per node at full size. |
| Compare the file's modification time after each task | Not built: it would pass this test, but a failing disk does not set that time. |
| SHA-256 after each task | Not built: every pass over a layer would hash it again. |
| SHA-256 of the map once per job, and 64-bit sums of the bytes read after each task | Chosen. It also covers fetched chunks that were moved to a file. |

The sums are compared after a failed task too, or an overflow from corrupt bytes would reject a member's upload.
They miss a change that is undone within one task, and changes that cancel within 64 KiB. The new test in
`tests/node/test_cluster_merge.py` fails on the old code. At full size, the last receipt to the publication took
27.8 s before and 30.1 s after the fix: one run each on different machines, so the cost is not established.
`fedmerge merge` maps the user's files too, and has no such check.

**A single-request upload got 500 on a full disk,** because its temporary directory was created outside the handler
for `OSError`. It now gets 503 `disk_full`.

The random run was repeated with the same seeds, fault times and disk damage; four faults hit another node. It had
no violation, but no flip met a running task, so it says little about the fix. The run with continuous flips was
added for that: there the coordinator logged the new error three times.

The review of 87ef270 found one loss of coverage: a held burst no longer has a short deadline, which only the other
phases and the random runs now have. Skipping an absent export file is as strict, since the list of digests then
differs from the manifest's. The history does not exercise `prune`, evaluations or the end of the 7-day window.

## The third audit: early merges, shared tensors and noise

Reading the changes since cba5a95 found three bugs. Each has a test that fails on the old code.

| Bug | Fix |
| --- | --- |
| After a rollback and a restore, a repeated merge got no noise, and revealed 1.00 of an absent member's change. | A lost merge is modelled on its successor ([cross-version-privacy.md](cross-version-privacy.md)). |
| One float64 update of 1e300 made the choice of noise raise at every attempt, so the round stayed sealed. | Such a change counts as unknown. |
| A worker with the results of two disagreeing speculation checks returned an empty task result. Shown in a unit test only. | A repeated task marks its result, and the selection fails without the mark. |

The history test passed without running most of the new code:

- **No early merge ran.** The wrapper of an inactive planted bug refused a new keyword argument. The product fell back to
  the merge after the seal, so no promise broke. Counting the paths showed it: 26 early merges started and none was used,
  and after the fix 20 of 61.
- **No version shared a tensor,** because every update was random. Three federations in seven now fine-tune their base.
- **The scenario's reference took `noise_variance` from the manifest,** and so accepted noise in any merge, or none. The
  checker now derives which merges repeat one. It does not check the amount.

Three tests could fail on a correct product:

- **The partition relay** scanned `/proc` for each new connection. At a load average of 110 the two remaining nodes lost
  each other. Alone, at 300 connections a second, the relay delayed an unaffected link by 2.8 s in the median, and by
  0.09 s once connections shared the scans. The failure itself was not reproduced.
- **The planted quorum bug** needed a receipt within 1.5 s. Late members now wait for one.
- **The quota test** compared pages in use with the limit that voters apply to the file's size, which was up to two pages
  larger. It now ends the alarms itself, and fills 1% beyond the limit.

Not changed: in seed 7,041 the scenario read the status of a round that was due, and the round opened before the restore.
`_lose_round` should wait for such a round. A restore that loses the first version of a federation without an initial model
repeats it without noise, because noise needs a base; this is from reading the code.

In the matrix, five power losses in sequence delayed the schedule by 2.8 s, so five later faults missed their holds and were
repeated. Their first trials are included in the counts.

## Runs

[recorded-fault-runs.md](recorded-fault-runs.md) has the figures of the runs on fd072af.

| Run | Commit | Seeds |
| --- | --- | --- |
| Separate machines: 17 faults | 00ee33d | 11 |
| Separate machines: the 7 repeats, random faults, peak load | 3f5b5fd | 12; 25, 26, 27 with the schedule's seed 5 |
| One machine: matrix on 5 nodes, before the burst and the shield were fixed; 204 rounds, no violation | d698b82 | 2 |
| One machine: matrix on 3 nodes | 87ef270 | 4, 5 |
| One machine: random faults | 5dad7f1 | 3 |
| Second audit: random faults (the 6 violations); the full-size round, which passed | 627120f | 75, 76, 77 with the schedule's seed 71; 83 |
| Second audit: the same two runs; 10 faults; continuous flips | e082c86 | The same; 81; 91, 92, 93 |
| Third audit: matrix; its faults at any phase; random faults | fd072af | 301, 304; 302, 303; 305 to 307 with the schedule's seed 308 |
| Third audit, one machine: 13 random faults in 40 rounds, no violation | afd3d42 | 201 |

| Second audit on e082c86 | Rounds | Receipts | Recorded events | Violations |
| --- | --- | --- | --- | --- |
| 10 faults in four phases | 120 | 716 | 41,332 | 0 |
| 35 random faults in 250 s | 245 | 1,299 | 59,757 | 0 |
| Continuous flips on one node of 11 | 75 | 378 | 30,477 | 0 |

The first audit had no violation in 288 matrix and 250 random rounds on separate machines, or in 192 and 210 on one.
The times at peak load are from that audit. The offline merge of the full-size round ran once, on 627120f.

Limits: on one machine, power loss and a full disk are emulated for chunks only, not for etcd. In the random run
on separate machines only one node's disk was damaged, because a fixed schedule cannot wait for the repair, and
the loss of both replicas is outside the promise. Promise 5 is checked against the product's own objective.

| Earlier scenario runs | Merges | Receipts | Node faults | Restores | Member crashes | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds 1 to 50 on 73271fb | 780 | 4,051 | 170 | 20 | 998 | 0 |
| Seeds 1,001 to 1,050 on d7f8208 | 780 | 3,981 | 202 | 20 | 973 | 0 |
| Seeds 101 to 105 on f232166, on five separate machines | 80 | 402 | 14 | 0 | 91 | 0 |
