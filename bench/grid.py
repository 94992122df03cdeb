"""Compares widths of the grid's row groups on one machine. Width 1 is placement by rows, and 0 the plan's own choice.

Each width gets new workers for a first search, `prepare`, later searches, and one after a restart at new addresses.
The exit code is 1 if two searches' digests differ. Example:
    python bench/grid.py --workers 8 --widths 1 0 job.json
"""

import argparse
import hashlib
import json
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from churn_cluster import ChurnCluster
from job_runner import read_job
from measurement import REPOSITORY


def read_cpu_seconds(cluster: ChurnCluster) -> float:
    ticks = 0
    for worker in cluster.workers.values():
        fields = Path(f"/proc/{worker.process.pid}/stat").read_text().rpartition(")")[2].split()
        ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def run_search(cluster: ChurnCluster, name: str, job: Path) -> str:
    """Print the search's costs, and return its digest."""
    start_time, cpu_seconds = time.monotonic(), read_cpu_seconds(cluster)
    report_path = cluster.directory / "report.json"
    policy = cluster.run_client("run", job, "--report", report_path)
    seconds, cpu_seconds = time.monotonic() - start_time, read_cpu_seconds(cluster) - cpu_seconds
    report = json.loads(report_path.read_text())
    phases = ", ".join(f"{phase['name']} {phase['seconds']:.1f}" for phase in report["phases"])
    print(
        f"  {name}: {seconds:.2f} s, {cpu_seconds:.1f} CPU s, {report['bytes_sent'] / 1e6:.0f} MB sent, "
        f"{report['input_bytes_read'] / 1e6:.0f} MB of input, {report['epochs']} epochs ({phases})",
        flush=True,
    )
    return hashlib.sha256(policy).hexdigest()


def measure_width(cluster: ChurnCluster, arguments: argparse.Namespace, job: Path) -> set[str]:
    digests = {run_search(cluster, "first", job)} if not arguments.skip_first else set()
    start_time = time.monotonic()
    totals = json.loads(cluster.run_client("prepare", job, "--json"))
    print(f"  prepare: {time.monotonic() - start_time:.2f} s, {totals['new_bytes'] / 1e6:.0f} MB new", flush=True)
    digests |= {run_search(cluster, "later", job) for _ in range(arguments.repeats)}
    workers = list(cluster.workers.values())
    cluster.signal_workers(range(arguments.workers), signal.SIGTERM)
    for worker in workers:
        worker.process.wait()
    cluster.start_workers(range(arguments.workers))
    return digests | {run_search(cluster, "restarted", job)}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/exactsplit")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--widths", type=int, nargs="+", default=[1, 0])
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--skip-first", action="store_true", help="prepares without a first search")
    parser.add_argument("--log", type=Path, help="keeps the workers' log of the last width")
    arguments = parser.parse_args()
    document = read_job(arguments.job)
    options = ["--threads", arguments.threads, "--memory-limit", arguments.memory_limit]
    digests: set[str] = set()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        job = directory / "job.json"
        job.write_text(json.dumps(document))
        os.environ["EXACTSPLIT_CREDENTIALS"] = str(directory / "credentials")
        with ChurnCluster(arguments.program, directory, options) as cluster:
            cluster.start_workers(range(arguments.workers))
            document["manifest"] = cluster.run_client("manifest", "freeze", job).decode().strip()
        document.pop("max_bins", None)
        job.write_text(json.dumps(document))
        for width in arguments.widths:
            print(f"row_group_width={width}", flush=True)
            os.environ["EXACTSPLIT_PARAMETERS"] = json.dumps({"row_group_width": width} if width else {})
            with ChurnCluster(arguments.program, directory, options) as cluster:
                cluster.start_workers(range(arguments.workers))
                digests |= measure_width(cluster, arguments, job)
                if arguments.log:
                    arguments.log.write_text(cluster.log_path.read_text())
    return 0 if len(digests) == 1 else 1


if __name__ == "__main__":
    sys.exit(main())
