# A delayed catalog change overrode a later one

**Found by** an independent test of [request ids](k53-late-requests.md) that interrupted the operator's link.

**Symptom.** A waiting `catalog retire` retired a class that a later `catalog add` had kept. After a deletion and a creation, it
changed the new federation of that name.

**Cause.** The SDK renewed a superseded catalog request, whichever request had overtaken it.

**Fix.** It no longer does. So that independent changes still succeed, the subject lists a checksum of each class, and two
additions or two retirements never conflict.

**Cost.** A list of more than 100 classes stands for the whole catalog. Of such an addition and a concurrent retirement, one
can fail with `request_superseded`.

**Test.** `test_catalog_call_in_progress_does_not_override_a_later_command` in `tests/api/test_request_ids.py`.
