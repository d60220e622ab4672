# Each catalog change in a round added a whole catalog to the merge

**Found by.** An independent test.

**Symptom.** With 200,000 names and one `catalog add` before each of 20 uploads, a node took 2.7 GB for a model of 4 MB.

**Cause.** The job held the spec of every input, on every node. It used them only for the chunk layout and the order digest, which read no class name or class count.

**Fix.** The job has the specs of the output and the bases, and uses the output's for both. `MergeRequest.spec_digests` names those; an export still has every input's spec, because an offline replay validates each input against its own.

**Cost.** None on a cluster. An offline replay of such a round still loads every spec.

**Test.** `tests/known_issues/test_resources.py::test_catalog_changes_between_uploads_add_no_whole_catalogs_to_the_merge`.
