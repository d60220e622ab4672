# Nothing is deleted because the metadata does not know it

**Problem.** The archive mirrored the metadata, and a higher epoch was allowed to overwrite a lower one. So any cluster with an outdated state deleted the only
copies of later versions: 15 of 21 objects within seconds of a `force-quorum`, in an independent test. On the nodes, the cancellation of the recovered
open round deleted uploads that a lost version had merged, and any later deletion took all objects without a record.

No two designs were timed.

## The archive

| Question | Options | Choice |
| --- | --- | --- |
| What deletes an object? | The absence of its record; its tombstone | The tombstone, also one in a history page. An erasure also takes the objects without a record, which may be copies of the erased data. |
| Who may replace the metadata? | A higher epoch; a complete recovery; a state that [continues](recovery-ancestry.md) the latest segment | The last, and only after a complete recovery or `configure`. A complete recovery alone is not enough, because outdated disk images look complete. |
| The archive can be ahead of complete logs, by an unconfirmed commit | Pause then; write a segment only once it is logged | The latter. Otherwise a crash under load would pause the archive at random. It adds one round of log writes to each segment. |
| How does the operator give up a later state? | A second `configure`; an option | `--abandon-data`, after a refusal that lists what would go. A script that repeats `configure` cannot destroy anything. |
| A bucket with versioning | Refuse to complete the erasure; delete the versions | Delete them. Versioning can only be suspended, so a refusal would last for good. Old versions of recorded objects stay. |

## The nodes

| Option | Result |
| --- | --- |
| Hold every tombstone, as a backup does | An erasure would wait too, and a tombstone does not say which command wrote it. |
| Never delete an object without a record | No erasure after a recovery could be `complete`. |
| **Write no tombstone for a suspended federation except for an erasure, and keep the objects without a record until no federation is suspended** | Chosen. `member confirm` already is the operator's acceptance of the loss, and the report counts those objects before it. |

`--undo-revocations` suspends nothing, so there the next deletion takes those objects at once.
