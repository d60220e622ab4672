# The webhook events of a rollback arrived in random order

**Found by.** An independent test of the fixes to monitoring.

**Symptom.** In eight rollbacks, `version_published` arrived sometimes before and sometimes after the status events.

**Cause.** The outbox is ordered by revision and key, and an event's key was its random id.

**Fix.** The key starts with the event's index in its transaction. Rejections keep their keys, and come first.

**Cost.** None. Stored events and positions stay valid.

**Test.** `test_events_of_one_transaction_arrive_in_order` in `tests/monitoring/test_webhooks.py`.
