"""Times jobs alternately on one or two programs, and checks every policy's digest."""

import argparse
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import partial
from pathlib import Path

from job_runner import JobRunner, create_runner, has_format_1
from measurement import Sample, check_digests, print_table, run_alternately

Jobs = dict[str, Path]


def add_comparison_options(parser: argparse.ArgumentParser, default_modes: Sequence[str]) -> None:
    parser.add_argument("--other-program", type=Path, help="run alternately with --program, on the same files")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--memory-limit", help="of each worker, such as 3GiB")
    parser.add_argument(
        "--mode",
        choices=["freeze", "manifest", "cached"],
        action="append",
        help="freeze: from the files alone; manifest: with a stored manifest; cached: the second job of a new cluster; "
        f"default: {', '.join(default_modes)}",
    )
    parser.set_defaults(default_modes=default_modes)


@contextmanager
def create_runners(arguments: argparse.Namespace) -> Iterator[list[JobRunner]]:
    worker_options = ("--memory-limit", arguments.memory_limit) if arguments.memory_limit else ()
    with ExitStack() as stack:
        programs = filter(None, [arguments.program, arguments.other_program])
        yield [stack.enter_context(create_runner(program, *worker_options)) for program in programs]


def create_run(runner: JobRunner, job: Path, mode: str, worker_count: int) -> Callable[[], Sample]:
    if mode == "cached":
        return partial(runner.time_second_job, runner.freeze_job(job), worker_count)
    return partial(runner.time_job, job if mode == "freeze" else runner.freeze_job(job), "--workers", worker_count)


def compare_jobs(arguments: argparse.Namespace, title: str, jobs: Jobs, recorded_digests: Mapping[str, str]) -> None:
    """Print one table for each mode. Raise RuntimeError if a policy has an unexpected digest.

    A job that `recorded_digests` does not name must give the digest of an untimed run on another number of workers.
    In result format 1, both programs must give the same digest.
    """
    with create_runners(arguments) as runners:
        cases: dict[str, tuple[JobRunner, Path]] = {}
        digests: dict[str, str | None] = {}
        for name, job in jobs.items():
            digest = recorded_digests.get(name)
            for runner, case_name in zip(runners, [name, f"{name}, other program"], strict=False):
                if digest is None or not has_format_1(job):
                    digest = runner.time_job(job, "--workers", arguments.workers + 2).digest
                cases[case_name], digests[case_name] = (runner, job), digest
        for mode in arguments.mode or arguments.default_modes:
            runs = {name: create_run(runner, job, mode, arguments.workers) for name, (runner, job) in cases.items()}
            samples = run_alternately(runs, arguments.repeats)
            for name, digest in digests.items():
                check_digests({name: samples[name]}, digest)
            print_table(f"{title}, {mode}, --workers {arguments.workers}", samples)
    print("".join(f"\n{name}: digest {digest}" for name, digest in digests.items()))
