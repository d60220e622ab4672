"""The operator's commands for alerts, Prometheus and webhooks."""

import json
import os
import stat
from pathlib import Path
from typing import TYPE_CHECKING, Annotated
from urllib.parse import urlsplit

import typer

from fedmerge.cli.connect import create_operator_client
from fedmerge.cli.options import ConfigOption, JsonOption, split_names
from fedmerge.cli.output import print_result

if TYPE_CHECKING:
    from fedmerge.client.monitoring import MonitoringClient

app = typer.Typer()
webhook_commands = typer.Typer(no_args_is_help=True, help="Send round events to HTTP endpoints.")
app.add_typer(webhook_commands, name="webhook")

_ALERT_EXIT_CODE = 3  # 1 is a failure of the command, and 2 a usage error.

NameArgument = Annotated[str, typer.Argument(metavar="NAME", help="Name of the webhook.")]


def _connect(config_path: Path) -> "MonitoringClient":
    from fedmerge.client.monitoring import MonitoringClient

    return MonitoringClient(create_operator_client(config_path))


@app.command("alerts")
def list_alerts(
    config_path: ConfigOption,
    check: Annotated[bool, typer.Option("--check", help="Exit with status 3 if an alert fires.")] = False,
    as_json: JsonOption = False,
) -> None:
    """List the alerts that fire now."""
    alerts = [alert.model_dump() for alert in _connect(config_path).get_report().alerts]
    if alerts or as_json:
        print_result({"alerts": alerts}, as_json)
    else:
        print("No alerts.")
    if check and alerts:
        raise typer.Exit(_ALERT_EXIT_CODE)


def _write_prometheus_file(path: Path, content: str, is_secret: bool) -> None:
    """Keep the owner and the mode that let Prometheus read ``path``, unless all users can read a secret."""
    from fedmerge.formats.files import replace_file

    previous, mode = path.stat() if path.exists() else None, 0o600
    if previous and not (is_secret and previous.st_mode & stat.S_IRWXO):
        mode = stat.S_IMODE(previous.st_mode)
    try:
        with replace_file(path.resolve(), 0o600) as file:
            if previous:
                os.fchown(file.fileno(), previous.st_uid, previous.st_gid)
                os.fchmod(file.fileno(), mode)
            file.write(content.encode())
    except PermissionError:  # Without root, only a write in place keeps another owner or group.
        if previous is None:
            raise
        if mode != stat.S_IMODE(previous.st_mode):
            path.chmod(mode)
        with path.open("wb") as file:
            file.write(content.encode())
            file.flush()
            os.fsync(file.fileno())


@app.command("prometheus-config")
def write_prometheus_config(
    config_path: ConfigOption,
    output_directory: Annotated[
        Path, typer.Option("--output-dir", metavar="DIR", help="Is created if absent.")
    ],
    as_json: JsonOption = False,
) -> None:
    """Write the files with which Prometheus scrapes the nodes: token, CA certificate and targets."""
    from fedmerge.client.monitoring import MonitoringClient
    from fedmerge.formats.output_paths import prepare_output_path

    operator = create_operator_client(config_path)
    nodes = [node for node in operator.get_cluster_status().nodes if node.state not in ("lost", "removed")]
    targets = [{"targets": [urlsplit(node.url).netloc], "labels": {"instance": node.name}} for node in nodes]
    contents = {
        "token": MonitoringClient(operator).metrics_token,
        "ca.crt": operator.credentials.ca_certificate,
        "targets.json": json.dumps(targets, indent=2),
    }
    for name in contents:
        prepare_output_path(output_directory / name, replaces_token=name == "token")
    for name, content in contents.items():
        _write_prometheus_file(output_directory / name, content, is_secret=name == "token")
    print_result({"files": [str(output_directory / name) for name in contents]}, as_json)


@webhook_commands.command("add")
def add_webhook(
    name: NameArgument,
    url: Annotated[str, typer.Argument(metavar="URL", help="An http or https URL that the nodes can reach.")],
    config_path: ConfigOption,
    events: Annotated[
        list[str] | None,
        typer.Option(
            metavar="A,B,...",
            help="round_delayed, upload_rejected, version_published, version_approved, version_withdrawn; "
            "all by default.",
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Add a webhook, send it a first event, and print the secret that signs its requests."""
    secret = _connect(config_path).add_webhook(name, url, split_names(events))
    print_result({"name": name, "secret": secret}, as_json)


@webhook_commands.command("list")
def list_webhooks(config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Show each webhook's pending events and last error."""
    webhooks = [webhook.model_dump() for webhook in _connect(config_path).list_webhooks()]
    print_result({"webhooks": webhooks}, as_json)


@webhook_commands.command("remove")
def remove_webhook(name: NameArgument, config_path: ConfigOption, as_json: JsonOption = False) -> None:
    """Remove a webhook and drop its pending events."""
    _connect(config_path).remove_webhook(name)
    print_result({"removed": name}, as_json)
