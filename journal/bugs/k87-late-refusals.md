# K87: a round's training was refused only at its end

**Found by.** An independent test of the PyTorch connector of e9feae8.

**Symptom.** Without an initial model, a member that missed two versions got `base_version_too_old` from `finish_round`.
A model with another dtype than the spec's got `wrong_dtype` there.

**Cause.** `Member` omitted `base_version` in such a first round, which the cluster takes for a mistake once version 2
exists. Nothing compared the dtypes before the upload.

**Fix.** `Member` declares version 0, and a restarted process continues that round unless a rollback has followed.
`start_round` creates and validates a trial update, which refuses the dtype.

**Test.** `test_first_update_without_an_initial_model_is_merged_two_versions_late` in tests/torch/test_member.py;
`test_whatever_prevents_an_update_is_refused_by_the_first_step` in tests/torch/test_member_stacks.py.
