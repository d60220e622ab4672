# No update could name a stored class that is not in NFC

**Found by.** The project's records.

**Symptom.** An update with such a class got `unknown_class`, and `catalog add` created a second class for it.

**Cause.** The SDK converts names to NFC, but a spec's digest fixes the form in which an earlier release stored them.

**Fix.** `match_class_names` gives a name without an exact match the catalog's form. Validation, the merge, model files,
`Member` and the catalog commands use it. Exact matches take precedence, so stored versions replay, also those of a
catalog that has both forms.

**Cost.** A node of an earlier release still refuses such an update.

**Test.** The tests with `nfd` or `normalization_forms` in their names, in tests/end_to_end/test_unusual_documents.py and
tests/torch/test_member_stacks.py.
