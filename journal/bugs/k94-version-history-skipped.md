# Calls skipped the version history, or used another federation's

**Found by** an independent test of the SDK after restores and deletions.

**Symptom.** Several calls went back to an older version silently. A reused name gave `version_regressed` and mixed
evidence. After a restore, a surviving version gave `version_lost`, and an included receipt `lost`.

**Cause.** Only two calls checked the history, and only manifests entered it. The operator's client cached the
federation's id, and credentials had one only after a deletion. Linking started from a lost version. Any later epoch
counted as the loss of a receipt.

**Fix.** Every status, version list and latest version passes one check, which records the number. The operator's client
reads the id again before it changes or contradicts its state. All new credentials have the id, and a state directory
with another federation's evidence is left alone. An older version is linked after the latest. A receipt is `lost` only
if a later epoch's chain passes its round.

**Cost.** One more request for the approved or best version, and for the operator a few per new version. The state
directory gains `reported-version.json`.

**Test.** `tests/client/test_state.py`.
