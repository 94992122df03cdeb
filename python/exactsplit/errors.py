"""Exceptions, which correspond to the program's exit codes, and warnings."""

import inspect
import warnings


class ExactsplitError(Exception):
    """The base class. Raised itself for a failed or cancelled job (exit code 1)."""


class RefusedError(ExactsplitError):
    """The job, its input or the request is invalid. A retry cannot succeed (exit code 2)."""


class UnavailableError(ExactsplitError):
    """The cluster or the store is unreachable, or the job made no progress. A retry may succeed (exit code 3)."""


class MismatchError(ExactsplitError):
    """A verification found a difference, or a comparison lacks a required improvement (exit code 4)."""


def warn_caller(message: str) -> None:
    """Issues a UserWarning for the innermost caller outside this package."""
    frame, stack_level = inspect.currentframe(), 1
    while frame and frame.f_globals.get("__package__") == __package__:
        frame, stack_level = frame.f_back, stack_level + 1
    warnings.warn(message, stacklevel=stack_level)
