"""Times `evaluate` with all checks against searches of the same rows, each time on a new cluster.

The job's directory must be writable. The later search has another criterion, and reads the blocks of the first.

Example:
    python bench/evaluation_cost.py loans/job.json --program OLD NEW --workers 4 --worker-option=--threads=2
"""

import argparse
import json
import sys
import time
from collections import defaultdict
from pathlib import Path

from job_runner import create_runner, derive_job
from measurement import run_command


def time_commands(program: Path, arguments: argparse.Namespace) -> tuple[dict[str, float], str]:
    """Returns the seconds of each command, and the evaluation's values."""
    seconds = {}
    with create_runner(program, *arguments.worker_option) as runner, runner.start_cluster(arguments.workers) as cluster:

        def time_command(name: str, *command: object) -> bytes:
            start_time = time.monotonic()
            output = run_command(program, *command, "--cluster", cluster)
            seconds[name] = time.monotonic() - start_time
            return output

        manifest = time_command("freeze", "manifest", "freeze", arguments.job).decode().strip()
        job = derive_job(arguments.job, "cited", manifest=manifest, max_bins=None)
        policy_path = runner.directory / "policy.json"
        time_command("first search", "run", job, "--output", policy_path)
        time_command("later search", "run", derive_job(job, "later", tree={"criterion": "kl", "max_depth": 6}))
        for name in ("first evaluation", "later evaluation"):
            evaluation = json.loads(time_command(name, "evaluate", policy_path, "--job", job, "--json"))
    return seconds, json.dumps([evaluation["value"], evaluation["leaves"]])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path)
    parser.add_argument("--program", type=Path, nargs="+", required=True, help="Programs to run alternately")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-option", action="append", default=[])
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    samples = defaultdict(list)
    results = set()
    for _ in range(arguments.repeats):
        for program in arguments.program:
            seconds, result = time_commands(program, arguments)
            results.add(result)
            for name, duration in seconds.items():
                samples[program, name].append(f"{duration:.2f}")
    for (program, name), durations in samples.items():
        print(f"{name:17} {' '.join(durations)} s {program}")
    if len(results) != 1:
        sys.exit(f"the programs computed {len(results)} different evaluations")


if __name__ == "__main__":
    main()
