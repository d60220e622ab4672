# A node's tasks and caches could exceed its memory

**Found by.** An independent test at full size, in which a node of 4 GB had 1 MB left.

**Symptom.** On a node of 4 GB, the limits of the tasks, the chunk cache and the fetched inputs added up to 4.5 GB.

**Cause.** Fetched inputs that no file holds could take 2 GiB on any node, and the tasks' budget ignored both caches.

**Fix.** Fetched inputs take at most an eighth of the node's memory, and the tasks get half of what the caches leave.

**Cost.** A node of 8 GB runs tasks of 3.0 GB at once instead of 3.8 GB. Below 17 GB, a node with a full disk fetches inputs again sooner.

**Test.** `tests/known_issues/test_resources.py::test_tasks_and_caches_of_a_node_of_4_gb_fit_its_memory`, and `tests/node/test_input_faults.py::test_chunks_that_no_file_takes_are_kept_only_within_the_nodes_memory`.
