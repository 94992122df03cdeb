"""Measures a worker's memory and CPU time. Unlike elapsed time, neither depends on the machine's load."""

import os
import re
from pathlib import Path

from deployment import FINAL_STATES, parse_sufficient_limit
from support.program import wait_until


def read_peak_mib(worker):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker.process.pid}/status").read_text())[1]) / 1024


def read_cpu_seconds(worker):
    fields = Path(f"/proc/{worker.process.pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def has_job_ended(worker, job_path):
    return worker.request_document(job_path)["state"] in FINAL_STATES


def wait_within_cpu_time(worker, condition, max_cpu_seconds):
    """Returns whether `condition` becomes true before the worker has used `max_cpu_seconds` more."""
    end_cpu_seconds = read_cpu_seconds(worker) + max_cpu_seconds
    wait_until(lambda: condition() or read_cpu_seconds(worker) > end_cpu_seconds)
    return bool(condition())


def run_within_memory_limit(deployment, limit_mib, job, *options):
    """Returns the final status, or the body of a rejected submission. An excess fails before it grows further."""
    deployment.memory_limit = f"{limit_mib}MiB"
    worker = deployment.start_worker(*options)
    status = worker.send_request("POST", "/v1/jobs", {"job": job}).document
    if "id" in status:
        job_path = f"/v1/jobs/{status['id']}"
        wait_until(lambda: read_peak_mib(worker) > limit_mib or has_job_ended(worker, job_path))
        status = worker.request_document(job_path)
    peak_mib = read_peak_mib(worker)
    print(f"peak_mib={peak_mib:.0f}, limit_mib={limit_mib}")
    assert peak_mib <= limit_mib
    worker.stop_process()
    return status


def assert_job_fits(deployment, limit_mib, job, *options):
    """The job succeeds within `limit_mib`, or is refused within it and succeeds within the limit that it names."""
    status = run_within_memory_limit(deployment, limit_mib, job, *options)
    if status.get("state") != "succeeded":
        status = run_within_memory_limit(deployment, parse_sufficient_limit(status["error"]), job, *options)
    assert status.get("state") == "succeeded", status
