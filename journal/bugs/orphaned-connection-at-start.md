# A request to a starting node could hang for 120 s

**Found by.** CI: in `test_no_fault_breaks_a_promise`, one upload after a power loss of all nodes got no response for
120 s, and its retry timeout ended.

**Cause.** A node answers on a first listener while it waits for the metadata store, and then replaces that listener.
Closing cancelled the tasks of unfinished TLS handshakes. A task that is cancelled before its first step never hands
its socket to a transport, and a reference cycle kept that socket open until the next full garbage collection. The client
waited for the handshake, and the SDK did not fail over, because the new listener answered its health probes.

**Fix.** `_Listener.close` shuts down the socket of every unfinished handshake, whatever owns it. The client sees the end
of the connection and repeats the request.

**Test.** `tests/api/test_listener_closing.py` closes a listener 0 to 7 event-loop iterations after three clients have
connected. Without the fix, the case with 2 iterations hangs.
