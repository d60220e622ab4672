# Nodes on one machine each counted all of its memory

**Found by** the project's records.

**Symptom.** A merge was admitted whose tasks together needed 180% of the memory.

**Cause.** Each node reported the whole limit of its machine or cgroup.

**Fix.** A node's record names the machine and the cgroup that sets its limit. Nodes with the same one divide the limit,
for admission and for their concurrent tasks. Stopped nodes count too, so a crash does not look like added memory.

**Cost.** A merge with one large task, which fitted the machine, is refused if it exceeds one share. See also
[small machines](small-machine-refuses-every-federation.md).

**Test.** `test_creation_is_refused_if_the_nodes_of_one_machine_together_exceed_its_memory` and
`test_processes_share_the_memory_of_the_cgroup_with_the_smallest_limit`.
