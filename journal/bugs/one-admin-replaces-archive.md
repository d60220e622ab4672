# One admin could end the archive

**Found by.** A reading of the code.

**Symptom.** Under the second-admin rule, `cluster archive configure` with another URL ended the present archive at once, if no file was offloaded.

**Cause.** Only the request's body decided whether an approval was necessary, but this effect depends on the stored archive.

**Fix.** The transaction that replaces or moves an archive names its own action for the approval, with both URLs and the new endpoint. Starting the first archive and resuming one need one admin, as before.

**Cost.** The first admin's request leaves an identity file at the new URL.

**Test.** `tests/api/test_operators.py::test_replacement_of_the_archive_takes_effect_only_when_a_second_admin_repeats_it`.
