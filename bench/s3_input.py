"""Times a job on Parquet or CSV files in MinIO, behind a proxy that delays each request, against the same local files.

The servers run on --server-cores, and exactsplit on the cores of this process. Example:
    taskset -c 0,1 python bench/s3_input.py loans/job.json --server-cores 2-7
"""

import contextlib
import multiprocessing
import os
import re
import socket
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterator
from functools import partial
from multiprocessing.sharedctypes import SynchronizedArray
from pathlib import Path

import pyarrow.fs
from job_runner import create_runner, derive_job
from measurement import Sample, check_digests, create_parser, print_table, run_alternately

ACCESS_KEY = "exactsplit-bench"


def forward_responses(server: socket.socket, client: socket.socket) -> None:
    buffer = memoryview(bytearray(1 << 20))
    with server, client, contextlib.suppress(OSError):
        while size := server.recv_into(buffer):
            client.sendall(buffer[:size])


def forward_requests(
    client: socket.socket, server: socket.socket, delay_seconds: float, counts: "SynchronizedArray[int]"
) -> None:
    """`counts` accumulates the numbers of requests, of ranged GETs, and of their bytes."""
    with contextlib.suppress(OSError):
        while request := client.recv(1 << 16):
            with counts.get_lock():
                counts[0] += 1
                if match := re.search(rb"range: bytes=(\d+)-(\d+)", request, re.IGNORECASE):
                    counts[1] += 1
                    counts[2] += int(match[2]) + 1 - int(match[1])
            time.sleep(delay_seconds)
            server.sendall(request)
        server.shutdown(socket.SHUT_RDWR)


def serve_proxy(
    listener: socket.socket, server_port: int, cores: set[int], delay_seconds: float, counts: "SynchronizedArray[int]"
) -> None:
    os.sched_setaffinity(0, cores)
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", server_port))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        threading.Thread(target=forward_requests, args=(client, server, delay_seconds, counts)).start()
        threading.Thread(target=forward_responses, args=(server, client)).start()


def wait_for_minio(port: int) -> None:
    for _ in range(300):
        with contextlib.suppress(OSError), urllib.request.urlopen(f"http://127.0.0.1:{port}/minio/health/cluster"):
            return
        time.sleep(0.1)
    raise TimeoutError(f"MinIO on port={port} is not ready after 30 s")


@contextlib.contextmanager
def serve_directory(source: Path, server_cores: str, delay_seconds: float) -> Iterator["SynchronizedArray[int]"]:
    """Serve a copy of `source` as s3://bench/data, set the AWS variables, and yield the proxy's counts."""
    with socket.create_server(("127.0.0.1", 0)) as probe:
        port = probe.getsockname()[1]
    keys = ["MINIO_ROOT_USER", "MINIO_ROOT_PASSWORD", "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
    os.environ |= dict.fromkeys(keys, ACCESS_KEY) | {"AWS_EC2_METADATA_DISABLED": "true", "AWS_REGION": "us-east-1"}
    os.environ |= dict.fromkeys(["MINIO_UPDATE", "MINIO_CALLHOME_ENABLE", "MINIO_BROWSER"], "off")
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=source.parent)))
        (directory / "data/bench").mkdir(parents=True)
        options = ["--quiet", "--certs-dir", f"{directory}/certificates", "--address", f"127.0.0.1:{port}"]
        command = ["taskset", "-c", server_cores, "minio", "server", *options, f"{directory}/data"]
        minio = stack.enter_context(subprocess.Popen(command))
        stack.callback(minio.kill)
        wait_for_minio(port)
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0), backlog=1024))
        os.environ["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{listener.getsockname()[1]}"
        counts = multiprocessing.Array("q", 3)
        cores = os.sched_getaffinity(minio.pid)
        for _ in cores:
            proxy = multiprocessing.Process(target=serve_proxy, args=(listener, port, cores, delay_seconds, counts))
            proxy.start()
            stack.callback(proxy.kill)
        bucket = pyarrow.fs.S3FileSystem(endpoint_override=f"127.0.0.1:{port}", scheme="http")
        pyarrow.fs.copy_files(source, "bench/data", destination_filesystem=bucket, use_threads=False)
        yield counts


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("job", type=Path, help="a job whose only input is the directory data/ beside it")
    parser.add_argument("--server-cores", required=True, help="as for taskset -c")
    parser.add_argument("--delay-ms", type=float, default=30)
    parser.add_argument("--memory-limit", default="6GiB")
    parser.add_argument("--freeze", action="store_true", help="include freezing, instead of a stored manifest")
    arguments = parser.parse_args()
    source = arguments.job.resolve().parent / "data"
    size_bytes = sum(path.stat().st_size for path in source.rglob("*") if path.is_file())
    with (
        serve_directory(source, arguments.server_cores, arguments.delay_ms / 1000) as counts,
        create_runner(arguments.program) as runner,
    ):
        local_job = arguments.job if arguments.freeze else runner.freeze_job(arguments.job)
        s3_job = derive_job(local_job, "s3", input={"paths": ["s3://bench/data"]})

        def time_job(job: Path) -> Sample:
            return runner.time_job(job, "--workers", 1, "--memory-limit", arguments.memory_limit)

        runs = {"Local": partial(time_job, local_job), "S3": partial(time_job, s3_job)}
        samples = run_alternately(runs, arguments.repeats)
    check_digests(samples, samples["Local"][0].digest)
    print_table(f"{size_bytes / 2**30:.2f} GiB with {arguments.delay_ms:g} ms of latency", samples)
    request_count, get_count, byte_count = (count / arguments.repeats for count in counts[:])
    print(
        f"\nEach run: {request_count:.0f} requests, {byte_count / get_count / 2**20:.2f} MiB a GET, "
        f"{byte_count / size_bytes:.3f} times the input's bytes"
    )


if __name__ == "__main__":
    main()
