# A version changed between its selection and its use

**Found by.** An independent test.

**Symptom.** A withdrawal during `load_version` raised `no_refitted_classifier`, and `compare_versions` requested a version that retention
had removed. By reading, a version that was withdrawn during its export was written as approved.

**Cause.** The selection, the passes over the data and the download each assumed the state that the first had seen.

**Fix.** member/selection.py reads the status again after each long step, and repeats a selection whose version was withdrawn or removed, up
to five times.

**Cost.** Two or three more requests per call.

**Tests.** `test_version_that_is_withdrawn_during_the_selection_is_not_loaded`,
`test_version_that_is_withdrawn_during_its_export_is_replaced` and `test_comparison_has_the_deployed_model_and_no_removed_version` in
tests/torch/test_deployed_model.py.
