# One mixup batch deleted all recorded samples

**Found by.** An independent test of the clients and connectors.

**Symptom.** Classes beyond the start of a stream were missing from the updates, and scored 39% against 97%.

**Cause.** Mixup shows only at a batch's second loss, when the first has stored it. The recorder therefore deleted its
whole directory, and stopped.

**Fix.** A batch is stored only at the next batch or step, so mixup discards that batch alone.

**Test.** `test_one_mixed_batch_keeps_the_other_samples` in tests/torch/test_member_streams.py.
