# A temporary fault of its disks deleted an intact input

**Found by.** An independent test of the coordinator's fixes.

**Symptom.** An accepted upload was rejected with `input_lost` and deleted, after reads of its replicas had stalled for
44 s, or its nodes had run without their data volumes for 32 s. Read errors had the same effect.

**Cause.** The rejection trusted the repair's record. A repair counts a stalled or unreadable file as absent, and
ignores a holder that has another disk.

**Fix.** Each holder must confirm that its file is absent, or was read whole and has another digest. The record also
keeps which missing chunks can be on a holder's earlier disk. Anything else delays the round, as unreachable nodes do.

**Cost.** One internal route and one optional field of an object's record. If such a fault is permanent and no other
replica is intact, the round waits until the operator rejects the input.

**Test.** `test_intact_input_outlasts_a_fault_of_all_its_disks` in `tests/node/test_coordinator_faults.py`.
