"""The configuration of HAProxy or nginx in front of all nodes. See journal/design/public-address.md."""

import ipaddress
import re
import socket
from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from urllib.parse import urlsplit

from fedmerge.cluster.certificates import get_dns_name
from fedmerge.errors import InvalidInputError
from fedmerge.protocol.public_address import PublicAddress
from fedmerge.protocol.timeouts import UPLOAD_STALL_TIMEOUT_SECONDS

_TIMEOUT_SECONDS = UPLOAD_STALL_TIMEOUT_SECONDS + 10  # The SDK and the nodes end a silent request first.
_PATH_PATTERN = re.compile(r"/[\w./+@=-]+")  # Neither program's syntax then needs quotes.


@dataclass(frozen=True)
class ProxyConfig:
    """The paths are those on the proxy's host. With ``certificate_path``, the proxy terminates TLS."""

    public_address: PublicAddress
    node_urls: Mapping[str, str]
    bind_address: str
    port: int
    ca_path: str
    certificate_path: str | None

    def __post_init__(self) -> None:
        for path in filter(None, (self.ca_path, self.certificate_path)):
            if not _PATH_PATTERN.fullmatch(path):
                message = f"The path {path!r} is not absolute, or has a space or a special character."
                raise InvalidInputError("invalid_arguments", message)
        try:
            ipaddress.ip_address(self.bind_address.replace("%", " "))
        except ValueError:
            message = f"--bind-address is {self.bind_address!r}; expected an IP address."
            raise InvalidInputError("invalid_arguments", message) from None

    def render_haproxy(self) -> str:
        """Return sections to append to haproxy.cfg. In ``mode http``, 2.6 can withhold a response's end."""
        is_terminating = self.certificate_path is not None
        options = [
            "check check-ssl inter 2s fall 3 rise 1 on-marked-down shutdown-sessions",
            f"verify required ca-file {self.ca_path} verifyhost {get_dns_name(self.public_address.host)}",
            "init-addr libc,none",
        ]
        if is_terminating:
            options.append("ssl")
        if self.public_address.proxy_addresses:
            options.append("send-proxy-v2 check-send-proxy")
        lines = [
            "defaults fedmerge",
            "    mode tcp",
            "    log global",
            "    balance roundrobin",
            "    option redispatch 1",
            "    retries 3",
            "    timeout connect 2s",
            "    timeout check 2s",
            f"    timeout client {_TIMEOUT_SECONDS}s",
            f"    timeout server {_TIMEOUT_SECONDS}s",
            f"    default-server {' '.join(options)}",
            "",
            "frontend fedmerge",
            f"    bind {self._listen_address}"
            + (f" ssl crt {self.certificate_path}" if is_terminating else ""),
            "    # While no node is ready, running nodes still serve downloads, or name the cause.",
            "    use_backend fedmerge-health if { nbsrv(fedmerge-ready) eq 0 }",
            "    default_backend fedmerge-ready",
        ]
        for check in ("ready", "health"):
            lines += ["", f"backend fedmerge-{check}", f"    option httpchk GET /v1/{check}"]
            lines += [line for name in self.node_urls for line in self._render_haproxy_servers(name)]
        return "\n".join(lines) + "\n"

    def _render_haproxy_servers(self, name: str) -> list[str]:
        """HAProxy resolves a name only at its start, to one address. If that fails, it uses today's.

        A node listens in one address family, so a name with both gets a server for each.
        """
        location = urlsplit(self.node_urls[name]).netloc
        addresses = {
            "ipv6" if address.startswith("[") else "ipv4": urlsplit(f"//{address}").hostname
            for address in self.node_addresses[name]
        }
        return [
            f"    server {name}:{family} {family}@{location} init-addr libc,{address}"
            if len(addresses) > 1
            else f"    server {name} {location} init-addr libc,{address}"
            for family, address in addresses.items()
        ] or [f"    server {name} {location}"]

    def render_nginx(self) -> str:
        """Return a top-level ``stream`` block, or with ``certificate_path`` blocks for the ``http`` block."""
        upstream = [
            f"    server {address} fail_timeout=3s;  # {name}"
            for name, addresses in self.node_addresses.items()
            for address in addresses
        ]
        if not upstream:
            message = "No node's host name resolves on this machine. Run the command on the proxy's host."
            raise InvalidInputError("invalid_arguments", message)
        if self.certificate_path is None:
            server = [
                f"listen {self._listen_address};",
                "proxy_pass fedmerge;",
                "proxy_connect_timeout 2s;",
                f"proxy_timeout {_TIMEOUT_SECONDS}s;",
                *(["proxy_protocol on;"] if self.public_address.proxy_addresses else []),
            ]
        else:
            # Without `keepalive`, the TLS handshake of each request shows that its node is not paused.
            server = [
                f"listen {self._listen_address} ssl;",
                f"server_name {self.public_address.host};",
                f"ssl_certificate {self.certificate_path};",
                f"ssl_certificate_key {self.certificate_path};",
                "ssl_protocols TLSv1.2 TLSv1.3;",
                "client_max_body_size 0;",
                "client_body_buffer_size 256k;",
                f"client_body_timeout {_TIMEOUT_SECONDS}s;",
                f"send_timeout {_TIMEOUT_SECONDS}s;",
                "# A member reads an early response only after it has sent the whole body.",
                "lingering_time 1h;",
                f"lingering_timeout {_TIMEOUT_SECONDS}s;",
                "location / {",
                "    proxy_pass https://fedmerge;",
                "    proxy_http_version 1.1;",
                "    proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;",
                "    proxy_ssl_protocols TLSv1.2 TLSv1.3;",
                "    proxy_ssl_verify on;",
                f"    proxy_ssl_trusted_certificate {self.ca_path};",
                f"    proxy_ssl_name {get_dns_name(self.public_address.host)};",
                "    proxy_ssl_session_reuse off;",
                "    # Without these two, nginx writes members' updates to its disk.",
                "    proxy_request_buffering off;",
                "    proxy_buffering off;",
                "    proxy_buffer_size 64k;",
                "    proxy_buffers 4 64k;",
                "    proxy_connect_timeout 2s;",
                f"    proxy_read_timeout {_TIMEOUT_SECONDS}s;",
                f"    proxy_send_timeout {_TIMEOUT_SECONDS}s;",
                "}",
            ]
        lines = ["upstream fedmerge {", "    zone fedmerge 256k;", *upstream, "}"]
        lines += ["server {", *_indent_lines(server), "}"]
        return "\n".join(lines if self.certificate_path else ["stream {", *_indent_lines(lines), "}"]) + "\n"

    @cached_property
    def node_addresses(self) -> dict[str, list[str]]:
        """nginx gets IP addresses, because it does not start while any name in an upstream is unresolved."""
        return {name: _resolve_url(url) for name, url in self.node_urls.items()}

    @property
    def _listen_address(self) -> str:
        return _format_address(self.bind_address, self.port)


def _resolve_url(url: str) -> list[str]:
    parts = urlsplit(url)
    try:
        results = socket.getaddrinfo(parts.hostname, parts.port, type=socket.SOCK_STREAM)
    except (socket.gaierror, UnicodeError):
        return []
    return sorted({_format_address(str(address[0]), int(address[1])) for *_, address in results})


def _format_address(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def _indent_lines(lines: list[str]) -> list[str]:
    return [f"    {line}" for line in lines]
