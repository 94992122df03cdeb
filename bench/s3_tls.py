"""Times a job with a stored manifest on files in MinIO over HTTPS, against the same local files, for target S2.

The CA bundle includes the system's certificates, as it does for Amazon S3. Example:
    taskset -c 0,1 python bench/s3_tls.py DIRECTORY/job.json --server-cores 2-7 --baseline OLD_PROGRAM
"""

import contextlib
from functools import partial
from pathlib import Path

from job_runner import create_runner, derive_job
from measurement import check_digests, create_parser, print_table, run_alternately
from minio_server import run_minio


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("job", type=Path, help="a job whose only input is the directory data/ beside it")
    parser.add_argument("--server-cores", required=True, help="as for taskset -c")
    parser.add_argument("--baseline", type=Path, help="another program")
    parser.add_argument("--memory-limit", default="1GiB")
    arguments = parser.parse_args()
    source = arguments.job.resolve().parent / "data"
    runs = {}
    with contextlib.ExitStack() as stack:
        stack.enter_context(run_minio(source, ("taskset", "-c", arguments.server_cores), uses_tls=True))
        for name, program in {"Baseline": arguments.baseline, "Program": arguments.program}.items():
            if program is None:
                continue
            runner = stack.enter_context(create_runner(program, "--memory-limit", arguments.memory_limit))
            local_job = runner.freeze_job(arguments.job)
            s3_job = derive_job(local_job, "s3", input={"paths": ["s3://bench/data"]})
            for source_name, job in {"HTTPS": s3_job, "local": local_job}.items():
                runs[f"{name}, {source_name}"] = partial(runner.time_job, job, "--workers", 1)
        samples = run_alternately(runs, arguments.repeats)
    check_digests(samples, samples["Program, local"][0].digest)
    print_table("One worker", samples)


if __name__ == "__main__":
    main()
