# A relay that stopped without exiting was never replaced

**Found by** an independent test, which sent SIGSTOP to one of a node's two relays.

**Symptom.** Half of the new connections timed out, still after 85 s, while the node was listed as active.

**Cause.** The node replaced a relay only after its exit.

**Fix.** Before it passes a connection, the node asks the kernel how much of the control socket is unread. It kills a relay that has read nothing for 10 s
although connections wait. Acknowledgements would have needed a second direction in the protocol.

**Test.** `test_stopped_relay_is_replaced` and `test_idle_relay_is_not_replaced` in `tests/relay/test_connections.py`.
