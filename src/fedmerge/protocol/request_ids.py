"""The id that all attempts of one writing request share. Clients treat it as opaque."""

import re
from typing import NamedTuple, Self

from fedmerge.errors import InvalidInputError, PreconditionRequiredError
from fedmerge.formats.schema import Schema

REQUEST_ID_HEADER = "Fedmerge-Request-Id"
_REQUEST_ID_PATTERN = "([0-9a-f]{1,32})-([0-9a-f]{1,32})-([0-9]{1,19})-([0-9a-f]{32})"

SUPERSEDED_CODE = "request_superseded"
EXPIRED_CODE = "request_expired"


def create_missing_id_error(reason: str, id_path: str) -> PreconditionRequiredError:
    return PreconditionRequiredError(
        "request_id_required",
        f"{reason} Get a request_id with GET {id_path}, and send it in the header {REQUEST_ID_HEADER}. "
        "If the SDK sent this request, upgrade it.",
    )


class NewRequestId(Schema):
    """The value of the header ``Fedmerge-Request-Id`` for all attempts of one request."""

    request_id: str


class RequestId(NamedTuple):
    """The store's ``history_id`` and ``revision``, and the request log's ``position``, at its creation."""

    history_id: str
    position: str
    revision: int
    nonce: str

    @classmethod
    def parse_header(cls, value: str) -> Self:
        if (match := re.fullmatch(_REQUEST_ID_PATTERN, value)) is None:
            message = f"The header {REQUEST_ID_HEADER} is not a request_id that the cluster returned."
            raise InvalidInputError("invalid_request", message)
        return cls(match[1], match[2], int(match[3]), match[4])

    def format_header(self) -> str:
        return f"{self.history_id}-{self.position}-{self.revision}-{self.nonce}"
