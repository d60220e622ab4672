# Behind nginx, a slow member never received `round_closed`

**Found by.** An independent test.

**Symptom.** With TLS termination and a link on which a chunk takes over 30 s, the SDK saw a reset instead of the refusal. It resent the chunk until its timeout, and then raised `cluster_unreachable`.

**Cause.** [The node](slow-upload-misses-its-refusal.md) drains a refused body, but here nginx does, by default for 30 s and until a pause of 5 s.

**Fix.** `proxy-config nginx` sets `lingering_time 1h` and `lingering_timeout 130s`. The test's script now gets `round_closed` after 68 s.

**Cost.** A refused body can hold a connection of nginx for an hour. Operators must generate the configuration again.

**Test.** `tests/public_address/test_proxies.py::test_refusal_passes_nginx_although_the_body_pauses_and_outlasts_its_default_limits`.
