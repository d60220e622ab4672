# The scenario checker counted one round twice

**Found by.** The month-long scenario, in three of 50 seeds (41019, 41041 and 41046).

**Symptom.** "5 rounds accepted uploads within 7 days", in months with a restore.

**Cause.** The checker, not the cluster. A late member's upload can enter a round before the backup is taken. That round
then has receipts in the surviving history and in the lost one, and the checker counted the rounds of each history
separately. In a rerun of seed 41046, its five rounds were 3, 4, 5, 6 and 6.

**Fix.** A round is identified by its number and by the count of restores before the upload started. A lost round still
counts, and so does a round whose number recurs after the restore.

**Cost.** None.

**Test.** `tests/scenario/test_checker.py`.
