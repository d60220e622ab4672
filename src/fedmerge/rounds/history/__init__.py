"""The records of old versions, which retention moves from the metadata store into stored objects."""
