# An unapproved `configure` stopped the archiving

**Found by** an independent test.

**Symptom.** After a complete restore, one admin configured another URL of the same storage and got `second_admin_required`. Archiving then failed with "Another cluster now writes to the archive".

**Cause.** The handler wrote the identity with the current epoch before the transaction that can refuse. The record kept the identity of the earlier epoch.

**Fix.** Before the commit, the handler writes the stored identity again, or the first one of an empty archive, which tests the write access. It replaces an identity only after the commit.

**Cost.** One more write if the epoch has changed. If that write fails, the command fails, and nothing is archived until it is repeated.

**Test.** `tests/archive/test_outdated_storage.py::test_unapproved_configuration_does_not_replace_the_identity`.
