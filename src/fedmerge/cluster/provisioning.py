"""The cluster directory: the CA, the operator's credentials, and one bundle per node."""

import ipaddress
import os
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path

from pydantic import TypeAdapter, ValidationError

from fedmerge.cluster.certificates import CertificateAuthority, locate_tls_files
from fedmerge.cluster.etcd import permit
from fedmerge.errors import ConflictError, InvalidInputError
from fedmerge.formats.credentials import Credentials, compute_cluster_id
from fedmerge.formats.files import create_directory, write_file_durably
from fedmerge.formats.schema import Identifier, Schema
from fedmerge.membership.records import ReplicaSetting
from fedmerge.membership.tls import TlsFiles
from fedmerge.membership.topology import MIN_REPLICA_COUNT, check_replica_count, check_zones
from fedmerge.membership.voters import choose_voters
from fedmerge.node.config import ETCD_PORT_OFFSET, EtcdConfig, NodeConfig, SqliteConfig, format_url
from fedmerge.protocol.node_messages import HOSTNAME_PATTERN, Serial
from fedmerge.protocol.public_address import PublicAddress
from fedmerge.protocol.tokens import generate_token, hash_token

PORTS_PER_NODE = 5
_MAX_NAME_LENGTH = 64


@dataclass(frozen=True)
class NodeLocation:
    """Where a node runs. It uses ``PORTS_PER_NODE`` consecutive ports from ``port``."""

    name: str
    address: str
    bind_address: str
    port: int
    zone: str | None = None

    @property
    def host(self) -> str:
        return self.name

    @property
    def etcd_url(self) -> str:
        return format_url(self.address, self.port + ETCD_PORT_OFFSET)


class IssuedSerials(Schema):
    """The serials of the certificates that were issued for one node name, oldest first.

    ``is_complete`` is false if one can be missing: earlier releases replaced a certificate without a record.
    """

    serials: tuple[Serial, ...] = ()
    is_complete: bool = False

    def add_serial(self, serial: str, is_complete: bool) -> "IssuedSerials":
        return IssuedSerials(serials=(*self.serials, serial), is_complete=is_complete)


def split_zone(argument: str) -> tuple[str, str | None]:
    """Split ``NAME`` or ``NAME@ZONE``."""
    name, separator, zone = argument.partition("@")
    try:
        return name, TypeAdapter(Identifier).validate_python(zone) if separator else None
    except ValidationError:
        raise InvalidInputError(
            "invalid_zone",
            f"The zone of {argument!r} is {zone!r}; expected 1 to 64 letters, digits, '_', '.' or '-', "
            "starting with a letter or a digit.",
        ) from None


def locate_host(host: str, port: int) -> NodeLocation:
    """Place a node on ``host``, a DNS name or IP address with an optional ``@ZONE``, and name it after it."""
    address, zone = split_zone(host)
    return replace(_locate_address(address, port), zone=zone)


def _locate_address(host: str, port: int) -> NodeLocation:
    if not 1 <= port <= 65536 - PORTS_PER_NODE:
        raise InvalidInputError("invalid_port", f"port is {port}; expected 1 to {65536 - PORTS_PER_NODE}.")
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        hostname = host.lower()
        if not HOSTNAME_PATTERN.fullmatch(hostname):
            message = f"The host {host!r} is not a DNS name or an IP address. Set ports with --port."
            raise InvalidInputError("invalid_host", message) from None
        return NodeLocation(hostname[:_MAX_NAME_LENGTH], hostname, "0.0.0.0", port)
    if "%" in host:
        message = (
            f"The host {host!r} has a scope id, which only one machine can resolve. Use a routable address."
        )
        raise InvalidInputError("invalid_host", message)
    if address.version == 6:
        name, wildcard = address.exploded.replace(":", "-"), "::"
    else:
        name, wildcard = str(address), "0.0.0.0"
    return NodeLocation(name, str(address), str(address) if address.is_loopback else wildcard, port)


def choose_replica_setting(node_count: int, replica_count: int | None) -> ReplicaSetting:
    """Five nodes keep their quorum, and three nodes for new replicas, after the loss of any two."""
    if replica_count is None:
        return "auto" if node_count >= 5 else MIN_REPLICA_COUNT
    check_replica_count(replica_count, node_count)
    return replica_count


class ClusterDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.absolute()
        self.operator_config_path = self.path / "operator.toml"
        self.dashboard_ca_path = self.path / "dashboard-ca.crt"
        self._authority_path = self.path / "ca.pem"

    def get_config_path(self, name: str) -> Path:
        return self.path / name / "node.toml"

    def list_config_paths(self) -> list[Path]:
        return sorted(self.path.glob("*/node.toml"))

    def read_issued_serials(self, name: str) -> IssuedSerials:
        """Return the recorded serials of node ``name``, and that of its bundle. Skip an unreadable file."""
        issued = IssuedSerials()
        with suppress(OSError, ValueError):
            issued = IssuedSerials.decode_stored(self._get_serials_path(name).read_bytes())
        with suppress(OSError, ValueError):
            serial = locate_tls_files(self.get_config_path(name).parent).read_serial()
            if serial not in issued.serials:
                return issued.add_serial(serial, is_complete=False)
        return issued

    def record_issued_serials(self, name: str) -> IssuedSerials:
        """Store ``read_issued_serials(name)``, so that a later certificate does not count as the first."""
        issued = self.read_issued_serials(name)
        self._save_issued_serials(name, issued)
        return issued

    def provision_hosts(
        self,
        hosts: Sequence[str],
        port: int,
        replica_count: int | None = None,
        public_address: PublicAddress | None = None,
    ) -> None:
        """Write the bundles of a cluster that survives the loss of a host."""
        locations = [locate_host(host, port) for host in hosts]
        if len({location.name for location in locations}) != len(locations):
            raise InvalidInputError("duplicate_host", f"hosts names a host twice: {', '.join(hosts)}.")
        if len(locations) < 3:
            raise InvalidInputError(
                "too_few_hosts", f"hosts has {len(locations)} entries; expected 3 or more."
            )
        self.provision(locations, replica_count=replica_count, public_address=public_address)

    def provision(
        self,
        locations: Sequence[NodeLocation],
        sqlite: SqliteConfig | None = None,
        replica_count: int | None = None,
        public_address: PublicAddress | None = None,
    ) -> None:
        """Create the CA and bundles. Without ``sqlite``, earlier ``locations`` are preferred as voters."""
        replicas = choose_replica_setting(len(locations), replica_count)
        check_zones({location.name: location.zone for location in locations})
        bundle_paths = [*self.list_config_paths(), *self.path.glob("*/node.pem")]
        for path in filter(os.path.lexists, [self.operator_config_path, self._authority_path, *bundle_paths]):
            raise ConflictError(
                "cluster_exists",
                f"{self.path} already holds a cluster, whose keys would be overwritten: {path} exists. "
                "Choose another directory.",
            )
        create_directory(self.path, 0o700)
        authority = CertificateAuthority.create()
        authority.save(self._authority_path)
        token = generate_token()
        voters = choose_voters(locations)
        voter_urls = [voter.etcd_url for voter in voters]
        for location in locations:
            metadata = sqlite or _configure_etcd(location, voter_urls, is_voter=location in voters)
            self._write_bundle(location, metadata, token, public_address, replicas)
            if sqlite is None and location in voters:
                permit.write_permit(NodeConfig.load(self.get_config_path(location.name)))
        self._write_dashboard_ca()
        Credentials(
            endpoints=tuple(format_url(location.address, location.port) for location in locations),
            token=token,
            ca_certificate=authority.encode_certificate().decode(),
        ).save(self.operator_config_path)

    def delete_permits(self) -> None:
        """Call this once the cluster has answered, so that another copy of the bundles cannot create one."""
        for path in self.list_config_paths():
            with suppress(InvalidInputError, OSError):  # A damaged bundle starts no node.
                permit.delete_permit(NodeConfig.load(path))

    def add_bundle(self, location: NodeLocation, voter_urls: Sequence[str], is_voter: bool) -> NodeConfig:
        """Write the bundle of a node that joins the running cluster whose voters are ``voter_urls``."""
        credentials = Credentials.load(self.operator_config_path)
        addresses = (NodeConfig.load(path).public_address for path in self.list_config_paths())
        config = self._write_bundle(
            location,
            _configure_etcd(location, voter_urls, is_voter),
            credentials.token,
            next(filter(None, addresses), None),
        )
        self._write_dashboard_ca()
        endpoints = tuple(dict.fromkeys((*credentials.endpoints, config.url)))
        credentials.model_copy(update={"endpoints": endpoints}).save(self.operator_config_path)
        return config

    def renew_certificates(self) -> list[TlsFiles]:
        """Issue a new key and certificate in every bundle, and return their files."""
        authority = self._load_authority()
        configs = {path.parent: NodeConfig.load(path) for path in self.list_config_paths()}
        files = [
            self._issue_certificate(authority, config.name, config.address, config.public_address, directory)
            for directory, config in configs.items()
        ]
        self._write_dashboard_ca()
        return files

    def set_public_address(self, address: PublicAddress | None) -> list[Path]:
        """Write ``address`` into every bundle, renew the certificates, and return the changed files."""
        self._load_authority()  # Fails before a file has changed.
        for path in self.list_config_paths():
            NodeConfig.read_unresolved(path).model_copy(update={"public_address": address}).save(path)
        identity_paths = [files.identity_file for files in self.renew_certificates()]
        return [*sorted([*self.list_config_paths(), *identity_paths]), self.dashboard_ca_path]

    def replace_authority(self) -> list[TlsFiles]:
        """Create a new CA, which invalidates every certificate issued so far, and renew every bundle."""
        credentials, authority = Credentials.load(self.operator_config_path), CertificateAuthority.create()
        authority.save(self._authority_path)
        changes = {"ca_certificate": authority.encode_certificate().decode()}
        credentials.model_copy(update=changes).save(self.operator_config_path)
        return self.renew_certificates()

    def rotate_operator_token(self) -> list[Path]:
        """Replace the operator's token in ``operator.toml`` and in every bundle, and return those files."""
        credentials, token = Credentials.load(self.operator_config_path), generate_token()
        for path in self.list_config_paths():
            config = NodeConfig.read_unresolved(path)
            config.model_copy(update={"operator_token_hash": hash_token(token)}).save(path)
        credentials.model_copy(update={"token": token}).save(self.operator_config_path)
        return [self.operator_config_path, *self.list_config_paths()]

    def _load_authority(self) -> CertificateAuthority:
        authority = CertificateAuthority.load(self._authority_path)
        if self.operator_config_path.exists():
            trusted_id = compute_cluster_id(Credentials.load(self.operator_config_path).ca_certificate)
            if compute_cluster_id(authority.encode_certificate().decode()) != trusted_id:
                raise InvalidInputError(
                    "invalid_authority",
                    f"{self._authority_path} holds another CA than ca_certificate in "
                    f"{self.operator_config_path}, so no client would trust its certificates. To change the "
                    "CA, put its certificate there and into every member's file too.",
                )
        return authority

    def _get_serials_path(self, name: str) -> Path:
        return self.path / "issued_serials" / f"{name}.json"  # No host name has an underscore.

    def _issue_certificate(
        self,
        authority: CertificateAuthority,
        name: str,
        address: str,
        public_address: PublicAddress | None,
        directory: Path,
    ) -> TlsFiles:
        """Record the serial of the certificate that is replaced, and then that of the new one."""
        path, issued = self._get_serials_path(name), self.read_issued_serials(name)
        if not (path.exists() or (directory / "node.toml").exists() or issued.serials):
            issued = IssuedSerials(is_complete=True)
        self._save_issued_serials(name, issued)
        files = authority.issue_certificate(
            name, address, directory, public_address.host if public_address else None
        )
        self._save_issued_serials(name, issued.add_serial(files.read_serial(), issued.is_complete))
        return files

    def _save_issued_serials(self, name: str, issued: IssuedSerials) -> None:
        path = self._get_serials_path(name)
        create_directory(path.parent, 0o700)
        write_file_durably(path, issued.model_dump_json().encode())

    def _write_dashboard_ca(self) -> None:
        addresses = {
            host for path in self.list_config_paths() for host in NodeConfig.load(path).certified_hosts
        }
        authority = self._load_authority()
        write_file_durably(self.dashboard_ca_path, authority.encode_constrained_certificate(addresses))

    def _write_bundle(
        self,
        location: NodeLocation,
        metadata: SqliteConfig | EtcdConfig,
        token: str,
        public_address: PublicAddress | None,
        replicas: ReplicaSetting | None = None,
    ) -> NodeConfig:
        config_path = self.get_config_path(location.name)
        authority = self._load_authority()
        create_directory(config_path.parent, 0o700)
        files = self._issue_certificate(
            authority, location.name, location.address, public_address, config_path.parent
        )
        config = NodeConfig(
            name=location.name,
            host=location.host,
            zone=location.zone,
            replicas=replicas,
            address=location.address,
            bind_address=location.bind_address,
            api_port=location.port,
            peer_port=location.port + 1,
            data_directory=Path("data"),
            operator_token_hash=hash_token(token),
            tls=TlsFiles(**{field: Path(path.name) for field, path in files}),
            metadata=metadata,
            public_address=public_address,
        )
        config.save(config_path)
        return config


def _configure_etcd(location: NodeLocation, voter_urls: Sequence[str], is_voter: bool) -> EtcdConfig:
    return EtcdConfig(voters=tuple(voter_urls), port=location.port + ETCD_PORT_OFFSET if is_voter else None)
