# SDK failover: health probes instead of read timeouts

## Problem

A dead, paused or partitioned node may cost a member at most 5 s and must fail no call. A paused node keeps
its TCP connections open, so from the client it looks like a node that needs 20 s to fsync a chunk in a burst,
or that holds a 30 s long poll.

## Options

| Option | Outcome |
| --- | --- |
| One read timeout below 5 s | Not built. It aborts healthy chunk uploads exactly when the cluster is saturated, and the retries add load. It also rules out long polls. |
| A read timeout per route | Not built. Chunk and commit requests still need far more than 5 s. |
| Hedging on a second node | Not built. It doubles chunk traffic in a burst. |
| Probe `/v1/health` while a request is silent | Chosen. |

The TLS socket times out every 0.25 s and repeats the same operation, so the request's own thread can decide
whether to abort; no watchdog closes a socket that another thread is using. After 1 s of silence a background
probe goes to the node. The request is aborted when the probe has been unanswered for 2 s **and** another node
has answered since. Without the second condition, a member's congested link would abort its own chunks.

After a connection failure, only `/v1/ready` probes go to the node until one succeeds. The stall probe uses
`/v1/health`, because readiness depends on etcd, and a slow etcd must not abort chunk transfers.

On the first connection failure, all nodes that have never answered are probed in parallel. Trying them in turn
would cost a member behind a firewall 2 s for each of 15 hidden nodes.

## Measurements

`python -m benchmarks.client.failover`: 12 members with open connections, 3 nodes, load average about 50 on 32
cores. Slowest call of all members, in three alternating runs:

| Fault | First call | Any of the next four |
| --- | --- | --- |
| SIGKILL | 0.13, 0.15, 0.11 s | 0.41, 0.09, 0.08 s |
| SIGSTOP | 3.06, 3.03, 3.04 s | 0.05, 0.05, 0.02 s |

Not measured here: a node that members reach but that is cut off from its peers. It answers health probes, so
the cost is the time until it answers 503.

## Mistakes

- When a second call found all nodes already marked unreachable, it made no attempt, and its error said only
  "no node is reachable". The selector now passes on the nodes' last errors.
- Eight streams that failed together counted as eight failures and took the backoff to its maximum. Failures
  within one backoff interval now count once.
- A client inherited through `fork` shared TLS connections with its parent. Found by reading; the transport now
  replaces its connections when the process id changes.

## Smaller decisions

- The client contacts only the endpoints in its credentials file, and treats the URLs in responses as
  preferences among them. The cost: chunks for a node added later are forwarded until the file lists it.
- The history file keeps every manifest digest from the lowest to the highest version seen, not only the
  highest. Checking an old version is then a lookup instead of a walk down the chain. The highest version is
  read before the request, since another thread may record a newer one while the response is in flight.
