# A voter whose data disk returned EIO answered 500

**Found by.** An independent fault test of the core, which shut down a voter's ext4 file system.

**Symptom.** Every route answered 500 `internal_error` until the node exited. With three failed disks, the SDK raised that error instead
of retrying. `POST /updates` also answered 500 when it could not remove its spooled body.

**Cause.** A call to etcd reads `etcd-voters.json` before it tries another voter, and only a missing file was handled. The API had no
rule for a disk error outside the chunk store.

**Fix.** The gateway keeps the last voter list that it could read. A failed removal of a spooled body is ignored; the next start
deletes it. Any other disk error in a handler gives 503 `disk_error`. For the internal ports, see
[internal-disk-error-answers-500.md](internal-disk-error-answers-500.md).

**Test.** tests/node/test_disk_errors.py.

**Cost.** None.
