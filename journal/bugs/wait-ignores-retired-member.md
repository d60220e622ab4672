# `cluster nodes --wait` returned while a retired voter was an etcd member

**Found by.** An independent test of the operator's tools.

**Symptom.** After `declare-lost` of one of four voters, `--wait` returned while etcd still had four members, so stopping another
voter would end the quorum. The removal normally follows within seconds, but not while the nodes cannot write
`etcd-known-voters.json`. The reproduction showed a second bug: `add-node` of that name without `--voter` in this interval left
the member in etcd permanently.

**Cause.** The command read only the node records. The removal needs the retired node's record, which `add-node` replaced.

**Fix.** The node list has `retired_voter_urls`, from etcd's member list, and `--wait` waits until it is empty. `add-node` gets the
retryable `voter_not_removed` until then, unless the new node has the same etcd URL.

**Test.** tests/cluster/test_voter_redundancy.py.

**Cost.** One more call to etcd per node list once a voter is retired. A member whose record was replaced before this fix
is not detected.
