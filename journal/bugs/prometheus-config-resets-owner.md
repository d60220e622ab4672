# A repeated `prometheus-config` locked Prometheus out

**Found by** an independent test of the fixes to the SDK and the commands.

**Symptom.** After the documented `chown`, a second run as root left files that only root could read.

**Cause.** The files had begun to be replaced by a rename, instead of being rewritten in place.

**Fix.** A new file takes the owner and the mode of the one that it replaces. A token that all users could read gets
mode 0600.

**Cost.** None.

**Test.** `tests/cli/test_local_files.py`.
