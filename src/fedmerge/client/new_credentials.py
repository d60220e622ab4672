"""The files of new member tokens. The cluster stores only a hash, so a token is on disk before it is sent."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path

from fedmerge.errors import REFUSAL_TYPES, ConflictError, InvalidInputError
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.files import create_directory
from fedmerge.protocol.messages import FederationInfo
from fedmerge.protocol.operator_messages import NewMember
from fedmerge.protocol.request_ids import EXPIRED_CODE
from fedmerge.protocol.tokens import generate_token, hash_token


class NewCredentials:
    """Tokens for ``members``, whose files go to ``directory``.

    A call with an unknown outcome leaves its tokens in pending files. With ``reuses_pending_tokens``, the
    next call sends the same ones, so that it succeeds whether or not the cluster has registered them.
    ``federation_id`` is None for a federation that does not exist yet.
    """

    def __init__(
        self,
        operator_credentials: Credentials,
        federation: str,
        members: Iterable[str],
        directory: Path,
        *,
        federation_id: str | None = None,
        reuses_pending_tokens: bool = True,
        is_read_only: bool = False,
    ) -> None:
        self._template = operator_credentials.model_copy(
            update={"federation": federation, "read_only": is_read_only}
        )
        self._suffix = "-read-only" if is_read_only else ""
        self._federation_id = federation_id
        self._directory = directory
        self._tokens = {member: generate_token() for member in members}
        self.describe_members()  # Validates the names before they become paths.
        self.paths = {member: directory / f"{member}{self._suffix}.toml" for member in self._tokens}
        self._reused_members: set[str] = set()
        for member in self._tokens if reuses_pending_tokens else ():
            pending = self._load_own_file(self._get_pending_path(member), member)
            if pending is not None and pending.has_same_authority(operator_credentials):
                self._tokens[member] = pending.token
                self._reused_members.add(member)

    def describe_members(self) -> list[NewMember]:
        return [
            NewMember.parse_document(
                {"name": name, "token_hash": hash_token(token)},
                "invalid_name",
                f"The member name {name[:80]!r}",
            )
            for name, token in self._tokens.items()
        ]

    @contextmanager
    def stage_files(self) -> Iterator[None]:
        """Write the pending files, and delete the new ones if the request in the ``with`` block is refused.

        So an unwritable directory registers no token, and a refused request replaces no working file.
        """
        for member, final_path in self.paths.items():
            for path in (final_path, self._get_pending_path(member)):
                if path.exists() and self._load_own_file(path, member) is None:
                    raise ConflictError(
                        "output_exists",
                        f"{path} exists and does not belong to member {member!r} of federation "
                        f"{self._template.federation!r} in this cluster; choose another output directory.",
                    )
        create_directory(self._directory)
        new_members = self._tokens.keys() - self._reused_members
        for member in new_members:
            self._save_file(self._get_pending_path(member), member, self._template)
        try:
            yield
        except tuple(REFUSAL_TYPES.values()) as error:
            for member in () if error.code == EXPIRED_CODE else new_members:
                self._get_pending_path(member).unlink(missing_ok=True)
            raise

    def publish_files(self, info: FederationInfo) -> None:
        """Write the files at ``paths``. The pending ones stay until all exist, so a crash loses no token."""
        template = self._template.bind_federation(info.id, is_name_reused=info.generation > 0)
        keyed_template = self._template.model_copy(update={"federation_id": info.id})
        for member, path in self.paths.items():
            previous = self._load_own_file(path, member)
            # The key federation_id selects a state directory, which a new token must not change.
            has_id_key = (info.generation > 0 and not info.has_labeled_credentials) or (
                previous is not None and previous.federation_id == info.id
            )
            self._save_file(path, member, keyed_template if has_id_key else template)
        for member in self.paths:
            self._get_pending_path(member).unlink(missing_ok=True)

    def _get_pending_path(self, member: str) -> Path:
        return self._directory / f".{member}{self._suffix}.pending"

    def _save_file(self, path: Path, member: str, template: Credentials) -> None:
        template.model_copy(update={"member": member, "token": self._tokens[member]}).save(path)

    def _load_own_file(self, path: Path, member: str) -> Credentials | None:
        try:
            credentials = Credentials.load(path)
        except (InvalidInputError, FileNotFoundError):
            return None
        is_own = (credentials.federation, credentials.member) == (self._template.federation, member)
        is_own &= credentials.read_only == self._template.read_only
        return credentials if is_own and self._is_same_cluster(credentials) else None

    def _is_same_cluster(self, credentials: Credentials) -> bool:
        """After ``cluster replace-authority``, the files of an existing federation have the earlier CA."""
        if credentials.has_same_authority(self._template):
            return True
        if self._federation_id is None:
            return False
        if file_id := credentials.federation_id or credentials.issuing_federation_id:
            return file_id == self._federation_id
        return not set(credentials.endpoints).isdisjoint(self._template.endpoints)
