"""The members' reports on versions, and the status that follows from them."""
