"""The public API of a node that waits for the metadata store: health, node metrics and the dashboard."""

from contextlib import AsyncExitStack

from aiohttp import web

from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.node.api.application import add_headers, encode_error
from fedmerge.node.api.call import check_metrics_token, hash_request_token
from fedmerge.node.client_addresses import ClientAddresses
from fedmerge.node.config import NodeConfig
from fedmerge.node.dashboard import add_dashboard_routes
from fedmerge.node.listener import serve_application
from fedmerge.node.monitoring.counters import NodeCounters
from fedmerge.node.monitoring.metrics import METRICS_HEADERS, render_startup_metrics
from fedmerge.protocol.messages import Health
from fedmerge.protocol.routes import ROUTES


class StartupApi:
    """Listens on ``api_port`` between ``start`` and ``aclose``. Both can be called again."""

    def __init__(self, config: NodeConfig) -> None:
        self._config = config
        self._counters = NodeCounters()
        self._ssl_context = config.tls.create_api_context()
        self._certificate_expires_at = config.tls.read_expiry_time()
        self._stack = AsyncExitStack()

    async def start(self) -> None:
        application = web.Application(middlewares=[self._counters.count_request])
        add_dashboard_routes(application)
        application.on_response_prepare.append(add_headers)
        for name, handler in ("get_health", self._get_health), ("get_metrics", self._get_metrics):
            application.router.add_get(ROUTES[name].path, handler, name=name)
        application.router.add_route("*", "/v1/{path:.*}", self._refuse_request)
        await self._stack.enter_async_context(
            serve_application(
                application,
                self._config.bind_address,
                self._config.api_port,
                self._ssl_context,
                ClientAddresses(self._config.public_address),
            )
        )

    async def aclose(self) -> None:
        await self._stack.aclose()

    async def _get_health(self, request: web.Request) -> web.Response:
        return web.json_response(text=Health(node=self._config.name).model_dump_json())

    async def _get_metrics(self, request: web.Request) -> web.Response:
        try:
            check_metrics_token(hash_request_token(request), self._config.operator_token_hash)
        except FedmergeError as error:
            return encode_error(error)
        body = render_startup_metrics(self._config, self._counters, self._certificate_expires_at)
        return web.Response(body=body, headers=METRICS_HEADERS)

    async def _refuse_request(self, request: web.Request) -> web.Response:
        message = f"Node {self._config.name} is starting, and waits for the metadata store."
        return encode_error(UnavailableError("metadata_unavailable", message))
