"""A node's configuration file. Relative paths in it are relative to the file, so a bundle can be moved."""

import importlib.metadata
import logging
from contextlib import suppress
from functools import lru_cache
from pathlib import Path
from typing import Annotated, Any, Literal, Self, TypeVar

import tomli_w
from pydantic import BaseModel, Field, field_validator, model_validator
from yarl import URL

from fedmerge.errors import IntegrityError
from fedmerge.formats.files import write_file_durably
from fedmerge.formats.schema import Digest, Identifier, Schema
from fedmerge.membership.disk import load_disk_id, read_volume_usages
from fedmerge.membership.features import FEATURE_VERSION
from fedmerge.membership.records import NodeRecord
from fedmerge.membership.tls import TlsFiles
from fedmerge.metadata.checksums import STATE_FILE_KEY, append_checksum, verify_checksum
from fedmerge.metadata.etcd import EtcdStore
from fedmerge.metadata.etcd_gateway import EtcdGateway
from fedmerge.metadata.sqlite import SqliteStore
from fedmerge.metadata.store import MetadataStore
from fedmerge.protocol.node_messages import ReplicaCount
from fedmerge.protocol.public_address import PublicAddress
from fedmerge.system import get_core_count, get_memory_scope

logger = logging.getLogger(__name__)

Port = Annotated[int, Field(ge=1, le=65535)]
_Model = TypeVar("_Model", bound=BaseModel)

# A node's ports are the public API, the internal API, etcd's client and peer ports, and admission.
ETCD_PORT_OFFSET = 2  # From the first port.
ADMISSION_PORT_OFFSET = 2  # From etcd's client port.
_PERMIT_FILE = Path("creation-permit")
_DEFAULT_VOTER_TIMEOUT_SECONDS = 60.0
_REVOCATION_FILE = Path("revocations.json")
_DEFAULT_QUOTA_BYTES = 8 * 2**30  # The largest quota that etcd recommends.


def format_url(address: str, port: int) -> str:
    return f"https://{URL.build(host=address).host_subcomponent}:{port}"


class SqliteConfig(Schema):
    backend: Literal["sqlite"] = "sqlite"
    path: Path


class EtcdConfig(Schema):
    """``voters`` are the client URLs of the voters when the bundle was written.

    ``port`` is etcd's client port, and is set only on a node that starts as a voter. ``permit_file`` lets it
    create the cluster once. A voter that is down for ``voter_timeout_seconds`` is replaced.
    """

    backend: Literal["etcd"] = "etcd"
    voters: tuple[str, ...] = Field(min_length=1)
    port: Port | None = None
    quota_bytes: int = Field(
        default=_DEFAULT_QUOTA_BYTES, ge=16 * 2**20, exclude_if=lambda value: value == _DEFAULT_QUOTA_BYTES
    )
    permit_file: Path = Field(default=_PERMIT_FILE, exclude_if=lambda path: path == _PERMIT_FILE)
    voter_timeout_seconds: float = Field(
        default=_DEFAULT_VOTER_TIMEOUT_SECONDS,
        ge=1,
        exclude_if=lambda value: value == _DEFAULT_VOTER_TIMEOUT_SECONDS,
    )


class VoterList(Schema):
    """The client URLs of etcd's voters, as they were when its log had reached ``raft_index``."""

    voters: tuple[str, ...]
    raft_index: int = 0


@lru_cache(1)  # Each call to etcd reads the file, and would repeat the warning.
def _parse_voter_list(path: Path, content: bytes) -> VoterList | None:
    with suppress(IntegrityError, ValueError):
        voter_list = VoterList.model_validate_json(verify_checksum(STATE_FILE_KEY, content))
        urls = [URL(voter) for voter in voter_list.voters]
        if urls and all(url.scheme == "https" and url.host and url.explicit_port for url in urls):
            return voter_list
    logger.warning("The voter list %s is damaged, and is ignored", path)
    return None


class NodeConfig(Schema):
    """``address`` is how others reach the node, and ``host`` its failure domain.

    ``operator_token_hash`` is the SHA-256 of the operator's token, in hexadecimal. ``zone`` and ``replicas``
    apply only while the node's record has no such value.
    """

    name: Identifier
    host: str
    zone: Identifier | None = None
    replicas: ReplicaCount | None = None
    address: str
    bind_address: str = "0.0.0.0"
    api_port: Port
    peer_port: Port
    data_directory: Path = Path("data")
    thread_count: int = Field(default_factory=get_core_count, ge=1)
    operator_token_hash: Digest
    tls: TlsFiles
    metadata: SqliteConfig | EtcdConfig = Field(discriminator="backend")
    public_address: PublicAddress | None = None
    revocation_file: Path = Field(default=_REVOCATION_FILE, exclude_if=lambda path: path == _REVOCATION_FILE)

    @model_validator(mode="before")
    @classmethod
    def _apply_default_host(cls, document: Any) -> Any:
        return {"host": document.get("name", ""), **document} if isinstance(document, dict) else document

    @field_validator("data_directory", "revocation_file", "host", "address", mode="before")
    @classmethod
    def _refuse_empty_text(cls, value: object) -> object:
        if isinstance(value, str) and not value.strip():
            raise ValueError("must not be empty")
        return value

    @classmethod
    def load(cls, path: Path) -> Self:
        return _resolve_paths(cls.read_unresolved(path), path.absolute().parent)

    @classmethod
    def read_unresolved(cls, path: Path) -> Self:
        """Keep relative paths as they are, for a configuration that is saved again."""
        return cls.read_toml_file(path, "invalid_config", f"The node configuration {path}")

    def save(self, path: Path) -> None:
        omitted_fields = {"thread_count"} - self.model_fields_set
        content = self.model_dump(mode="json", exclude=omitted_fields, exclude_none=True)
        write_file_durably(path, tomli_w.dumps(content, multiline_strings=True).encode())

    @property
    def url(self) -> str:
        return format_url(self.address, self.api_port)

    @property
    def certified_hosts(self) -> tuple[str, ...]:
        """The names and addresses for which the node's certificate must be valid."""
        return (self.address, self.public_address.host) if self.public_address else (self.address,)

    @property
    def peer_url(self) -> str:
        return format_url(self.address, self.peer_port)

    @property
    def etcd_url(self) -> str | None:
        """The client URL of this node's etcd member, if its bundle makes it a voter."""
        if isinstance(self.metadata, EtcdConfig) and self.metadata.port is not None:
            return format_url(self.address, self.metadata.port)
        return None

    @property
    def candidate_url(self) -> str | None:
        """The client URL of this node's etcd member whenever it votes. A spare needs consecutive ports."""
        port = self.api_port + ETCD_PORT_OFFSET
        has_ports = self.peer_port == self.api_port + 1 and port + ADMISSION_PORT_OFFSET <= 65535
        if self.etcd_url is None and has_ports and isinstance(self.metadata, EtcdConfig):
            return format_url(self.address, port)
        return self.etcd_url

    @property
    def etcd_quota_bytes(self) -> int:
        assert isinstance(self.metadata, EtcdConfig)
        return self.metadata.quota_bytes

    @property
    def voter_list_path(self) -> Path:
        return self.data_directory / "etcd-voters.json"

    @property
    def crl_path(self) -> Path:
        return self.data_directory / "etcd-revoked.crl"

    def list_bundle_voters(self) -> tuple[str, ...]:
        """Return ``metadata.voters`` and this node's ``etcd_url``, which ``cluster add-node`` omits there."""
        assert isinstance(self.metadata, EtcdConfig)
        return tuple(dict.fromkeys(filter(None, (*self.metadata.voters, self.etcd_url))))

    def load_voter_list(self) -> VoterList:
        """Return the voters that this node last saw, or its bundle's if the file is absent or damaged."""
        assert isinstance(self.metadata, EtcdConfig)
        with suppress(FileNotFoundError):
            if voter_list := _parse_voter_list(self.voter_list_path, self.voter_list_path.read_bytes()):
                return voter_list
        return VoterList(voters=self.list_bundle_voters())

    def save_voter_list(self, voter_list: VoterList) -> None:
        content = append_checksum(STATE_FILE_KEY, voter_list.model_dump_json().encode())
        write_file_durably(self.voter_list_path, content)

    def create_node_record(self) -> NodeRecord:
        """Describe this node, creating its data directory and disk id at the first start."""
        return NodeRecord(
            name=self.name,
            host=self.host,
            zone=self.zone,
            required_replica_count=self.replicas,
            url=self.url,
            peer_url=self.peer_url,
            disk_id=load_disk_id(self.data_directory),
            disk_bytes=read_volume_usages(self.data_directory)[0].total_bytes,
            etcd_url=self.etcd_url,
            candidate_url=self.candidate_url,
            feature_version=FEATURE_VERSION,
            release=importlib.metadata.version("fedmerge"),
            memory_scope=get_memory_scope(),
            certificate_serials=(self.tls.read_serial(),),
        )

    def create_store(self) -> MetadataStore:
        """Connect to the metadata store. Call it inside the event loop."""
        if isinstance(self.metadata, SqliteConfig):
            return SqliteStore(self.metadata.path)
        return EtcdStore(self.create_etcd_gateway())

    def create_etcd_gateway(self) -> EtcdGateway:
        assert isinstance(self.metadata, EtcdConfig)
        voter_urls = self.metadata.voters

        def get_voter_urls() -> tuple[str, ...]:
            """Return the last readable list, so that a disk error does not fail the call to etcd."""
            nonlocal voter_urls
            with suppress(OSError):
                voter_urls = self.load_voter_list().voters
            return voter_urls

        get_voter_urls()  # The voters of the bundle can all be gone.
        return EtcdGateway(self.tls.create_client_context(), get_voter_urls, self.etcd_url)


def _resolve_path(path: Path, directory: Path) -> Path:
    """Earlier releases took ``~`` literally, and the data that they stored there must still be found."""
    return (
        path.expanduser()
        if path.parts[:1] == ("~",) and not (directory / path).exists()
        else directory / path
    )


def _resolve_paths(model: _Model, directory: Path) -> _Model:
    changes: dict[str, object] = {}
    for name, value in model:
        if isinstance(value, Path):
            changes[name] = _resolve_path(value, directory)
        elif isinstance(value, BaseModel):
            changes[name] = _resolve_paths(value, directory)
    return model.model_copy(update=changes)
