import json
import os
import shutil
import subprocess
import uuid
from contextlib import suppress

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from fedmerge.cluster.ports import reserve_free_ports
from tests.support.waiting import wait_until

ACCESS_KEY_ID, SECRET_ACCESS_KEY = "test-key", "test-secret"


class S3Server:
    """A SeaweedFS process on loopback, without telemetry."""

    def __init__(self, directory, ports):
        credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
        identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        names = [
            f"{role}.port{suffix}" for role in ("s3", "master", "volume", "filer") for suffix in ("", ".grpc")
        ]
        options = dict(zip(names, ports, strict=False)) | {
            "dir": directory,
            "ip": "127.0.0.1",
            "ip.bind": "127.0.0.1",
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
        with open(directory / "server.log", "wb") as log:
            self.process = subprocess.Popen(command, cwd=directory, stdout=log, stderr=log)
        self.url = f"http://127.0.0.1:{ports[0]}"
        session = boto3.Session(ACCESS_KEY_ID, SECRET_ACCESS_KEY, region_name="us-east-1")
        config = Config(retries={"total_max_attempts": 1}, proxies={})
        self.client = session.client("s3", endpoint_url=self.url, config=config)

    def is_ready(self):
        assert self.process.poll() is None
        with suppress(BotoCoreError, ClientError):
            self.client.put_object(Bucket=self.create_bucket(), Key="probe", Body=bytes(2**16))
            return True
        return False

    def create_bucket(self):
        self.client.create_bucket(Bucket=(name := f"bucket-{uuid.uuid4().hex}"))
        return name


@pytest.fixture(scope="module")
def s3_server(isolate_aws_environment, tmp_path_factory):
    if shutil.which("weed") is None:
        pytest.skip("scripts/install-seaweedfs has not installed weed.")
    blocks = [reserve_free_ports() for _ in range(2)]
    server = S3Server(tmp_path_factory.mktemp("s3"), [block.port + i for block in blocks for i in range(4)])
    try:
        wait_until(server.is_ready, "the S3 server")
        yield server
    finally:
        server.process.kill()
        server.process.wait()
        for block in blocks:
            block.release()


@pytest.fixture(scope="module", autouse=True)
def isolate_aws_environment():
    """Neither the tests nor their nodes may use the machine's AWS configuration, or a proxy."""
    with pytest.MonkeyPatch.context() as patch:
        for name in [name for name in os.environ if name.startswith("AWS_")]:
            patch.delenv(name)
        patch.setenv("AWS_CONFIG_FILE", os.devnull)
        patch.setenv("AWS_SHARED_CREDENTIALS_FILE", os.devnull)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("no_proxy", "127.0.0.1")
        yield


@pytest.fixture
def s3_url(s3_server, monkeypatch):
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", ACCESS_KEY_ID)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", SECRET_ACCESS_KEY)
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", s3_server.url)
    return f"s3://{s3_server.create_bucket()}/fedmerge/production"


@pytest.fixture
def directory_url(tmp_path):
    return (tmp_path / "off site").as_uri()


@pytest.fixture(params=["directory_url", "s3_url"])
def url(request):
    return request.getfixturevalue(request.param)
