# Backups lacked the history pages, and the commit logs a very large catalog change

**Found by.** Independent tests of backup and restore.

**Symptom.** After a restore of the backup's file alone, old versions had no reports. After a `catalog add` of over 3 MiB of compressed names, a restore
onto older disks had no spec.

**Cause.** Both are metadata that only stored objects held.

**Fix.** `cluster backup` embeds the verified chunks of the pages and of the large specs, and `cluster restore` writes those that the recovered state
names to its node. A catalog change commits its names in parts of 3 MiB, under its own guards, and then guards on those parts.

**Test.** `test_backup_of_the_metadata_restores_the_reports_of_old_versions` in tests/known_issues/test_lost_data.py, and tests/node/test_spec_store.py.

**Cost.** A backup grows by about the size of those objects, and reads each once. The metadata holds the compressed names of a very large change. The parts
of a change that never commits stay until a later one overwrites them, or the federation is deleted.
