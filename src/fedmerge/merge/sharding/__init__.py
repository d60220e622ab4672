"""Merges the classifier of a large catalog in blocks of classes. See journal/design/classifier-shards.md.

The formulas of ``merge/classifier`` run once on a sample of the classes, where they record the statistics of
the catalog, and then on each block. ``tasks.py`` has the graph.
"""
