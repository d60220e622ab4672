"""Algorithms 1 to 3. Stored versions replay with this code, so it never changes.

It shares only the task graph, the thread pool and the kernels with the current algorithm, and only the
registry imports it. tests/merge/released pins its source and its results.
"""
