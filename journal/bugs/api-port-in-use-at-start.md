# A starting voter exited with `Address already in use`

**Found by** an independent test of the fixes to admission, once, on a loaded machine.

**Symptom.** A joining voter failed to bind its own API port, in the moment when it started etcd.

**Cause.** A node closes its startup listener and binds the same port again, while another thread starts etcd. Between its
fork and its exec, that process has a copy of the listening socket.

**Fix.** A listener shuts its socket down before it closes it, which ends the listening for all copies.

**Cost.** None.

**Test.** `test_port_is_free_although_a_copy_of_the_closed_listener_exists`.
