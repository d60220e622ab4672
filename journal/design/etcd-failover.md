# Failover of metadata requests

## Problem

A request that a follower has forwarded to a dead leader hangs until etcd's own timeout of 7 s, although a new
leader exists after about 1 s. Uploads must continue within 5 s. Sending a *read* to another voter is harmless.
Sending a transaction again is not: if the first copy was applied, the second fails its guards, and the caller
takes its own success for a lost race.

## Options

| Option | Result |
| --- | --- |
| One attempt, then "outcome unknown" | Measured below as "no hedging". |
| Short attempts, each ending in "outcome unknown" | Not built. Every caller must recognise its own write, and a slow disk turns all commits into errors. |
| A unique key per transaction | Not built. One key of garbage per commit. |
| **A slot key per concurrent commit** | At most 32 keys per process, reused. |

The transaction is nested in an outer one that compares the slot's version. Both inner branches write the slot,
the failure branch too: otherwise a second copy could report "guard failed" and a delayed first copy could still
apply when a value guard becomes true again. A slot whose outcome is unknown is never used again. Slots are not
deleted, because that would reset the version and let a delayed copy apply; each process start leaves a few keys
of about 60 bytes.

## Measurements

`python -m benchmarks.metadata`, three voters on loopback, load average 35 to 50 on 32 cores, variants
alternated. Seconds from the leader's failure to the next commit through a follower:

| Leader | Hedged every 0.4 s | No hedging |
| --- | --- | --- |
| SIGKILL | 1.3, 1.3, 1.3; no failed call | 6.0, 6.0, 6.0; one unknown outcome each |
| SIGSTOP | 1.2, 1.2, 2.1; no failed call | 6.0, 6.0, 6.0; one unknown outcome each |

6.0 s is the client's own timeout. One Python client with 32 writers made 526, 1015 and 1378 commits per second
in the same run; a round of 1,000 members needs a few thousand in all. I did not measure the slot's own cost.

## Unbounded reads were a mistake

At first only commits were limited to 32 at a time. With 1,000 simultaneous members, each concurrent read opened
its own TLS connection; the handshakes blocked the event loop, calls timed out, and the retries repeated it. All
calls now share 32 permits, and the timeout starts after the wait. So that a queue does not multiply the time to
report an outage, the calls that were queued when one call timed out fail at once, as not sent.

## Limits that were raised

The node starts etcd itself, so it sets `max-txn-ops` and `max-request-bytes` for transactions of 1,024
operations and 4 MiB. The contract suite commits at both limits through the JSON gateway. A nested transaction
counts against the outer one's operation limit, hence the factor of two in the flag.

etcd's range comparison sees only existing keys, so `PrefixUnchanged` cannot detect a deletion. SQLite could,
but it keeps the same semantics, so that no caller passes on one backend and fails on the other.
