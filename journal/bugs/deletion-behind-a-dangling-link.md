# A deletion was `complete` while `data/chunks` linked into an unmounted volume

**Found by** an independent test of the operator's tools.

**Symptom.** `data/chunks` was a symbolic link to a subdirectory of a volume. With that volume unmounted,
`federation delete` reported `complete`, and five replicas remained.

**Cause.** [The markers](erasure-completes-without-the-data-volume.md) cover only mount points, and a missing directory is listed as empty.

**Fix.** A dangling link at `data` or `data/chunks` counts as an unmounted volume. The store checks that before it
creates its directory, which an independent test saw fail with `File exists`.

**Test.** `test_link_into_an_unmounted_volume_confirms_no_deletion`.
