# The scenario checker reported an untrained row as a disclosure

**Found by** scenario seed 51050.

**Symptom.** Row 24 of a published classifier equalled that of one update, bit for bit.

**Cause.** The check. The class was added during the round, and only one input had its row. That row was still, bit for bit,
its initial value: the mean of the base's rows, which every member can compute. The check counted only the stored rows of
earlier versions as public.

**Fix.** It also counts the initial row that each earlier version gives an added class. A row that differs from it by one
unit in the last place is still reported. The product is unchanged.

**Test.** `test_only_a_trained_row_is_exposed` in tests/scenario/test_reference.py.
