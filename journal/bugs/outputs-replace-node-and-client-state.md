# Outputs replaced a node's or a client's own files

**Found by** an independent test of the fixes to the SDK and the commands.

**Symptom.** `cluster backup --output` replaced the live SQLite database or the bundle's `ca.crt`, and `download
--output` the version history or the metrics token. Both exited 0.

**Cause.** The output check recognised only keys, credentials files and node configurations.

**Fix.** A backup refuses the files of its node, except earlier backups. A model or evidence file cannot replace the
history, the evidence or the noise seed. Only `prometheus-config` replaces a token file, and `spec show` leaves its
input unchanged.

**Cost.** None.

**Test.** `tests/cli/test_local_files.py`.
