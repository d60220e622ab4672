"""``fedmerge node`` and ``fedmerge cluster ...``."""

import signal
import sys
import time
from pathlib import Path
from typing import Annotated, Literal

import typer

from fedmerge.cli import archive, public_address, recovery, storage
from fedmerge.cli.connect import create_operator_client, delete_permits
from fedmerge.cli.nodes import DEFAULT_PORT, NodeConfigOption, PortOption, commands
from fedmerge.cli.options import ConfigOption, JsonOption, split_names
from fedmerge.cli.output import print_result
from fedmerge.errors import FedmergeError

app = typer.Typer()
cluster_app = typer.Typer(no_args_is_help=True, help="Create, inspect and change a cluster.")
cluster_app.add_typer(public_address.commands)
cluster_app.add_typer(commands)
cluster_app.add_typer(storage.commands)
cluster_app.add_typer(recovery.commands)
cluster_app.add_typer(archive.app, name="archive")
app.add_typer(cluster_app, name="cluster")

_POLL_INTERVAL_SECONDS = 0.2


@app.command("node")
def run_node(
    config_path: NodeConfigOption,
    thread_count: Annotated[
        int | None, typer.Option("--threads", min=1, help="Merge threads. Default: one per core.")
    ] = None,
    assume_lost: Annotated[
        list[str] | None,
        typer.Option(
            metavar="URL,...",
            help="Do not wait for these etcd voters. Safe only if their disks are gone for good.",
        ),
    ] = None,
    metadata_only: Annotated[
        bool, typer.Option("--metadata-only", help="Serve only etcd and the commit log, for a recovery.")
    ] = False,
    is_check: Annotated[
        bool, typer.Option("--check", help="Validate the configuration and exit, without changing a file.")
    ] = False,
    is_supervised: Annotated[bool, typer.Option("--supervised", hidden=True)] = False,
    as_json: JsonOption = False,
) -> None:
    """Run one node, with its etcd member if it is a voter, until SIGINT or SIGTERM."""
    from fedmerge.cluster.node_check import check_lost_urls, check_node, select_bind_address
    from fedmerge.cluster.node_process import exit_with_supervisor, run_node_process
    from fedmerge.node.config import NodeConfig

    if is_supervised:
        exit_with_supervisor()
    config = NodeConfig.load(config_path)
    if thread_count is not None:
        config = config.model_copy(update={"thread_count": thread_count})
    lost_urls = split_names(assume_lost)
    check_lost_urls(config, lost_urls)
    config = config.model_copy(update={"bind_address": select_bind_address(config)})
    if is_check:
        print_result({"name": config.name, "url": config.url, "warnings": check_node(config)}, as_json)
        return
    print_result({"name": config.name, "url": config.url}, as_json)
    run_node_process(config, lost_urls, metadata_only)


@cluster_app.command("up")
def run_local_cluster(
    data_directory: Annotated[Path, typer.Option("--data-dir", metavar="DIR", help="Holds all state.")],
    node_count: Annotated[
        int | None, typer.Option("--nodes", help="Number of nodes. Default: the stored number, or 3.")
    ] = None,
    metadata: Annotated[
        Literal["sqlite", "etcd"] | None,
        typer.Option(help="Metadata store. Default: the stored one, or sqlite."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a cluster on this machine until SIGINT or SIGTERM. Running it again resumes the stored state."""
    from fedmerge.cluster.local import LocalCluster

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.default_int_handler)
    try:
        with LocalCluster(data_directory, node_count, metadata) as cluster:
            running = list(cluster.nodes.values())
            nodes = [{"name": node.name, "url": node.config.url, "pid": node.pid} for node in running]
            print_result({"operator_config": str(cluster.operator_config_path), "nodes": nodes}, as_json)
            print("The cluster is ready. Press Ctrl-C to stop it.", file=sys.stderr)
            while running:
                time.sleep(_POLL_INTERVAL_SECONDS)
                for node in [node for node in running if node.exit_code is not None]:
                    running.remove(node)
                    print(
                        f"Node {node.name} exited with status {node.exit_code}; see {node.log_path}. "
                        f"Start it again with: fedmerge node --config {node.config_path}",
                        file=sys.stderr,
                    )
            raise FedmergeError("node_failed", "Every node of the cluster has exited.")
    except KeyboardInterrupt:
        return


@cluster_app.command("init")
def initialize_cluster(
    hosts: Annotated[
        list[str],
        typer.Option(metavar="HOST[@ZONE],...", help="DNS names or IP addresses, and their sites."),
    ],
    output_directory: Annotated[Path, typer.Option("--output-dir", metavar="DIR", help="Gets the bundles.")],
    port: PortOption = DEFAULT_PORT,
    replica_count: Annotated[
        int | None,
        typer.Option(
            "--replicas",
            metavar="N",
            help="Replicas before a receipt. Default: 3 from five hosts on, else 2.",
        ),
    ] = None,
    public_url: public_address.PublicUrlOption = None,
    public_ca: public_address.PublicCaOption = None,
    proxy_addresses: public_address.ProxyAddressesOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write one bundle per host, the certificate authority and operator.toml."""
    from fedmerge.cluster.provisioning import ClusterDirectory
    from fedmerge.node.config import NodeConfig

    directory = ClusterDirectory(output_directory)
    address = public_address.parse_public_address(public_url, public_ca, proxy_addresses)
    directory.provision_hosts(split_names(hosts), port, replica_count, address)
    configs = {path: NodeConfig.load(path) for path in directory.list_config_paths()}
    nodes = [
        {
            "name": config.name,
            "zone": config.zone,
            "url": config.url,
            "is_voter": bool(config.etcd_url),
            "config": str(path),
        }
        for path, config in configs.items()
    ]
    print_result({"operator_config": str(directory.operator_config_path), "nodes": nodes}, as_json)


@cluster_app.command("status")
def show_cluster_status(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Show the coordinator, the state of each node, and the failures that the cluster survives now."""
    status = create_operator_client(config_path).get_cluster_status()
    delete_permits(config_path)
    print_result(
        status.model_dump(mode="json", exclude=None if as_json else {"public_address": {"tls_ca"}}), as_json
    )
