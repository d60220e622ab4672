"""The parts of a member that need no training framework: its state between rounds, and the recipe."""
