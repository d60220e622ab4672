"""A federation in one process: the real ``Member`` and the real merge, without a cluster."""
