"""Deriving a model's spec from one traced forward pass."""
