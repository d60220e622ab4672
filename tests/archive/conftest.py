import shutil

import pytest

from tests.support.s3 import isolate_aws_environment, run_s3_server


@pytest.fixture(scope="module", autouse=True)
def aws_environment():
    with isolate_aws_environment():
        yield


@pytest.fixture(scope="module")
def s3_server(aws_environment, tmp_path_factory):
    if shutil.which("weed") is None:
        pytest.skip("scripts/install-seaweedfs has not installed weed.")
    with run_s3_server(tmp_path_factory.mktemp("s3")) as server:
        yield server


@pytest.fixture
def s3_url(s3_server, monkeypatch):
    for name, value in s3_server.environment.items():
        monkeypatch.setenv(name, value)
    return f"s3://{s3_server.create_bucket()}/fedmerge/production"


@pytest.fixture
def directory_url(tmp_path):
    return (tmp_path / "off site").as_uri()


@pytest.fixture(params=["directory_url", "s3_url"])
def url(request):
    return request.getfixturevalue(request.param)
