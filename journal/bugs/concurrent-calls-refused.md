# Concurrent calls were refused although they did not conflict

**Found by** an independent test of [request ids](k53-late-requests.md), without a fault.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Of a quorum change and a deadline change, one got `request_superseded`. | Both limits were one subject. | A subject lists the limits that the request sets. |
| So did 6 of 8 prunes. | Any two requests on one subject conflicted. | Two requests to a commutative route do not. |
| 13 of 100 equal uploads got `request_expired`. | A member's log keeps 64 entries. | The SDK renews the id, unless an earlier attempt may have taken effect. |
| 4 of 8 threads that created and deleted federations got `model_not_found`. | A deletion purges the staged copies of its initial model. | The SDK sends the model again, up to 10 times in all. |

**Cost.** A delayed prune still applies after another prune. The result is that of the order in which they were sent.

Different scores that one member reports for one version at once do conflict, so all but one can be refused.

**Tests.** `test_overtaken_commands_succeed_unless_they_conflict`, `test_upload_continues_after_its_id_has_expired`,
`test_expired_id_is_not_renewed_after_a_lost_response` and
`test_creation_survives_the_deletion_of_a_federation_with_its_initial_model` in `tests/api/test_request_ids.py`.
