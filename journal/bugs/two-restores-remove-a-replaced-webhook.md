# Two restores removed a webhook that had replaced another

**Found by.** An independent test of backup and restore.

**Symptom.** A webhook was removed and added again with another URL between two backups. After a restore of the older and then
of the newer backup, `webhook list` was empty.

**Cause.** A recovery repeated, by name, each removal whose audit entry the store lacked. The first restore's repetition had
a new audit id, which the newer backup lacked.

**Fix.** The revocation record lists the removed webhooks by the id of their `webhook_added` audit entry. A recovery removes
a webhook only if that id is listed.

**Cost.** A node lists the audit log once more at its start and after each change of the webhooks. The format of the record
changes, but no release has written one.

**Test.** tests/cluster/test_restored_webhooks.py.
