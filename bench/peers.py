"""Runs exactsplit, LightGBM and XGBoost alternately on the same files and cores, and checks exactsplit's digest.

threads:   one process on all cores, from Parquet to a tree and from bins in memory to a tree.
processes: one process for each core (at most 16), on half of the features. LightGBM listens on all
           interfaces, so it runs in a network namespace, which needs `unshare` and `ip`.

With bins in memory, the time of exactsplit is that of the second job of a new cluster.

Example:
    taskset -c 0-15 python bench/peers.py
"""

import argparse
import json
import math
import sys
from collections.abc import Callable, Mapping
from functools import partial
from pathlib import Path

from job_comparison import create_run
from job_runner import CRITERIA, JobRunner, create_runner, select_criterion
from main_job import RECORDED_DIGESTS, add_input_options, prepare_job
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
    """Return the other libraries' runs with only the time of each one's fastest tree."""

    def select_tree_time(sample: Sample) -> Sample:
        seconds = sample.phase_seconds.get("fastest tree", sample.phase_seconds["tree"])
        return Sample(seconds, sample.peak_memory_bytes, {}, math.nan, leaf_count=sample.leaf_count)

    return {name: [select_tree_time(sample) for sample in runs] for name, runs in samples.items()}


def compare_with_peers(
    arguments: argparse.Namespace,
    runner: JobRunner,
    job: Path,
    worker_count: int,
    peer_runs: Mapping[str, Callable[[], Sample]],
) -> None:
    runs, digests = {}, {}
    for criterion in arguments.criterion or CRITERIA:
        criterion_job = select_criterion(job, criterion)
        digest = RECORDED_DIGESTS.get(job.parent.name, {}).get(criterion)
        digest = digest or runner.time_job(criterion_job, "--workers", 3).digest
        for mode in ("freeze", "cached"):
            name = f"exactsplit, {criterion}, {mode}"
            runs[name], digests[name] = create_run(runner, criterion_job, mode, worker_count), digest
    runs.update(peer_runs)
    samples = run_alternately(runs, dict.fromkeys(runs, arguments.repeats) | {"xgboost": arguments.xgboost_repeats})
    for name, digest in digests.items():
        check_digests({name: samples[name]}, digest)
    uncached, cached = (
        {name: samples.pop(name) for name in digests if name.endswith(mode)} for mode in ("freeze", "cached")
    )
    title = f"{job.parent.name}, --workers {worker_count}"
    print_table(f"{title}, from Parquet", uncached | samples)
    print_table(f"{title}, bins in memory", cached | select_tree_times(samples))


def compare_threads(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job = prepare_job(arguments, arguments.features)
    peer_runs = {
        "lightgbm": partial(time_peer, "lightgbm", job),
        "lightgbm, quantized gradients": partial(time_peer, "lightgbm", job, QUANTIZED_GRADIENTS),
        "xgboost": partial(time_peer, "xgboost", job),
    }
    compare_with_peers(arguments, runner, job, 1, peer_runs)


def compare_processes(arguments: argparse.Namespace, runner: JobRunner) -> None:
    job = prepare_job(arguments, arguments.features // 2)
    peer_runs = {"lightgbm": partial(time_peer, "lightgbm-data-parallel", job)}
    compare_with_peers(arguments, runner, job, get_core_count(), peer_runs)


def main() -> None:
    comparisons = {"threads": compare_threads, "processes": compare_processes}
    parser = create_parser(__doc__)
    add_input_options(parser)
    parser.add_argument("--comparison", choices=comparisons, action="append", help="default: all")
    parser.add_argument("--xgboost-repeats", type=int, default=1, help="its binning takes minutes a run; 0 skips it")
    arguments = parser.parse_args()
    for name in arguments.comparison or comparisons:
        with create_runner(arguments.program) as runner:
            comparisons[name](arguments, runner)


if __name__ == "__main__":
    main()
