"""A call that can do without a model does not wait for it while no node has its chunks."""

import pytest

from fedmerge import UnavailableError
from fedmerge.client import transfer
from fedmerge.client.transport import Transport
from tests.support.training import TrainedFederation


@pytest.fixture
def lose_model(monkeypatch):
    """Return a function that makes a version's model unavailable, and returns the list of its requests."""
    open_response, requests = Transport.open_response, []

    def lose(version):
        def refuse_model(transport, route_name, parameters, *arguments, **options):
            if route_name == "download_model" and parameters["version"] == version:
                requests.append(parameters)
                assert len(requests) < 100, "The download is retried until the transfer's timeout."
                raise UnavailableError("chunk_unavailable", "No reachable node has an intact replica.")
            return open_response(transport, route_name, parameters, *arguments, **options)

        monkeypatch.setattr(Transport, "open_response", refuse_model)
        monkeypatch.setattr(transfer, "_MISSING_CHUNK_TIMEOUT_SECONDS", 0)
        return requests

    return lose


def test_upload_is_blinded_without_the_lost_base_of_the_change_that_it_replaces(
    shared_cluster, tmp_path, lose_model
):
    trained = TrainedFederation(shared_cluster, tmp_path, member_count=3)
    trained.run_round([0, 1, 2])
    trained.upload(2, base_version=0)
    trained.run_round([0, 1])
    trained.operator.roll_back(1, round_number=3)
    requests = lose_model(0)

    trained.upload(2)

    assert requests
    assert trained.receipts[2].digest != trained.updates[2].digest


def test_review_omits_a_lost_competitor(shared_cluster, tmp_path, lose_model, caplog):
    trained = TrainedFederation(shared_cluster, tmp_path, member_count=3)
    trained.operator.approve_version(trained.run_round([0, 1, 2]))
    trained.run_round([0, 1, 2])
    version = trained.run_round([0, 1, 2])
    requests = lose_model(1)

    trained.clients[0].review_version(version, lambda path: 0.5)

    assert requests
    assert "The report omits a score of version 1" in caplog.text
