"""The encrypted off-site copy of the metadata and of all objects. See journal/design/archive.md."""
