# A repeated blinded upload needed a removed base

**Found by.** A reading of the code.

**Symptom.** `upload` raised `version_removed` instead of returning the receipt.

**Cause.** The client rebuilt the noise from the base before it asked the cluster.

**Fix.** If the base is removed, it sends only the descriptor, with the blinded update's digest as the other form.

**Cost.** None.

**Tests.** tests/end_to_end/test_retention.py.
