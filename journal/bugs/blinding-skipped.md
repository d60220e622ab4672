# An update could enter a repeated merge without the noise that it needed

**Found by.** A reading of the code.

**Symptom.** A kill after the receipt left no sketch. A blinded upload that missed its round entered the next one without a
new comparison.

**Cause.** The sketch was saved after the upload, and the wait for the next round kept the header `Fedmerge-Blinded`.

**Fix.** The sketch is saved before the request that commits. Each round's attempt starts without the header.

**Cost.** The sketch is computed before the transfer instead of after it, and each upload first reads the spec.

**Tests.** `test_sketch_exists_before_the_receipt_arrives` and `test_blinded_upload_that_misses_its_round_is_compared_again`
in tests/client/test_repeated_trainings.py.
