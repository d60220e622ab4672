# One flipped bit in a voter's database overwrote a published version

**Found by** an independent test of disk faults.

**Symptom.** A node read a lower latest version from the damaged voter, wrote the record back to all voters, and published
that number again.

**Cause.** etcd checksums its log but not its database. Records had no checksum, and a version's key no guard.

**Fix.** Each record has a CRC-32 of its key and value. After a mismatch the node logs the voter and reads from another one.
On SQLite, which has one copy, the read fails. A version is written only if its key is absent.

The checksum is trailing whitespace, which JSON and zlib ignore, so nodes of e9feae8 read it in a rolling upgrade. An envelope
would have needed a stop of all nodes, and a second key per record would have doubled each transaction.

**Cost and limits.** 34 bytes per record. A record of an earlier release has no checksum until it is next written. The
checksum does not cover markers or etcd's own fields, such as a key's revision.

**Tests.** The first four in `tests/metadata/test_integrity.py`.

**Later.** [voter-consistency.md](../design/voter-consistency.md) has the fix for the case that remained here.
On SQLite, each connection first gives the records of earlier releases their checksums. A record without one is still read, because
an earlier release may write to the same file during an upgrade.
