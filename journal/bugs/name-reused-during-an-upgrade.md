# A name that was reused during an upgrade kept its old certificate valid

**Found by.** An independent test of certificate revocation and restore.

**Symptom.** A node of e9feae8 handled `add-node` for a retired name. The dead machine's certificate then opened all four internal
ports, and a later restore retired the new node.

**Cause.** That release writes the record with generation 0 and no `revoked_serials`. The revocation records of upgraded nodes keep
the retirement, whose change count is higher.

**Fix.** For a retired name, the `add_node` request has `revoked_serials`. An upgraded node revokes them in the same transaction.
An earlier node refuses the unknown field, and the command fails with `node_not_upgraded`. A separate version check could reach
another node than the request.

**Not fixed.** The earlier release's own command still writes such a record through an earlier node. The revocation record cannot
adopt it, because a retired node that registers in an empty store writes the same record.
`test_revocation_record_adopts_a_name_that_an_earlier_release_added_again` is expected to fail.

**Test.** `test_node_of_an_earlier_release_adds_no_retired_name`.

**Cost.** One optional request field. Reusing a name needs an upgraded node. A refused command has already replaced the retired
node's bundle; the next one revokes that certificate too.
