"""The timeouts that the SDK and the nodes must agree on."""

UPLOAD_STALL_TIMEOUT_SECONDS = 120
"""How long an upload may carry no byte.

Closing its connection discards the unfinished chunk. TCP doubles the interval between retransmissions, so an
outage stalls a connection for up to twice its length.
"""
