"""The metrics that a node accumulates while it runs. Every label value comes from a fixed set."""

import time

from aiohttp import web
from aiohttp.typedefs import Handler
from prometheus_client import CollectorRegistry, Counter, Histogram, ProcessCollector, disable_created_metrics

from fedmerge.metadata.events import Event

_DURATION_BUCKETS_SECONDS = (0.01, 0.05, 0.25, 1, 2, 10, 60)

disable_created_metrics()  # type: ignore[no-untyped-call]


class NodeCounters:
    def __init__(self) -> None:
        self.registry = CollectorRegistry()
        ProcessCollector(registry=self.registry)
        self._events = Counter(
            "fedmerge_events", "Events that this node committed.", ["event"], registry=self.registry
        )
        self._requests = Counter(
            "fedmerge_requests", "Answered API requests.", ["route", "status"], registry=self.registry
        )
        self._durations = Histogram(
            "fedmerge_request_duration_seconds",
            "Time in an API handler, long polls included.",
            ["route"],
            registry=self.registry,
            buckets=_DURATION_BUCKETS_SECONDS,
        )

    def count_event(self, event: Event) -> None:
        self._events.labels(event.kind).inc()

    @web.middleware
    async def count_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Labels by route name, so that no path or method that a caller chooses creates a series."""
        start_time, route_name = time.monotonic(), request.match_info.route.name or "other"
        response = await handler(request)
        self._requests.labels(route_name, response.status).inc()
        self._durations.labels(route_name).observe(time.monotonic() - start_time)
        return response
