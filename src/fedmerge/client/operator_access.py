"""An admin's management of the named operators."""

import os
import re
from pathlib import Path

from fedmerge.client.operator import OperatorClient
from fedmerge.errors import REFUSAL_TYPES, ConflictError, InvalidInputError
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.files import create_directory
from fedmerge.protocol.access_messages import AccessPolicy, NewOperator, OperatorList
from fedmerge.protocol.request_ids import EXPIRED_CODE
from fedmerge.protocol.roles import OperatorRole
from fedmerge.protocol.routes import PARAMETER_PATTERNS
from fedmerge.protocol.tokens import generate_token, hash_token

DEFAULT_LIFETIME_SECONDS = 90 * 86400


class AccessClient:
    def __init__(self, client: OperatorClient) -> None:
        self._client, self._transport = client, client.transport

    def list_operators(self) -> OperatorList:
        return self._transport.fetch_document("list_operators", OperatorList)

    def add_operator(
        self,
        name: str,
        role: OperatorRole,
        output_directory: str | os.PathLike[str],
        lifetime_seconds: float | None = DEFAULT_LIFETIME_SECONDS,
    ) -> Path:
        """Add an operator, and return its credentials file. With None, the token never expires.

        The token is in a pending file before it is sent. After an unknown outcome, the next call reuses it.
        """
        _check_name(name)
        directory = Path(output_directory)
        path, pending_path = directory / f"{name}.toml", directory / f".{name}.operator-pending"
        if os.path.lexists(path):
            raise ConflictError("output_exists", f"{path} exists; delete it or choose another directory.")
        if role == "admin" and self.list_operators().requires_second_admin:
            raise ConflictError(
                "token_hash_required",
                f"With the file of {name!r}, one admin would hold two admins' tokens. Have {name!r} run "
                "`fedmerge operator create-token`, and pass the printed hash as --token-hash.",
            )
        template = self._client.fetch_credentials_template()
        pending = Credentials.load(pending_path) if pending_path.exists() else None
        if pending and not pending.has_same_authority(template):
            raise ConflictError("output_exists", f"{pending_path} belongs to another cluster.")
        credentials = template.model_copy(update={"token": pending.token if pending else generate_token()})
        fields = {"name": name, "role": role, "lifetime_seconds": lifetime_seconds}
        request = NewOperator.parse_document(
            fields | {"token_hash": hash_token(credentials.token)}, "invalid_request", "The operator"
        )
        create_directory(directory)
        credentials.save(pending_path)
        try:
            self._transport.send_request("add_operator", request)
        except tuple(REFUSAL_TYPES.values()) as error:
            if pending is None and error.code != EXPIRED_CODE:
                pending_path.unlink()
            raise
        credentials.save(path)
        pending_path.unlink()
        return path

    def register_token(
        self,
        name: str,
        role: OperatorRole,
        token_hash: str,
        lifetime_seconds: float | None = DEFAULT_LIFETIME_SECONDS,
    ) -> OperatorList:
        """Add an operator with a hash from ``create_token``, and revoke any earlier token of ``name``."""
        _check_name(name)
        fields = {"name": name, "role": role, "lifetime_seconds": lifetime_seconds, "token_hash": token_hash}
        request = NewOperator.parse_document(
            fields | {"replaces_token": True}, "invalid_request", "The operator"
        )
        return self._transport.fetch_document("add_operator", OperatorList, request)

    def remove_operator(self, name: str) -> OperatorList:
        """Revoke the operator's token on every node at once."""
        _check_name(name)
        return self._transport.fetch_document("remove_operator", OperatorList, operator=name)

    def confirm_operators(self) -> OperatorList:
        """Accept the named operators' tokens again, after a recovery has suspended them."""
        return self._transport.fetch_document("confirm_operators", OperatorList)

    def change_policy(self, *, requires_second_admin: bool) -> OperatorList:
        request = AccessPolicy(requires_second_admin=requires_second_admin)
        return self._transport.fetch_document("change_access_policy", OperatorList, request)


def create_token(config_path: str | os.PathLike[str], output_path: str | os.PathLike[str]) -> str:
    """Copy an operator's credentials file with a new token, and return its hash. No request is sent."""
    template, path = Credentials.load(config_path), Path(output_path)
    if template.member is not None:
        message = f"{config_path} belongs to member {template.member!r}; expected an operator's file."
        raise InvalidInputError("invalid_credentials", message)
    if os.path.lexists(path):
        raise ConflictError("output_exists", f"{path} exists; choose another output path.")
    create_directory(path.parent)
    template.model_copy(update={"token": (token := generate_token())}).save(path)
    return hash_token(token)


def _check_name(name: str) -> None:
    if not re.fullmatch(PARAMETER_PATTERNS["operator"], name):
        message = f"The operator name {name[:80]!r} does not match {PARAMETER_PATTERNS['operator']}."
        raise InvalidInputError("invalid_name", message)
