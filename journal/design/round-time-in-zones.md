# A full-size round in three zones

## Questions for many machines

One machine has no links, no round trips and one disk. Fifteen nodes of 8 cores in three zones, ten member machines and an archive are the deployment that
the targets name, so no smaller cluster answers these questions:

1. Where does a round of algorithm 5 spend its time, with and without the reference pass?
2. What does each change gain there, and what is left between the round and its limit?
3. How much later is the publication when the coordinator's zone is lost during the merge?
4. How long do 1,000 members with 200 tensors wait for their version?
