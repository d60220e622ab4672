# The deletion of a federation with 200 versions never finished

**Found by** an independent test of the operator's tools.

**Symptom.** The deletion stayed `purging` with `transaction_too_large`, and blocked later deletions.

**Cause.** A batch had 200 records, on the assumption of five writes each. A version with its side outputs needs up to seven.

**Fix.** A batch ends by the number of writes that it has collected. It costs nothing.

**Test.** `tests/rounds/test_purging.py`.
