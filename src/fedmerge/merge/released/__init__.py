"""What only algorithms 1 and 2 need. Stored versions replay with this code, so its results never change.

Only the registry imports this package. tests/merge/released holds the digests that pin it.
"""
