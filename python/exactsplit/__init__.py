"""Client of exactsplit: runs jobs on a cluster or on this machine, and presents policies as tables."""

from .client import Client
from .delta import list_delta_files
from .errors import ExactsplitError, MismatchError, RefusedError, UnavailableError
from .iceberg import list_iceberg_files
from .local import apply_policy, compare_policies, evaluate_policy, export_sql, run_local_job
from .results import Comparison, Evaluation, JobResult, JobStatus, Policy, load_policy

__all__ = [
    "Client",
    "Comparison",
    "Evaluation",
    "ExactsplitError",
    "JobResult",
    "JobStatus",
    "MismatchError",
    "Policy",
    "RefusedError",
    "UnavailableError",
    "apply_policy",
    "compare_policies",
    "evaluate_policy",
    "export_sql",
    "list_delta_files",
    "list_iceberg_files",
    "load_policy",
    "run_local_job",
]
