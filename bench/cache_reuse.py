"""Measures the share of the input that a job with a stored manifest reads again after workers or files change.

Example:
    python bench/cache_reuse.py --program build/release/bin/exactsplit --storage s3 --workers 20 25 --threads 1
"""

import argparse
import contextlib
import json
import os
import shutil
from pathlib import Path

import pyarrow.fs
import pyarrow.parquet
from job_runner import CRITERIA, JobRunner, create_runner, derive_job, select_criterion
from measurement import run_command
from s3_input import RequestLimiter, serve_directory


def copy_changes(data_directory: Path, added: Path, removed: Path | None, storage: str) -> None:
    """Apply a change of `data_directory` to its copy in S3, if there is one."""
    if storage != "s3":
        return
    bucket = pyarrow.fs.S3FileSystem(endpoint_override=os.environ["AWS_ENDPOINT_URL"])
    key = f"bench/data/{added.relative_to(data_directory)}"
    pyarrow.fs.copy_files(str(added), key, destination_filesystem=bucket)
    if removed:
        bucket.delete_file(f"bench/data/{removed.relative_to(data_directory)}")


def pin_inventory(runner: JobRunner, job: Path, *options: object) -> Path:
    """Return `job`, or for local:// files a copy that cites their current inventory."""
    job_input = json.loads(job.read_text())["input"]
    if not job_input["paths"][0].startswith("local://"):
        return job
    digest = run_command(runner.program, "inventory", job, *options).decode().strip()
    return derive_job(job, "pinned", input=job_input | {"inventory": digest})


def measure_changes(runner: JobRunner, arguments: argparse.Namespace, job: Path, spare_files: list[Path]) -> None:
    data_directory = job.parent / "data"
    size_bytes = sum(path.stat().st_size for path in data_directory.iterdir())

    def measure_job(name: str, worker_count: int) -> str | None:
        options = ["--workers", worker_count, "--directory", runner.directory, *runner.worker_options]
        cluster = run_command(runner.program, "cluster", "up", *options).decode().strip()
        sample = runner.time_job(
            pin_inventory(runner, job, "--cluster", cluster), "--workers", worker_count, cluster=cluster
        )
        report = json.loads((runner.directory / "report.json").read_text())
        row_counts = [worker["row_count"] for worker in report["workers"]]
        stolen_seconds = sum(worker["stolen_task_seconds"] for worker in report["workers"])
        print(
            f"| {name} | {report['input_bytes_read'] / size_bytes:.1%} | {sample.seconds:.2f} | "
            f"{sample.cpu_seconds:.1f} | {max(row_counts) * len(row_counts) / sum(row_counts):.3f} | "
            f"{report['input_request_count']} | {report['epochs']} | {stolen_seconds:.1f} |",
            flush=True,
        )
        return sample.digest

    print("| Job | Input read | Seconds | CPU seconds | Most rows / mean | Requests | Epochs | Stolen seconds |")
    print("|---" * 8 + "|")
    initial_count, worker_count = arguments.workers
    with runner.start_cluster(initial_count):
        measure_job("First", initial_count)
        measure_job("Repeated", initial_count)
        measure_job("Workers join", worker_count)
        paths = sorted(data_directory.iterdir())
        replaced = spare_files.pop().replace(paths[len(paths) // 3])
        copy_changes(data_directory, replaced, None, arguments.storage)
        measure_job("A file is replaced", worker_count)
        for oldest, spare in zip(paths, spare_files, strict=False):
            oldest.unlink()
            copy_changes(data_directory, spare.replace(data_directory / spare.name), oldest, arguments.storage)
            digest = measure_job("The window advances", worker_count)
    local_options = ("--store", runner.directory / "store", "--data-directory", job.parent)
    if digest != runner.time_job(pin_inventory(runner, job, *local_options)).digest:
        raise SystemExit("the last policy differs from that of a new worker")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--storage", choices=["path", "s3", "local"], default="path")
    parser.add_argument("--format", choices=["parquet", "csv"], default="parquet")
    parser.add_argument("--rows", type=int, default=3_000_000)
    parser.add_argument("--features", type=int, default=50)
    parser.add_argument("--files", type=int, default=30)
    parser.add_argument("--workers", type=int, nargs=2, default=[4, 5], help="before and after the join")
    parser.add_argument("--threads", default="2")
    parser.add_argument("--criterion", choices=CRITERIA, default="euclidean")
    parser.add_argument("--delay-ms", type=float, default=0, help="of each S3 request")
    parser.add_argument("--pyarrow", action="store_true", help="rewrite with dictionaries and without a page index")
    parser.add_argument("--memory-limit", default="2GiB")
    parser.add_argument("--disk-limit", default="8GiB")
    arguments = parser.parse_args()

    with create_runner(arguments.program) as runner, contextlib.ExitStack() as stack:
        directory = runner.directory / "job"
        runner.worker_options = ("--threads", arguments.threads, "--memory-limit", arguments.memory_limit)
        runner.worker_options += ("--disk-limit", arguments.disk_limit, "--data-directory", str(directory))
        file_count = arguments.files + 4
        size = ["--rows", arguments.rows // arguments.files * file_count, "--features", arguments.features]
        layout = ["--files", file_count, "--format", arguments.format, "--output", directory]
        run_command(runner.program, "generate", "--model", "realistic", *size, *layout)
        paths = sorted((directory / "data").iterdir())
        for path in paths if arguments.pyarrow else []:
            pyarrow.parquet.write_table(pyarrow.parquet.read_table(path), path)
        spare_files = [Path(shutil.move(path, directory)) for path in paths[arguments.files :]]
        if arguments.storage == "s3":
            cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
            stack.enter_context(serve_directory(directory / "data", cores, RequestLimiter(arguments.delay_ms / 1000)))
        uri = {"path": "data", "s3": "s3://bench/data", "local": "local://data"}[arguments.storage]
        job_input = {"paths": [uri], "expected_row_count": arguments.rows // arguments.files * arguments.files}
        job = derive_job(
            select_criterion(directory / "job.json", arguments.criterion), "all", input={"paths": ["data"]}
        )
        job = derive_job(runner.freeze_job(job), arguments.storage, input=job_input)
        measure_changes(runner, arguments, job, spare_files)


if __name__ == "__main__":
    main()
