"""Counts the S3 requests of a first search over HTTPS, by rows and in the grid, and gives their mean size.

Example, after `exactsplit generate --rows 4000000 --features 200 --files 200 --output DIRECTORY`:
    python bench/s3_ranges.py DIRECTORY/job.json --workers 2 --memory-limit 256MiB --baseline OLD_PROGRAM
"""

import contextlib
import json
import os
from pathlib import Path

from job_runner import JobRunner, create_runner, derive_job
from measurement import create_parser
from minio_server import run_minio


def measure_search(name: str, runner: JobRunner, job: Path, worker_count: int, width: int | None) -> str | None:
    """Print the search's costs, and return its digest."""
    os.environ["EXACTSPLIT_PARAMETERS"] = json.dumps({"row_group_width": width} if width else {})
    sample = runner.time_job(job, "--workers", worker_count)
    report = json.loads((runner.directory / "report.json").read_text())
    request_count, size_bytes = report["input_request_count"], report["input_bytes_read"]
    print(
        f"| {name} | {sample.seconds:.1f} | {sample.cpu_seconds:.1f} | {request_count} | {size_bytes / 1e6:.0f} "
        f"| {size_bytes / request_count / 1e3:.0f} |",
        flush=True,
    )
    return sample.digest


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("job", type=Path, help="a job whose only input is the directory data/ beside it")
    parser.add_argument("--baseline", type=Path, help="another program")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--memory-limit", default="256MiB")
    arguments = parser.parse_args()
    variants = [
        ("Baseline", arguments.baseline, None),
        ("By rows", arguments.program, 1),
        ("Grid", arguments.program, arguments.workers),
    ]
    with contextlib.ExitStack() as stack:
        stack.enter_context(run_minio(arguments.job.resolve().parent / "data", uses_tls=True))
        runs = []
        for name, program, width in variants:
            if program is None:
                continue
            runner = stack.enter_context(create_runner(program))
            job = derive_job(runner.freeze_job(arguments.job), "s3", input={"paths": ["s3://bench/data"]})
            runner.worker_options = ("--memory-limit", arguments.memory_limit, "--threads", "2")
            runs.append((name, runner, job, arguments.workers, width))
        print("| Run | Seconds | CPU seconds | Requests | MB | kB a request |\n" + "|---" * 6 + "|")
        digests = {measure_search(*run) for _ in range(arguments.repeats) for run in runs}
    if len(digests) != 1:
        raise SystemExit(f"the policies differ: {digests}")


if __name__ == "__main__":
    main()
