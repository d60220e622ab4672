# `lost_federations` repeated earlier losses and names

**Found by.** An independent test of the operator's tools.

**Symptom.** A federation that one restore had lost was reported again by the restore of a later backup. A name that was used again
and lost again appeared twice.

**Cause.** The revocation records keep a lost federation, because another backup can restore it. The report listed one name for each
id that the store lacked.

**Fix.** A recovery stores the id and the epoch of each lost federation under `lost-federations`, and omits those that the store
already has from another recovery. Names are unique. A second restore of the same backup still reports the same federations, which
that backup lacks.

**Test.** tests/cluster/test_lost_federations.py.

**Cost.** One new metadata key, with about 150 bytes per lost federation.
