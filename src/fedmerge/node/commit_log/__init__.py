"""Keeps the metadata's commits on every node, so that a recovery loses nothing that was confirmed."""
