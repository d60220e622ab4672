"""Bounds on each input's influence: measure the inputs against their bases, then discount or reject."""
