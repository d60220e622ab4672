"""Running a member's rounds around its own training loop."""
