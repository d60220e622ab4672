# Merging layers before the outlier stage ends

**Problem.** A layer's shares depend on the weight factors. Those depend on every layer's measurements, which wait for the
certificates. On 16 machines that chain ends 8 to 9 s into a ViT merge, and leaves most cores idle.

| Option | Assessment |
| --- | --- |
| Measure each upload on arrival | It needs state before the seal, and does not help a replay or a successor. Not built. |
| Start the layers with the factor 1 for all, and check afterwards | A rewrite of the graph in 100 lines, with no new state. Chosen. |

Only the cluster speculates, because a local merge has no idle cores. Three replays of one round (ViT-B/16, 60 members, 16 machines)
took 12.2, 12.9 and 11.5 s. After a restart without speculation they took 14.9, 15.4 and 14.0 s. All had one digest.

**Cost.** One discounted or rejected input voids every speculative result. Tasks that have not started by then are skipped, but a
running one finishes before it is repeated. The layers' CPU time then doubles at worst. That case has a test of its digest, and no
timing. How many real rounds of 60 members have a discount is unknown. If most do, measuring on arrival should replace this.

An error in a speculative task counts as a wrong assumption, because an exploded input overflows before it is rejected.

Speculation is now transitive, and covers the outlier measurements, which assume that no unit moved. Otherwise they would wait for
the last chunk of an [early merge](early-merge.md).
