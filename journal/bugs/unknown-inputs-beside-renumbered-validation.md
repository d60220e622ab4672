# Bare unknown inputs were refused beside a renumbered validation set

**Found by.** A reading of the code.

**Symptom.** With `unpack_batch` and a validation set that numbers its classes differently, `export_model` raised `invalid_batch` for an `unknown_loader` of bare tensors.

**Cause.** The label for `unpack_batch` came from the renumbering loader, whose batches are already unpacked.

**Fix.** It comes from the original `validation_loader`.

**Cost.** None.

**Test.** `tests/torch/test_deployed_model.py::test_bare_unknown_inputs_are_unpacked_beside_a_renumbered_validation_set`.
