"""A real S3 server on an address of this machine. ``scripts/install-seaweedfs`` provides the program."""

import json
import os
import signal
import subprocess
import uuid
from contextlib import ExitStack, contextmanager, suppress

import boto3
import psutil
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from fedmerge.cluster.ports import reserve_free_ports
from tests.support.cluster import wait_until_stopped
from tests.support.waiting import wait_until

_ACCESS_KEY_ID, _SECRET_ACCESS_KEY = "test-key", "test-secret"


@contextmanager
def isolate_aws_environment():
    """Keep this process and the nodes that it starts from the machine's AWS configuration and proxy."""
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("no_proxy", "*")
        yield


class S3Server:
    """A SeaweedFS process without telemetry. ``environment`` makes a command use it."""

    def __init__(self, process, url):
        self._process = process
        self.environment = {
            "AWS_ACCESS_KEY_ID": _ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY": _SECRET_ACCESS_KEY,
            "AWS_ENDPOINT_URL_S3": url,
        }
        session = boto3.Session(_ACCESS_KEY_ID, _SECRET_ACCESS_KEY, region_name="us-east-1")
        config = Config(retries={"total_max_attempts": 1}, proxies={})
        self.client = session.client("s3", endpoint_url=url, config=config)

    def is_ready(self):
        assert self._process.poll() is None
        with suppress(BotoCoreError, ClientError):
            self.client.put_object(Bucket=self.create_bucket(), Key="probe", Body=bytes(2**16))
            return True
        return False

    def create_bucket(self):
        self.client.create_bucket(Bucket=(name := f"bucket-{uuid.uuid4().hex}"))
        return name

    @contextmanager
    def pause_process(self):
        """The server accepts connections, but answers nothing."""
        self._process.send_signal(signal.SIGSTOP)
        try:
            wait_until_stopped(psutil.Process(self._process.pid))
            yield
        finally:
            self._process.send_signal(signal.SIGCONT)


@contextmanager
def run_s3_server(directory, address="127.0.0.1"):
    directory.mkdir(parents=True, exist_ok=True)
    credentials = [{"accessKey": _ACCESS_KEY_ID, "secretKey": _SECRET_ACCESS_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    with ExitStack() as stack:
        options = {}
        for roles in (("s3", "master"), ("volume", "filer")):
            stack.callback((block := reserve_free_ports()).release)
            names = [f"{role}.port{suffix}" for role in roles for suffix in ("", ".grpc")]
            options |= {name: block.port + index for index, name in enumerate(names)}
        options |= {
            "dir": directory.absolute(),
            "ip": address,
            "ip.bind": address,
            "master.telemetry": "false",
            "master.volumeSizeLimitMB": 64,
            "volume.max": 500,
            "volume.minFreeSpace": "100MiB",
            "filer.localSocket": "filer.sock",
            "s3": "true",
            "s3.config": "s3.json",
            "s3.localSocket": "s3.sock",
            "s3.port.iceberg": 0,
        }
        command = ["weed", "server", *(f"-{name}={value}" for name, value in options.items())]
        log = stack.enter_context(open(directory / "server.log", "wb"))
        process = stack.enter_context(subprocess.Popen(command, cwd=directory, stdout=log, stderr=log))
        stack.callback(process.kill)
        server = S3Server(process, f"http://{address}:{options['s3.port']}")
        wait_until(server.is_ready, "the S3 server")
        yield server
