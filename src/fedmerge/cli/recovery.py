"""The ``fedmerge cluster`` commands that back up and recover the metadata."""

import asyncio
from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, TypeVar

import typer

from fedmerge.cli.archive import KEY_FILE_NAME
from fedmerge.cli.nodes import NodeConfigOption
from fedmerge.cli.options import JsonOption, parse_duration
from fedmerge.cli.output import print_result, show_progress
from fedmerge.errors import InvalidInputError

if TYPE_CHECKING:
    from fedmerge.cluster.recovery.procedure import RecoveryReport
    from fedmerge.metadata.store import MetadataStore

commands = typer.Typer()

_GZIP_MAGIC_NUMBER = b"\x1f\x8b"

_Result = TypeVar("_Result")
_SourceOption = Annotated[
    str | None,
    typer.Option(
        "--continue-from",
        metavar="SOURCE",
        help="After sources_diverged, the source to keep: backup, archive, etcd or log:NODE.",
    ),
]


def _check_backup_path(config_path: Path, output_path: Path) -> None:
    """Refuse a file of the node. An earlier backup in its data directory is not one."""
    from fedmerge.formats.output_paths import prepare_output_path
    from fedmerge.node.commit_log.peers import get_log_directory
    from fedmerge.node.config import NodeConfig, SqliteConfig

    config = NodeConfig.load(config_path)
    node_paths = [config.tls.ca_file, *get_log_directory(config).glob("*")]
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
        config = NodeConfig.load(config_path)
        await check_store_is_complete(store, path, config)
        return await back_up_metadata(store, path, hold_seconds, config)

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


@commands.command("reset-second-admin")
def reset_second_admin(config_path: NodeConfigOption, as_json: JsonOption = False) -> None:
    """Make the second admin optional with a node's own key, when fewer than two admins are left."""
    from fedmerge.cluster.recovery.procedure import reset_access_policy
    from fedmerge.node.config import NodeConfig

    asyncio.run(reset_access_policy(NodeConfig.load(config_path)))
    print_result({"requires_second_admin": False}, as_json)


@commands.command("restore")
def restore_cluster(
    config_path: NodeConfigOption,
    backup_path: Annotated[
        Path | None, typer.Argument(metavar="[FILE]", help="A backup, in case no later commit log survives.")
    ] = None,
    archive_url: Annotated[
        str | None,
        typer.Option(
            "--from-archive", metavar="URL", help="The off-site archive, after the loss of all disks."
        ),
    ] = None,
    key_path: Annotated[
        Path | None,
        typer.Option(
            "--key-file", metavar="FILE", help=f"Default: {KEY_FILE_NAME} in the bundle or above it."
        ),
    ] = None,
    undo_revocations: Annotated[
        bool,
        typer.Option(
            "--undo-revocations",
            help="Keep all tokens, members, nodes and data of the backup, even revoked or deleted ones.",
        ),
    ] = False,
    source_name: _SourceOption = None,
    as_json: JsonOption = False,
) -> None:
    """Fill an empty metadata store from the nodes' commit logs. On etcd, start all nodes first."""
    from fedmerge.cluster.recovery.restore import restore_metadata
    from fedmerge.node.config import NodeConfig

    if undo_revocations and source_name:
        raise InvalidInputError("invalid_arguments", "--undo-revocations excludes --continue-from.")
    if archive_url is not None:
        if backup_path or undo_revocations:
            raise InvalidInputError(
                "invalid_arguments", "--from-archive excludes FILE and --undo-revocations."
            )
        report, problem = _restore_archive(config_path, archive_url, key_path, source_name)
        _print_recovery({"archive": archive_url, "archive_problem": problem}, report, as_json)
        return
    report = asyncio.run(
        restore_metadata(NodeConfig.load(config_path), backup_path, undo_revocations, source_name)
    )
    _print_recovery({"backup": backup_path and str(backup_path)}, report, as_json)


def _restore_archive(
    config_path: Path, url: str, key_path: Path | None, source_name: str | None
) -> tuple["RecoveryReport", str | None]:
    from fedmerge.client.archive import load_settings
    from fedmerge.cluster.recovery.restore import restore_archive
    from fedmerge.node.config import NodeConfig

    # operator.toml is one level above a bundle of `cluster init`, and two above one of `cluster up`.
    default_paths = (directory / KEY_FILE_NAME for directory in config_path.absolute().parents[:3])
    if (key_path := key_path or next(filter(Path.exists, default_paths), None)) is None:
        raise InvalidInputError("invalid_arguments", f"Pass --key-file with the archive's {KEY_FILE_NAME}.")
    config, settings = NodeConfig.load(config_path), load_settings(url, key_path)
    with show_progress("Restoring"):
        report, problem = asyncio.run(restore_archive(config, settings, source_name))
    if problem:
        typer.echo(f"{problem} The archive's changes from that file on cannot be restored.", err=True)
    return report, problem


@commands.command("force-quorum")
def force_quorum(
    config_path: NodeConfigOption, source_name: _SourceOption = None, as_json: JsonOption = False
) -> None:
    """Make this stopped node the only etcd voter, after a majority of the voters lost their disks.

    It takes later writes from the nodes that run with --metadata-only. Read the operator guide first.
    """
    from fedmerge.cluster.etcd.recovery import force_single_voter
    from fedmerge.node.config import NodeConfig

    config = NodeConfig.load(config_path)
    report = asyncio.run(force_single_voter(config, source_name))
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
            f"The last changes of {', '.join(names)} may be lost, so their tokens are suspended. Start the "
            "nodes whose commit logs are missing. If those are gone, repeat each later removal, token "
            "rotation, deletion, approval and catalog change, and then run `fedmerge member confirm`.",
            err=True,
        )
    if report.has_later_archive:
        typer.echo(
            "The archive has later changes, and archiving is paused. To keep them, restore again with "
            "`--from-archive URL --continue-from archive`.",
            err=True,
        )
    if report.unattributed_object_count:
        typer.echo(
            f"The disks have {report.unattributed_object_count} objects that the recovered state lacks, so a "
            "later backup or the archive may exist. They stay until the next deletion or erasure while no "
            "token is suspended.",
            err=True,
        )
    if names := report.suspended_operators:
        typer.echo(
            f"The operators {', '.join(names)} are suspended until the nodes have started with their commit "
            "logs. If those are gone, repeat each later `fedmerge operator remove` with operator.toml, and "
            "then run `fedmerge operator confirm`.",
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
