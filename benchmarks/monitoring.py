"""Trains a federation on a local cluster, times the monitoring routes, and saves dashboard screenshots.

    python -m benchmarks.monitoring --members 60 --output-dir /tmp/dashboard

The members train the demo's network and report real scores. From round 2 on, a tenth of them are absent.
In round 4 all use wrong labels, so that version is withdrawn. The last round stays open, past its deadline.
"""

import argparse
import logging
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from fedmerge import Client, create_mlp_spec
from fedmerge.client import OperatorClient
from fedmerge.client.monitoring import MonitoringClient
from fedmerge.client.transport import Transport
from fedmerge.cluster.local import LocalCluster
from fedmerge.demo import baselines, network
from fedmerge.demo.scenario import Scenario
from fedmerge.demo.updates import create_update
from fedmerge.errors import FedmergeError
from fedmerge.formats.tensor_file import read_tensor_file

THREAD_COUNT = 3
REQUEST_COUNT = 20
MISLABELLED_ROUND = 4


def compute_member_accuracy(model, samples, test_samples):
    """Accuracy on the member's class distribution, with its log prior added to the logits."""
    logits = network.compute_activations(model, test_samples.inputs)[-1]
    is_correct = (logits + network.compute_sample_log_prior(samples)).argmax(axis=1) == test_samples.labels
    weights = np.bincount(samples.labels, minlength=network.CLASS_COUNT)[test_samples.labels]
    return float(np.average(is_correct, weights=weights))


def train_federation(operator, scenario, directory):
    members, test_samples = scenario.create_data()
    test_samples = test_samples._make(array[::5] for array in test_samples)
    count = scenario.member_count
    names = [f"chain-{index + 1:0{len(str(count))}}" for index in range(count)]
    spec = create_mlp_spec(network.WIDTHS)
    paths = operator.create_federation(
        "shelves", spec, names, count * 4 // 5, 36 * 3600, directory, max_rounds_per_week=100
    )
    history, version = [], None

    def connect_member(index):
        return Client(paths[names[index]], state_directory=directory / "state")

    def upload_update(index, weight_scale=1.0):
        generator = scenario.create_generator(index, version.number if version else 0)
        samples = members[index]
        if version and version.number + 1 == MISLABELLED_ROUND:
            samples = samples._replace(labels=samples.labels ^ (samples.labels < network.CLASS_COUNT // 2))
        model = network.train_round(history, samples, generator)
        base = (history[-1], version.number) if version else (None, None)
        update = create_update(model, samples, scenario.importance, *base, generator)
        update.arrays[f"weight/{spec.tensors[0].name}"][...] *= weight_scale
        with connect_member(index) as client:
            client.upload(update)

    def score_own_model(index):
        model = baselines.train_alone(scenario, members[index], index)
        return compute_member_accuracy(model, members[index], test_samples)

    def report_scores(index):
        score = compute_member_accuracy(history[-1], members[index], test_samples)
        with connect_member(index) as client:
            client.report_evaluation(version, score, own_scores[index])

    with threadpool_limits(1), ThreadPoolExecutor(THREAD_COUNT) as pool:
        own_scores = list(pool.map(score_own_model, range(count)))
        generator = np.random.default_rng(scenario.seed)
        for round_index in range(scenario.round_count):
            round_number = operator.get_status().round
            indices = generator.permutation(count)[count // 10 if round_index else 0 :].tolist()
            list(pool.map(upload_update, indices))
            if len(indices) < count:
                operator.change_round(deadline_seconds=0.001, round_number=round_number)
            version = operator.wait_for_newer_version(version)
            history.append(read_tensor_file(operator.download_model(version))[1])
            list(pool.map(report_scores, range(count)))
            print(f"Version {version.number} is {operator.get_version(version).status}", flush=True)
            if (latest := operator.get_version()) != version:
                version, history[:] = latest, [read_tensor_file(operator.download_model(latest))[1]]
        indices = generator.permutation(count)[: count * 3 // 4].tolist()
        list(pool.map(upload_update, indices[1:]))
    with suppress(FedmergeError):
        upload_update(indices[0], np.nan)
    round_number = operator.get_status().round
    operator.reject_input(names[indices[1]], "Trained on mislabelled images.", round_number=round_number)
    operator.change_round(deadline_seconds=0.001, round_number=round_number)


def time_routes(operator):
    metrics_credentials = operator.credentials.model_copy(
        update={"token": MonitoringClient(operator).metrics_token}
    )
    for route, transport in (
        ("get_overview", operator.transport),
        ("get_metrics", Transport(metrics_credentials)),
    ):
        durations = []
        for _ in range(REQUEST_COUNT):
            start_time = time.perf_counter()
            body = transport.send_request(route)
            durations.append(1000 * (time.perf_counter() - start_time))
        print(
            f"{route}: median {statistics.median(durations):.0f} ms, slowest {max(durations):.0f} ms, "
            f"{len(body):,} bytes"
        )


def save_screenshots(cluster, operator, output_directory):
    from tests.support.browser import open_browser

    with open_browser(cluster) as browser:
        browser.sign_in(operator.credentials.token)
        for width, scheme in (1280, "light"), (1280, "dark"), (390, "light"):
            browser.save_screenshot(output_directory / f"dashboard-{width}-{scheme}.png", width, scheme)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=60)
    parser.add_argument("--rounds", type=int, default=4)
    parser.add_argument("--output-dir", type=Path, required=True)
    arguments = parser.parse_args()
    logging.getLogger("fedmerge").setLevel(logging.ERROR)  # Each absent member would log a warning.
    arguments.output_dir.mkdir(parents=True, exist_ok=True)
    scenario = Scenario(
        member_count=arguments.members,
        round_count=arguments.rounds,
        initialization="independent",
        importance="kronecker",
        seed=0,
    )
    with (
        tempfile.TemporaryDirectory() as name,
        LocalCluster(Path(name) / "cluster", 3, thread_count=1) as cluster,
    ):
        operator = OperatorClient(cluster.operator_config_path, state_directory=Path(name) / "state")
        train_federation(operator, scenario, Path(name) / "members")
        time_routes(operator)
        save_screenshots(cluster, operator, arguments.output_dir)


if __name__ == "__main__":
    main()
