"""Benchmarks. This is a regular package, so that an installed package of the same name cannot shadow it."""
