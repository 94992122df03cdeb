"""Times the main job from Parquet files, with freezing, with a stored manifest and with cached bins.

Exits with an error if a policy's digest differs from the expected one.

Example:
    taskset -c 0-15 python bench/main_job.py --other-program old/bin/exactsplit
"""

import argparse
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from input_files import create_random_table, generate_loans, write_table
from job_runner import JobRunner, create_runner
from measurement import check_digests, create_parser, print_table, run_alternately

# By input directory name. Generated rows and the policy format are permanent, so these never change.
EXPECTED_DIGESTS = {
    "loans-2000000x1000": "60779e03f7ec477b6665e0dbe52b5b3ef001251cb0646ee77c8ad657cd5cdced",
    "loans-2000000x500": "7cb977ff164514a4e20bbdc4288db2b373135a068dba4a4a8ed4f054e0cb50a7",
}


def add_input_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--features", type=int, default=1000)
    parser.add_argument(
        "--source",
        choices=["loans", "numpy"],
        default="loans",
        help="loans: `exactsplit generate`; numpy: NumPy distributions, written with pyarrow's defaults",
    )


def prepare_job(arguments: argparse.Namespace, runner: JobRunner, feature_count: int) -> tuple[Path, str | None]:
    """Return the job and its expected digest: a recorded one, or else that of an untimed run on three workers."""
    directory = arguments.data_directory / f"{arguments.source}-{arguments.rows}x{feature_count}"
    job = directory / "job.json"
    if arguments.source == "loans":
        generate_loans(runner.program, directory, arguments.rows, feature_count)
    elif not job.exists():
        write_table(directory, create_random_table(arguments.rows, feature_count))
    return job, EXPECTED_DIGESTS.get(directory.name) or runner.time_job(job, "--workers", 3).digest


def main() -> None:
    parser = create_parser(__doc__)
    add_input_options(parser)
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--other-program", type=Path, help="run alternately with --program")
    parser.add_argument("--mode", choices=["freeze", "manifest", "cached"], action="append", help="default: all")
    arguments = parser.parse_args()

    with ExitStack() as stack:
        programs = filter(None, [arguments.program, arguments.other_program])
        runners = [stack.enter_context(create_runner(program)) for program in programs]
        job, expected_digest = prepare_job(arguments, runners[0], arguments.features)
        for mode in arguments.mode or ["freeze", "manifest", "cached"]:
            runs = {}
            for runner in runners:
                mode_job = job if mode == "freeze" else runner.freeze_job(job)
                cluster = stack.enter_context(runner.start_cluster(arguments.workers)) if mode == "cached" else None
                run = partial(runner.time_job, mode_job, "--workers", arguments.workers, cluster=cluster)
                if cluster:
                    run()
                runs[str(runner.program)] = run
            samples = run_alternately(runs, arguments.repeats)
            check_digests(samples, expected_digest)
            print_table(f"{job.parent.name}, {mode}", samples)
    print(f"\nEvery policy has the digest {expected_digest}")


if __name__ == "__main__":
    main()
