"""Processes that encrypt and decrypt a node's connections, so that its event loop does not."""
