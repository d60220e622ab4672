"""One authenticated request: its caller, its parameters and its body."""

import hmac
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from aiohttp import web

from fedmerge.errors import AuthenticationError, NotFoundError, PermissionDeniedError
from fedmerge.formats.schema import Schema
from fedmerge.metadata.transactions import Result
from fedmerge.node.api.bodies import iterate_body
from fedmerge.node.context import NodeContext
from fedmerge.node.watcher import Condition
from fedmerge.protocol.routes import Route
from fedmerge.protocol.tokens import derive_metrics_token, hash_token
from fedmerge.rounds.records import Federation
from fedmerge.rounds.repository import Transaction

Document = TypeVar("Document", bound=Schema)
Arguments = TypeVarTuple("Arguments")

MAX_DOCUMENT_BYTES = 16 * 1024


class Call:
    """``member`` is None for the operator. ``federation`` is the record that authentication last read."""

    federation: Federation

    def __init__(self, node: NodeContext, route: Route, request: web.Request) -> None:
        self.node = node
        self.request = request
        self.member: str | None = None
        scheme, _, token = request.headers.get("Authorization", "").partition(" ")
        self.token_hash = hash_token(token.strip()) if scheme.lower() == "bearer" else ""
        self.is_operator = hmac.compare_digest(self.token_hash, node.config.operator_token_hash)
        self._route = route
        self._start_time = time.monotonic()

    async def authenticate_caller(self) -> None:
        """Check the token against a confirmed read, so that a revocation applies on every node at once."""
        if self._route.access == "public":
            return
        if not self.token_hash:
            raise AuthenticationError("invalid_token", "The request has no 'Authorization: Bearer' header.")
        token_hash, is_operator = self.token_hash, self.is_operator
        name = self.request.match_info.get("federation")
        if self._route.access == "metrics":
            metrics_token = derive_metrics_token(self.node.config.operator_token_hash)
            if not hmac.compare_digest(token_hash, hash_token(metrics_token)):
                message = "The token is not the metrics token that `fedmerge prometheus-config` writes."
                raise AuthenticationError("invalid_token", message)
            return
        # The operator's routes without a federation read too, because that makes their later reads current.
        repository = self.node.repository
        federation = await repository.find_confirmed_federation(name or "") if name or is_operator else None
        if not is_operator:
            get_owners = self.node.get_token_owners
            owners = await get_owners(federation.name, federation.token_generation) if federation else {}
            if token_hash not in owners:
                subject = (
                    "The token is wrong or revoked, or its federation was deleted"
                    if name
                    else "The token is not the operator's"
                )
                raise AuthenticationError("invalid_token", f"{subject}. Check the credentials file.")
            self.member = owners[token_hash]
        if federation is not None:
            self.federation = federation
        elif name is not None:
            raise NotFoundError("federation_not_found", f"Federation {name!r} does not exist.")
        if self._route.access == ("member" if is_operator else "operator"):
            raise PermissionDeniedError(
                "permission_denied", f"{self._route.name} needs the {self._route.access}'s credentials."
            )

    def get_member(self) -> str:
        assert self.member is not None, "only for routes with member access"
        return self.member

    def get_integer(self, parameter: str) -> int:
        return int(self.request.match_info[parameter])

    def parse_query(self, schema: type[Document]) -> Document:
        return schema.parse_document(dict(self.request.query), "invalid_request", "The query")

    async def read_document(self, schema: type[Document], max_bytes: int = MAX_DOCUMENT_BYTES) -> Document:
        body = b"".join([piece async for piece in iterate_body(self.request, max_bytes)])
        return schema.parse_document(body, "invalid_request", "The request body")

    async def run_transaction(
        self, prepare: Callable[[Transaction, str, *Arguments], Awaitable[Result]], *arguments: *Arguments
    ) -> Result:
        """Run ``prepare(transaction, federation name, *arguments)``."""
        return await self.node.repository.run_transaction(
            lambda transaction: prepare(transaction, self.federation.name, *arguments)
        )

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
            await self.node.watcher.wait_until(
                self.federation.name,
                lambda federation, generation=generation: (  # type: ignore[misc]
                    condition(federation) or federation.token_generation != generation
                ),
                timeout_seconds,
            )
            await self.authenticate_caller()
        return True
