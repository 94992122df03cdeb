"""Options, alternating runs and result tables that the single-machine benchmarks share."""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from functools import cache
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[1]


@dataclass
class Sample:
    """One timed run."""

    seconds: float
    peak_memory_bytes: int  # Of the largest process.
    phase_seconds: dict[str, float]
    cpu_seconds: float
    digest: str | None = None  # Of the policy. Other libraries have none.
    startup_seconds: float = 0  # The part of `seconds` before submission and after the save.
    leaf_count: int | None = None


Samples = dict[str, list[Sample]]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, default=REPOSITORY / "build/release/bin/exactsplit")
    parser.add_argument(
        "--data-directory", type=Path, default=REPOSITORY / "build/bench", help="where input files are generated"
    )
    parser.add_argument("--repeats", type=int, default=3, help="timed runs of each configuration")
    return parser


def get_core_count() -> int:
    return len(os.sched_getaffinity(0))


@cache
def accepts_reuse_parameter(program: str) -> bool:
    """Releases up to 0.5.0 reuse no histograms, and refuse the parameter."""
    with tempfile.TemporaryDirectory() as directory:
        run_command(program, "generate", "--rows", 10_000, "--features", 1, "--job-only", "--output", directory)
        environment = os.environ | {
            "EXACTSPLIT_HOME": directory,
            "EXACTSPLIT_PARAMETERS": '{"reuse_histograms": false}',
        }
        command = [program, "run", f"{directory}/job.json"]
        return (
            b"reuse_histograms" not in subprocess.run(command, capture_output=True, env=environment, check=False).stderr
        )


def create_environment(command: list[str]) -> dict[str, str]:
    """Make a search on a cluster count its rows, unless EXACTSPLIT_PARAMETERS sets `reuse_histograms`."""
    if command[1:2] != ["run"] or "--cluster" not in command:
        return dict(os.environ)
    parameters = {"reuse_histograms": False} | json.loads(os.environ.get("EXACTSPLIT_PARAMETERS", "{}"))
    if not accepts_reuse_parameter(command[0]):
        del parameters["reuse_histograms"]
    return os.environ | {"EXACTSPLIT_PARAMETERS": json.dumps(parameters)}


def run_process(*arguments: object) -> subprocess.CompletedProcess[bytes]:
    """Run the command and capture its output. Raise RuntimeError, with its standard error, if it fails."""
    command = [str(argument) for argument in arguments]
    process = subprocess.run(command, capture_output=True, env=create_environment(command), check=False)
    if process.returncode != 0:
        raise RuntimeError(f"{' '.join(command)} exited with {process.returncode}: {process.stderr.decode()}")
    return process


def run_command(*arguments: object) -> bytes:
    """Return the standard output of run_process."""
    return run_process(*arguments).stdout


def run_alternately(runs: Mapping[str, Callable[[], Sample]], repeats: int | Mapping[str, int]) -> Samples:
    """Call the functions of `runs` in round-robin order. `repeats` is one count, or one for each name."""
    repeat_counts = dict.fromkeys(runs, repeats) if isinstance(repeats, int) else repeats
    samples: Samples = {}
    for round_index in range(max(repeat_counts.values())):
        for name, run in runs.items():
            if round_index < repeat_counts[name]:
                samples.setdefault(name, []).append(run())
    return samples


def check_digests(samples: Samples, expected_digest: str | None) -> None:
    for name, runs in samples.items():
        for sample in runs:
            if sample.digest not in (None, expected_digest):
                raise RuntimeError(f"{name}: policy digest={sample.digest}, expected {expected_digest}")


def format_times(runs: list[Sample], base_runs: list[Sample], get_seconds: Callable[[Sample], float]) -> str:
    """Return two table cells: "median (minimum to maximum)", and the ratio to the median of `base_runs`."""
    seconds = [get_seconds(sample) for sample in runs]
    ratio = statistics.median(seconds) / statistics.median(map(get_seconds, base_runs))
    return f"{statistics.median(seconds):.2f} ({min(seconds):.2f} to {max(seconds):.2f}) | {ratio:.2f}"


def format_phases(runs: list[Sample]) -> str:
    """Return the phases of the median run."""
    median_run = sorted(runs, key=lambda sample: sample.seconds)[len(runs) // 2]
    return ", ".join(f"{name} {seconds:.2f}" for name, seconds in median_run.phase_seconds.items())


def print_table_header(title: str) -> None:
    print(f"\n{title}; {get_core_count()} cores, load average {os.getloadavg()[0]:.1f}\n")
    names = [
        "Run",
        "Seconds",
        "Ratio",
        "Without start and exit",
        "Ratio",
        "CPU seconds",
        "Peak GiB",
        "Leaves",
        "Phases",
    ]
    print(f"| {' | '.join(names)} |\n{'|---' * len(names)}|")


def print_table_row(name: str, runs: list[Sample], base_runs: list[Sample]) -> None:
    cells = [
        name,
        format_times(runs, base_runs, lambda sample: sample.seconds),
        format_times(runs, base_runs, lambda sample: sample.seconds - sample.startup_seconds),
        f"{statistics.median(sample.cpu_seconds for sample in runs):.1f}",
        f"{max(sample.peak_memory_bytes for sample in runs) / 2**30:.2f}",
        str(runs[0].leaf_count or "-"),
        format_phases(runs),
    ]
    print(f"| {' | '.join(cells)} |", flush=True)


def print_table(title: str, samples: Samples) -> None:
    """Print one row for each name, with ratios to the first."""
    print_table_header(title)
    for name, runs in samples.items():
        print_table_row(name, runs, next(iter(samples.values())))
