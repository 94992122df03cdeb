"""Times the commands other than a search, through the command line and the Python client, on one job's rows.

Each interface gets a new cluster in each round, and the commands run in an analyst's order. The job needs the columns
of `exactsplit generate`, in any types and files.

Example:
    PYTHONPATH=python python bench/commands.py loans/job.json --workers 4
"""

import subprocess
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import exactsplit
from job_runner import create_runner, derive_job, read_job
from measurement import create_parser

Commands = dict[str, Callable[[], object]]

INIT_OPTIONS = ["--label=accepted", "--treatment=offer", "--control=control"]
KEY_COLUMN = "risk_score"


def list_cli_commands(program: Path, cluster: str, job: Path, other_job: Path, directory: Path) -> Commands:
    def bind_command(*arguments: object) -> Callable[[], object]:
        # Unlike run_command, this leaves the reuse of histograms on, as the Python client does.
        command = [str(argument) for argument in (program, *arguments, "--cluster", cluster)]
        return lambda: subprocess.run(command, capture_output=True, check=True)

    paths = read_job(job)["input"]["paths"]
    policy, other_policy, bundle = directory / "policy.json", directory / "other.json", directory / "policy.bundle"
    return {
        "init": bind_command("init", *paths, *INIT_OPTIONS),
        "inventory": bind_command("inventory", job),
        "manifest freeze": bind_command("manifest", "freeze", job),
        "run": bind_command("run", job, "--output", policy),
        "run, another criterion": bind_command("run", other_job, "--output", other_policy),
        "evaluate": bind_command("evaluate", policy, *paths),
        "report": bind_command("report", policy, *paths, "--output", directory / "report.html"),
        "diff --value": bind_command("diff", other_policy, policy, *paths, "--value"),
        "apply": bind_command("apply", policy, *paths, "--key", KEY_COLUMN, "--output", directory / "decisions"),
        "export --bundle": bind_command("export", policy, "--bundle", "--output", bundle),
        "verify": bind_command("verify", bundle),
    }


def list_python_commands(program: Path, cluster: str, job: Path, other_job: Path, directory: Path) -> Commands:
    client = exactsplit.Client(cluster, program=program)
    paths = read_job(job)["input"]["paths"]
    policy, other_policy, bundle = directory / "policy.json", directory / "other.json", directory / "policy.bundle"
    return {
        "init": lambda: client.draft_job(paths, options=INIT_OPTIONS),
        "inventory": lambda: client.create_inventory(job),
        "manifest freeze": lambda: client.freeze_manifest(job),
        "run": lambda: client.run_job(job).policy.write_file(policy),
        "run, another criterion": lambda: client.run_job(other_job).policy.write_file(other_policy),
        "evaluate": lambda: client.evaluate_policy(policy, paths),
        "report": lambda: client.write_report(policy, paths, directory / "report.html"),
        "diff --value": lambda: client.compare_policies(other_policy, policy, paths, value=True),
        "apply": lambda: client.apply_policy(policy, paths, keys=[KEY_COLUMN], output=directory / "decisions"),
        "export --bundle": lambda: client.export_bundle(policy, bundle),
        "verify": lambda: client.verify_bundle(bundle),
    }


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("job", type=Path, help="A job in a writable directory")
    parser.add_argument("--workers", type=int, default=4)
    parser.add_argument("--worker-option", action="append", default=[])
    arguments = parser.parse_args()
    other_job = derive_job(arguments.job, "other", tree={"criterion": "kl", "max_depth": 6})
    interfaces = {"Command line": list_cli_commands, "Python": list_python_commands}
    samples: dict[str, dict[str, list[str]]] = defaultdict(lambda: defaultdict(list))
    for _ in range(arguments.repeats):
        for interface, list_commands in interfaces.items():
            with (
                create_runner(arguments.program, *arguments.worker_option) as runner,
                runner.start_cluster(arguments.workers) as cluster,
            ):
                commands = list_commands(runner.program, cluster, arguments.job, other_job, runner.directory)
                for name, command in commands.items():
                    start_time = time.monotonic()
                    command()
                    samples[name][interface].append(f"{time.monotonic() - start_time:.2f}")
    print(f"| Seconds | {' | '.join(interfaces)} |\n|---|---|---|")
    for name, durations in samples.items():
        print(f"| `{name}` | {' | '.join(', '.join(seconds) for seconds in durations.values())} |")


if __name__ == "__main__":
    main()
