# A second `replace-authority` in one round dropped recorded samples

**Found by.** An independent test of [the state's inheritance](new-authority-abandons-update.md).

**Symptom.** The resumed round's update lacked the samples that were recorded between the two replacements.

**Cause.** Both earlier directories had the same `member.json` and modification time, and only one was copied.

**Fix.** The samples of every directory with that record are copied.

**Test.** tests/client/test_inheritance.py.
