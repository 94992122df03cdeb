"""Runs exactsplit, LightGBM and XGBoost alternately on the same files and cores, and checks exactsplit's digest.

threads:   one process on all cores, from Parquet to a tree and from bins in memory to a tree.
processes: one process for each core (at most 16), half of the features, bins in memory. LightGBM listens on all
           interfaces, so it runs in a network namespace, which needs `unshare` and `ip`.

Example:
    taskset -c 0-15 python bench/peers.py
"""

import argparse
import json
import sys
from functools import partial
from pathlib import Path

from job_runner import JobRunner, create_runner
from main_job import add_input_options, prepare_job
from measurement import (
    Sample,
    Samples,
    check_digests,
    create_parser,
    get_core_count,
    print_table,
    run_alternately,
    run_command,
)


def time_peer(library: str, job: Path) -> Sample:
    prefix = ["unshare", "--map-root-user", "--net"] if library == "lightgbm-data-parallel" else []
    output = run_command(*prefix, sys.executable, Path(__file__).with_name("peer_trainer.py"), library, job)
    return Sample(**json.loads(output.splitlines()[-1]))


def select_tree_times(samples: Samples, library: str) -> Samples:
    """Return the runs of `library`, if it has any, with only the time of each one's fastest tree."""
    selected: Samples = {}
    for sample in samples.get(library, []):
        seconds = sample.phase_seconds.get("fastest tree", sample.phase_seconds["tree"])
        selected.setdefault(library, []).append(Sample(seconds, sample.peak_memory_bytes, {}, float("nan")))
    return selected


def compare_threads(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job, expected_digest = prepare_job(arguments, runner, arguments.features)
    with runner.start_cluster(1) as cluster:
        runs = {
            "exactsplit": partial(runner.time_job, job),
            "cached": partial(runner.time_job, runner.freeze_job(job), cluster=cluster),
            "lightgbm": partial(time_peer, "lightgbm", job),
            "xgboost": partial(time_peer, "xgboost", job),
        }
        runs["cached"]()
        samples = run_alternately(runs, dict.fromkeys(runs, arguments.repeats) | {"xgboost": arguments.xgboost_repeats})
    check_digests(samples, expected_digest)
    cached = {"exactsplit": samples.pop("cached")}
    print_table(f"{job.parent.name}, from Parquet", samples)
    cached |= select_tree_times(samples, "lightgbm") | select_tree_times(samples, "xgboost")
    print_table(f"{job.parent.name}, bins in memory", cached)


def compare_processes(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job, expected_digest = prepare_job(arguments, runner, arguments.features // 2)
    library, process_count = "lightgbm-data-parallel", get_core_count()
    with runner.start_cluster(process_count) as cluster:
        run_cached = partial(runner.time_job, runner.freeze_job(job), "--workers", process_count, cluster=cluster)
        run_cached()
        runs = {"exactsplit": run_cached, library: partial(time_peer, library, job)}
        samples = run_alternately(runs, arguments.repeats)
    check_digests(samples, expected_digest)
    title = f"{job.parent.name}, bins in memory, {process_count} one-thread processes"
    print_table(title, samples | select_tree_times(samples, library))


def main() -> None:
    comparisons = {"threads": compare_threads, "processes": compare_processes}
    parser = create_parser(__doc__)
    add_input_options(parser)
    parser.add_argument("--comparison", choices=comparisons, action="append", help="default: all")
    parser.add_argument("--xgboost-repeats", type=int, default=1, help="its binning takes minutes a run")
    arguments = parser.parse_args()
    for name in arguments.comparison or comparisons:
        with create_runner(arguments.program) as runner:
            comparisons[name](arguments, runner)


if __name__ == "__main__":
    main()
