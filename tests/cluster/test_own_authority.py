"""Certificates under a CA that another tool created."""

import subprocess
from datetime import UTC, datetime

import pytest

from fedmerge.formats.credentials import Credentials
from tests.support.commands import assert_command_fails, run_json_command


@pytest.fixture
def directory(tmp_path):
    run_json_command("cluster", "init", "--hosts=127.0.0.1,127.0.0.2,127.0.0.3", "--output-dir", tmp_path)
    return tmp_path


def run_openssl(directory, arguments):
    subprocess.run(["openssl", *arguments.split()], cwd=directory, check=True, capture_output=True)


def install_authority(directory, options="", is_trusted=True):
    run_openssl(
        directory,
        "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout own.key -out own.crt "
        f"-subj /O=Example/CN=Issuing -addext keyUsage=critical,keyCertSign {options}",
    )
    certificate, path = (directory / "own.crt").read_text(), directory / "operator.toml"
    (directory / "ca.pem").write_text((directory / "own.key").read_text() + certificate)
    if is_trusted:
        Credentials.load(path).model_copy(update={"ca_certificate": certificate}).save(path)


def test_renewed_certificates_verify_against_a_companys_authority(directory):
    install_authority(
        directory, "-addext subjectKeyIdentifier=01:02:03:04 -addext authorityKeyIdentifier=none"
    )
    run_json_command("cluster", "renew-certificates", "--cluster-dir", directory)
    for trusted in ("127.0.0.1/ca.crt", "dashboard-ca.crt"):
        run_openssl(directory, f"verify -x509_strict -purpose sslserver -CAfile {trusted} 127.0.0.1/node.pem")


def test_certificates_expire_with_an_authority_that_ends_before_them(directory):
    install_authority(directory, "-days 3")
    files = run_json_command("cluster", "renew-certificates", "--cluster-dir", directory)["files"]
    assert {(datetime.fromisoformat(file["expires"]) - datetime.now(UTC)).days for file in files} == {2}


@pytest.mark.parametrize(
    ("options", "is_trusted", "text"),
    [
        ("", False, "no client would trust"),
        ("-CA ca.pem -CAkey ca.pem", True, "not self-signed"),
        ("-addext nameConstraints=critical,permitted;DNS:example.test", True, "cannot certify"),
        ("-addext extendedKeyUsage=serverAuth", True, "cannot certify"),
    ],
)
def test_unusable_authority_is_refused_and_the_old_files_stay(directory, options, is_trusted, text):
    install_authority(directory, options, is_trusted)
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    assert_command_fails(
        "invalid_authority", text, "cluster", "renew-certificates", "--cluster-dir", directory
    )
    assert {path: path.read_bytes() for path in contents} == contents
