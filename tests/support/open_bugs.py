"""Marks the test of an open bug, so that an error in its setup is no expected failure."""

import pytest


def mark_open_bug(reason):
    """The test must fail in `check_promise` or for a missing exception in `pytest.raises`."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def check_promise(condition, details):
    if not condition:
        pytest.fail(str(details))
