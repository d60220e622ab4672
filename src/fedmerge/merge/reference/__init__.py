"""Measures the merged backbone on reference inputs; docs/internals/reference-inputs.md has the method."""
