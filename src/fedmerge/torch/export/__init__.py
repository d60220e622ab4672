"""Exports a model's backbone into the spec, so that nodes can run it without torch."""
