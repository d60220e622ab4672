"""Which errors an unattended member outlasts, and the wait until they end."""

import logging
import time
from collections.abc import Callable
from typing import TypeVar

from fedmerge.client.transport import wait_for_result
from fedmerge.errors import ConflictError, FedmergeError, NotFoundError, UnavailableError

logger = logging.getLogger("fedmerge")

Result = TypeVar("Result")

_MIN_DELAY_SECONDS = 0.5
_MAX_DELAY_SECONDS = 60.0
_DELAY_SHARE = 0.25  # Of the time that the call has waited.
# The cluster serves no request, or not this one, until the operator acts. Their types suggest a final answer.
_OUTAGE_CODES = ("internal_error", "metadata_corrupt", "proxy_body_limit", "token_suspended")


def is_outage(error: FedmergeError) -> bool:
    return isinstance(error, UnavailableError) or error.code in _OUTAGE_CODES


def is_transient(error: FedmergeError) -> bool:
    """Whether a call that names only what the cluster has reported can succeed if it is repeated.

    A conflict or a missing resource then means that the cluster's state has changed, or has yet to change.
    """
    is_state_dependent = isinstance(error, ConflictError | NotFoundError) and error.code != "sdk_too_old"
    return is_state_dependent or is_outage(error)


def retry_call(
    function: Callable[[], Result],
    should_retry: Callable[[FedmergeError], bool],
    timeout: float,
    subject: str,
) -> Result:
    """Repeat ``function`` after the errors that ``should_retry`` selects, for at most ``timeout`` seconds."""
    start_time = time.monotonic()

    def attempt_call(deadline: float) -> list[Result] | None:
        try:
            return [function()]
        except FedmergeError as error:
            if not should_retry(error) or error.code == "wait_timeout":
                raise
            logger.warning("Still waiting for %s: %s [%s]", subject, error, error.code)
        now = time.monotonic()
        delay = max(_DELAY_SHARE * (now - start_time), _MIN_DELAY_SECONDS)
        time.sleep(max(min(delay, _MAX_DELAY_SECONDS, deadline - now), 0))
        return None

    return wait_for_result(attempt_call, timeout, subject)[0]
