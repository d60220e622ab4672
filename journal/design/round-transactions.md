# Round transactions

**Problem.** A thousand members commit at once, on any node. The seal must count exactly the uploads that got a
receipt, and one transaction must end a round of any size. These choices were made by reasoning about races; the
tests in `tests/api/` exercise them. The load measurements are in `control-plane.md`.

## Where accepted uploads are recorded

| Option | Verdict |
| --- | --- |
| A list in the round's record | Every commit conflicts with every other: n simultaneous commits take up to n²/2 attempts. Not built. |
| One key per member, and the seal guards on the whole prefix | Commits do not conflict. But starting or failing an upload also writes the member's key, so one member in a retry loop could keep the seal from committing. etcd's range comparison also misses deletions. Not built. |
| One key per member, plus one key that every commit overwrites without reading it | Chosen. Only an acceptance invalidates a seal, and a round has a finite number of them. |

All other mutable state of a federation is one record. Requests read it anyway, for authentication, and every
transaction guards on it. Two counters in it, for the token table and for rejected inputs, let one linearizable
read validate a node's caches. That is how a revocation applies at once without a second read per request.

## Ending a round

Rewriting 1,000 uploads does not fit into one transaction. A round's end therefore writes one outcome record, and
an upload's public state is derived from its own record and that outcome. Clean-up writes the rejections later.

One case must not be derived. A pending upload in a sealed round looks rejected, but the round can reopen, and
the upload would be pending again after its member was told otherwise. So that rejection is written before it is
reported.

**Wrong at first.** Rejecting a lost input always reopened the round. A round that had sealed early, because all
members had uploaded, would then have waited for its deadline although it still had its quorum. The seal now
records its input count, and the rejection writes a new seal if the quorum holds.

## Repeated requests

A transaction's outcome can be unknown, and so can a response's. Every operator request therefore names what it
changes: the round for a cancellation or a rollback, and the token's hash for a new member. The operator's client
generates the tokens. With tokens from the server, a lost response to `federation create` would have lost all of
them.

## The manifest is in the metadata store

It is about 110 bytes per input, and the publication writes it in its own transaction. etcd holds that on at
least two nodes. As a stored object it would need a second write before the transaction, and a chunk read for
every "latest version".

## Clocks

| Option | Verdict |
| --- | --- |
| The coordinator's wall clock | A failover to a clock that is an hour behind stalls a round that has its quorum for an hour. One that is ahead seals early. |
| The median of the live nodes' clocks | It jumps when a node dies. |
| A logical clock that counts only running time | Exact for the weekly limit, but each outage shifts all displayed times for good. |
| Followers adopt the time in the lease, and approach their own wall clock by 1% of elapsed time | Chosen. It is continuous across a failover, and equals the wall clock when clocks agree. |

The cluster time stays between the slowest and the fastest clock, so two timestamps are off by at most the skew.
The weekly window has a margin of 2 hours for that. A federation that always runs at its limit therefore starts
2 hours later each week.
