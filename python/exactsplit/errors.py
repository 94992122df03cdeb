"""Exceptions, which correspond to the program's exit codes."""


class ExactsplitError(Exception):
    """The base class. Raised itself for a failed or cancelled job (exit code 1)."""


class RefusedError(ExactsplitError):
    """The job, its input or the request is invalid. A retry cannot succeed (exit code 2)."""


class UnavailableError(ExactsplitError):
    """The cluster or the store is unreachable, or the job made no progress. A retry may succeed (exit code 3)."""
