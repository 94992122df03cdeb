"""Client of exactsplit: runs jobs on a cluster or on this machine, and presents policies as tables."""

from .client import Client
from .errors import ExactsplitError, RefusedError, UnavailableError
from .local import run_local_job
from .results import JobResult, JobStatus, Policy, load_policy

__all__ = [
    "Client",
    "ExactsplitError",
    "JobResult",
    "JobStatus",
    "Policy",
    "RefusedError",
    "UnavailableError",
    "load_policy",
    "run_local_job",
]
