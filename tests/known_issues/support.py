"""Separates the expected failure of a known issue from a failure of its test's set-up."""


class PromiseViolationError(AssertionError):
    """The only exception that an ``xfail`` test of this directory expects."""


def check_promise(is_kept, message):
    if not is_kept:
        raise PromiseViolationError(message)
