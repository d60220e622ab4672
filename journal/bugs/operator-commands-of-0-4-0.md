# Four commands of the operator left a wrong state

**Found by** an independent test.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| A member's file from a named admin lacked every node added after the admin's own file, so one stopped node cut the member off. | The template only removed retired endpoints. | It adds the other nodes, unless the caller reaches the cluster at other addresses. | `test_new_member_gets_the_nodes_that_the_admins_file_lacks` |
| A node of 0314fa8 deleted read-only tokens that were added during the upgrade. | The route had no feature check. | It gets `upgrade_incomplete`. | `test_no_new_feature_is_used_while_a_node_has_an_earlier_release` |
| A company's CA expired without an alert, and a renewal printed a later date. | Only the node's certificate was read. | The expiry is the earlier of both. | `test_certificates_expire_with_an_authority_that_ends_before_them` |
| Restoring a retired UPC-A beside its GTIN-13 gave one product two active rows. | Only appended names were compared. | Restored names are compared too. | `test_retired_barcode_is_not_restored_beside_its_longer_form` |
