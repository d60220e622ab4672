# One public address

**Problem.** Chains' firewalls allow one host. A load balancer failed with `untrusted_certificate`: no node's certificate had its name, and
`ca_certificate` served at once for TLS, for signatures and as the name of the state directory, so a company's CA could not replace it.

**Trust.** `tls_ca` adds anchors for TLS alone. It is added to the cluster's CA and does not replace it, so members can get their files before the
proxy changes. The system's trust store is not the default, because any public CA could then read updates. Passthrough needs no new key, so earlier SDKs work.

**Where the address is stored.** In `node.toml`, from which `GET /v1/cluster` reports it. In the operator's file it would go stale in the copies of named
operators. In the metadata store it could change without the certificates that must match it.

**Failover with one endpoint.** The SDK finds a dead node by probing its endpoint, and behind a proxy the probe reaches another node. These faults followed.

| Fault | Remedy, for a file with one endpoint |
| --- | --- |
| A TCP proxy binds a connection to a node. If that node answers 503, every retry reuses the connection. | Drop all pooled connections after a 5xx or a connection failure. |
| nginx's `stream` connects to a paused node, whose kernel accepts, and the handshake waits for 120 s. | A handshake times out after twice the connect timeout. |

With `keepalive` in nginx's `http` upstream, a new request could get an idle connection to a paused node, and wait for 120 s. So nginx connects for each request.

I expected HAProxy's `on-marked-down shutdown-sessions` to end the requests in progress on a paused node, and measured otherwise: an upload took 121 s in 4 of 6 runs,
and 121 to 124 s in all 6 behind nginx, against 4 s directly. HAProxy marked the node down, but the client stayed blocked in `send`. A shorter stall timeout would abort
slow commits and long polls. Instead, each response states the age of the latest node failure, and a request that stalls for 2 s on an older connection is repeated. The age
makes the rule stateless: a new client ignores a node that has long been down, and no failure aborts a connection twice. The same upload then took 7 to 12 s.

HAProxy's second backend exists because `/v1/ready` fails on all nodes at once when too few accept replicas, although downloads still work.

**HAProxy's `mode http` stalled.** The first configuration terminated TLS in `mode http`. One of 5 downloads in the benchmark took 31 s, and one of 47 in a loop.
`ss` showed empty queues and a whole range received from the node, and the stall ended when the node closed the idle connection. So the end of the
response was inside HAProxy 2.6.12; the exact cause is unknown. With `mode tcp` and TLS on both sides, and with nginx, the same loop had no stall in over 150 downloads each.

**The client's address.** With passthrough only the PROXY protocol can carry it, and nginx's `http` upstream can only send `X-Forwarded-For`. A node
reads both, only from `--proxy-addresses`. The header is optional, so that a plain health check from the proxy's host works. nginx and HAProxy match no IP
address in a certificate, so with an IP address as the public host they verify the placeholder name that such certificates have.

**Cost.** The [manual](../../docs/operator/public-address.md#cost) has the figures. A header that names the chunk's node would let an HTTP proxy avoid the
extra hop, and was not tried: it cannot work with passthrough.
