# After a restore, an update of the wrong shape raised `ValueError`

**Found by.** An independent test.

**Symptom.** After a restore that lost two merges, `Client.upload` raised NumPy's broadcasting error instead of `wrong_shape`.

**Cause.** The client compared the update with its earlier ones before the cluster had validated the descriptor.

**Fix.** The client validates the descriptor first, and sends an invalid one to the cluster, which refuses it with its code.

**Cost.** One more `get_spec` in such an upload.

**Test.** `tests/end_to_end/test_differencing.py::test_wrong_shape_is_refused_with_its_code_after_a_restore_lost_two_merges`.
