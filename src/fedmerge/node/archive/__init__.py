"""Keeps the off-site archive up to date. No round waits for any of this."""
