# K11: the untrained version 0 was deployed

**Found by.** Trials of e9feae8 as its users would run it.

**Symptom.** `load_version()` loaded it for as long as one of four members was absent.

**Cause.** Reports approved the initial model without a comparison, and later reviews waited for the absent member.

**Fix.** The initial model must win a comparison, and only the members of the last merged round count
([production-version.md](../design/production-version.md)).

**Test.** `test_initial_model_is_approved_only_if_it_wins_a_comparison` and
`test_three_of_four_members_approve_versions_while_the_fourth_is_absent` in tests/api/test_version_status.py.
