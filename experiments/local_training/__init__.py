"""Screens changes to local training on a proxy task. See journal/design/local-training.md."""
