"""The choice of a node for each request, and the detection of nodes that have stopped answering.

After a connection failure only background probes go to a node, so one fault delays at most the requests
that were in flight. journal/design/client-failover.md compares this with timeouts.
"""

import math
import random
import threading
import time
from collections.abc import Callable, Collection, Sequence
from dataclasses import dataclass

from fedmerge.client.connection import POLL_SECONDS, ConnectionFailedError, Endpoint
from fedmerge.errors import FedmergeError, UnavailableError
from fedmerge.protocol.routes import ROUTES

_PROBE_INTERVAL_SECONDS = 1.0
_UNRESPONSIVE_SECONDS = 2.0
_PROBE_TIMEOUT_SECONDS = 10.0
_CONNECT_TIMEOUT_SECONDS = 2.0
_SLOW_PROBE_MULTIPLE = 4
_MAX_TIMEOUT_SCALE = 15.0
_TIMEOUT_SCALE_HALF_LIFE_SECONDS = 15.0
_MIN_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 2.0
# While no node is usable, a call pauses for a share of the time that it has waited. A proxy can count each
# attempt as a failed login.
_OUTAGE_BACKOFF_SHARE = 0.1
_MAX_OUTAGE_BACKOFF_SECONDS = 60.0
_MIN_LINK_OUTAGE_SECONDS = 5.0
# A probe that began in an outage can stay unanswered until its timeout. The next one needs time too.
_LINK_RECOVERY_SECONDS = 2 * _PROBE_TIMEOUT_SECONDS


@dataclass
class _EndpointState:
    """Times are ``time.monotonic()`` values. ``unanswered_since`` is the start of the first failed probe."""

    is_reachable: bool = True
    failure_count: int = 0
    last_error: UnavailableError | None = None
    retry_time: float = -math.inf
    is_probing: bool = False
    next_probe_time: float = -math.inf
    unanswered_since: float = math.inf
    link_outage_time: float = -math.inf  # When a stalled request last found that no node answers.
    peak_scale: float = 1.0
    peak_time: float = -math.inf

    def get_timeout_scale(self) -> float:
        """Return the factor on this node's timeouts and probe interval: above 1 after a slow probe.

        Probes, aborts and reconnections are work for a node. With fixed timeouts, hundreds of members
        would keep an overloaded node overloaded.
        """
        half_life_count = (time.monotonic() - self.peak_time) / _TIMEOUT_SCALE_HALF_LIFE_SECONDS
        return max(1.0, self.peak_scale * math.exp2(-half_life_count))

    def record_probe_duration(self, seconds: float) -> None:
        scale = min(_SLOW_PROBE_MULTIPLE * seconds / _UNRESPONSIVE_SECONDS, _MAX_TIMEOUT_SCALE)
        self.peak_scale, self.peak_time = max(scale, self.get_timeout_scale()), time.monotonic()


class EndpointSelector:
    """Thread-safe health state of all endpoints of one credentials file."""

    def __init__(self, endpoints: Sequence[Endpoint]) -> None:
        # A fixed random order reuses connections, and spreads many members evenly over the nodes.
        shuffled = random.SystemRandom().sample(endpoints, len(endpoints))
        self._states = {endpoint: _EndpointState() for endpoint in shuffled}
        self._condition = threading.Condition()

    def select_endpoint(
        self, preferred_urls: Collection[str], on_unavailable: Callable[[UnavailableError], None]
    ) -> Endpoint:
        """Return the best usable endpoint, and wait while there is none.

        During the wait ``on_unavailable`` receives the most informative error, and may raise to end it.
        """
        ranks = {url.rstrip("/"): rank for rank, url in enumerate(preferred_urls)}
        start_time = time.monotonic()
        probe_times: dict[Endpoint, float] = {}
        with self._condition:
            while True:
                candidates, now = [], time.monotonic()
                backoff_seconds = min(_OUTAGE_BACKOFF_SHARE * (now - start_time), _MAX_OUTAGE_BACKOFF_SECONDS)
                for endpoint, state in self._states.items():
                    if now < state.retry_time:
                        continue
                    if (state.failure_count or not state.is_reachable) and now >= probe_times.get(
                        endpoint, now
                    ):
                        self._start_probe(endpoint, "get_readiness")
                        probe_times[endpoint] = now + backoff_seconds
                    if state.is_reachable:
                        candidates.append(endpoint)
                if candidates:
                    return min(
                        candidates,
                        key=lambda item: (self._states[item].failure_count, ranks.get(item.url, len(ranks))),
                    )
                on_unavailable(self._explain_unavailability())
                self._condition.wait(_MIN_BACKOFF_SECONDS / 2)

    def get_connect_timeout(self, endpoint: Endpoint) -> float:
        return _CONNECT_TIMEOUT_SECONDS * self._states[endpoint].get_timeout_scale()

    def record_success(self, endpoint: Endpoint) -> None:
        with self._condition:
            state = self._states[endpoint]
            state.is_reachable, state.failure_count, state.last_error = True, 0, None
            state.retry_time = -math.inf
            self._condition.notify_all()

    def record_failure(self, endpoint: Endpoint, error: UnavailableError) -> None:
        with self._condition:
            state = self._states[endpoint]
            if time.monotonic() >= state.retry_time:  # Requests that fail together count once.
                state.failure_count += 1
            state.last_error = error
            state.is_reachable = not isinstance(error, ConnectionFailedError)
            delay = min(_MIN_BACKOFF_SECONDS * 2 ** min(state.failure_count - 1, 10), _MAX_BACKOFF_SECONDS)
            if state.is_reachable:
                delay = max(delay, error.retry_after_seconds)
            else:
                # A firewall can hide all nodes but one. Probing the untried ones in parallel finds that
                # one after a single connect timeout.
                for other, other_state in self._states.items():
                    if other.last_response_time == -math.inf:
                        other_state.is_reachable = False
            state.retry_time = time.monotonic() + delay * random.SystemRandom().uniform(1, 1.25)

    def check_responsive(self, endpoint: Endpoint, stalled_seconds: float) -> None:
        """Raise if ``endpoint`` ignores health probes while another node answers.

        If no node answers, the member's own link is slow or down, and aborting would only discard progress.
        """
        state = self._states[endpoint]
        scale = state.get_timeout_scale()
        interval_seconds = _PROBE_INTERVAL_SECONDS * scale
        if stalled_seconds < interval_seconds:
            return
        with self._condition:
            self._start_probe(endpoint, "get_health")
            since, now = max(state.unanswered_since, endpoint.last_response_time), time.monotonic()
            if now - since < interval_seconds:
                return
            others = [other for other in self._states if other is not endpoint]
            # An earlier response can have been the last one before the link went down.
            if not any(other.last_response_time > since + interval_seconds for other in others):
                if now - since >= _MIN_LINK_OUTAGE_SECONDS:
                    state.link_outage_time = now
                for other in others:
                    self._start_probe(other, "get_health")
            elif (
                now - since >= _UNRESPONSIVE_SECONDS * scale
                and now - state.link_outage_time >= _LINK_RECOVERY_SECONDS
            ):
                raise ConnectionAbortedError("the node does not answer health probes")

    def close(self) -> None:
        for endpoint in self._states:
            endpoint.close()

    def _explain_unavailability(self) -> UnavailableError:
        """Prefer a node's own answer to a connection failure. Raise if no node has a trusted certificate."""
        last_errors = [state.last_error for state in self._states.values() if state.last_error]
        untrusted = [error for error in last_errors if error.code == "untrusted_certificate"]
        if len(untrusted) == len(self._states):  # The credentials belong to another cluster.
            for state in self._states.values():
                state.last_error = None
            raise FedmergeError(untrusted[0].code, untrusted[0].message)
        return min(
            last_errors,
            key=lambda error: error.code == "cluster_unreachable",
            default=UnavailableError("cluster_unreachable", "No node of the cluster is reachable."),
        )

    def _start_probe(self, endpoint: Endpoint, route_name: str) -> None:
        state = self._states[endpoint]
        now = time.monotonic()
        if state.is_probing or (state.is_reachable and now < state.next_probe_time):
            return
        state.is_probing = True
        if not endpoint.last_response_time < state.unanswered_since <= now:
            state.unanswered_since = now
        threading.Thread(target=self._run_probe, args=(endpoint, route_name), daemon=True).start()

    def _run_probe(self, endpoint: Endpoint, route_name: str) -> None:
        def check_stall(stalled_seconds: float) -> None:
            if stalled_seconds >= _PROBE_TIMEOUT_SECONDS:
                raise ConnectionAbortedError(f"no response for {stalled_seconds:g} s")

        state, start_time = self._states[endpoint], time.monotonic()
        try:
            path = ROUTES[route_name].path
            with endpoint.open_response(
                "GET", path, {}, None, _PROBE_TIMEOUT_SECONDS, check_stall
            ) as response:
                response.read()
            with self._condition:
                state.record_probe_duration(time.monotonic() - start_time)
            if route_name == "get_readiness":
                self.record_success(endpoint)
        except UnavailableError as error:
            self.record_failure(endpoint, error)
        except FedmergeError as error:
            self.record_failure(endpoint, UnavailableError(error.code, error.message))
        finally:
            with self._condition:
                state.is_probing = False
                interval_seconds = _PROBE_INTERVAL_SECONDS * state.get_timeout_scale()
                state.next_probe_time = time.monotonic() + interval_seconds - POLL_SECONDS
                if endpoint.last_response_time >= state.unanswered_since:
                    state.unanswered_since = math.inf
