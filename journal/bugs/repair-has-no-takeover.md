# A live node that could not repair kept its share of the objects

**Found by** an independent test of partial partitions.

**Symptom.** One of five nodes could not reach etcd, and another lost its disk. About a fifth of the chunks kept one host.

**Cause.** Only the first live node in an object's rendezvous order repaired it.

**Fix.** The node of rank r repairs an object whose record has needed that for r times 30 s, whatever the cause. It does its
own share first, and skips records that have changed meanwhile.

**Cost.** In a long repair, two nodes can copy the same chunk. Each node searches for an unrepairable object, at most every 30 s,
besides the first in rank.

**Test.** `tests/storage/test_repair_takeover.py`.
