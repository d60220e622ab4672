"""A local cluster behind a real HAProxy or nginx, configured by ``cluster proxy-config``."""

import os
import signal
import socket
import subprocess
from contextlib import contextmanager

from fedmerge.cluster.certificates import CertificateAuthority
from fedmerge.cluster.ports import reserve_free_ports
from tests.support.cluster import FaultCluster
from tests.support.commands import run_json_command
from tests.support.waiting import wait_until

# They stand for the distribution's own files, which need root.
_NGINX_SETTINGS = "daemon off; pid nginx.pid; events { worker_connections 768; }\n"
_NGINX_HTTP_SETTINGS = "access_log off; " + "".join(
    f"{name}_temp_path {name}; " for name in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi")
)


class ProxiedCluster(FaultCluster):
    """Its public address is on ``host``. The certificate of a company's CA is in ``company_files``."""

    def __init__(self, data_directory, host="localhost", trusts_company=False, **options):
        super().__init__(data_directory, **options)
        ports = reserve_free_ports()
        self._resources.callback(ports.release)
        self.public_port, self.public_url = ports.port, f"https://{host}:{ports.port}"
        company_directory = self.data_directory / "company"
        company_directory.mkdir(parents=True)
        self.company_files = CertificateAuthority.create().issue_certificate("proxy", host, company_directory)
        self._public_options = ["--public-ca", self.company_files.ca_file] if trusts_company else []

    def _provision_bundles(self):
        super()._provision_bundles()
        options = (
            "--cluster-dir",
            self.bundles.path,
            "--proxy-addresses",
            "127.0.0.1",
            *self._public_options,
        )
        run_json_command("cluster", "set-public-url", self.public_url, *options)

    @contextmanager
    def run_proxy(self, program, terminates_tls):
        ca_path, path = self.nodes["node-1"].config.tls.ca_file, self.data_directory / f"{program}.conf"
        options = [
            "--config",
            self.operator_config_path,
            "--bind-address",
            "127.0.0.1",
            "--cluster-ca",
            ca_path,
        ]
        options += ["--certificate", self.company_files.identity_file] if terminates_tls else []
        text = run_json_command("cluster", "proxy-config", program, *options)["config"]
        command = ["haproxy", "-db", "-f", path]
        if program == "nginx":
            text = _NGINX_SETTINGS + (f"http {{ {_NGINX_HTTP_SETTINGS}\n{text}}}" if terminates_tls else text)
            command = ["nginx", "-p", self.data_directory, "-c", path]
        path.write_text(text)
        with subprocess.Popen(command, process_group=0) as process:
            try:
                wait_until(lambda: process.poll() is not None or self._is_proxy_listening(), "the proxy")
                assert process.returncode is None
                yield process
            finally:
                if process.poll() is None:
                    os.killpg(process.pid, signal.SIGKILL)
        wait_until(lambda: not self._is_proxy_listening(), "the proxy to exit")

    def _is_proxy_listening(self):
        with socket.socket() as connection:
            return connection.connect_ex(("127.0.0.1", self.public_port)) == 0
