"""One authenticated request: its caller, its parameters and its body."""

import asyncio
import hashlib
import hmac
import time
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar, TypeVarTuple, cast

from aiohttp import web

from fedmerge.concurrency import run_paced_computation
from fedmerge.errors import (
    REFUSAL_TYPES,
    AuthenticationError,
    ConflictError,
    NotFoundError,
    PermissionDeniedError,
    UnavailableError,
)
from fedmerge.formats.schema import Schema
from fedmerge.membership.features import require_upgraded
from fedmerge.membership.records import read_guarded_records
from fedmerge.metadata import request_log
from fedmerge.metadata.keys import Key
from fedmerge.metadata.request_log import JsonResult, LoggedRequest, RequestLog
from fedmerge.metadata.transactions import Actor, Result, StoreReader
from fedmerge.node.api.bodies import iterate_body
from fedmerge.node.api.heartbeats import send_heartbeats
from fedmerge.node.commit_log.unreached_nodes import check_earlier_logs_outdated
from fedmerge.node.context import NodeContext
from fedmerge.node.operators import approvals
from fedmerge.node.operators.records import ActionRequest, check_operator_active, read_operator_table
from fedmerge.node.watcher import Condition
from fedmerge.protocol.access_messages import OperatorInfo
from fedmerge.protocol.operator_messages import FederationOptions
from fedmerge.protocol.request_ids import EXPIRED_CODE, REQUEST_ID_HEADER, RequestId, create_missing_id_error
from fedmerge.protocol.roles import Role
from fedmerge.protocol.routes import ROUTES, Route
from fedmerge.protocol.tokens import derive_metrics_token, hash_token
from fedmerge.rounds.keys import FEDERATION_PREFIX, FederationKeys, get_staged_model_key
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Transaction

Document = TypeVar("Document", bound=Schema)
Arguments = TypeVarTuple("Arguments")

MAX_DOCUMENT_BYTES = 16 * 1024
_MAX_LOOP_DOCUMENT_BYTES = (
    2**21
)  # A larger one, such as a catalog, would block the event loop for over 0.05 s.


def hash_request_token(request: web.Request) -> str:
    """Return an empty string if ``request`` has no bearer token."""
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    return hash_token(token.strip()) if scheme.lower() == "bearer" else ""


def check_metrics_token(token_hash: str, operator_token_hash: str) -> None:
    if not hmac.compare_digest(token_hash, hash_token(derive_metrics_token(operator_token_hash))):
        message = "The token is not the metrics token that `fedmerge prometheus-config` writes."
        raise AuthenticationError("invalid_token", message)


class Call:
    """The caller is a ``member`` or an ``operator``. ``federation`` is the record that was last read."""

    federation: Federation
    request_id: RequestId

    def __init__(self, node: NodeContext, route: Route, request: web.Request) -> None:
        self.node = node
        self.request = request
        self.address = node.client_addresses.get_address(request)
        self.member: str | None = None
        self.operator: OperatorInfo | None = None
        self.token_hash = hash_request_token(request)
        self.has_initial_token = hmac.compare_digest(self.token_hash, node.config.operator_token_hash)
        self.body_digest = ""  # A handler that reads a binary body sets this before ``run_command``.
        self.approval_action: str | None = None  # Set by a transaction whose stored state needs an approval.
        self._body: Schema | None = None
        self._route = route
        self._start_time = time.monotonic()

    @property
    def is_operator(self) -> bool:
        return self.operator is not None

    @property
    def actor(self) -> Actor:
        return Actor(self.operator.name if self.operator else f"member:{self.member}", self.address)

    async def authenticate_caller(self) -> None:
        """Identify the caller, and compare its role with the route's. No handler checks a role itself."""
        role = await self._identify_caller()
        if role not in self._route.roles:
            caller = f"Operator {self.operator.name!r}" if self.operator else "The token"
            raise PermissionDeniedError(
                "permission_denied",
                f"{caller} has the role {role}; {self._route.name} needs {' or '.join(self._route.roles)}.",
            )

    async def _identify_caller(self) -> Role:
        """Check the token against a confirmed read, so that a revocation applies on every node at once."""
        if not self.token_hash:
            raise AuthenticationError("invalid_token", "The request has no 'Authorization: Bearer' header.")
        if self._route.access == "metrics":
            check_metrics_token(self.token_hash, self.node.config.operator_token_hash)
            return "metrics"
        name, repository = self.request.match_info.get("federation"), self.node.repository
        # A route without a federation reads too, because that makes its later reads current.
        federation = await repository.find_confirmed_federation(name or "")
        if federation is not None:
            self.federation = federation
            if role := await self._identify_member():
                return role
        if operator := await self._identify_operator(repository):
            if name is not None and federation is None:
                raise NotFoundError("federation_not_found", f"Federation {name!r} does not exist.")
            return operator.role
        if name is None and await self._is_member_token():
            return "member"
        subject = (
            "The token is wrong or revoked, or its federation was deleted"
            if name
            else "The token is wrong or revoked"
        )
        raise AuthenticationError("invalid_token", f"{subject}. Check the credentials file.")

    async def _identify_member(self) -> Role | None:
        table = await self.node.get_token_table(self.federation.name, self.federation.token_generation)
        if (owner := table.find_owner(self.token_hash)) is None:
            return None
        is_read_only = self.token_hash in table.read_only_owners
        # No member has such a name, so the handlers give a read-only token nobody's private records.
        self.member = f"{owner}/read-only" if is_read_only else owner
        if owner in self.federation.suspended_members:
            message = "After a recovery, tokens are suspended until the operator confirms the members."
            raise AuthenticationError("token_suspended", message)
        return "read_only" if is_read_only else "member"

    async def _identify_operator(self, reader: StoreReader) -> OperatorInfo | None:
        table, initial_token_hash = await read_operator_table(reader), self.node.config.operator_token_hash
        self.operator = table.find_operator(self.token_hash, initial_token_hash, self.node.clock.get_time())
        if self.operator:
            check_operator_active(self.operator)
        return self.operator

    async def _is_member_token(self) -> bool:
        """Whether the token is that of a member of any federation."""
        for federation in (await self.node.repository.list_records(FEDERATION_PREFIX, Federation)).values():
            with suppress(NotFoundError):  # The federation was deleted since the listing.
                if not federation.is_deleted and (
                    await self.node.get_token_table(federation.name, federation.token_generation)
                ).find_owner(self.token_hash):
                    return True
        return False

    def get_member(self) -> str:
        assert self.member is not None, "only for routes with member access"
        return self.member

    def get_integer(self, parameter: str) -> int:
        return int(self.request.match_info[parameter])

    def parse_query(self, schema: type[Document]) -> Document:
        return schema.parse_document(dict(self.request.query), "invalid_request", "The query")

    async def read_document(self, schema: type[Document], max_bytes: int = MAX_DOCUMENT_BYTES) -> Document:
        body = b"".join([piece async for piece in iterate_body(self.request, max_bytes)])
        parse_body = partial(schema.parse_document, body, "invalid_request", "The request body")
        is_large = len(body) > _MAX_LOOP_DOCUMENT_BYTES
        document = self._body = await (asyncio.to_thread if is_large else run_paced_computation)(parse_body)
        self.body_digest = hashlib.sha256(body).hexdigest()
        return document

    @property
    def has_client_request_id(self) -> bool:
        return REQUEST_ID_HEADER in self.request.headers

    def require_client_request_id(self, reason: str) -> None:
        if not self.has_client_request_id:
            route = ROUTES["get_operator_request_id" if self.is_operator else "get_member_request_id"]
            raise create_missing_id_error(reason, route.format_path(**self.request.match_info))

    async def create_request_id(self) -> RequestId:
        return await request_log.create_request_id(self.node.repository.store, self._get_log_key())

    async def assign_request_id(self) -> None:
        """A request without an id gets one now, which protects later commands from any further delay."""
        if self.has_client_request_id:
            self.request_id = RequestId.parse_header(self.request.headers[REQUEST_ID_HEADER])
            if self.request_id.history_id != self.node.repository.store.get_history_id():
                message = "The request id is older than a recovery of the cluster. Check the present state."
                raise ConflictError(EXPIRED_CODE, message)
        else:
            if self._route.requires_request_id:
                self.require_client_request_id(
                    f"A delayed copy of {self._route.name} could undo a later command."
                )
            self.request_id = await self.create_request_id()

    async def run_transaction(
        self, prepare: Callable[[Transaction, str, *Arguments], Awaitable[Result]], *arguments: *Arguments
    ) -> Result:
        """Run ``prepare(transaction, federation name, *arguments)``, which must be harmless at any time."""

        async def prepare_authenticated(transaction: Transaction) -> Result:
            await self.guard_token(transaction)
            return await prepare(transaction, self.federation.name, *arguments)

        return await self.node.repository.run_transaction(prepare_authenticated, actor=self.actor)

    async def run_federation_command(
        self, prepare: Callable[[Transaction, str, *Arguments], Awaitable[JsonResult]], *arguments: *Arguments
    ) -> JsonResult:
        """Like ``run_command``, for ``prepare(transaction, federation name, *arguments)``."""
        return await self.run_command(
            lambda transaction: prepare(transaction, self.federation.name, *arguments)
        )

    async def run_command(self, prepare: Callable[[Transaction], Awaitable[JsonResult]]) -> JsonResult:
        """Run the transaction of a route with ``subjects``, or repeat the outcome of an earlier attempt."""
        if not self._route.path.startswith("/v1/nodes/"):
            await check_earlier_logs_outdated(self.node.repository, self.node.membership)
        command = self._create_command()

        async def prepare_once(transaction: Transaction) -> LoggedRequest:
            await self.guard_token(transaction)
            return await command.prepare_once(
                transaction, lambda: prepare(transaction), lambda: self._review_action(transaction)
            )

        try:
            async with self.node.request_log_locks.setdefault(command.log_key.path, asyncio.Lock()):
                outcome = await self.node.repository.run_transaction(
                    prepare_once, is_groupable=not self.is_operator, actor=self.actor
                )
        except ConflictError as error:
            if self.has_client_request_id:
                raise
            # Only a caller that still waits repeats the request, and that attempt gets a new id.
            raise UnavailableError("transaction_conflict", error.message) from None
        if refusal := outcome.refusal:
            raise REFUSAL_TYPES[refusal.http_status](refusal.code, refusal.message)
        return cast(JsonResult, outcome.result)

    async def require_upgraded(
        self, transaction: Transaction, feature: str, feature_version: int = 1
    ) -> None:
        """Let ``transaction`` commit only while every node's release supports ``feature``."""
        nodes = await read_guarded_records(self.node.repository.store, transaction)
        require_upgraded(nodes, feature, feature_version)

    async def guard_token(self, transaction: Transaction) -> None:
        """Let ``transaction`` commit only while the caller's token is valid."""
        if self.operator is not None and await self._identify_operator(transaction) is None:
            raise AuthenticationError("invalid_token", "The token was revoked during the request.")
        if self.member is not None:
            federation = await transaction.find_federation(self.federation.name)
            if federation is None or federation.token_generation != self.federation.token_generation:
                await self.authenticate_caller()

    def _get_log_key(self) -> Key[RequestLog]:
        if self.member is None:
            return request_log.OPERATOR_LOG_KEY
        return FederationKeys(self.federation.name).get_request_log_key(self.member)

    async def _review_action(self, transaction: Transaction) -> request_log.Refusal | None:
        field, action = self._route.approval_field, self.approval_action
        if action is None:
            if self._route.approval_action is None or (field and getattr(self._body, field) is None):
                return None
            action = self._route.approval_action.format(**self.request.match_info, body=self._body)
        name = self.request.match_info.get("federation")
        if isinstance(self._body, FederationOptions):
            staged_ids = (value for key, value in self._body if key.endswith("_id") and value)
            records = {key: await transaction.read_record(get_staged_model_key(key)) for key in staged_ids}
            digests = {key: record.model_digest for key, record in records.items() if record}
            action += self._body.describe_other_values(digests)
        request = ActionRequest(
            action=action,
            federation=name,
            federation_id=name and self.federation.id,
            operator=self.actor.name,
            token_hash=self.token_hash,
            expires_at=transaction.now + approvals.REQUEST_LIFETIME_SECONDS,
        )
        return await approvals.review_action(transaction, request, self.node.config.operator_token_hash)

    def _create_command(self) -> request_log.Command:
        fields: dict[str, object] = {
            **self.request.match_info,
            "body": self._body,
            "nonce": self.request_id.nonce,
        }
        if "version" in fields:
            fields["origin"] = self.federation.get_origin(self.get_integer("version"))
        identity = (self.request_id.nonce, self._route.name, self.request.raw_path, self.body_digest)
        request = LoggedRequest(
            digest=hashlib.sha256(ascii(identity).encode()).hexdigest()[:32],
            route=self._route.name,
            subjects=tuple(subject.format_map(fields) for subject in self._route.subjects),
        )
        max_entry_count = (
            request_log.MAX_OPERATOR_ENTRY_COUNT if self.is_operator else request_log.MAX_MEMBER_ENTRY_COUNT
        )
        return request_log.Command(self._get_log_key(), max_entry_count, self.request_id.position, request)

    def get_remaining_seconds(self, wait_seconds: float) -> float:
        return self._start_time + wait_seconds - time.monotonic()

    async def wait_until(self, condition: Condition, wait_seconds: float) -> bool:
        """Hold the request until ``condition(self.federation)`` or ``wait_seconds`` after it began."""
        while not condition(self.federation):
            timeout_seconds, generation = (
                self.get_remaining_seconds(wait_seconds),
                self.federation.token_generation,
            )
            if timeout_seconds <= 0:
                return False
            with send_heartbeats(self.request):
                await self.node.watcher.wait_until(
                    self.federation.name,
                    lambda federation, generation=generation: (  # type: ignore[misc]
                        condition(federation)
                        or federation.token_generation != generation
                        or self.request.transport is None
                    ),
                    timeout_seconds,
                )
            if self.request.transport is None:  # The request would count against the member's limit.
                raise ConnectionResetError("The client closed the connection.")
            await self.authenticate_caller()
        return True
