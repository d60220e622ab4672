# A lost history page blocked every later prune

**Found by** a reading of the code.

**Symptom.** After the loss of a history page with the merge request of an unpruned version, `prune` succeeded, but never deleted an input of any version.

**Cause.** The cleanup read the upload ids from each merge request, and `PageLostError` ended it before the first deletion.

**Fix.** Without the request, the cleanup selects the upload records that have the member and digest of one of the manifest's inputs, up to its round.

**Cost.** One listing of the federation's uploads per prune, only if a page is lost.

**Test.** `tests/end_to_end/test_lost_objects.py::test_prune_deletes_exactly_the_pruned_inputs_after_the_loss_of_a_page`.
