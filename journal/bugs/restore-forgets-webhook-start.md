# After a restore, a webhook got events from before its creation

**Found by.** An independent test of backup and restore.

**Symptom.** A failing webhook kept version 1's event in the outbox. A second webhook was added and got version 2. After a restore
it got version 1, with an id that it had never seen.

**Cause.** A position is a revision, and a restored store has other revisions. The restore moved every position to the start of the
outbox.

**Fix.** After loading the records, the restore moves each position to the webhook's last `webhook_added` audit entry. This works for
the backups of earlier releases too. Events that another webhook still keeps in the outbox can arrive again, with their known ids.

**Test.** `test_restore_sends_no_event_from_before_the_webhook` in tests/monitoring/test_webhooks.py.

**Cost.** A restore reads the audit log once more.
