"""What only algorithms 1 and 2 need."""
