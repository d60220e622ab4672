# The guide's rolling restart blocked after the certificates had expired

**Found by** an independent test of the operator's tools.

**Symptom.** `cluster nodes --wait` did not return after the first node's restart with a renewed certificate.

**Cause.** The other nodes still presented expired certificates, and the guide had no step for that.

**Fix.** The guide says to restart all nodes first. The test that found it did so: `--wait` returned after 4.5 s, and a round was published.

**Test.** None; no code changed.
