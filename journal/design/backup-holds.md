# Chunks of a backup

## Problem

A backup is the metadata at one revision, then a copy of the chunk files. Nodes delete an object's chunks within
2 s of its tombstone, so a `round reject`, a cancel, a prune or a member's replaced upload between the two steps
left a backup that named chunks it lacked. Nothing reported it before a restore.

## Options

| Option | Why not |
| --- | --- |
| Copy the chunks before and after the metadata | Misses an object that is created after the first copy and deleted before the second. |
| Always delay deletion by a day | A prune would not free a full disk, and a longer copy would still fail silently. |
| Let `cluster backup` fetch all chunks | Sends every byte through one node, and replaces rsync's incremental copy. |
| **A hold in the metadata store** | Chosen. It needs one more command. |

The hold is written before the records are read, and keeps the bytes of objects whose tombstones are newer than it.
Operator actions are never blocked. A node deletes an expired hold before it deletes any bytes, so `finish-backup`
succeeds only if the hold lasted, whatever the nodes' clocks say. A script of release 0.1.0, which lacks that
command, is protected for 24 hours.
