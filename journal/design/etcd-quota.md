# etcd's quota

## Problem

Release 0.1.0 believed that commits continue at the quota, and had a test that said so. They continued only because
every commit is a nested transaction, whose cost etcd's quota check overlooked. etcd pull request 22134 fixes that,
and 22167 ports the fix to 3.5. On those releases the `NOSPACE` alarm stops every commit, `prune` included, and it
stays until someone compacts, defragments and deactivates it. Automatic compaction keeps 10,000 revisions, and a
transaction can hold 4 MiB, so old revisions alone can fill the file.

## Options

| Option | Result |
| --- | --- |
| The coordinator reclaims space | Not built. Its lease is a write, so there is no coordinator when it is needed. |
| Defragment on a schedule | Not built. It blocks a member for no gain, since etcd reuses free pages. |
| No quota | Not built. A full disk is a worse failure, and has no alarm. |
| **Each voter checks its own member every 2 s** | Needs no write. From 70% of the quota, and for a possible gain of 5%, it compacts and defragments. Below 95% it deactivates the alarms. |

With a quota of 16 MiB filled by one overwritten key, the file shrank to 224 KiB at the next check and the alarm
ended at the one after it.

All voters reach 70% together, so at first they all defragmented at once, which blocks the quorum. A lock in etcd needs
a write, which a full etcd refuses, and time slots need clocks that agree. Instead a voter sets a flag on its admission
port, then reads the others' flags, and retries after a random delay if one is set. A voter that does not answer counts
as not defragmenting, or one dead voter would keep the alarm raised. The pause was not measured for a database of
gigabytes.

No build with the fix was available (3.4.23, 3.5.16 and 3.5.30 were run). The tests reach the real quota and the
real alarm with plain puts, which every release counts.

A refusal for space used to be retried on every voter for 6 s. That held the 32 call permits and failed the queued
reads, among them the one for the alert. It now fails at once, as an unknown outcome: etcd can apply the write that
it reports as over the quota (etcd issue 16659).

## A test that failed once

The test of a quota that live records fill stopped at the first refused put, and then expected the alarm to last. Sampling
the file showed that records were only 66% to 80% of it. The rest was free pages, so the voters rightly ended the alarm 2
to 4 s later, and the test passed only by being faster. It now fills until every voter is above 95% after a
defragmentation. The samples also showed a voter that defragmented at every check, because single writes grew its small
file by 9%, and so never reached the alarm. A voter now ends the alarm before it considers defragmenting.
