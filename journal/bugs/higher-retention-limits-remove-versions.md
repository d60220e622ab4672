# Higher retention limits removed versions

**Found by.** An independent test.

**Symptom.** After `--keep-inputs 10 --keep-versions 5`, a change to `all` and 100 deleted six of twelve versions.

**Cause.** The window of recent versions never started before `oldest_kept_version`, so spared versions were outside any window. And `all` kept one merge replayable, fewer than any number.

**Fix.** The window depends only on the limit, and `all` keeps the previous number of merges ([design](../design/required-objects.md)). A change of an existing version limit waits for feature version 2, because an earlier coordinator would still remove them.

**Cost.** Those merges' models stay until `--keep-versions` is lowered.

**Tests.** tests/rounds/test_kept_versions.py.
