"""Calling, reading and loading a member's model, without changing it otherwise."""
