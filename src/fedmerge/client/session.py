"""What every call of a client needs: credentials, a transport, the federation and the state directory."""

import os
import time
from functools import partial
from pathlib import Path
from typing import Self

from fedmerge.client.evidence import EvidenceStore
from fedmerge.client.files import STATE_DIRECTORY_VARIABLE
from fedmerge.client.inheritance import inherit_training_state
from fedmerge.client.state import (
    FederationState,
    list_other_authority_directories,
    select_state_directory,
)
from fedmerge.client.transport import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    LONG_POLL_SECONDS,
    Document,
    Query,
    Transport,
)
from fedmerge.client.versions import VersionHistory
from fedmerge.errors import (
    IntegrityError,
    InvalidInputError,
    NotFoundError,
    PermissionDeniedError,
)
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.schema import Schema
from fedmerge.formats.spec import ModelSpec
from fedmerge.protocol import messages
from fedmerge.protocol.operator_messages import FederationList

_MAX_CACHED_SPEC_COUNT = 4


def create_poll_query(deadline: float, **parameters: int) -> Query:
    """Return the query of a long poll that ends by the ``time.monotonic()`` value ``deadline``."""
    return {**parameters, "wait": round(min(max(deadline - time.monotonic(), 0), LONG_POLL_SECONDS), 3)}


class ClientSession:
    """A thread-safe connection to one federation.

    ``config`` is the path of a credentials file. ``state_directory`` holds the version history, evidence and
    downloaded models; the default is ``$FEDMERGE_STATE_DIRECTORY``, or ``.fedmerge`` beside ``config``.
    A call raises ``UnavailableError`` once no node has served it for ``retry_timeout_seconds``; a transfer
    that has started does so after ten times as long without progress.
    """

    _requires_operator = False

    def __init__(
        self,
        config: str | os.PathLike[str],
        federation: str | None = None,
        *,
        state_directory: str | os.PathLike[str] | None = None,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self.credentials = Credentials.load(config)
        if self._requires_operator and self.credentials.member is not None:
            raise PermissionDeniedError(
                "permission_denied",
                f"{config} belongs to member {self.credentials.member!r}; expected the operator's file.",
            )
        if self.credentials.federation and federation not in (None, self.credentials.federation):
            raise InvalidInputError(
                "wrong_federation",
                f"{config} belongs to federation {self.credentials.federation!r}, not to {federation!r}.",
            )
        self.transport = Transport(self.credentials, retry_timeout_seconds)
        self._federation = federation or self.credentials.federation
        self._state_root = Path(
            state_directory or os.environ.get(STATE_DIRECTORY_VARIABLE) or Path(config).parent / ".fedmerge"
        ).absolute()
        self._cached_state: FederationState | None = None
        self._specs: dict[str, ModelSpec] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        self.transport.close()

    @property
    def federation(self) -> str:
        """The federation's name. For the operator it defaults to the only federation of the cluster."""
        if self._federation is None:
            names = self.list_federations()
            if not names:
                raise NotFoundError("no_federation", "The cluster has no federation; create one first.")
            if len(names) > 1:
                raise InvalidInputError(
                    "ambiguous_federation", f"Select a federation with --federation: {', '.join(names)}."
                )
            self._federation = names[0]
        return self._federation

    def list_federations(self) -> tuple[str, ...]:
        """Operator only."""
        return self.transport.fetch_document("list_federations", FederationList).federations

    def get_federation(self) -> messages.FederationInfo:
        """Return the members and the settings, including the importance kind that updates must hold."""
        return self._fetch("get_federation", messages.FederationInfo)

    def get_spec(self, digest: str | None = None) -> ModelSpec:
        """Return the federation's current spec, or the one with ``digest``."""
        digest = digest or self.get_federation().spec_digest
        if (spec := self._specs.get(digest)) is None:
            spec = self.transport.fetch_document(
                "get_spec", ModelSpec, query={"digest": digest}, federation=self.federation
            )
            if spec.digest != digest:
                message = f"The cluster sent a spec with the digest {spec.digest}; expected {digest}."
                raise IntegrityError("digest_mismatch", message)
            # Each catalog change adds a spec. The dictionary is replaced, because threads share it.
            self._specs = dict([*self._specs.items(), (digest, spec)][-_MAX_CACHED_SPEC_COUNT:])
        return spec

    def get_state_path(self, name: str) -> Path:
        """Return the path of a file in the part of the state directory that belongs to these credentials."""
        return self._state.directory / name

    @property
    def _state(self) -> FederationState:
        return self._cached_state or self._refresh_state()

    @property
    def _evidence(self) -> EvidenceStore:
        return self._state.evidence

    def _refresh_state(self) -> FederationState:
        """Return the state of the federation that has the name now. A member trusts only its credentials."""
        credentials, state = self.credentials, self._cached_state
        select_directory = partial(select_state_directory, self._state_root, credentials, self.federation)
        if credentials.member is None:
            info = self.get_federation()
            if state is None or state.federation_id != info.id:
                state = self._open_state(select_directory(info.id, info.generation > 0), info.id)
        elif state is None:
            federation_id = credentials.federation_id or credentials.issuing_federation_id
            directory = select_directory(federation_id, bool(credentials.federation_id))
            if federation_id and (others := list_other_authority_directories(directory, federation_id)):
                inherit_training_state(directory, others)
            state = self._open_state(directory, federation_id)
        self._cached_state = state
        return state

    def _open_state(self, directory: Path, federation_id: str | None) -> FederationState:
        # Only the operator's token outlives a federation. A member keeps a statement with any id as evidence.
        required_id = None if self.credentials.member else federation_id
        certificate = self.credentials.unlabeled_certificate
        evidence = EvidenceStore(
            directory / "evidence", certificate, self.transport, self.federation, required_id
        )
        history = VersionHistory(directory / "versions.json", evidence.fetch_chain, federation_id)
        return FederationState(federation_id, directory, evidence, history)

    def _fetch(
        self, route_name: str, response_type: type[Document], request: Schema | None = None, **path: str | int
    ) -> Document:
        return self.transport.fetch_document(
            route_name, response_type, request, query=None, timer=None, federation=self.federation, **path
        )

    def _poll(
        self, route_name: str, response_type: type[Document], deadline: float, **path: str | int
    ) -> Document:
        query = partial(create_poll_query, deadline)
        return self.transport.fetch_document(
            route_name, response_type, None, query=query, timer=None, federation=self.federation, **path
        )
