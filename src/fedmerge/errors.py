"""The exception tree. Every error has a stable ``code`` and a message that names the cause."""


class FedmergeError(Exception):
    """Base class of all expected failures. ``http_status`` is the status that the API answers with."""

    http_status = 500

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message
        self.add_note(f"Error code: {code}")  # The manual lists errors by code, so a traceback shows it.

    def __str__(self) -> str:
        return self.message


class InvalidInputError(FedmergeError):
    """A file, argument or request is malformed or does not match the spec."""

    http_status = 400


class AuthenticationError(FedmergeError):
    """The token is absent, unknown or revoked."""

    http_status = 401


class PermissionDeniedError(FedmergeError):
    """The token is valid, but its role may not perform the operation."""

    http_status = 403


class NotFoundError(FedmergeError):
    """The resource does not exist, or the caller may not know that it exists."""

    http_status = 404


class ConflictError(FedmergeError):
    """The operation is not valid in the current state."""

    http_status = 409


class PreconditionRequiredError(ConflictError):
    """The request needs a request id, because it could undo an earlier effect."""

    http_status = 428


class LimitExceededError(FedmergeError):
    """An input is above a documented size limit."""

    http_status = 413


class UploadRejectedError(FedmergeError):
    """An upload does not count toward its round. ``code`` and ``message`` give the reason."""

    http_status = 422


class IntegrityError(FedmergeError):
    """Stored or received data contradicts its digest or the manifest chain."""


class UnavailableError(FedmergeError):
    """A transient failure. The same request may succeed later or on another node."""

    http_status = 503

    def __init__(self, code: str, message: str, retry_after_seconds: float = 1.0) -> None:
        super().__init__(code, message)
        self.retry_after_seconds = retry_after_seconds


class RateLimitedError(UnavailableError):
    """The caller is above its request rate. The request was not executed."""

    http_status = 429


REFUSAL_TYPES: dict[int, type[FedmergeError]] = {
    error_type.http_status: error_type
    for error_type in (
        InvalidInputError,
        AuthenticationError,
        PermissionDeniedError,
        NotFoundError,
        ConflictError,
        PreconditionRequiredError,
        LimitExceededError,
        UploadRejectedError,
    )
}
"""The errors that are a final answer to a request, by HTTP status."""
