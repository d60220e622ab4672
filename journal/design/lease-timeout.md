# The lease's timeout, and who may end a merge

**Problem.** A process that lost the lease while it ran doubled its timeouts for two minutes, so that overloaded nodes would not take turns
forever. A pause counted too, and a coordinator that then died was replaced after 23 s. The doubling also came too late: with 300 members and
200 tensors, the coordinator changed 7 times in 19 s before the timeouts were long enough.

| Option | Outcome |
| --- | --- |
| Double only for a holder that answers heartbeats | Not built. A blocked event loop answers none. |
| Renew on a thread | Not built. A parser that holds the GIL blocks it too, and it would keep the lease of a node whose loop hangs. |
| Renew in a process of its own | Not built, for the second reason. Peers also abort their requests after 3 s without a heartbeat. |
| **Declare the measured delay** | Chosen. |

Each node measures the time between its polls of the lease, and counts the part in which it ran or waited for a core. The longest such time of
two minutes is the factor on its timeouts. A pause or a partition uses no CPU. Time lost to a cgroup's CPU quota or to swapping is not counted.

## What blocked the loop

- The coordinator decoded all descriptors in one iteration, and the lease's read waited behind theirs in the same batch.
- A burst of uploads parsed, validated and planned a hundred descriptors in one iteration. Health probes then took over 2 s, so the SDK aborted
  its requests and sent them again.

Such steps now run one per iteration. A thread was not tried: it shares the GIL, and costs the loop a switch interval after each system call.

`python -m benchmarks.round --layers 100 --width 59 --metadata etcd --threads 2`, with nodes and members on four cores of a machine at a load
of 40 to 60. Single runs, with all changes together:

| | Members | Coordinator changes | SDK calls unserved for over 10 s | Last receipt |
| --- | --- | --- | --- | --- |
| Before | 300 | At least 7 | Over 50 | 48 s |
| After | 600 | 0 | 0 | 79 s |

**Wrong guess.** A large spec was suspected too. On its thread, parsing holds the GIL for at most 0.05 s with 200,000 class names, and 0.3 s
with a million. Most of that was one `set` of all names. Validating them in batches of 8,192 left 0.12 s of CPU time, which is the JSON parser's.
A request body over 2 MiB is now parsed on a thread; such a spec had blocked the event loop for 0.6 s.

## "0 bytes read on a total of 4 expected bytes"

Merges failed with this message at a load of 170. No log was kept, and the guess was a task process that died. But the 4 bytes are the length
of a message on a worker's channel, so the worker had ended the channel. The code had two ways to do that under load:

1. A coordinator that had lost its lease, and did not know yet, saw its channels end and retried. A retry reuses nothing, so it ended its
   successor's run on every worker. Each start now carries the coordinator's term and a counter, and a lower one is refused.
2. The channels' timeouts counted the reader's own stalls as the peer's silence. They now count timer steps, as the heartbeats' do.

A worker now also says why it ends a channel.
