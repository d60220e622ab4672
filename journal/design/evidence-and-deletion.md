# Evidence and deletion

A member could detect a forked history, but could not show it to anyone. No data could be deleted on request.

## Which key signs

| Option | Result |
| --- | --- |
| The CA key | It is on no node, on purpose. |
| One signing key for the cluster, in the metadata store | Every backup would hold it, and existing credentials could not verify it without a certificate from the CA. |
| A new key in each bundle | Every 0.1.0 cluster would need new bundles. |
| **The node's TLS key** | It exists, and chains to the CA that every member holds. TLS signs no JSON, so the uses cannot be confused. |

Certificate dates are ignored: the signer would choose the time. A new CA does not inherit trust from the old one,
because a leak is the usual reason to replace it. The verifier names each CA that it trusts.

## When it signs

Signing in the publishing transaction would leave the versions of 0.1.0, and all versions after a new CA, without a
usable signature. Nodes sign on request instead. On a loaded machine, signing a receipt took 0.04 to 0.05 ms and
verifying it 0.19 to 0.24 ms (three runs of 500); its statement has 1,125 bytes.

The signature is not a field of the receipt, because a repeated upload must return an equal receipt, and another node
signs differently. The price is one more request for each upload and each new version.

Round numbers recur after a restore, so a receipt of a lost round looks dropped by the new round of that number. Reading
the restore from the chain is not enough: an accuser can leave that manifest out. So both statements carry an epoch,
and the tests check that no random subset of an honest cluster's statements has a violation.

## A name that is used again

Nodes cache specs, tokens, versions and listings by the federation's name, and a slow request can outlive a deletion.
Invalidating each cache would leave races, and every new cache would have to take part. So a successor gets the internal
name `retail@1`, and only responses use the public one. The first test found the one place that still used the name in
the URL: the token cache, through which a deleted federation's token opened its successor.

The federation's record becomes a tombstone instead of being deleted, because the coordinator's listing reads only
changed keys.

## Knowing that the disks are free

Asking each node about each object would need the ids after their records are gone. Instead, a node reports in its
heartbeat the store revision through which it has applied tombstones, which a backup's hold lowers. The deletion's record
is written after its last tombstone, so one comparison per node decides.

That left three holes, each reproduced with weights on a disk after `complete`:

| Hole | Rejected | Chosen |
| --- | --- | --- |
| A repair or a late chunk was written after the node's report, and stayed until the next collection. | Cancelling repairs misses hedged writes and paused senders. | The chunk store, which every write passes, discards writes of deleted objects and awaits those in progress. A starting node reads the tombstones before its first write. |
| A restore lost the records of later uploads, so nothing wrote their tombstones. | An owner in each replica's header misses stored replicas. Deleting orphans at the restore punishes the choice of a wrong backup. Deleting them always would empty the disks under an etcd that restarted empty. | A deletion in a store that was recovered also deletes all orphans. |
| A merged model that was never published stayed for an hour. | Deleting all uncommitted objects disturbs other federations. | Its marker names the federation's deletion key, and is written only while that key is absent. |

## Which rejection explains a receipt

A rejection named only the member, so one refused request excused any dropped update of that round. One digest per
rejection is not enough: rejections are merged by code, only the last eight codes were kept, and a member can send a
rejected update again. A rejection now lists one digest per accepted upload, is never evicted, and must cover each of the
update's receipts. A rejection without the list keeps its old meaning, so released evidence accuses nobody. An operator
gains nothing by omitting the list, since it can reject any upload openly.
