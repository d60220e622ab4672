# Features were accepted during an upgrade

**Found by** an independent test, and by a failure of `make test` on a busy machine.

**Symptom.** `archive configure` succeeded just after `operator add` had been refused with `upgrade_incomplete`. A retention policy and reference
inputs were accepted while a node ran 0314fa8.

**Cause.** The archive and the training configuration checked the node's cached view of the node records, which is refreshed periodically. Retention and
reference inputs had no check.

**Fix.** `Call.require_upgraded` reads the records within the request's transaction, and guards them.

**Cost.** One range read for each such request.

**Test.** `test_no_new_feature_is_used_while_a_node_has_an_earlier_release`.
