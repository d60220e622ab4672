# A node that was paused for long did not return

**Found by** `python -m tests.history zones --nodes 9`, on a machine that gave the paused node about 5% of a core.

**Symptom.** The node resumed after 12 minutes and 100 rounds. Ten minutes later it had not answered a heartbeat. Its two listen queues held 2,400
connections that their clients had closed, and did not shrink.

**Cause.** The listener started a TLS handshake for each of them, 3 a second. Every new connection waited behind them beyond its
client's timeout, so as many arrived as left.

**Fix.** A connection that its client has already closed is closed without a handshake. Such a client could never complete one.

**Test.** `test_connections_that_were_closed_in_the_backlog_cost_no_handshake` in `tests/api/test_listener_closing.py`.
