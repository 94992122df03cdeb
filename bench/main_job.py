"""Times the main job from Parquet files, with freezing, with a stored manifest and with cached bins.

Exits with an error if a policy's digest differs from the expected one.

Examples:
    taskset -c 0-15 python bench/main_job.py --other-program old/bin/exactsplit
    taskset -c 0,1 python bench/main_job.py --rows 48000000 --features 120 --memory-limit 3GiB --depth 1 --depth 6
    taskset -c 0-15 python bench/main_job.py --source zstd --rows 12000000 --features 600 --workers 8 \\
        --memory-limit 1GiB --mode manifest --other-program old/bin/exactsplit
"""

import argparse
from pathlib import Path

from input_files import create_random_table, generate_loans, write_mixed_files, write_table
from job_comparison import add_comparison_options, compare_jobs
from job_runner import CRITERIA, select_criterion
from measurement import create_parser

# By input directory and job name. Generated rows and result format 1 are permanent, so these never change.
RECORDED_DIGESTS = {
    "loans-2000000x1000": {"euclidean": "60779e03f7ec477b6665e0dbe52b5b3ef001251cb0646ee77c8ad657cd5cdced"},
    "loans-2000000x500": {"euclidean": "7cb977ff164514a4e20bbdc4288db2b373135a068dba4a4a8ed4f054e0cb50a7"},
}


def add_input_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=1000)
    parser.add_argument(
        "--source",
        choices=["realistic", "loans", "mixed", "zstd", "numpy"],
        default="realistic",
        help="realistic (default), loans: `exactsplit generate`; mixed: realistic rows that pyarrow writes in groups "
        "of 32,000, with dictionaries and 64-bit columns; zstd: the same with zstd instead of Snappy; "
        "numpy: NumPy distributions with large effects",
    )
    parser.add_argument(
        "--criterion",
        choices=CRITERIA,
        action="append",
        help="euclidean: in result format 1; default: the program's default format and criterion; default: both",
    )


def prepare_job(arguments: argparse.Namespace, feature_count: int) -> Path:
    """Write the input files with --program, unless they exist, and return their job."""
    directory = arguments.data_directory / f"{arguments.source}-{arguments.rows}x{feature_count}"
    if (job := directory / "job.json").exists():
        return job
    if arguments.source == "numpy":
        return write_table(directory, create_random_table(arguments.rows, feature_count))
    if arguments.source in ("mixed", "zstd"):
        codec = "zstd" if arguments.source == "zstd" else "snappy"
        return write_mixed_files(arguments.program, directory, arguments.rows, feature_count, codec)
    return generate_loans(arguments.program, directory, arguments.rows, feature_count, "--model", arguments.source)


def main() -> None:
    parser = create_parser(__doc__)
    add_input_options(parser)
    add_comparison_options(parser, default_modes=["freeze", "manifest", "cached"])
    parser.add_argument("--depth", type=int, action="append", help="tree.max_depth; repeatable; default: 6")
    arguments = parser.parse_args()
    job = prepare_job(arguments, arguments.features)
    for criterion in arguments.criterion or CRITERIA:
        jobs = {
            criterion if depth is None else f"{criterion}, depth {depth}": select_criterion(job, criterion, depth)
            for depth in arguments.depth or [None]
        }
        compare_jobs(arguments, job.parent.name, jobs, RECORDED_DIGESTS.get(job.parent.name, {}))


if __name__ == "__main__":
    main()
