"""The ``fedmerge`` command.

Each command module has a Typer application ``app`` that holds its top-level commands and groups. Only
the module of the invoked command is imported. ``fedmerge --help`` imports all of them, so a module
imports Numba or aiohttp inside the commands that need them.
"""

import atexit
import gc
import importlib
import sys
from collections.abc import Sequence
from typing import Annotated, NoReturn

import typer

from fedmerge.cli.output import (
    discard_unwritable_output,
    open_missing_streams,
    print_error,
    print_error_document,
)
from fedmerge.errors import FedmergeError

_COMMANDS_BY_MODULE: dict[str, tuple[str, ...]] = {
    "exchange": ("status", "upload", "download", "manifest", "evaluation"),
    "offline": ("merge", "inspect", "spec"),
    "federation": ("federation", "member", "round", "rollback", "prune"),
    "operators": ("operator",),
    "versions": ("versions", "approve", "withdraw"),
    "catalog": ("catalog",),
    "audit": ("replay", "export", "verify", "audit"),
    "evidence": ("evidence",),
    "monitoring": ("alerts", "prometheus-config", "webhook"),
    "demo": ("demo",),
    "cluster": ("cluster", "node"),
}

_USAGE_EXIT_CODE = 2
_INTERRUPTED_EXIT_CODE = 130


def _print_version(is_requested: bool) -> None:
    if is_requested:
        from importlib import metadata

        print(f"fedmerge {metadata.version('fedmerge')}", flush=True)
        raise typer.Exit


def _create_application(arguments: Sequence[str]) -> typer.Typer:
    application = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    # Without a callback, Typer would promote a module's only command to the root command.
    @application.callback()
    def describe_application(
        version: Annotated[
            bool, typer.Option("--version", callback=_print_version, help="Show the installed release.")
        ] = False,
    ) -> None:
        """Align and merge separately trained neural networks, on a replicated cluster or locally."""

    invoked = [name for name, commands in _COMMANDS_BY_MODULE.items() if set(arguments[:1]) & set(commands)]
    for name in invoked or _COMMANDS_BY_MODULE:
        application.add_typer(importlib.import_module(f"{__name__}.{name}").app)
    return application


def _exit_with_error(code: str, message: str, arguments: Sequence[str]) -> NoReturn:
    print_error(code, message, as_json="--json" in arguments)
    discard_unwritable_output()
    sys.exit(1)


def _print_exit_document(exit_code: object, cause: BaseException | None, arguments: Sequence[str]) -> None:
    """Print the ``--json`` document of an exit that Typer reports only on standard error."""
    if "--json" in arguments and exit_code == _INTERRUPTED_EXIT_CODE:
        print_error_document("interrupted", "The command was interrupted.")
    elif "--json" in arguments and exit_code == _USAGE_EXIT_CODE:
        print_error_document("invalid_arguments", str(cause))
    if exit_code:
        discard_unwritable_output()


def main(arguments: Sequence[str] | None = None) -> None:
    """Run one command. An expected failure prints one message and exits with status 1."""
    open_missing_streams()
    if arguments is None:
        arguments = sys.argv[1:]
        atexit.register(gc.freeze)  # Skips the collections at exit, which traverse every imported class.
    try:
        _create_application(arguments)(args=arguments, prog_name="fedmerge")
    except FedmergeError as error:
        _exit_with_error(error.code, error.message, arguments)
    except OSError as error:
        message = f"{error.filename}: {error.strerror}" if error.filename else str(error)
        _exit_with_error("os_error", message, arguments)
    except SystemExit as error:
        _print_exit_document(error.code, error.__context__, arguments)
        raise
    except KeyboardInterrupt:
        _print_exit_document(_INTERRUPTED_EXIT_CODE, None, arguments)
        sys.exit(_INTERRUPTED_EXIT_CODE)
