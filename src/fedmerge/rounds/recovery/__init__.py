"""Continues the federations after a loss of metadata, or an upgrade of its format."""
