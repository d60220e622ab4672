"""Rebuilds the metadata from the nodes' commit logs, or from a backup."""
