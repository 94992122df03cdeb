"""Runs exactsplit, LightGBM and XGBoost alternately on the same files and cores, and checks exactsplit's digest.

threads:   one process on all cores, from Parquet to a tree and from bins in memory to a tree.
processes: one process for each core (at most 16), half of the features, bins in memory. LightGBM listens on all
           interfaces, so it runs in a network namespace, which needs `unshare` and `ip`.

Example:
    taskset -c 0-15 python bench/peers.py
"""

import argparse
import json
import math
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

# Faster, but with approximate split gains. The data-parallel learner of LightGBM 4.7 fails an assertion with it.
QUANTIZED_GRADIENTS = '{"use_quantized_grad": true}'


def time_peer(library: str, job: Path, parameters: str = "{}") -> Sample:
    prefix = ["unshare", "--map-root-user", "--net"] if library == "lightgbm-data-parallel" else []
    script = Path(__file__).with_name("peer_trainer.py")
    output = run_command(*prefix, sys.executable, script, library, job, "--parameters", parameters)
    return Sample(**json.loads(output.splitlines()[-1]))


def select_tree_times(samples: Samples) -> Samples:
    """Return the other libraries' runs, with only the time of each one's fastest tree."""

    def select_tree_time(sample: Sample) -> Sample:
        seconds = sample.phase_seconds.get("fastest tree", sample.phase_seconds["tree"])
        return Sample(seconds, sample.peak_memory_bytes, {}, math.nan)

    return {name: [select_tree_time(sample) for sample in runs] for name, runs in samples.items() if not runs[0].digest}


def compare_threads(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job, expected_digest = prepare_job(arguments, runner, arguments.features)
    with runner.start_cluster(1) as cluster:
        runs = {
            "exactsplit": partial(runner.time_job, job),
            "cached": partial(runner.time_job, runner.freeze_job(job), cluster=cluster),
            "lightgbm": partial(time_peer, "lightgbm", job),
            "lightgbm, quantized gradients": partial(time_peer, "lightgbm", job, QUANTIZED_GRADIENTS),
            "xgboost": partial(time_peer, "xgboost", job),
        }
        runs["cached"]()
        samples = run_alternately(runs, dict.fromkeys(runs, arguments.repeats) | {"xgboost": arguments.xgboost_repeats})
    check_digests(samples, expected_digest)
    cached = {"exactsplit": samples.pop("cached")}
    print_table(f"{job.parent.name}, from Parquet", samples)
    print_table(f"{job.parent.name}, bins in memory", cached | select_tree_times(samples))


def compare_processes(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job, expected_digest = prepare_job(arguments, runner, arguments.features // 2)
    process_count = get_core_count()
    with runner.start_cluster(process_count) as cluster:
        run_cached = partial(runner.time_job, runner.freeze_job(job), "--workers", process_count, cluster=cluster)
        run_cached()
        runs = {"exactsplit": run_cached, "lightgbm": partial(time_peer, "lightgbm-data-parallel", job)}
        samples = run_alternately(runs, arguments.repeats)
    check_digests(samples, expected_digest)
    title = f"{job.parent.name}, bins in memory, {process_count} one-thread processes"
    print_table(title, samples | select_tree_times(samples))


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
