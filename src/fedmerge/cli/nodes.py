"""The ``fedmerge cluster`` commands that maintain a running cluster."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from fedmerge.cli.connect import create_operator_client, delete_permits
from fedmerge.cli.options import ConfigOption, JsonOption, parse_duration
from fedmerge.cli.output import print_result, show_progress

if TYPE_CHECKING:
    from fedmerge.cluster.administration import NodeAdministration
    from fedmerge.cluster.recovery import RecoveryReport
    from fedmerge.membership.tls import TlsFiles
    from fedmerge.metadata.store import MetadataStore
    from fedmerge.protocol.node_messages import NodeStateName

commands = typer.Typer()

DEFAULT_PORT = 8440
_GZIP_MAGIC_NUMBER = b"\x1f\x8b"

_Result = TypeVar("_Result")

NodeArgument = Annotated[str, typer.Argument(metavar="NODE", help="A name from `fedmerge cluster status`.")]
NodeConfigOption = Annotated[Path, typer.Option("--config", metavar="FILE", help="node.toml of a bundle.")]
PortOption = Annotated[int, typer.Option(help="Port of the API. A node also uses the next four ports.")]
DirectoryOption = Annotated[
    Path, typer.Option("--cluster-dir", metavar="DIR", help="The output directory of `cluster init`.")
]


def _create_administration(config_path: Path) -> "NodeAdministration":
    from fedmerge.cluster.administration import NodeAdministration

    return NodeAdministration(create_operator_client(config_path))


@commands.command("nodes")
def list_nodes(
    config_path: ConfigOption,
    wait: Annotated[bool, typer.Option("--wait", help="Wait until it is safe to stop any one node.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Show each node's etcd member, replicas and free disk space."""
    administration = _create_administration(config_path)
    if wait:
        typer.echo(
            "Waiting until all nodes are healthy. Without --wait, this command shows their state.", err=True
        )
    report_cause = partial(typer.echo, err=True)
    listing = administration.wait_until_healthy(report_cause) if wait else administration.list_nodes()
    delete_permits(config_path)
    print_result(listing.model_dump(), as_json)


@commands.command("add-node")
def add_node(
    host: Annotated[str, typer.Argument(metavar="HOST[@ZONE]", help="DNS name or IP address, and its site.")],
    cluster_directory: DirectoryOption,
    is_voter: Annotated[bool, typer.Option("--voter", help="Run an etcd member on the node.")] = False,
    port: PortOption = DEFAULT_PORT,
    as_json: JsonOption = False,
) -> None:
    """Register a node and write its bundle. It joins when it starts."""
    from fedmerge.cluster.provisioning import ClusterDirectory, locate_host

    directory, location = ClusterDirectory(cluster_directory), locate_host(host, port)
    config_path = _create_administration(directory.operator_config_path).add_node(
        directory, location, is_voter
    )
    print_result({"name": location.name, "config": str(config_path)}, as_json)


@commands.command("drain-node")
def drain_node(
    name: NodeArgument,
    config_path: ConfigOption,
    cancel: Annotated[bool, typer.Option("--cancel", help="Make the node active again.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Move a node's replicas to the others. The drain continues if this command is interrupted."""
    administration = _create_administration(config_path)
    with show_progress("Moving replicas") as on_progress:
        node = (
            administration.change_state(name, "active")
            if cancel
            else administration.drain_node(name, on_progress)
        )
    print_result(node.model_dump(), as_json)


@commands.command("remove-node")
def remove_node(name: NodeArgument, config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Remove a drained node, and its etcd member. The node then exits."""
    _retire_node(name, "removed", config_path, as_json)


@commands.command("declare-lost")
def declare_node_lost(name: NodeArgument, config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Give up an unreachable node's data for good. Uploads with no other replica are rejected."""
    _retire_node(name, "lost", config_path, as_json)


def _retire_node(name: str, state: "NodeStateName", config_path: Path, as_json: bool) -> None:
    from fedmerge.cluster.provisioning import ClusterDirectory

    directory = ClusterDirectory(config_path.resolve().parent)
    node, revocation = _create_administration(config_path).retire_node(directory, name, state)
    details = {"revoked_serials": revocation.serials, "is_revocation_complete": revocation.is_complete}
    print_result(node.model_dump() | details, as_json)
    if not revocation.is_complete:
        typer.echo(
            f"Node {name} may have a certificate that is not revoked and still opens etcd: only the listed "
            "serials are known. Upgrade all nodes, and repeat this command with the operator.toml in the "
            "cluster directory as --config. If this message remains, only `fedmerge cluster "
            "replace-authority` excludes all certificates of the node.",
            err=True,
        )


@commands.command("renew-certificates")
def renew_certificates(cluster_directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Write a new node.pem into every bundle. Copy each to its host, and restart the nodes one by one."""
    from fedmerge.cluster.provisioning import ClusterDirectory

    _print_certificates(ClusterDirectory(cluster_directory).renew_certificates(), as_json)


@commands.command("replace-authority")
def replace_authority(cluster_directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Create a new CA after a key has leaked. Every node and every member then needs new files."""
    from fedmerge.cluster.provisioning import ClusterDirectory

    _print_certificates(ClusterDirectory(cluster_directory).replace_authority(), as_json)


def _print_certificates(bundles: list["TlsFiles"], as_json: bool) -> None:
    files = [
        {"path": str(tls.identity_file), "expires": tls.read_expiry_time().isoformat()} for tls in bundles
    ]
    print_result({"files": files}, as_json)


@commands.command("rotate-operator-token")
def rotate_operator_token(cluster_directory: DirectoryOption, as_json: JsonOption = False) -> None:
    """Write a new token into operator.toml and its hash into every node.toml. A node uses it on restart."""
    from fedmerge.cluster.provisioning import ClusterDirectory

    paths = ClusterDirectory(cluster_directory).rotate_operator_token()
    print_result({"files": [{"path": str(path)} for path in paths]}, as_json)


def _check_backup_path(config_path: Path, output_path: Path) -> None:
    """Refuse a file of the node. An earlier backup in its data directory is not one."""
    from fedmerge.formats.output_paths import prepare_output_path
    from fedmerge.node.config import NodeConfig, SqliteConfig

    config = NodeConfig.load(config_path)
    node_paths = [config.tls.ca_file, config.revocation_file]
    if isinstance(config.metadata, SqliteConfig):
        node_paths += [Path(f"{config.metadata.path}{suffix}") for suffix in ("", "-wal", "-shm")]
    if output_path.is_file() and output_path.resolve().is_relative_to(config.data_directory.resolve()):
        with output_path.open("rb") as file:
            if file.read(len(_GZIP_MAGIC_NUMBER)) != _GZIP_MAGIC_NUMBER:
                node_paths.append(output_path)
    if output_path.is_file():  # A missing directory can be an unmounted disk, so it is not created.
        prepare_output_path(output_path, node_paths)


@commands.command("backup")
def back_up_cluster(
    config_path: NodeConfigOption,
    output_path: Annotated[Path, typer.Option("--output", metavar="FILE", help="The backup to write.")],
    hold: Annotated[
        str, typer.Option(metavar="DURATION", help="Longest time for which deleted chunks are kept.")
    ] = "24h",
    as_json: JsonOption = False,
) -> None:
    """Write all metadata to a file, and keep the chunks that it names on the disks while you copy them."""
    from fedmerge.cluster.backup import back_up_metadata, check_store_is_complete
    from fedmerge.node.config import NodeConfig

    async def back_up(store: "MetadataStore", path: Path) -> int:
        await check_store_is_complete(store, path, NodeConfig.load(config_path))
        return await back_up_metadata(store, path, hold_seconds)

    _check_backup_path(config_path, output_path)
    hold_seconds = parse_duration(hold, "--hold")
    record_count = _run_on_store(back_up, config_path, output_path)
    print_result({"backup": str(output_path), "record_count": record_count}, as_json)


@commands.command("finish-backup")
def finish_cluster_backup(
    backup_path: Annotated[Path, typer.Argument(metavar="FILE", help="The --output of `cluster backup`.")],
    config_path: NodeConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Let deletions continue after the chunks are copied. Fails if the backup's hold expired before."""
    from fedmerge.cluster.backup import finish_backup

    _run_on_store(finish_backup, config_path, backup_path)
    print_result({"backup": str(backup_path)}, as_json)


@commands.command("restore")
def restore_cluster(
    backup_path: Annotated[Path, typer.Argument(metavar="FILE", help="The output of `cluster backup`.")],
    config_path: NodeConfigOption,
    undo_revocations: Annotated[
        bool,
        typer.Option(
            "--undo-revocations",
            help="Keep all tokens, members, nodes and data of the backup, even revoked or deleted ones.",
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Load a backup into an empty metadata store, whose voters run with --metadata-only."""
    from fedmerge.cluster.backup import restore_metadata
    from fedmerge.node.config import NodeConfig

    restore = partial(
        restore_metadata, config=NodeConfig.load(config_path), undo_revocations=undo_revocations
    )
    record_count, report = _run_on_store(restore, config_path, backup_path)
    _print_recovery({"backup": str(backup_path), "record_count": record_count}, report, as_json)


@commands.command("force-quorum")
def force_quorum(config_path: NodeConfigOption, as_json: JsonOption = False) -> None:
    """Make this stopped node the only etcd voter, after a majority of the voters lost their disks.

    Writes that only the lost voters had are gone. Read the operator guide first.
    """
    from fedmerge.cluster.etcd.recovery import force_single_voter
    from fedmerge.node.config import NodeConfig

    config = NodeConfig.load(config_path)
    report = asyncio.run(force_single_voter(config))
    _print_recovery({"voters": config.load_voter_list().voters}, report, as_json)


def _print_recovery(document: dict[str, object], report: "RecoveryReport", as_json: bool) -> None:
    known_until = report.revocations_known_until
    document |= report._asdict() | {
        "revocations_known_until": known_until and known_until.isoformat(timespec="seconds"),
        "federations": [loss._asdict() for loss in report.federations],
    }
    print_result(document, as_json)
    if names := report.federations_without_tokens:
        typer.echo(
            f"No node knows what changed in {', '.join(names)} after the backup, so all their tokens and "
            "approvals are revoked. Repeat each removal, deletion, prune, withdrawal and change of the "
            "settings, and the catalog changes in their original order. Then approve a version, and run "
            "`fedmerge member rotate-token` for each member.",
            err=True,
        )


def _run_on_store(
    operation: Callable[["MetadataStore", Path], Awaitable[_Result]], config_path: Path, path: Path
) -> _Result:
    from fedmerge.node.config import NodeConfig

    async def run_operation() -> _Result:
        async with NodeConfig.load(config_path).create_store() as store:
            return await operation(store, path)

    return asyncio.run(run_operation())
