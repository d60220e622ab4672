"""Binds the route table to its handlers, and turns every failure into a JSON error."""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from contextlib import nullcontext, suppress
from functools import partial

from aiohttp import web
from aiohttp.typedefs import Handler

from fedmerge.errors import REFUSAL_TYPES, AuthenticationError, FedmergeError, UnavailableError
from fedmerge.formats.schema import Schema
from fedmerge.membership.disk_errors import convert_disk_error
from fedmerge.node.api import (
    archive,
    catalog,
    cluster,
    deletions,
    federations,
    monitoring,
    nodes,
    operators,
    reference_inputs,
    signatures,
    storage,
    training_configs,
    uploads,
    versions,
)
from fedmerge.node.api.call import Call
from fedmerge.node.api.heartbeats import HeartbeatSender
from fedmerge.node.api.throttling import AuthenticationThrottle, MemberThrottle
from fedmerge.node.context import NodeContext
from fedmerge.node.coordinator.election import confirm_clock
from fedmerge.node.dashboard import add_dashboard_routes
from fedmerge.protocol.messages import (
    DISCOUNT_HEADER,
    MISSED_ROUND_HEADER,
    NODE_FAILURE_HEADER,
    VERSION_STATUS_HEADER,
    ErrorDetail,
    ErrorResponse,
)
from fedmerge.protocol.routes import PARAMETER_PATTERNS, ROUTES, Route

logger = logging.getLogger(__name__)

_SHUTDOWN_TIMEOUT_SECONDS = 5.0
_HANDLER_MODULES = (
    archive,
    catalog,
    cluster,
    deletions,
    federations,
    monitoring,
    nodes,
    operators,
    reference_inputs,
    signatures,
    storage,
    training_configs,
    uploads,
    versions,
)
_CALL_KEY = web.RequestKey("call", Call)

RouteHandler = Callable[[Call], Awaitable[Schema | web.StreamResponse | None]]


class Api:
    def __init__(self, node: NodeContext) -> None:
        self._node = node
        self._request_count = 0
        self._throttle = MemberThrottle()
        self._authentication_throttle = AuthenticationThrottle()
        self._is_idle = asyncio.Event()
        self._is_idle.set()
        heartbeats = HeartbeatSender(add_headers)
        self.application = web.Application(
            middlewares=[heartbeats.defer_response, node.counters.count_request, self._encode_errors]
        )
        add_dashboard_routes(self.application)
        self.application.on_response_prepare.append(add_headers)
        patterns = {name: f"{{{name}:{pattern}}}" for name, pattern in PARAMETER_PATTERNS.items()}
        for route in ROUTES.values():
            (handler,) = (
                getattr(module, route.name) for module in _HANDLER_MODULES if hasattr(module, route.name)
            )
            self.application.router.add_route(
                route.method,
                route.path.format_map(patterns),
                partial(self._handle_route, route, handler),
                name=route.name,
            )

    async def finish_requests(self) -> None:
        """Send new and long-polling requests to other nodes, and let transfers in progress complete."""
        self._node.watcher.close()
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_idle.wait(), _SHUTDOWN_TIMEOUT_SECONDS)

    async def _handle_route(
        self, route: Route, handler: RouteHandler, request: web.Request
    ) -> web.StreamResponse:
        if route.name != "get_health":
            self._node.watcher.check_running()
        call = request[_CALL_KEY] = Call(self._node, route, request)
        try:
            result = await self._execute_call(call, route, handler)
        except FedmergeError as error:
            # A refusal reveals state too, such as a revocation or a duplicate of an accepted upload.
            if error.http_status in REFUSAL_TYPES and _reveals_state(route):
                await self._node.commit_log.wait_until_logged()
            raise
        if _confirms_state(route):
            await self._node.commit_log.wait_until_logged()
        if isinstance(result, Schema):
            return web.json_response(text=result.model_dump_json())
        return web.Response(status=204) if result is None else result

    async def _execute_call(
        self, call: Call, route: Route, handler: RouteHandler
    ) -> Schema | web.StreamResponse | None:
        is_exempt = route.access in ("public", "metrics") or call.has_initial_token
        async with nullcontext() if is_exempt else self._throttle.admit_request(call.token_hash, route):
            if route.access != "public":
                async with self._authentication_throttle.admit_attempt(call.address, call.token_hash):
                    await call.authenticate_caller()
            if route.access not in ("public", "metrics"):
                await confirm_clock(self._node)
            if route.response is bytes:  # The handler sends the response itself.
                await self._node.commit_log.wait_until_logged()
            if route.subjects:
                await call.assign_request_id()
            return await handler(call)

    @web.middleware
    async def _encode_errors(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        self._request_count += 1
        self._is_idle.clear()
        try:
            return await handler(request)
        except FedmergeError as error:
            return encode_error(error)
        except web.HTTPClientError as error:
            code = {404: "route_not_found", 405: "method_not_allowed", 416: "invalid_range"}.get(error.status)
            message = f"{request.method} {request.rel_url.raw_path[:200]}: {error.reason}."
            response = _create_error_response(error.status, code or "invalid_request", message)
            response.headers.update(
                {name: error.headers[name] for name in ("Allow", "Content-Range") if name in error.headers}
            )
            return response
        except ConnectionError:
            return _create_error_response(400, "invalid_request", "The client closed the connection.")
        except web.HTTPException:
            raise
        except Exception as error:
            logger.exception("%s %s failed", request.method, request.rel_url.raw_path)
            if disk_error := convert_disk_error(error):
                return encode_error(disk_error)
            return _create_error_response(500, "internal_error", "The node failed; its log has the cause.")
        finally:
            self._request_count -= 1
            if self._request_count == 0:
                self._is_idle.set()


def _reveals_state(route: Route) -> bool:
    """Whether a caller can rely on a refusal. Monitoring must also work while commit logs fail."""
    is_command_record = route.name in ("list_audit_entries", "list_deletions", "list_operators")
    return route.method != "GET" or "{federation}" in route.path or is_command_record


def _confirms_state(route: Route) -> bool:
    """Whether a caller can rely on a successful response that the handler has not sent yet."""
    return _reveals_state(route) and route.response is not bytes and not route.name.startswith("put_chunk")


def encode_error(error: FedmergeError) -> web.Response:
    response = _create_error_response(error.http_status, error.code, error.message)
    if isinstance(error, UnavailableError):
        response.headers["Retry-After"] = str(math.ceil(error.retry_after_seconds))
    elif isinstance(error, AuthenticationError):
        response.headers["WWW-Authenticate"] = "Bearer"
    return response


def _create_error_response(status: int, code: str, message: str) -> web.Response:
    body = ErrorResponse(error=ErrorDetail(code=code, message=message.encode(errors="replace").decode()))
    return web.json_response(text=body.model_dump_json(), status=status)


async def add_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.setdefault("Cache-Control", "no-store")  # A proxy must not serve an older version.
    response.headers["X-Content-Type-Options"] = "nosniff"
    call = request.get(_CALL_KEY)
    if call and response.status < 300 and request.match_info.route.name in ("download_model", "get_manifest"):
        response.headers[VERSION_STATUS_HEADER] = call.federation.get_version_status(
            call.get_integer("version")
        )
    if call and call.node.config.public_address and (age := call.node.membership.get_failure_age()):
        response.headers[NODE_FAILURE_HEADER] = str(int(age * 1000))
    if call is None or call.member is None:
        return
    for discount in call.federation.list_discounts(call.member):
        response.headers[DISCOUNT_HEADER] = f"{discount.round} {discount.weight_factor}"
    if call.member in call.federation.previously_missing_members:
        response.headers[MISSED_ROUND_HEADER] = str(call.federation.last_published_round)
