"""Bounds the time that etcd watches could save in a round: a watch observes a cluster that polls.

PYTHONPATH=. python experiments/idle-polling/watch_latency.py
"""

import base64
import json
import random
import statistics
import tempfile
import threading
import time
from contextlib import suppress
from pathlib import Path

import urllib3

from fedmerge.cluster.local import LocalCluster
from fedmerge.rounds.keys import FederationKeys
from tests.support.federations import start_federation

ROUND_COUNT = 10


def watch_key(config, key):
    """Return a list that receives the time of each write of ``key``."""
    pool, times = urllib3.PoolManager(ssl_context=config.tls.create_client_context()), []
    body = {"create_request": {"key": base64.b64encode(key.encode()).decode()}}
    response = pool.request("POST", config.etcd_url + "/v3/watch", json=body, preload_content=False)

    def read_events():
        with suppress(urllib3.exceptions.HTTPError):
            for piece in response.read_chunked():
                times.extend([time.monotonic()] * piece.count(b'"mod_revision"'))

    threading.Thread(target=read_events, daemon=True).start()
    return times


with tempfile.TemporaryDirectory() as root, LocalCluster(Path(root, "cluster"), 3, "etcd", 1) as cluster:
    federation = start_federation(cluster, Path(root), 3, max_rounds_per_week=100)
    federation.run_round()
    config, keys = cluster.nodes["node-1"].config, FederationKeys(federation.name)
    acceptances, changes = (
        watch_key(config, keys.last_acceptance.path),
        watch_key(config, keys.federation.path),
    )
    delays = {"acceptance_to_seal_ms": [], "publication_to_member_ms": []}
    for base_version in range(1, ROUND_COUNT + 1):
        for seed, client in enumerate(federation.clients.values()):
            if seed == 2:  # In every second round, the last upload meets an idle cluster.
                time.sleep(base_version % 2 * 2.5 + random.random() / 10)
            receipt = client.upload(federation.create_update(10 * base_version + seed, base_version))
        client.transport.send_request(
            "get_upload", query={"wait": 30}, federation=federation.name, upload_id=receipt.upload_id
        )
        member_time = time.monotonic()
        time.sleep(0.1)
        delays["acceptance_to_seal_ms"].append(round(1000 * (changes[-2] - acceptances[-1])))
        delays["publication_to_member_ms"].append(round(1000 * (member_time - changes[-1])))
    print(json.dumps({name: [min(ms), statistics.median(ms), max(ms)] for name, ms in delays.items()}))
