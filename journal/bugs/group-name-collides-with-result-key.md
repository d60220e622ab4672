# A group named `classes/<another group>` got honest inputs rejected

**Found by** an independent test of local merges.

**Symptom.** With the groups `a` and `classes/a`, inputs in another unit order were not aligned, and were then rejected as
`outlier_random`.

**Cause.** One task result held each group's movable inputs under the group's bare name, and its frozen-unit classes under
`classes/<group>`. The matching of `a` read the other group's movable inputs as its classes.

**Fix.** Algorithm 3 gives both keys a prefix. Algorithms 1 and 2 keep the bare name, so that their versions replay. No other
result changes.

**Test.** `tests/merge/test_group_names.py`
