# A checkpoint after a failed `finish_round` lacked the round's progress

**Found by.** An independent test of the clients and connectors.

**Symptom.** A full disk made `finish_round` fail, and the program saved a checkpoint. The update from that checkpoint had no
step count or drift correction, and with four members the version had no mean step.

**Cause.** The progress was discarded when the update was created, before it was saved.

**Fix.** It lasts until the update is saved.

**Cost.** None.

**Test.** tests/torch/test_member_failed_save.py.
