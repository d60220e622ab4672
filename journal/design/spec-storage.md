# Where specs are stored

## Problem

Each catalog change stored a whole spec in etcd, and nothing deleted one. One transaction also limited the catalog to 4 MiB, or
220,000 barcodes. By arithmetic, four changes a week of such a catalog add about 300 MB a year to etcd and to every commit log.

## Options

Only the last one was built.

| Option | Growth per change | Why not |
| --- | --- | --- |
| Delete the specs that nothing uses | One spec, if a version uses it | A member's unfinished round names a spec that no record names. |
| Every spec as an object | One spec on three disks | A federation of any size would end with three disks, whereas today every commit log has its spec. A script that adds 1,000 classes one by one would store 1,000 catalogs. |
| The names once, in segments in etcd | The new names | Needs staged writes beyond one transaction, and their own garbage collection. etcd and every log would hold the catalog. |
| **The current spec whole, and each earlier one as a difference** | About 220 bytes, and up to a bit per class for the retired ones | |

A catalog only grows at its end. So an earlier spec is the current one with other shapes, fewer names and other retired rows, and a
difference is valid against every later spec: there is no chain. It edits the stored JSON, so it needs no release's defaults. It is
written only after it has rebuilt the digest, and a spec for which that fails stays whole.

The current spec is an object from 1 MiB, about 60,000 barcodes. The object is the canonical JSON without compression, so that
`repair --from-file` can restore its chunks from any copy. Backups and holds treat it as any other object.

## Migration

The coordinator reduces the whole specs of earlier releases, once no node of such a release remains. A cluster of 0314fa8 was upgraded node by node
with a catalog change in each of 19 rounds. Afterwards it had one whole spec and 19 differences, and versions from before and after the upgrade replayed.

## A million names

The limit is now 32 MiB of names, and 64 MiB for a model's header, which can span chunks. An update's header keeps its limit of 8 MiB.
With a million barcodes on three nodes, two rounds, a catalog change, a download and a replay passed, and the metadata stayed under 50 kB.
That took 292 s at a load of 150 on 32 cores, so the tests check these limits one by one. Parsing such a spec holds the interpreter lock, which at that load made nodes miss heartbeats.

A node kept 64 decoded specs of any size. It now keeps about 256 MiB of them, and at least four.
