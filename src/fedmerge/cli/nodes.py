"""The ``fedmerge cluster`` commands that maintain a running cluster."""

from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from fedmerge.cli.connect import create_operator_client, delete_permits
from fedmerge.cli.options import ConfigOption, JsonOption
from fedmerge.cli.output import print_result, show_progress

if TYPE_CHECKING:
    from fedmerge.cluster.administration import NodeAdministration
    from fedmerge.membership.tls import TlsFiles
    from fedmerge.protocol.node_messages import NodeStateName

commands = typer.Typer()

DEFAULT_PORT = 8440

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
    credentials_path: Annotated[
        Path | None,
        typer.Option("--config", metavar="FILE", help="An admin's file. Default: operator.toml of DIR."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Register a node and write its bundle. It joins when it starts."""
    from fedmerge.cluster.provisioning import ClusterDirectory, locate_host

    directory, location = ClusterDirectory(cluster_directory), locate_host(host, port)
    config_path = _create_administration(credentials_path or directory.operator_config_path).add_node(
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
