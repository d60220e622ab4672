# Waiting members: heartbeats instead of probes

**Problem.** A long poll is silent, and the SDK [probes](client-failover.md) a node whose request has been silent for 1 s. So 200 waiting members
sent 236 probes a second, which tripled the nodes' CPU time. A member must still leave a paused node within about 3 s.

| Option | Verdict |
| --- | --- |
| Probe less often during a wait | Reasoned: each second of interval delays the failover by a second. |
| Interim `102` responses | Reasoned: `http.client` takes every interim status but 100 for the response. |
| A separate stream of heartbeats | Reasoned: it needs a second connection, which a load balancer sends to another node. |
| Newlines in the held request's own body | Chosen. |

The first newline sends the status line, so the actual status, headers and body follow as one JSON document. Errors, such as a revoked token or
`slow_link`, therefore keep their type. A request asks for this with a header, and every other client gets plain responses.

The failure detector is unchanged: a heartbeat is progress on the socket, and 1 s without one starts the probes. That also covers an older node, and
a proxy that buffers the body. A node sends heartbeats only while it holds the request, so they cannot hide a handler that hangs.

`python -m benchmarks.client.waiting`: 200 members and three nodes, three alternating runs at a load of 30 to 50 on 32 cores.

| | Probes | Heartbeats |
| --- | --- | --- |
| Probes a second | 236, 236, 240 | 0, 0, 0 |
| Cores of the nodes (0.063 to 0.070 without waiters) | 0.204, 0.197, 0.189 | 0.074, 0.069, 0.064 |
| Seconds to leave a paused node: median | 2.48, 2.46, 2.46 | 2.61, 2.58, 2.54 |
| The slowest member | 2.92, 2.95, 3.01 | 2.73, 2.68, 2.63 |

One timer serves a node's requests, so its members leave together, by calculation 2.25 to 3 s after the pause. With probes that was 2 to 3 s.
The measured window of 10 s has no renewal of a long poll, which each member sends every 30 s.
