"""The ``fedmerge cluster`` commands for zones, replicas, erased disks and lost files."""

from pathlib import Path
from typing import Annotated, Literal

import typer

from fedmerge.cli.connect import create_operator_client
from fedmerge.cli.options import ConfigOption, JsonOption, split_names
from fedmerge.cli.output import print_document, print_result, show_progress
from fedmerge.errors import InvalidInputError

commands = typer.Typer()


@commands.command("set-zones")
def set_zones(
    config_path: ConfigOption,
    nodes: Annotated[
        list[str] | None, typer.Argument(metavar="NODE@ZONE,...", help="Other nodes keep their zones.")
    ] = None,
    clear: Annotated[bool, typer.Option("--clear", help="Remove the zones of all nodes.")] = False,
    as_json: JsonOption = False,
) -> None:
    """Give a running cluster zones, or change them. Replicas and voters then move by themselves."""
    from fedmerge.cluster.provisioning import split_zone

    pairs = [split_zone(argument) for argument in split_names(nodes)]
    zones = dict(pairs)
    if clear == bool(pairs) or None in zones.values() or len(zones) < len(pairs):
        raise InvalidInputError("invalid_zone", "Expected one NODE@ZONE for each node to change, or --clear.")
    if clear:
        statuses = create_operator_client(config_path).get_cluster_status().nodes
        zones = {node.name: None for node in statuses if node.state not in ("lost", "removed")}
    _change_topology(config_path, {"zones": zones}, as_json)


@commands.command("set-replicas")
def set_replicas(
    replicas: Annotated[
        Literal["2", "3", "4", "5", "auto"], typer.Argument(help="auto: 3 with over three hosts, else 2.")
    ],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Change the number of replicas before a receipt. Repair brings stored chunks up to it."""
    _change_topology(config_path, {"replicas": replicas}, as_json)


def _change_topology(config_path: Path, changes: dict[str, object], as_json: bool) -> None:
    from fedmerge.protocol.node_messages import Topology

    request = Topology.parse_document(changes, "invalid_request", "The request")
    topology = create_operator_client(config_path).transport.fetch_document(
        "change_topology", Topology, request
    )
    nodes = [{"name": name, "zone": zone} for name, zone in topology.zones.items()]
    print_result({"replicas": topology.replicas, "nodes": nodes}, as_json)


@commands.command("confirm-erased")
def confirm_erased_disks(
    name: Annotated[str, typer.Argument(metavar="NODE", help="A name from `fedmerge deletions`.")],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Confirm that a node's earlier disks are erased or destroyed, so that no deletion waits for them."""
    create_operator_client(config_path).transport.send_request("forget_absent_volumes", node=name)
    print_result({"name": name}, as_json)


@commands.command("repair")
def repair_from_file(
    path: Annotated[
        Path,
        typer.Option(
            "--from-file",
            metavar="FILE",
            exists=True,
            dir_okay=False,
            help="A model, side output, update or spec.",
        ),
    ],
    config_path: ConfigOption,
    as_json: JsonOption = False,
) -> None:
    """Take back a lost model or update from anyone's copy. The cluster identifies it by its digest."""
    from fedmerge.client.upload import upload_repair_file

    with show_progress("Uploading", in_bytes=True) as on_progress:
        repair = upload_repair_file(create_operator_client(config_path).transport, path, on_progress)
    print_document(repair, as_json)
