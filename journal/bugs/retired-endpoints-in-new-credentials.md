# New credentials listed retired nodes

**Found by.** An independent test of recovery.

**Symptom.** After `declare-lost`, `federation create`, `member add` and `rotate-token` wrote the lost node's endpoint into the
member's file, so the member would send its token to that address.

**Cause.** They copied the endpoints of `operator.toml`, to which `add-node` only appends.

**Fix.** They omit the endpoints that the cluster reports as retired. This also covers copies of `operator.toml` and nodes that
were retired earlier, which editing that file in `declare-lost` would not.

**Test.** `test_new_credentials_omit_retired_nodes` in tests/cluster/test_certificate_revocation.py.

**Cost.** One more request in each of those commands.
