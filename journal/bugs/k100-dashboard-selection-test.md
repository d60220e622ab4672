# K100: the test of the federation selector failed now and then

**Found by.** Runs of the test suite.

**Symptom.** The test timed out while it waited for the members of the federation `0`.

**Cause.** The test typed `0` into the selector. The other federation's name is random and hexadecimal, and the key
selected that one if its name also began with `0`.

**Fix.** The test selects the option by its text. Its assertions are unchanged.

**Cost.** None.

**Test.** `test_selection_survives_a_new_federation_and_an_unknown_name_is_reported` in
`tests/monitoring/test_dashboard_content.py`.
