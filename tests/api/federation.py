"""A federation on a running cluster, reached through the SDK and through raw requests."""

import json
import ssl
import uuid

import numpy as np
import urllib3

from fedmerge import Client, Update
from fedmerge.client import OperatorClient
from fedmerge.formats.layout import plan_chunks
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.protocol.messages import BLINDED_HEADER
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from fedmerge.protocol.routes import ROUTES
from tests.support.waiting import wait_until

SPEC = create_mlp_spec([6, 8, 3])


def create_tensors(seed, spec=SPEC):
    """All seeds have a common part, because the merge rejects an update that is unrelated to its base."""
    generators = np.random.default_rng([0, 1]), np.random.default_rng(seed)
    return {
        tensor.name: sum(item.standard_normal(tensor.shape, np.float32) for item in generators)
        for tensor in spec.tensors
    }


def create_update(seed, base_version=None, tensors=None, spec=SPEC):
    tensors = tensors or create_tensors(seed, spec)
    fisher = {name: np.ones_like(tensor) for name, tensor in tensors.items()}
    return Update.from_arrays(tensors, fisher, 7000 + seed, base_version=base_version)


def get_error(response):
    return response.status, response.json()["error"]["code"]


class Federation:
    """Members are named ``a``, ``b``, ... A caller of None is the operator."""

    def __init__(
        self, cluster, directory, members="abc", quorum=2, deadline_seconds=3600, spec=SPEC, **options
    ):
        self.name, self.spec = uuid.uuid4().hex, spec
        self.directory = directory / self.name
        self.urls = [node.config.url for node in cluster.nodes.values()]
        self.operator = OperatorClient(cluster.operator_config_path, self.name)
        options = {"importance": "diagonal", "max_rounds_per_week": 100, "allow_small_quorum": True} | options
        paths = self.operator.create_federation(
            self.name, spec, list(members), quorum, deadline_seconds, self.directory, **options
        )
        self.members = {name: Client(path) for name, path in paths.items()}
        context = ssl.create_default_context(cadata=self.operator.credentials.ca_certificate)
        self.pool = urllib3.PoolManager(ssl_context=context, retries=False, timeout=120, maxsize=64)

    def send(
        self,
        route_name,
        caller=None,
        body=None,
        *,
        node=0,
        query="",
        headers=None,
        token=None,
        parameters=None,
        has_id=None,
        **path,
    ):
        """By default, only a request that always needs a request id gets one."""
        route = ROUTES[route_name]
        if (route.requires_request_id if has_id is None else has_id) and REQUEST_ID_HEADER not in (
            headers or {}
        ):
            id_owner = caller if route.access == "member" else None
            id_kind = "member" if route.access == "member" else "operator"
            response = self.send(f"get_{id_kind}_request_id", id_owner, node=node)
            if response.status != 200:
                return response
            headers = {REQUEST_ID_HEADER: response.json()["request_id"], **(headers or {})}
        token = token or (self.members[caller] if caller else self.operator).credentials.token
        return self.pool.request(
            route.method,
            self.urls[node] + route.format_path(**{"federation": self.name} | (parameters or path)) + query,
            body=json.dumps(body) if isinstance(body, dict) else body,
            headers={"Authorization": f"Bearer {token}", BLINDED_HEADER: "true", **(headers or {})},
        )

    def start_upload(self, member, update, node=0):
        return self.send("start_upload", member, update.describe().model_dump_json(), node=node, has_id=True)

    def send_chunks(self, member, update, node=0):
        """Do everything but the commit, and return the upload id."""
        upload_id = self.start_upload(member, update, node).json()["upload_id"]
        for index, layout in enumerate(plan_chunks(self.spec, update.describe().entries)):
            body = b"".join(block.get_bytes(update.arrays) for block in layout.blocks)
            assert (
                self.send("put_chunk", member, body, node=node, upload_id=upload_id, index=index).status
                == 204
            )
        return upload_id

    def upload(self, members, seed=0, base_version=None):
        """Upload one update for each of ``members``, and return the receipts by member."""
        return {
            name: self.members[name].upload(create_update(seed + index, base_version, spec=self.spec))
            for index, name in enumerate(members)
        }

    def publish_round(self, seed=0):
        latest = self.operator.get_latest_version()
        receipts = self.upload(self.members, seed, latest and latest.number)
        return self.members["a"].wait_for_version(receipts["a"], timeout=300)

    def wait_for_state(self, state):
        wait_until(lambda: self.operator.get_status().state == state, f"the round to be {state}")
        return self.operator.get_status()
