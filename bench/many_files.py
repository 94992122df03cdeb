"""Times a job on many small Parquet files, for target S12, and counts how often their footers are read.

Each file has 24 rows, and differs from the others in one value. With many columns, a file is mostly its footer, so
"Times the footers" is about how often each is read: the bytes that the workers have read from any file or socket,
divided by the footers' size. Examples:
    python bench/many_files.py --files 1000000 --columns 4 --baseline OLD_PROGRAM
    .env-iceberg/bin/python bench/many_files.py --table iceberg
    python bench/many_files.py --files 100000 --columns 2004 --workers 8 --memory-limit 4GiB
"""

import contextlib
import json
import os
import struct
from functools import partial
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from job_runner import JobRunner, create_runner
from measurement import Sample, check_digests, create_parser, print_table, run_alternately
from table_metadata import METADATA_WRITERS

PLACEHOLDER = struct.pack("<d", 0.123456789)
ROW_COUNT = 24
FILES_PER_DIRECTORY = 1000


def encode_template(column_count: int) -> bytes:
    random = np.random.default_rng(0)
    columns = {
        "x": [0.0, 0, 0, 1, 1, 1] * 4,
        "offer": ["control", "a", "b"] * 8,
        "accepted": [0] * 16 + [1, 0] + [1] * 6,
        "file_number": list(struct.unpack("<d", PLACEHOLDER)) * ROW_COUNT,
    }
    columns |= {f"feature_{index}": [random.random()] * ROW_COUNT for index in range(column_count - len(columns))}
    stream = pa.BufferOutputStream()
    pyarrow.parquet.write_table(pa.table(columns), stream, compression="none")
    return stream.getvalue().to_pybytes()


def write_input(directory: Path, file_count: int, template: bytes, table_format: str | None) -> Path:
    """Write the files unless they exist, and return the job's path. Only the pages that the job reads take space."""
    job = directory / "job.json"
    if job.exists():
        return job
    footer_offset = len(template) - 8 - get_footer_size(template)
    for index in range(file_count):
        path = directory / f"data/{index // FILES_PER_DIRECTORY:04}/{index:07}.parquet"
        if index % FILES_PER_DIRECTORY == 0:
            path.parent.mkdir(parents=True, exist_ok=True)
        content = template.replace(PLACEHOLDER, struct.pack("<d", index))
        with path.open("wb", buffering=0) as file:
            file.write(content[: min(4096, footer_offset)])
            os.pwrite(file.fileno(), content[footer_offset:], footer_offset)
    if table_format:
        schema = pyarrow.parquet.read_schema(pa.BufferReader(template))
        METADATA_WRITERS[table_format](directory.absolute() / "data", schema, ROW_COUNT)
    document = {
        "input": {"paths": ["data"]},
        "label": {"column": "accepted"},
        "treatment": {"column": "offer", "values": ["control", "a", "b"]},
        "features": ["x"],
        "tree": {"max_depth": 1, "criterion": "euclidean"},
    }
    job.write_text(json.dumps(document))
    return job


def get_footer_size(content: bytes) -> int:
    return int.from_bytes(content[-8:-4], "little")


def count_read_bytes(runner: JobRunner) -> int:
    byte_count = 0
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            command = (process / "cmdline").read_bytes()
            if b"\0worker\0" in command and bytes(runner.directory) in command:
                byte_count += int((process / "io").read_text().split()[1])  # rchar
    return byte_count


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--baseline", type=Path, help="another program")
    parser.add_argument("--files", type=int, default=200_000)
    parser.add_argument("--columns", type=int, default=4, help="at least 4")
    parser.add_argument("--table", choices=METADATA_WRITERS, help="make the files a table of this format")
    parser.add_argument("--workers", type=int, default=2)
    parser.add_argument("--memory-limit", default="1GiB")
    parser.add_argument("--baseline-memory-limit", help="default: --memory-limit")
    arguments = parser.parse_args()
    template = encode_template(arguments.columns)
    directory = arguments.data_directory / f"{arguments.table or 'files'}-{arguments.files}-{arguments.columns}"
    job = write_input(directory, arguments.files, template, arguments.table)
    ratios: dict[str, list[str]] = {}

    def time_job(name: str, program: Path, memory_limit: str) -> Sample:
        with contextlib.ExitStack() as stack:
            runner = stack.enter_context(create_runner(program, "--memory-limit", memory_limit))
            cluster = stack.enter_context(runner.start_cluster(arguments.workers))
            sample = runner.time_job(job, "--workers", arguments.workers, cluster=cluster)
            ratio = count_read_bytes(runner) / (arguments.files * get_footer_size(template))
            ratios.setdefault(name, []).append(f"{ratio:.2f}")
            return sample

    programs = {
        "Baseline": (arguments.baseline, arguments.baseline_memory_limit or arguments.memory_limit),
        "Program": (arguments.program, arguments.memory_limit),
    }
    runs = {name: partial(time_job, name, *options) for name, options in programs.items() if options[0]}
    samples = run_alternately(runs, arguments.repeats)
    check_digests(samples, samples["Program"][0].digest)
    print_table(f"{arguments.files:,} files of {arguments.columns:,} columns on {arguments.workers} workers", samples)
    for name, texts in ratios.items():
        print(f"\nTimes the footers, {name}: {', '.join(texts)}")


if __name__ == "__main__":
    main()
