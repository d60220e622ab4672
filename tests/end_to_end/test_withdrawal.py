"""Members that really train: noise withdraws nothing, and a common mistake is withdrawn and undone."""

import numpy as np
from threadpoolctl import threadpool_limits

from fedmerge import create_mlp_spec
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.transport import Transport
from fedmerge.demo import network
from fedmerge.demo.scenario import Scenario
from fedmerge.demo.updates import create_update
from fedmerge.formats.tensor_file import read_tensor_file, write_model_file
from tests.monitoring.receiver import Receiver
from tests.support.federations import start_federation

HELD_OUT_COUNT = 100
SCENARIO = Scenario(member_count=5, round_count=1, initialization="shared", importance="kronecker", seed=0)


@threadpool_limits.wrap(1)
def test_version_that_falls_is_withdrawn_and_training_recovers(start_cluster, tmp_path):
    cluster = start_cluster()
    members, test_samples = SCENARIO.create_data()
    held_out = [samples._make(array[:HELD_OUT_COUNT] for array in samples) for samples in members]
    members = [samples._make(array[HELD_OUT_COUNT:] for array in samples) for samples in members]
    write_model_file(tmp_path / "initial", SCENARIO.create_initial_model())
    federation = start_federation(
        cluster,
        tmp_path,
        SCENARIO.member_count,
        spec=create_mlp_spec(network.WIDTHS),
        importance="kronecker",
        initial_model=tmp_path / "initial",
        max_rounds_per_week=100,
    )
    operator, monitoring = federation.operator, MonitoringClient(federation.operator)
    accuracies = {}

    def score_model(path, samples):
        return network.compute_accuracy(read_tensor_file(path)[1], samples)

    def run_round(training_sets):
        base = operator.get_version()
        base_model, updates = read_tensor_file(operator.download_model(base))[1], []
        for index, samples in enumerate(training_sets):
            generator = SCENARIO.create_generator(index, base.number)
            model = network.train_round([base_model], samples, generator)
            updates.append(create_update(model, samples, "kronecker", base_model, base.number, generator))
        version = federation.run_round(updates)
        for client, samples in zip(federation.clients.values(), held_out, strict=True):
            version = client.review_version(
                version, lambda path, samples=samples: score_model(path, samples), sample_count=HELD_OUT_COUNT
            )
        accuracies[version.number] = score_model(operator.download_model(version), test_samples)
        print(f"Version {version.number}: {accuracies[version.number]:.1%}, {version.status}")
        return version

    with Receiver() as receiver:
        monitoring.add_webhook("on-call", receiver.origin)
        assert "withdrawn" not in [run_round(members).status for _ in range(5)]
        approved = operator.get_approved_version()
        # Every member's label file swaps the same pairs of classes, so no update is an outlier.
        bad = run_round([s._replace(labels=np.where(s.labels < 24, s.labels ^ 1, s.labels)) for s in members])
        assert bad.status == "withdrawn" and accuracies[bad.number] < 0.6 * accuracies[approved.number]
        events = {event["event"]: event["details"] for event in receiver.wait_for_event("version_withdrawn")}
        assert events["version_withdrawn"]["version"] == bad.number
    credentials = operator.credentials.model_copy(update={"token": monitoring.metrics_token})
    metrics = Transport(credentials).send_request("get_metrics").decode()
    assert 'fedmerge_alert{alert="version_withdrawn",severity="critical"' in metrics
    assert f'fedmerge_approved_version{{federation="{federation.name}"}} {bad.number + 1}' in metrics

    recovered = run_round(members)
    assert recovered.manifest.base_digest == approved.model_digest
    assert accuracies[recovered.number] > accuracies[approved.number] - 0.03
