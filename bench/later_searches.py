"""Times `prepare` and the searches that follow it, each time on new workers, and compares the programs' policies.

A release without `prepare` runs the job instead, which fills its caches. The job's directory must be writable.

Example:
    python bench/later_searches.py loans/job.json --program old/exactsplit build/release/bin/exactsplit
"""

import argparse
import json
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path
from tempfile import TemporaryDirectory

from job_runner import JobRunner, can_prepare, create_runner, derive_job, select_criterion
from measurement import Sample, Samples, check_digests, print_table, run_command
from working_day import add_filter, set_histogram_reuse


def time_preparation(runner: JobRunner, job: Path, cluster: str) -> Sample:
    start_time = time.monotonic()
    summary = json.loads(run_command(runner.program, "prepare", job, "--json", "--cluster", cluster))
    seconds = time.monotonic() - start_time
    print(f"prepared {summary['size_bytes'] / summary['row_count'] / summary['column_count']:.3f} bytes a cell")
    return Sample(seconds, 0, {}, float("nan"))


def time_searches(runner: JobRunner, job: Path, worker_count: int) -> dict[str, Sample]:
    """`job` cites a manifest."""
    set_histogram_reuse(runner.program, is_enabled=True)
    content = json.loads(job.read_text())
    with runner.start_cluster(worker_count) as cluster:
        manifest = json.loads(
            run_command(runner.program, "manifest", "export", content["manifest"], "--cluster", cluster)
        )
        filtered_jobs = [
            derive_job(job, f"filter-{seed}", input=add_filter(content, manifest, seed)["input"]) for seed in (1, 2)
        ]
        searches = {
            "the job": job,
            "a new filter": filtered_jobs[0],
            "a new filter, default criterion": select_criterion(filtered_jobs[1], "default"),
        }
        if can_prepare(runner.program):
            preparation = time_preparation(runner, job, cluster)
        else:
            preparation = runner.time_job(job, cluster=cluster)
        return {"preparation": preparation} | {
            name: runner.time_job(search, cluster=cluster) for name, search in searches.items()
        }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path, help="as `generate` writes it")
    parser.add_argument("--program", type=Path, nargs="+", required=True, help="they run alternately")
    parser.add_argument("--workers", type=int, default=8)
    parser.add_argument("--worker-options", default="--threads 2 --memory-limit 1GiB")
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    job = select_criterion(arguments.job, "euclidean")
    tables: dict[str, Samples] = defaultdict(lambda: defaultdict(list))
    with ExitStack() as stack:
        runners = [stack.enter_context(create_runner(program)) for program in arguments.program]
        frozen_jobs = [runner.freeze_job(job) for runner in runners]
        for _ in range(arguments.repeats):
            for runner, frozen_job in zip(runners, frozen_jobs, strict=True):
                # In a cache directory of an earlier round, the workers would find blocks.
                with TemporaryDirectory() as directory:
                    runner.worker_options = ("--cache-directory", directory, *arguments.worker_options.split())
                    for name, sample in time_searches(runner, frozen_job, arguments.workers).items():
                        tables[name][str(runner.program)].append(sample)
    for name, samples in tables.items():
        digests = [sample.digest for runs in samples.values() for sample in runs if sample.digest]
        check_digests(samples, next(iter(digests), None))
        print_table(name, samples)


if __name__ == "__main__":
    main()
