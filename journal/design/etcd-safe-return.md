# Safe return of an etcd voter

## Problem

Raft assumes that a voter keeps what it acknowledged. Voter C is down; A and B acknowledge 20 writes and die; B
returns with an empty or an older disk and elects a leader with C.
`test_etcd_without_admission_forgets_acknowledged_writes` runs this with plain etcd 3.4.23, and all 20 keys are
gone, for both kinds of disk. The admission code was written before that test, not after it, so the test
bypasses admission to show the failure and stays in the suite as the control.

One wrong guess: that an empty member always starts. etcd refuses ("member has already been bootstrapped") if it
can reach a peer that remembers it. The loss needs B to start *before* C, so etcd's own check only hides the
problem for some start orders.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Refuse only an empty disk | An older copy looks like an ordinary restart. |
| Detect an old copy locally, by boot counter, inode or ctime | A block-level snapshot taken during the last run has all of them right. |
| Always remove, wipe and rejoin | Cannot recover from power loss of all nodes, and every restart lowers the fault tolerance. |
| Wait for all voters, then start them all | B and C can still elect each other before A's vote arrives. |
| **Barrier write, or compare all logs and start exactly a quorum** | |

## Design

1. **The others have a quorum.** The voter commits a write through them while its own member is stopped. A read
   would not do: it proves that a leader exists, not that a quorum *holds* the log. After the write, nothing that
   this disk forgot matters. The member resumes. If the disk is older, etcd panics on the leader's first heartbeat
   (commit index beyond the log), and the voter [rejoins](../bugs/k45-etcd-exit-deletes-log.md): remove, move the log aside, add as
   learner, promote.
2. **No quorum.** Each voter serves a report on its admission port, with the (term, index) of its last entry,
   parsed from the WAL because etcd reports it only while it also votes. Once all have reported, only as many
   start as a quorum needs, most recent logs first. Every election then needs the vote of the most recent log.
   The rest take path 1. `test_admission.py` enumerates the rule for 1, 3 and 5 voters.
3. **Bootstrap** happens only if all voters are empty and none has ever stored a voter list. A one-time marker
   in the bundle was the first idea, but a bundle that is copied again brings the marker back. The first voter to
   see everyone empty publishes their run ids, so that slower ones can follow although it is no longer empty.
   The first draft let a follower publish run ids too. On rereading, that could name a voter that had voted and
   been wiped since, so only a voter that saw *all* empty publishes them.

A learner's log can be the most recent and yet cannot vote, so admission ranks it only if it has entries after
its promotion. etcd's `strict-reconfig-check` is off because it refuses a learner while any voter is down;
the roster keeper checks the remaining quorum itself before it removes a retired voter.

## Cost

`python -m benchmarks.metadata`, load average 35 to 50 on 32 cores, including the start of Python: return with
the disk 1.6, 1.2, 1.5 s; with an empty disk 1.8, 1.7, 2.3 s; all three voters 2.7, 2.4, 2.8 s.

The real cost is availability. With three voters and one down, a restarted second voter waits for the third,
although its disk is almost always fine. `--assume-lost` is the operator's way out.

## Random faults

`FEDMERGE_FAULT_EPISODES=25 pytest tests/cluster/test_random_voter_faults.py`, on 3 and on 5 voters: each episode
has five rounds of random kills and starts, up to all voters, around one wiped or restored disk, under continuous
writes. All 50 episodes recovered with no operator and kept every acknowledged write. These are process kills, so
unsynced writes survived them.

## What is assumed

- Some voter that acknowledged a write still has it, so a majority does not lose its disks between two repairs.
- A forgotten *vote* is not checked. One in a term above the barrier's is harmless, because that candidate lacks the
  barrier, and every quorum includes a voter that has it. One in the barrier's term can be cast again: with five voters, a
  candidate whose request stays in flight across the voter's whole restart could get it. Requests die with their TCP
  connections, and I found no way to produce this. A remedy would write a vote into etcd's log at ordinary restarts.
- Some voter of each earlier set of voters remembers the next one; see [k46-stale-voter-list.md](../bugs/k46-stale-voter-list.md).

## The log parser failed open

The first parser took any missing field for a torn write and stopped there. etcd 3.7 omits `Entry.Type` when it is
0, so every ordinary entry ended the log, and admission ranked voters by their configuration entries alone.

| Option | Result |
| --- | --- |
| Default the missing fields | Fixes 3.7, and still understates a log at the next change of format or the first flipped bit. |
| Verify CRCs, and copy etcd's torn-write rule | Flipping every bit of a small log in turn found two holes. A larger frame length reaches into the preallocated zeros and looks torn. The CRC does not cover a record's type. |
| **Also compare the frame's length with the record's own, and check each record's fields and order** | No single flipped bit changes the position (`test_wal.py`). |

A voter with an unreadable log gives no report. Reporting "empty" would let two stale voters form a quorum, and
exiting would need an operator even when the others have a quorum and a rejoin is safe. Whole sectors of zeros in
the last file remain indistinguishable from a torn write, for etcd too; admission treats that as an old disk.

## Voters that differed after a forced quorum

A test of `force-quorum` failed once: one node reported round 1 after the recovery had cancelled it. The survivor's
database had the recovery's transactions, and those of both rejoined voters lacked them. etcd does not sync a new commit
index, so after SIGKILL the log's can be below what the database has applied. `--force-new-cluster` drops the entries
above it, but not their effects. The other voters replay the shortened log, get other revisions, and evaluate guards
differently. Lowering the commit index of a stopped survivor reproduces such a difference.

`force-quorum` now first appends a state record that commits the survivor's whole log, as its election would have. The
alternative, enough writes that etcd sends the others a snapshot instead of the log, leaves the survivor's database ahead
of its own log.
