# A history page took the tombstones of a later erasure

**Found by.** A reading of the code.

**Symptom.** An erasure could be complete up to 30 s before a returning node deleted its chunks.

**Cause.** The coordinator read the federation before the tombstones, so it took those of an erasure in between for a prune's.

**Fix.** It reads the federation again after the tombstones.

**Cost.** One read per page.

**Tests.** tests/rounds/test_kept_versions.py.
