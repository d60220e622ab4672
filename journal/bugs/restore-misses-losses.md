# A restore counted on a lost machine's chunks, and did not declare lost history pages

**Found by.** An independent test of the operator's commands.

**Symptom.** Two nodes got a backup's data directories, and the third was in `--assume-lost`. The restore reported later versions as kept, and did not
roll back. With a history page from after the backup, `cluster nodes --wait` failed permanently.

**Cause.** Every node that did not answer counted as a holder. The declaration covered only versions and uploads.

**Fix.** A voter in `--assume-lost` holds nothing, and lost pages are declared. Any other absent node still counts, because a rollback would withdraw
versions that return with it; the command warns about that. A lost spec, reference file or attachment keeps its critical alert, because rounds need it and the
operator can replace it. The command now names its federation.

**Test.** The last two tests of tests/recovery/test_declared_losses.py.

**Cost.** A recovery reads the object records of the pages and of the configuration's files.

## What remains

An unreadable archive still counts as a holder, and the command warns about that. It cannot tell a loss from an outage or an unmounted directory, and a rollback
during an outage would withdraw intact versions and reject their uploads. The decision belongs to `disable --abandon-data` and `declare-lost`, which do not roll back yet.
