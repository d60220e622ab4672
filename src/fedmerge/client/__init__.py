"""The SDK: ``Client`` for members and ``OperatorClient`` for the operator.

The modules ``upload`` and ``export`` need NumPy, so the methods that use them import them.
"""

from fedmerge.client.evidence import verify_evidence
from fedmerge.client.member import Client
from fedmerge.client.operator import OperatorClient
from fedmerge.client.versions import Version
from fedmerge.protocol.messages import Receipt, Training

__all__ = ["Client", "OperatorClient", "Receipt", "Training", "Version", "verify_evidence"]
