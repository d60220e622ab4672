# An archive segment named a model before its copy had ended

**Found by** a reading of the code.

**Symptom.** For the length of a backlog, minutes after each burst, the archived metadata had inputs and a version whose chunks the archive lacked. A restore
then listed a version that did not download or replay. After a first copy or a creation, a federation could come back without any model.

**Cause.** Segments waited only for a list of configuration files, so that no revocation waited for a model.

| Option | Result |
| --- | --- |
| Also wait for the models, and copy them first | Rejected: most restores in a backlog would keep a version that never replays. |
| Omit the waiting records from a segment | Rejected: a recovery compares states by revision and digest, and one record holds a federation's members and its latest version. |
| Read the changes, and then wait for their objects | Rejected: an object that is deleted meanwhile needs later changes, and under continuous load the reads never catch up. |
| **Queue the changes, and write the longest prefix whose objects are all copied** | Chosen. It reads only the records under `objects/`, so it needs no list of the kinds of file. |

**Revocations** must not wait for a backlog. While changes are held, the shipper writes those of the federations' records, the tokens and the operators to a
file beside the chain. A restore treats it like a commit log that arrives late: it revokes tokens and approvals, and skips the version numbers. Its name makes a
snapshot supersede it, so an erasure removes it. The restore of 0.4.0 ignores it.
A first draft kept the keys of erased records in a held snapshot, and their values in that file; `test_no_file_keeps_a_record_that_was_erased_while_it_was_held` covers both.

**An uncopyable object** holds the metadata until its attempts have failed for 120 s. Failures during an outage do not count, or its end would release every
held change at once. An object with a lost chunk holds nothing. Those are the two cases in which a segment names an object that the archive lacks.

**Cost.** Reports, approvals and other commands now lag like the objects, which `lag_seconds` has always reported. Deletions and erasures reach the archive only
after the objects that preceded them. A new archive restores nothing until its first copy has ended.

**Tests.** `test_segment_waits_for_a_model_but_a_revocation_does_not` and `test_metadata_and_erasures_continue_beside_an_uncopyable_object` on real nodes, and
`test_archive_has_the_latest_state_whose_objects_are_all_copied`. `test_spec_that_is_replaced_before_its_copy_is_never_archived` and
`test_lost_or_uncopyable_object_stops_no_segment` replace the test of the former list.
