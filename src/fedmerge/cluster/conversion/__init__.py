"""Converts the metadata of storage format 1, before a node serves it."""
