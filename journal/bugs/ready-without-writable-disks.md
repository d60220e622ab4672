# `/v1/ready` answered 200 although the disks refused uploads

**Found by.** An independent test of the fixes to monitoring.

**Symptom.** Uploads filled three disks until 260 MiB were free. Further uploads failed, and all nodes stayed ready. So
they did with two read-only disks.

**Cause.** Readiness only compared the free space with the reserve of 256 MiB, which a node's own writes never reach.

**Fix.** A host counts if a chunk of the largest size fits above the reserve. After a failed write, a node tries a small
write in each maintenance interval, and its heartbeat reports a failing disk until one succeeds.

**Cost.** Readiness ends while smaller chunks may still fit. A disk counts as writable until its first failed write.

**Test.** The two tests of readiness in `tests/monitoring/test_health.py`.
