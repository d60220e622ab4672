"""Estimating a model's importance and class statistics."""
