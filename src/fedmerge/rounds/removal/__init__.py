"""The removal of stored data: abandoned uploads, pruned inputs, erased updates and deleted federations."""
