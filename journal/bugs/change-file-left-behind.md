# A failed download left its `.change` file

**Found by.** An independent test.

**Symptom.** A model change stayed in the state directory for ever.

**Cause.** Only a download that had fetched the model's header deleted it. A resumed download and the eviction did not know the file.

**Fix.** It is deleted after any error, and after a kill by the resumed download or by the eviction of the partial model.

**Cost.** None.

**Tests.** `tests/known_issues/test_resources.py::test_download_that_fails_at_the_header_leaves_no_change_file` and
`tests/client/test_cache.py::test_change_files_of_an_abandoned_download_are_evicted`.
