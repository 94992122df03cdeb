"""Time a small job, from submission to the acknowledged save, on a store that delays each request.

Prints the seconds, and with --chain the serial chain of store requests: from the response backward, the request that
ended last before the next one began. Each run has new rows, so its inventory and manifest are new objects.
"""

import argparse
import contextlib
import os
import re
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement import REPOSITORY

sys.path += [str(REPOSITORY / "tests"), str(REPOSITORY / "tests/integration")]

from deployment import FINAL_STATES, Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from users import create_user


@dataclass
class StoreRequest:
    start_time: float
    end_time: float
    description: str


def find_serial_chain(requests: list[StoreRequest], start_time: float, end_time: float) -> list[StoreRequest]:
    chain: list[StoreRequest] = []
    for request in sorted(requests, key=lambda request: -request.end_time):
        if start_time <= request.start_time and request.end_time <= (chain[-1].start_time if chain else end_time):
            chain.append(request)
    return chain[::-1]


@contextlib.contextmanager
def delay_requests(proxy: Any, delay_seconds: float) -> Iterator[list[StoreRequest]]:
    """Yield the completed requests other than those for leases. Each takes effect halfway through its delay."""
    requests = []

    def serve_request(handler: Any) -> None:
        start_time = time.monotonic()
        time.sleep(delay_seconds / 2)
        response = handler.fetch_response()
        time.sleep(max(0.0, start_time + delay_seconds - time.monotonic()))
        key = re.sub("[0-9a-f]{12,}", "*", handler.key.removeprefix("store/"))
        if not key.startswith("leases/"):
            requests.append(StoreRequest(start_time, time.monotonic(), f"{handler.operation} {key}"))
        handler.wfile.write(response)

    forward_request, proxy.serve_request = proxy.serve_request, serve_request
    yield requests
    proxy.serve_request = forward_request


def run_job(program: Path, run_index: int, options: argparse.Namespace, directory: Path) -> tuple[float, int, str]:
    """Return the seconds, the length of the serial chain, and the policy's digest."""
    with (
        run_fault_proxy(directory) as proxy,
        Deployment(directory, f"s3://{BUCKET}/store", proxy.variables) as deployment,
    ):
        workers = [deployment.start_worker(program=program) for _ in range(options.workers)]
        if options.token:
            workers[0] = create_user(deployment, workers[0], "analyst", "analyst", [directory])
        workers[0].run_job(deployment.generate_job(row_count=1000))  # Opens connections.
        job = deployment.generate_job(row_count=2000 + run_index)
        if options.cite_manifest:
            job["manifest"] = workers[0].run_job(job, kind="freeze").decode().strip()
            job.pop("max_bins", None)
        with delay_requests(proxy, options.delay_ms / 1000) as requests:
            start_time = time.monotonic()
            job_path = workers[0].submit_job(job, request_id="benchmark")
            while (status := workers[0].request_document(f"{job_path}?wait_ms={options.wait_ms}"))[
                "state"
            ] not in FINAL_STATES:
                pass
            end_time = time.monotonic()
    if status["state"] != "succeeded":
        raise RuntimeError(f"{program}: expected state=succeeded, found {status}")
    chain = find_serial_chain(requests, start_time, end_time)
    for request in sorted(requests, key=lambda request: request.start_time) if options.all else chain * options.chain:
        print(
            f"  {request.start_time - start_time:6.2f} to {request.end_time - start_time:6.2f} s  {request.description}"
        )
    return end_time - start_time, len(chain), status["result_digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    default_program = os.environ.get("EXACTSPLIT_PROGRAM", REPOSITORY / "build/release/bin/exactsplit")
    parser.add_argument("--program", type=Path, nargs="+", default=[default_program], help="they run alternately")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--delay-ms", type=float, default=200, help="of each store request")
    parser.add_argument("--wait-ms", type=int, default=500, help="of each status request, by default as the clients'")
    parser.add_argument("--workers", type=int, default=1)
    parser.add_argument("--cite-manifest", action="store_true")
    parser.add_argument("--token", action="store_true", help="submit with an analyst's token")
    parser.add_argument("--chain", action="store_true", help="print the serial chain")
    parser.add_argument("--all", action="store_true", help="print all requests")
    options = parser.parse_args()
    runs: dict[Path, list[tuple[float, int, str]]] = {program: [] for program in options.program}
    for run_index in range(options.repeats):
        for program, results in runs.items():
            with tempfile.TemporaryDirectory() as directory:
                results.append(run_job(program, run_index, options, Path(directory)))
        if len({results[-1][2] for results in runs.values()}) != 1:
            raise RuntimeError(f"expected equal policy digests: {runs}")
    print("| Program | Seconds | Serial requests |\n|---|---|---|")
    for program, results in runs.items():
        seconds, request_counts, _ = zip(*results, strict=True)
        print(
            f"| {program} | {statistics.median(seconds):.2f} ({min(seconds):.2f} to {max(seconds):.2f}) "
            f"| {statistics.median(request_counts):.0f} |"
        )


if __name__ == "__main__":
    main()
