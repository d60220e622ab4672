"""Options that several commands share, and the parsers of their values."""

import re
from pathlib import Path
from typing import Annotated

import typer

from fedmerge.errors import InvalidInputError

JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON document on standard output.")]
_CONFIG_OPTION = typer.Option(
    "--config",
    envvar="FEDMERGE_CONFIG",
    metavar="FILE",
    help="Credentials file of a member or of the operator.",
)
ConfigOption = Annotated[Path, _CONFIG_OPTION]
OptionalConfigOption = Annotated[Path | None, _CONFIG_OPTION]
FederationOption = Annotated[
    str | None,
    typer.Option("--federation", metavar="NAME", help="Federation to act on; optional while there is one."),
]
VersionOption = Annotated[
    int | None, typer.Option("--version", min=0, metavar="N", help="Version number; the latest by default.")
]
ReferenceInputsOption = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE", help="Public inputs, such as catalog pictures: a safetensors tensor `inputs`."
    ),
]
ThreadsOption = Annotated[
    int | None, typer.Option("--threads", min=1, metavar="N", help="Merge threads; one per core by default.")
]
RealignmentOption = Annotated[
    int | None,
    typer.Option(
        "--realignment-count", min=0, metavar="N", help="Realignment passes; 0 is faster and less accurate."
    ),
]
ReasonOption = Annotated[str, typer.Option(metavar="TEXT", help="Recorded in the audit log.")]


_SECONDS_PER_UNIT = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def parse_duration(text: str, option_name: str) -> float:
    """Convert ``90s``, ``15m``, ``36h`` or ``2d`` to a positive number of seconds.

    ``M`` is refused, because other tools read it as months.
    """
    match = re.fullmatch(r"([0-9]{1,9}(?:\.[0-9]+)?) ?([smhdSHD])", text.strip())
    if match is None or float(match[1]) == 0:
        raise InvalidInputError(
            "invalid_duration",
            f"{option_name} is {text!r}; expected a positive duration such as 90s, 15m, 36h or 2d. "
            "The unit m is minutes; give months in days.",
        )
    return float(match[1]) * _SECONDS_PER_UNIT[match[2].lower()]


def split_names(values: list[str] | None) -> list[str]:
    """Split the ``values`` of a repeatable option at commas and line breaks into stripped, nonempty items."""
    return [name for item in re.split(r"[,\r\n]", ",".join(values or ())) if (name := item.strip())]
