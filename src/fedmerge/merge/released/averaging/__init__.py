"""Importance-weighted averaging of aligned inputs, and the merge objective."""
