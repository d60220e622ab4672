"""Single recorded requests to a chosen node, as a member without the SDK sends them.

The SDK retries, fails over and refuses old versions, which would hide what one node answered.
"""

import hashlib
import http.client
import json
import random
import ssl
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

from fedmerge.protocol.messages import BLINDED_HEADER, MISSED_ROUND_HEADER
from fedmerge.protocol.request_ids import REQUEST_ID_HEADER
from fedmerge.protocol.routes import ROUTES
from tests.history.record import Event
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

NO_ANSWER = "no_answer"
_SOCKET_TIMEOUT_SECONDS = 8
_RETRY_INTERVAL_SECONDS = 0.2


def is_transient(event):
    return event.status in (0, 503)


class HttpClient:
    def __init__(self, history, actor, credentials):
        self.endpoints = credentials.endpoints
        self._history = history
        self._actor = actor
        self._token = credentials.token
        self._context = ssl.create_default_context(cadata=credentials.ca_certificate)

    def connect(self, endpoint=None):
        url = urlsplit(endpoint or random.choice(self.endpoints))
        return http.client.HTTPSConnection(
            url.hostname, url.port, timeout=_SOCKET_TIMEOUT_SECONDS, context=self._context
        )

    def send_request(self, route_name, body=None, *, endpoint=None, **options):
        """Send one request on a new connection to ``endpoint``, by default a random one."""
        with closing(self.connect(endpoint)) as connection:
            return self.send_on_connection(connection, route_name, body, **options)

    def repeat_request(self, route_name, body=None, **options):
        """Repeat a request on random nodes until one gives a definite answer, or the timeout passes."""
        deadline = time.monotonic() + DEFAULT_TIMEOUT_SECONDS
        while is_transient(event := self.send_request(route_name, body, **options)):
            if time.monotonic() > deadline:
                break
            time.sleep(_RETRY_INTERVAL_SECONDS)
        return event

    def send_on_connection(
        self, connection, route_name, body=None, *, stall=None, loses_response=False, **arguments
    ):
        """``arguments`` are recorded, and fill the route's path. ``stall()`` runs after half of ``body``."""
        route = ROUTES[route_name]
        path = route.format_path(**{"federation": self._history.settings["name"], **arguments})
        arguments["node"] = f"{connection.host}:{connection.port}"
        event = Event(self._actor, route_name, time.monotonic(), 0, arguments, 0, NO_ANSWER)
        headers = {
            "Authorization": f"Bearer {self._token}",
            BLINDED_HEADER: "true",
            "Content-Length": str(len(body or b"")),
        }
        with suppress(OSError, http.client.HTTPException):
            if route.subjects:
                headers |= self._fetch_id_header(connection)
            connection.request(route.method, path, _split_body(body, stall) if stall else body, headers)
            response = connection.getresponse()
            content = response.read()
            if not loses_response:
                _decode_response(event, response, content)
        if event.status == 0:
            connection.close()
        event.end = time.monotonic()
        self._history.events.append(event)
        return event

    def _fetch_id_header(self, connection):
        """After a refusal of the token, the request itself gets that refusal."""
        path = ROUTES["get_member_request_id"].format_path(federation=self._history.settings["name"])
        connection.request("GET", path, headers={"Authorization": f"Bearer {self._token}"})
        response = connection.getresponse()
        content = response.read()
        if response.status == 429 or response.status >= 500:
            raise ConnectionError(f"The request for an id got the status {response.status}.")
        return {REQUEST_ID_HEADER: json.loads(content)["request_id"]} if response.status == 200 else {}


def _split_body(body, stall):
    yield body[: len(body) // 2]
    stall()
    yield body[len(body) // 2 :]


def _decode_response(event, response, content):
    event.status, event.error = response.status, None
    event.arguments["missed_round_header"] = response.headers.get(MISSED_ROUND_HEADER)
    if response.headers.get_content_type() == "application/json":
        event.result = json.loads(content)
    elif content:
        event.result = hashlib.sha256(content).hexdigest()
    if response.status >= 300:
        event.error = event.result["error"]["code"] if isinstance(event.result, dict) else "not_json"
