"""The operator's commands that change a federation, its members, its round or its versions."""

from pathlib import Path
from typing import Annotated

import typer

from fedmerge.cli import deletion
from fedmerge.cli.connect import create_client, create_operator_client, delete_permits
from fedmerge.cli.member_list import read_member_list
from fedmerge.cli.options import (
    ConfigOption,
    FederationOption,
    JsonOption,
    RealignmentOption,
    ReasonOption,
    ReferenceInputsOption,
    parse_duration,
    split_names,
)
from fedmerge.cli.output import print_document, print_result, show_progress
from fedmerge.cli.retention import KeepInputsOption, KeepVersionsOption, parse_retention
from fedmerge.cli.training_config import (
    AttachOption,
    DetachOption,
    TrainingConfigOption,
    show_training_config,
)
from fedmerge.errors import InvalidInputError
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, ImportanceKind

app = typer.Typer()
federation_app = typer.Typer(no_args_is_help=True, help="Create, list, change and delete federations.")
member_app = typer.Typer(
    no_args_is_help=True, help="Add, remove and erase members, and replace their tokens."
)
round_app = typer.Typer(no_args_is_help=True, help="Change or cancel the current round, or reject an input.")
app.add_typer(federation_app, name="federation")
app.add_typer(member_app, name="member")
app.add_typer(round_app, name="round")

_DURATION_HELP = "such as 90s, 15m, 36h or 2d."

MemberArgument = Annotated[str, typer.Argument(metavar="NAME", help="Member name.")]
OutputDirectoryOption = Annotated[
    Path, typer.Option("--output-dir", metavar="DIR", help="Directory for the members' credentials files.")
]
ReadOnlyOption = Annotated[bool, typer.Option("--read-only", help="Required: tokens that only download.")]
NewQuorumOption = Annotated[int | None, typer.Option(metavar="N", help="New quorum.")]
RoundOption = Annotated[
    int | None,
    typer.Option("--round", min=1, metavar="N", help="Fail unless N is the current round."),
]
SmallQuorumOption = Annotated[
    bool,
    typer.Option(
        "--allow-small-quorum",
        help="Allow a quorum below 3, with which members can compute each other's models.",
    ),
]


def _read_members(members: list[str] | None, members_file: list[Path] | None) -> list[str]:
    if members is not None and members_file is None:
        return split_names(members)
    if members_file is not None and members is None:
        return [name for path in members_file for name in read_member_list(path)]
    raise InvalidInputError("invalid_arguments", "Pass exactly one of --members and --members-file.")


def _parse_new_deadline(quorum: int | None, deadline: str | None) -> float | None:
    if quorum is None and deadline is None:
        raise InvalidInputError("invalid_arguments", "Pass --quorum, --deadline or both.")
    return None if deadline is None else parse_duration(deadline, "--deadline")


@federation_app.command("create")
def create_federation(
    name: Annotated[str, typer.Argument(metavar="NAME", help="Federation name.")],
    spec: Annotated[Path, typer.Option(metavar="FILE", help="Model spec.")],
    quorum: Annotated[
        int, typer.Option(metavar="N", help="Uploads needed to close a round at its deadline.")
    ],
    deadline: Annotated[str, typer.Option(metavar="DURATION", help=f"Length of a round, {_DURATION_HELP}")],
    output_directory: OutputDirectoryOption,
    config: ConfigOption,
    members: Annotated[list[str] | None, typer.Option(metavar="A,B,...", help="Member names.")] = None,
    members_file: Annotated[
        list[Path] | None,
        typer.Option(metavar="FILE", help="UTF-8 list of names, or CSV with a name column."),
    ] = None,
    initial_model: Annotated[
        Path | None,
        typer.Option(metavar="PATH", help="Version 0: a safetensors file or its directory."),
    ] = None,
    importance: Annotated[
        ImportanceKind, typer.Option(help="Importance kind of the updates.")
    ] = DEFAULT_IMPORTANCE,
    max_rounds_per_week: Annotated[int, typer.Option(metavar="N", help="Round limit for any 7 days.")] = 4,
    realignment_count: RealignmentOption = None,
    training_config: TrainingConfigOption = None,
    attachments: AttachOption = None,
    reference_inputs: ReferenceInputsOption = None,
    keep_inputs: KeepInputsOption = None,
    keep_versions: KeepVersionsOption = None,
    allow_small_quorum: SmallQuorumOption = False,
    as_json: JsonOption = False,
) -> None:
    """Create a federation, open round 1 and write one credentials file per member."""
    from fedmerge.formats.spec import ModelSpec

    policy = parse_retention(keep_inputs, keep_versions)
    with show_progress("Creating the federation", in_bytes=True) as on_progress:
        paths = create_operator_client(config).create_federation(
            name,
            ModelSpec.load(spec),
            _read_members(members, members_file),
            quorum,
            parse_duration(deadline, "--deadline"),
            output_directory,
            initial_model,
            importance,
            max_rounds_per_week,
            realignment_count,
            on_progress,
            allow_small_quorum=allow_small_quorum,
            reference_inputs=reference_inputs,
            training_config=training_config,
            attachments=attachments or (),
            **policy,
        )
    delete_permits(config)
    credentials = [{"member": member, "path": str(path)} for member, path in paths.items()]
    print_result({"federation": name, "importance": importance, "credentials": credentials}, as_json)


@federation_app.command("list")
def list_federations(config: ConfigOption, as_json: JsonOption = False) -> None:
    """List the cluster's federations."""
    print_result({"federations": create_operator_client(config).list_federations()}, as_json)


@federation_app.command("show")
def show_federation(
    config: ConfigOption, federation: FederationOption = None, as_json: JsonOption = False
) -> None:
    """Show the members and the settings. Members may run this too."""
    print_document(create_client(config, federation).get_federation(), as_json)


@federation_app.command("change")
def change_federation(
    config: ConfigOption,
    quorum: NewQuorumOption = None,
    deadline: Annotated[
        str | None, typer.Option(metavar="DURATION", help=f"New length of a round, {_DURATION_HELP}")
    ] = None,
    training_config: TrainingConfigOption = None,
    attachments: AttachOption = None,
    detached_names: DetachOption = None,
    reference_inputs: ReferenceInputsOption = None,
    keep_inputs: KeepInputsOption = None,
    keep_versions: KeepVersionsOption = None,
    allow_small_quorum: SmallQuorumOption = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Change the limits of later rounds, the training configuration, the reference inputs or retention."""
    policy = parse_retention(keep_inputs, keep_versions)
    changes_training = bool(training_config or attachments or detached_names)
    has_options = bool(policy or reference_inputs or changes_training)
    deadline_seconds = None if has_options and deadline is None else _parse_new_deadline(quorum, deadline)
    client = create_operator_client(config, federation)
    info = client.change_federation(
        quorum,
        deadline_seconds,
        allow_small_quorum=allow_small_quorum,
        reference_inputs=reference_inputs,
        training_config=training_config,
        attachments=attachments or (),
        detached_names=detached_names or (),
        **policy,
    )
    result = info.model_dump(mode="json") | (client.get_retention().model_dump() if policy else {})
    if changes_training:
        revision = client.get_training_config(revision=info.training_config_revision)
        result["training_config_first_round"] = revision.first_round
    print_result(result, as_json)


federation_app.command("training-config")(show_training_config)
federation_app.command("delete")(deletion.delete_federation)
federation_app.command("deletions")(deletion.list_deletions)


@member_app.command("add")
def add_member(
    member: MemberArgument,
    config: ConfigOption,
    output_directory: OutputDirectoryOption = Path(),
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Add a member from the next round on, and write its credentials file."""
    path = create_operator_client(config, federation).add_member(member, output_directory)
    print_result({"member": member, "path": str(path)}, as_json)


@member_app.command("remove")
def remove_member(
    member: MemberArgument,
    config: ConfigOption,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke a member's token, and stop awaiting the member. Its accepted upload stays."""
    info = create_operator_client(config, federation).remove_member(member)
    print_result({"removed_member": member, "members": info.members}, as_json)


member_app.command("erase")(deletion.erase_member)


@member_app.command("confirm")
def confirm_members(
    config: ConfigOption,
    lost_round_count: Annotated[
        int,
        typer.Option(
            "--lost-rounds", min=0, metavar="N", help="Lost rounds to count toward the weekly limit."
        ),
    ] = 1,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Accept the tokens that a recovery has suspended. First repeat each lost removal and token rotation."""
    info = create_operator_client(config, federation).confirm_members(lost_round_count)
    print_result({"members": info.members}, as_json)


@member_app.command("rotate-token")
def rotate_token(
    member: MemberArgument,
    config: ConfigOption,
    output_directory: OutputDirectoryOption = Path(),
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke a member's token now, and write a credentials file with a new one."""
    path = create_operator_client(config, federation).rotate_token(member, output_directory)
    print_result({"member": member, "path": str(path)}, as_json)


def _require_read_only(read_only: bool) -> None:
    if not read_only:
        message = (
            "Pass --read-only. A member has one token that uploads, which `member rotate-token` replaces."
        )
        raise InvalidInputError("invalid_arguments", message)


@member_app.command("add-token")
def add_token(
    member: MemberArgument,
    config: ConfigOption,
    read_only: ReadOnlyOption = False,
    output_directory: OutputDirectoryOption = Path(),
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Write a credentials file for the member's stores, which only downloads published models."""
    _require_read_only(read_only)
    path = create_operator_client(config, federation).add_read_only_token(member, output_directory)
    print_result({"member": member, "path": str(path)}, as_json)


@member_app.command("remove-tokens")
def remove_tokens(
    member: MemberArgument,
    config: ConfigOption,
    read_only: ReadOnlyOption = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Revoke all of a member's read-only tokens now."""
    _require_read_only(read_only)
    create_operator_client(config, federation).remove_read_only_tokens(member)
    print_result({"member": member}, as_json)


@round_app.command("change")
def change_round(
    config: ConfigOption,
    round_number: RoundOption = None,
    quorum: NewQuorumOption = None,
    deadline: Annotated[
        str | None, typer.Option(metavar="DURATION", help=f"New deadline, counted from now, {_DURATION_HELP}")
    ] = None,
    allow_small_quorum: SmallQuorumOption = False,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Change the quorum or the deadline of the open or delayed round only."""
    deadline_seconds = _parse_new_deadline(quorum, deadline)
    status = create_operator_client(config, federation).change_round(
        quorum, deadline_seconds, round_number=round_number, allow_small_quorum=allow_small_quorum
    )
    print_document(status, as_json)


@round_app.command("cancel")
def cancel_round(
    config: ConfigOption,
    round_number: RoundOption = None,
    reason: ReasonOption = "",
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Cancel the current round, reject its uploads and show the next round."""
    status = create_operator_client(config, federation).cancel_round(reason, round_number=round_number)
    print_document(status, as_json)


@round_app.command("reject")
def reject_input(
    member: MemberArgument,
    config: ConfigOption,
    round_number: RoundOption = None,
    reason: ReasonOption = "",
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Reject a member's accepted upload of the current round, which reopens the round if it is sealed."""
    client = create_operator_client(config, federation)
    print_document(client.reject_input(member, reason, round_number=round_number), as_json)


@app.command("rollback")
def roll_back(
    version: Annotated[int, typer.Option(min=0, metavar="N", help="Version to restore.")],
    config: ConfigOption,
    round_number: RoundOption = None,
    reason: ReasonOption = "",
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Cancel the current round and publish an earlier version's bytes as the next version."""
    client = create_operator_client(config, federation)
    print_document(client.roll_back(version, reason, round_number=round_number).manifest, as_json)


@app.command("prune")
def prune_inputs(
    through_version: Annotated[
        int, typer.Option(min=0, metavar="N", help="Highest version whose inputs are deleted.")
    ],
    config: ConfigOption,
    federation: FederationOption = None,
    as_json: JsonOption = False,
) -> None:
    """Delete the inputs of published versions for good. Models, manifests and receipts stay."""
    pruned_version = create_operator_client(config, federation).prune_inputs(through_version)
    print_result({"pruned_through_version": pruned_version}, as_json)
