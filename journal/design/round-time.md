# Where a full-size round spends its time

## Questions for many machines

On 32 cores, the nodes and the members share one disk and the CPUs, and no byte crosses a link. That leaves these questions:

1. With 60 ViT-B members on 16 nodes of 8 cores, what bounds each phase, and does the version follow the last receipt within 8 s, or within 15 s if a node is lost?
2. Where does the system break with 300 M parameters and 200,000 classes, with 1 B parameters, and with 1,000 members?

The targets name 16 nodes. The members need their own machines, or they would compete with the nodes again.
