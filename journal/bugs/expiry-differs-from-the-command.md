# A token's lifetime differed from what the operator typed

**Found by** an independent test.

**Symptom.** `operator add --token-hash` with a shorter `--expires` succeeded, and the token never expired. `--expires 3M` meant three minutes.

**Cause.** A repeated request was recognised by name, role and hash alone. Durations were read in lower case.

**Fix.** The record keeps the lifetime, and another one replaces it. The unit `M` is refused in every duration.

**Tests.** `test_repeated_registration_of_a_token_sets_its_lifetime`, and the case `3M` of `test_invalid_federation_creates_nothing`.
