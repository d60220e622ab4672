# A node of an earlier release started on data that it damages

**Found by** an independent test.

**Symptom.** After an upgrade, a node that returned to 0314fa8 joined the cluster. Its repair rewrote the records of offloaded files without
`archive_id`, so their versions no longer downloaded.

**Cause.** Newer forms of data waited for the feature version, but the format marker stayed `2`, which every release since e9feae8 accepts.

**Fix.** The migration to feature version 2 replaces the store's marker by `2-feature-2`, in a transaction that guards the node records. All
four released commits exit on a marker that they do not know. A backup holds the marker too.

**Cost.** Once the last node is upgraded, no node can return to 0.4.0 either. The marker follows within one poll of the coordinator; an earlier
node that starts within that second is not stopped until its next start.

**Tests.** `test_node_refuses_the_storage_format_of_a_later_release` waits for the marker, and shows that an unknown one stops a node.
