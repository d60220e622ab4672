# A node used state files with a flipped bit

**Found by** a test that flipped each bit of the nodes' own files.

**Symptom.** A restore used a damaged `revocations.json`, and a node a damaged voter list or list of known voters. A flip in the prefix of
`etcd-forced` let a node start after an unfinished `force-quorum`. Of 1,248 flips in `etcd-revoked.crl`, 7 raised an unhandled
`InvalidVersion`, and 6 made etcd refuse every connection, and the node did not replace the file.

**Cause.** A file counted as intact if it parsed. cryptography parses a list's issuer only on access.

**Fix.** The three JSON files get the whitespace checksum of the metadata records, so earlier releases read them, and theirs stay readable.
Either its prefix or its id identifies the unfinished marker. The check of the revocation list includes its version and issuer; a wrong serial
was already corrected from the metadata.

**Cost.** 34 bytes per file. A voter list of an earlier release has no checksum until the voters change.

**Test.** tests/cluster/test_state_file_checksums.py.
