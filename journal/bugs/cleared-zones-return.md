# A restart undid `set-zones --clear`

**Found by** an independent test.

**Symptom.** After a site was closed and the zones were cleared, a rolling restart put all nodes into one zone, and every upload failed.

**Cause.** A record without a zone took that of `node.toml` at each start.

**Fix.** `set-zones` marks the records that it sets with `ignores_configured_zone`.

**Test.** `test_cleared_zones_stay_cleared_after_a_restart`.
