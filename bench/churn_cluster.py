"""Worker processes on this machine that a benchmark replaces while they run one job."""

import json
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from measurement import accepts_reuse_parameter, run_command

STATUS_INTERVAL = 0.03


@dataclass
class Worker:
    process: subprocess.Popen[bytes]
    address: str
    cache_directory: Path


class ChurnCluster(ExitStack):
    """A replacement has a new address and an empty cache, like a new machine. Leaving the context kills all workers.

    `data_directories` is empty, or has the --data-directory of each worker.
    """

    def __init__(
        self, program: Path, directory: Path, worker_options: Sequence[object], data_directories: Sequence[Path] = ()
    ) -> None:
        super().__init__()
        self.program = program
        self.directory = directory
        self.worker_options = worker_options
        self.data_directories = data_directories
        self.workers: dict[int, Worker] = {}  # By index. Omits those that have been signalled.
        self.job_id = ""
        self.job_ended = threading.Event()
        self.fault_count = 0
        self.log_path = directory / "workers.log"
        self.log = self.enter_context(self.log_path.open("w"))
        self.callback(shutil.rmtree, directory / "cache", ignore_errors=True)
        self.executor = self.enter_context(ThreadPoolExecutor(max_workers=32))
        (directory / "cache").mkdir()
        accepts_reuse_parameter(str(program))  # Its probe must not be timed.
        run_command(program, "cluster", "credentials", "--store", directory / "store")

    def start_worker(self, index: int) -> None:
        # In a shared directory, it would take over the blocks of a killed worker.
        cache_directory = Path(tempfile.mkdtemp(dir=self.directory / "cache"))
        options = ["--store", self.directory / "store", "--cache-directory", cache_directory]
        if self.data_directories:
            options += ["--data-directory", self.data_directories[index]]
        command = [self.program, "worker", "--log-level", "debug", *options, *self.worker_options]
        process = self.enter_context(subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE, stderr=self.log))
        self.callback(process.kill)
        assert process.stdout is not None
        self.workers[index] = Worker(process, process.stdout.readline().decode().strip(), cache_directory)

    def start_workers(self, indices: Iterable[int]) -> None:
        list(self.executor.map(self.start_worker, indices))

    def signal_workers(self, indices: Iterable[int], signal_number: int) -> None:
        for index in indices:
            worker = self.workers.pop(index)
            worker.process.send_signal(signal_number)
            if signal_number == signal.SIGKILL:
                self.executor.submit(shutil.rmtree, worker.cache_directory, ignore_errors=True)
            self.fault_count += 1

    def replace_workers(self, indices: Sequence[int], signal_number: int) -> None:
        self.signal_workers(indices, signal_number)
        self.start_workers(indices)

    def throttle_worker(self, index: int, slowdown: float) -> None:
        """Let the worker run for 1 / `slowdown` of every 100 ms, until the job ends."""
        process = self.workers.pop(index).process
        self.fault_count += 1
        while not self.job_ended.wait(0.1 / slowdown):
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.1 - 0.1 / slowdown)
            process.send_signal(signal.SIGCONT)

    def list_addresses(self) -> list[str]:
        return [worker.address for worker in list(self.workers.values())]

    def run_client(self, *arguments: object) -> bytes:
        return run_command(self.program, *arguments, "--cluster", ",".join(self.list_addresses()))

    def fetch_progress(self, credentials_path: Path) -> dict[str, Any]:
        """Return the member `progress` of the job's status, or {} if the job has ended or no worker answers."""
        token = json.loads(credentials_path.read_text().splitlines()[0])["token"]
        for address in self.list_addresses():
            url = f"http://{address}/v1/jobs/{self.job_id}"
            request = urllib.request.Request(url, headers={"Authorization": f"Bearer {token}"})
            with suppress(OSError), urllib.request.urlopen(request, timeout=1) as response:
                return dict(json.load(response).get("progress", {}))
        return {}

    def wait_for_pass(self, credentials_path: Path, fraction: float) -> bool:
        """Wait until `fraction` of the first pass's tiles are counted. Return False if the job has ended instead."""
        while not self.job_ended.wait(STATUS_INTERVAL):
            progress = self.fetch_progress(credentials_path)
            phase = progress.get("phase", "")
            if phase == "level 0" and progress["finished_tile_count"] >= fraction * progress["tile_count"]:
                return True
        return False

    def wait_for_outcome(self, timeout: float) -> float | None:
        """Return the Unix time of the save, or None after `timeout`. A paused worker may delay clients further."""
        deadline = time.monotonic() + timeout
        try:
            while time.monotonic() < deadline:
                if paths := list(self.directory.glob(f"store/outcomes/{self.job_id}*")):
                    return paths[0].stat().st_mtime
                time.sleep(STATUS_INTERVAL)
            return None
        finally:
            self.job_ended.set()
