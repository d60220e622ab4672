# A program with unnormalised inputs reported before it was refused

**Found by.** A reading of the code.

**Symptom.** `start_round` reported the scores of raw pixels, and then raised `input_scale_mismatch`. The corrected program did not replace
that report. `load_version` reported such scores too.

**Cause.** The review preceded the comparison with the manifest's input scale. The refused call had recorded an unfinished round, and a
continued round sends no report.

**Fix.** A member whose inputs fail that comparison sends no report, with a warning. The refusal discards the new round's record.

**Cost.** After the operator publishes another normalisation, a member that has adopted it does not report on a version with the old scale.
A program that only the comparison with its own training loop refuses has still reported. Deferring the report to the first step was rejected:
the report can withdraw the version that the round would start from.

**Test.** `tests/torch/test_input_scale.py::test_inputs_of_another_scale_give_no_report`.
