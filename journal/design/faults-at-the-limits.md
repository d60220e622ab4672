# Faults at the limits

## Questions for many machines

One machine cannot hold 15 nodes with a model of 950 MB, has no round trips, and cannot lose power. These questions need a cluster:

1. Do consecutive rounds with 200,000 changing classes keep every promise in three zones, with a quarter of the members absent, some late or on slow links, and faults at the peak?
2. Do they on nodes that have just the memory and disk that admission accepts?
3. Do rounds of 1,000 members with trained updates keep them under the same faults, and does the model learn?
4. How long do slow voters hold a sealed round?
