"""Callbacks that make an existing training script a member. Each module needs its own library."""
