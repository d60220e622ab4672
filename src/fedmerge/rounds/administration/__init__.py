"""The operator's transactions. Each writes its audit entry atomically, and does nothing when repeated."""
