"""Selects algorithm 4's own steps and parameters."""

from dataclasses import dataclass

from fedmerge.merge.rules import MergeRules


@dataclass(frozen=True)
class Algorithm4Rules(MergeRules):
    """Overrides each rule that a later algorithm has changed."""
