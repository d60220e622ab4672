# A cancelled transfer left a connection open

**Found by.** CI, in which the teardown of `test_unverified_bytes_never_reach_the_output_file` once hung for 600 s.

**Symptom.** After a transfer failed or was interrupted, a connection without a TLS handshake stayed open for as long as the exception was referenced. The test's server waited for that handshake in its
accepting thread. Delaying the later handshakes of the download by 5 s, with the garbage collector disabled, reproduced the hang.

**Cause.** `ssl.SSLSocket._create` of Python 3.11 closes its socket only after an `OSError` or a `ValueError`, and urllib3 holds only the detached plain socket. The stall check raises `CancelledError`.

**Fix.** `do_handshake` closes the socket after any exception, and the reproduction passes with that alone. The threaded servers of the tests now shake hands in the handler's thread.

**Cost.** None.

**Test.** `tests/client/test_connection.py::test_request_that_is_aborted_in_its_handshake_closes_the_connection`.
