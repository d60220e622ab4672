# Metadata grows, and all voters defragmented at once

**Found in** the project's own records.

Voters now defragment [one at a time](etcd-quota.md), which `test_voters_defragment_one_at_a_time` in
`tests/cluster/test_etcd_quota.py` shows.

**Still open.** A federation's metadata grows until its deletion. Manifests, receipts and the audit log are promised to
stay. But each catalog change also keeps a whole spec, of up to 4 MiB, even if nothing uses it. Deleting one needs a count of
its references from uploads, scores, merge requests and requests in progress, which was not built. The alert
`metadata_filling` warns before the quota. `tests/metadata/test_growth.py` is expected to fail.
