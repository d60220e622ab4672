# K68: a malformed node URL kept every node from starting

**Found by.** An independent test of monitoring and the API of e9feae8.

**Symptom.** After `PUT /v1/nodes/{node}` with two adjacent dots in the host, each node exited at its next start.

**Cause.** The URL was not validated, and the resolver's `UnicodeError` was not treated as a failed request.

**Fix.** The host and the ports are validated. A node with such a URL in a stored record is unreachable. The other half
of K68 is in [exception-ends-membership-task.md](exception-ends-membership-task.md).

**Cost.** None.

**Test.** `test_malformed_node_url_is_refused` in `tests/api/test_bad_requests.py`;
`test_stored_malformed_url_does_not_prevent_a_start` in `tests/membership/test_membership.py`.
