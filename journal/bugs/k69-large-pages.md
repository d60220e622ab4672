# A backup timed out after many catalog changes

**Found by** an independent test of backups.

**Symptom.** After 70 additions to a large catalog, one page of the listing held about 210 MB. Each hedged attempt repeated it.

**Cause.** etcd limits a page by its number of keys, and the limit was 1,000 for records of any size.

**Fix.** Where a prefix can hold large records, the listing first reads only the keys, and divides them by their kind: at most
2 specs, or 20 descriptors, merge requests or versions in a page. Batched reads use the same rule, and so does the purge of a
deleted federation. Such a listing costs more requests.

**Test.** `test_no_response_holds_more_than_two_specs` in `tests/metadata/test_integrity.py`.
