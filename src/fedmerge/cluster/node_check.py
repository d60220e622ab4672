"""Checks of a node's configuration that change no file and contact no other node."""

import os
import socket
import ssl
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

from fedmerge.cluster.etcd import forced_start
from fedmerge.cluster.etcd.known_voters import KnownVoters
from fedmerge.cluster.etcd.process import find_etcd
from fedmerge.cluster.storage_format import check_directory_format
from fedmerge.errors import InvalidInputError
from fedmerge.node.config import EtcdConfig, NodeConfig
from fedmerge.storage.volumes import require_volume


def check_node(config: NodeConfig) -> list[str]:
    """Raise if the node cannot start with ``config``, and return warnings. The node may be running."""
    for host in config.certified_hosts:
        _check_certificate(config, host)
    _check_bind_address(config.bind_address)
    require_volume(config.data_directory)
    _check_writable("data_directory", config.data_directory)
    _check_writable("revocation_file", config.revocation_file.parent)
    check_directory_format(config.data_directory)
    forced_start.check_finished(config)
    ports = [config.api_port, config.peer_port]
    if isinstance(config.metadata, EtcdConfig) and config.metadata.port:
        ports += range(config.metadata.port, config.metadata.port + 3)
    if len(set(ports)) < len(ports) or max(ports) > 65535:
        message = f"The node's ports are {ports}; expected distinct ones up to 65535."
        raise InvalidInputError("invalid_config", message)
    warnings = [] if _resolve_families(config.address) else [f"address {config.address} does not resolve."]
    if isinstance(config.metadata, EtcdConfig):
        if config.metadata.permit_file.exists():
            _check_writable("metadata.permit_file", config.metadata.permit_file.parent)
        try:
            find_etcd()
        except InvalidInputError as error:
            if config.etcd_url is not None:
                raise
            warnings.append(f"The node cannot replace a failed voter: {error}")
    return warnings


def check_lost_urls(config: NodeConfig, lost_urls: Iterable[str]) -> None:
    """Refuse an ``--assume-lost`` that names no voter. A node that has not seen itself vote cannot tell."""
    for url in lost_urls:
        voters = []
        if isinstance(config.metadata, EtcdConfig):
            known_voters = KnownVoters(config)
            voters, counts = known_voters.list_urls(), known_voters.get_change_counts()
            if url in {*voters, *counts, *config.metadata.voters} or config.candidate_url not in counts:
                continue
        message = f"--assume-lost names {url}; the voters are: {', '.join(voters) or 'none'}."
        raise InvalidInputError("unknown_voter", message)


def select_bind_address(config: NodeConfig) -> str:
    """``cluster init`` does not resolve names, so its wildcard follows a name with only IPv6 addresses."""
    is_ipv6 = config.bind_address == "0.0.0.0" and _resolve_families(config.address) == {socket.AF_INET6}
    return "::" if is_ipv6 else config.bind_address


def _resolve_families(address: str) -> set[socket.AddressFamily]:
    with suppress(OSError, UnicodeError):
        return {family for family, *_ in socket.getaddrinfo(address, None)}
    return set()


def _check_bind_address(address: str) -> None:
    try:
        with socket.socket(socket.AF_INET6 if ":" in address else socket.AF_INET) as probe:
            probe.bind((address, 0))
    except (OSError, TypeError) as error:
        raise InvalidInputError("invalid_config", f"bind_address {address} is not usable: {error}") from None


def _check_writable(field: str, directory: Path) -> None:
    existing = next(path for path in (directory, *directory.parents) if path.exists())
    if not existing.is_dir() or not os.access(existing, os.W_OK | os.X_OK):
        raise InvalidInputError("invalid_config", f"{field} needs {existing} to be a writable directory.")


def _check_certificate(config: NodeConfig, host: str) -> None:
    """Make the handshake of another node with this one, in memory."""
    path, requests, responses = config.tls.identity_file, ssl.MemoryBIO(), ssl.MemoryBIO()
    try:
        context = config.tls.create_client_context()
        client = context.wrap_bio(responses, requests, server_hostname=host)
        server = config.tls.create_peer_server_context().wrap_bio(requests, responses, server_side=True)
        for endpoint in (client, server) * 3:
            with suppress(ssl.SSLWantReadError):
                endpoint.do_handshake()
    except (OSError, ValueError) as error:
        message = f"{path} is no valid certificate of {config.tls.ca_file} for {host}: {error}"
        raise InvalidInputError("invalid_config", message) from None
    subject = x509.load_pem_x509_certificate(path.read_bytes()).subject
    if [attribute.value for attribute in subject.get_attributes_for_oid(NameOID.COMMON_NAME)] != [
        config.name
    ]:
        message = f"name is {config.name}, but {path} belongs to {subject.rfc4514_string()}."
        raise InvalidInputError("invalid_config", message)
