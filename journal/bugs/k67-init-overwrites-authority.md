# `cluster init` overwrote a CA key

**Found by** an independent test of the operator's tools.

**Symptom.** After `operator.toml` was moved away, a second `cluster init` replaced `ca.pem`.

**Cause.** Only `operator.toml` marked a directory as a cluster's.

**Fix.** `ca.pem` and any bundle's `node.toml` or `node.pem` mark it too.

**Cost.** After an interrupted `init`, delete the directory or choose another.

**Test.** `tests/cli/test_local_files.py`.
