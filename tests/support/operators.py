"""Named operators on a running cluster."""

from fedmerge.client import OperatorClient
from fedmerge.client.operator_access import AccessClient


def add_operator(admin, name, role, directory, federation=None, **options):
    """Add an operator with the client ``admin``, and return the new operator's client."""
    return OperatorClient(AccessClient(admin).add_operator(name, role, directory, **options), federation)


def get_states(client):
    return {operator.name: operator.state for operator in AccessClient(client).list_operators().operators}
