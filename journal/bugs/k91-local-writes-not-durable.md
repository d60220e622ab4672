# Local writes were not durable, and failures were hidden

**Found by** an independent test of the SDK on full and power-cycled disks.

**Symptom.** A finished download held zeros after a power loss. After a full disk, a receipt was never kept, exported
evidence lacked manifests, and `export` refused its own directory.

**Cause.** Downloads were renamed without `fsync`, exports were written in place, and the evidence store only logged an
error.

**Fix.** Every such file gets its name from `commit_file`, which syncs it and its directory. A failed write of evidence
fails the call, and every call that sees a receipt keeps it. An export resumes after an interrupted manifest, and a new
export's directory has mode 0700. `prometheus-config` replaces its files, so an earlier mode does not stay. A status
that cannot record its version number still only warns, so that a full disk does not block the operator.

**Cost.** Two `fsync` calls per file. `upload` fails with an unusable state directory, although the update counts; its
message says so.

**Test.** `tests/cli/test_local_files.py`.
