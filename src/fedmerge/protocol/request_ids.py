"""The id that all attempts of one writing request share. Clients treat it as opaque."""

import re
from typing import NamedTuple, Self

from fedmerge.errors import InvalidInputError
from fedmerge.formats.schema import Schema

REQUEST_ID_HEADER = "Fedmerge-Request-Id"
_REQUEST_ID_PATTERN = "([0-9a-f]{1,32})-([0-9]{1,19})-([0-9a-f]{32})"

SUPERSEDED_CODE = "request_superseded"
EXPIRED_CODE = "request_expired"


class NewRequestId(Schema):
    """The value of the header ``Fedmerge-Request-Id`` for all attempts of one request."""

    request_id: str


class RequestId(NamedTuple):
    """``position`` in the caller's request log and the store's ``revision`` are as of the id's creation."""

    position: str
    revision: int
    nonce: str

    @classmethod
    def parse_header(cls, value: str) -> Self:
        if (match := re.fullmatch(_REQUEST_ID_PATTERN, value)) is None:
            message = f"The header {REQUEST_ID_HEADER} is not a request_id that the cluster returned."
            raise InvalidInputError("invalid_request", message)
        return cls(match[1], int(match[2]), match[3])

    def format_header(self) -> str:
        return f"{self.position}-{self.revision}-{self.nonce}"
