"""Runs jobs on running workers."""

import dataclasses
import hashlib
import json
import math
import os
import re
import secrets
import time
from collections.abc import Callable, Iterable, Mapping
from pathlib import Path
from typing import Any, TypeVar

import pandas as pd

from .administration import AdministrationCommands
from .credentials import load_credentials
from .errors import ExactsplitError, RefusedError, UnavailableError, warn_caller
from .jobs import URI_PATTERN, JobArgument, PathArgument, load_job
from .outputs import LOCAL_SCHEME, PinnedInput, list_input_paths
from .program import find_program, run_program
from .results import JobResult, JobStatus, Policy, Priority
from .transport import Transport

LONG_POLL_MILLISECONDS = 500
REPLICATION_RETRY_DELAY = 1
JOB_ID_SIZE = 24
MAX_PROGRAM_TIMEOUT = 365 * 24 * 3600  # The command line has no infinite --timeout.
# A job that is denied access from its start most likely has wrong permissions, so the client reports it early.
ACCESS_DENIED_TIMEOUT = 10
MAX_STATUS_WORKER_COUNT = 3
STATUS_KEYS = [field.name for field in dataclasses.fields(JobStatus)]
PREPARED_INPUT_KEYS = ["id", "input", "size_bytes", "block_count", "worker_count", "use_time_ms", "outputs"]
# These members of `progress` increase when a job advances.
POSITION_KEYS = ["step_index", "finished_tile_count", "fraction", "activity_count"]

Result = TypeVar("Result")


class Client(AdministrationCommands):
    """A client of one cluster that switches to another worker when one fails or pauses. Not thread-safe.

    `cluster` is "HOST:PORT[,...]" or a list of addresses. `credentials` defaults to that of the command line.
    After `timeout` seconds without a response or without progress, a method raises UnavailableError; the job continues.
    With None, it waits without limit.
    The `exactsplit` program, or `program`, lists a job's plain paths on this machine, and runs the inherited methods.
    """

    def __init__(
        self,
        cluster: str | Iterable[str],
        *,
        credentials: PathArgument | None = None,
        timeout: float | None = 600,
        program: PathArgument | None = None,
    ) -> None:
        timeout = math.inf if timeout is None else timeout
        if not isinstance(timeout, int | float) or not timeout >= 0:
            raise RefusedError(f"invalid timeout={timeout!r}: expected a non-negative number of seconds, or None")
        addresses = cluster.split(",") if isinstance(cluster, str) else list(cluster)
        self._transport = Transport(addresses, load_credentials(credentials), timeout)
        self._timeout = timeout
        options = [f"--cluster={','.join(map(str.strip, addresses))}"]
        options += [f"--timeout={max(math.ceil(1000 * min(timeout, MAX_PROGRAM_TIMEOUT)), 1)}ms"]
        options += [f"--credentials={Path(credentials).absolute()}"] if credentials else []
        super().__init__(program, options)
        self._job_file_paths: dict[str, tuple[str, ...]] = {}

    def run_job(
        self, job: JobArgument, *, request_id: str | None = None, worker_count: int = 0, priority: Priority = "normal"
    ) -> JobResult:
        """Calls submit_job and wait_for_job."""
        return self.wait_for_job(
            self.submit_job(job, request_id=request_id, worker_count=worker_count, priority=priority)
        )

    def run_jobs(
        self,
        jobs: Iterable[JobArgument],
        *,
        request_id: str | None = None,
        worker_count: int = 0,
        priority: Priority = "normal",
    ) -> list[JobResult | ExactsplitError]:
        """Runs the jobs at the same time. Returns, in their order, each one's result or the error that it raised.

        A `request_id` gets the suffix "/INDEX". Raises UnavailableError if no worker responds.
        """
        if isinstance(jobs, str | os.PathLike | Mapping):
            raise RefusedError(f"invalid jobs: expected a list of jobs, found a {type(jobs).__name__}")

        def try_call(function: Callable[..., Result], *arguments: Any, **options: Any) -> Result | ExactsplitError:
            try:
                return function(*arguments, **options)
            except ExactsplitError as error:
                if isinstance(error, UnavailableError):
                    self.discover_workers()  # Raises, so that the other jobs do not each wait for the timeout.
                return error

        job_ids = [
            try_call(
                self.submit_job,
                job,
                request_id=request_id and f"{request_id}/{index}",
                worker_count=worker_count,
                priority=priority,
            )
            for index, job in enumerate(jobs)
        ]
        return [try_call(self.wait_for_job, job_id) if isinstance(job_id, str) else job_id for job_id in job_ids]

    def submit_job(
        self, job: JobArgument, *, request_id: str | None = None, worker_count: int = 0, priority: Priority = "normal"
    ) -> str:
        """Returns the job's id once the job is durable. `job` is a job file or its content.

        Repeating a `request_id` returns the same job, with a warning. A `worker_count` of 0 selects as many workers
        as help the job. A job of a higher `priority` suspends the others.
        """
        return self._submit_request(job, request_id, worker_count, priority)

    def prepare_data(
        self,
        job: JobArgument,
        *,
        output: PathArgument | None = None,
        worker_count: int = 0,
        priority: Priority = "normal",
    ) -> dict[str, Any]:
        """Stores the job's binned rows on the workers, and also in `output`, a shared directory or an s3:// prefix.

        Returns a summary. Later jobs should cite its `manifest`.
        """
        parameters = {}
        if output is not None:
            parameters["output"] = str(output) if URI_PATTERN.match(str(output)) else str(Path(output).resolve())
        job_id = self._submit_request(job, None, worker_count, priority, kind="prepare", parameters=parameters)
        self._wait_for_success(job_id)
        return dict(self._transport.request_json(_get_job_path(job_id, "/result")))

    def list_prepared_data(self) -> pd.DataFrame:
        """Returns one row for each input, largest first."""
        return _convert_prepared_inputs(self._transport.request_json("/v1/prepared"))

    def drop_prepared_data(self, input_id: str) -> pd.DataFrame:
        """Removes the blocks of an `id` of list_prepared_data, or of "all". Returns the removed rows of that list."""
        return _convert_prepared_inputs(self._transport.request_json("/v1/prepared/drop", {"id": input_id}))

    def create_inventory(self, job: JobArgument) -> str:
        """Stores the job's files as a worker lists them, and returns the digest to set as `input.inventory`."""
        return str(self._transport.request_json("/v1/inventories", {"job": load_job(job)})["digest"])

    def replicate_files(
        self, job: JobArgument, *, copy_count: int = 2, on_progress: Callable[[dict[str, Any]], object] | None = None
    ) -> str:
        """Copies the job's local:// files to `copy_count` workers each, and returns the digest for `input.inventory`.

        Calls `on_progress` with each response of the HTTP API. Raises RefusedError if too few workers have room.
        """
        body = {"job": load_job(job), "copy_count": copy_count, "request_id": secrets.token_hex(16)}
        deadline = math.inf  # Set from the first failed attempt until a copy succeeds.
        while True:
            status = self._transport.request_json("/v1/replications", body)
            if on_progress:
                on_progress(status)
            if status["state"] == "succeeded":
                return str(status["digest"])
            if status["copied_file_count"]:
                deadline = math.inf
            if status["state"] == "interrupted":
                deadline = min(deadline, time.monotonic() + self._timeout)
                if time.monotonic() >= deadline:
                    raise UnavailableError(status["error"])
                time.sleep(REPLICATION_RETRY_DELAY)

    def wait_for_job(self, job_id: str) -> JobResult:
        """Raises RefusedError if the job is refused, and ExactsplitError if it fails or is cancelled."""
        status = self._wait_for_success(job_id)
        if status.kind != "train":
            raise RefusedError(f"job {job_id} has no policy: kind={status.kind!r}, expected 'train'")
        content = self._transport.request_bytes(_get_job_path(job_id, "/result"))
        if (digest := hashlib.sha256(content).hexdigest()) != status.result_digest:
            raise UnavailableError(f"cannot download the policy: digest={digest}, expected {status.result_digest}")
        outcome = self._transport.request_json(_get_job_path(job_id, "/outcome"))
        input_paths = list_input_paths(outcome["job"], None, self._transport.fetch_local_data_directories)
        input_paths += self._job_file_paths.get(job_id, ())
        policy = Policy(content, input_paths, self._fetch_pinned_input(outcome["job"]))
        return JobResult(job_id, policy, outcome["report"])

    def get_status(self, job_id: str) -> JobStatus:
        """During a store outage, returns the progress that the job's workers report, with `store_error`."""
        for _ in range(min(self._transport.get_address_count(), MAX_STATUS_WORKER_COUNT)):
            status = self._request_status(_get_job_path(job_id, "?allow_unconfirmed=1"))
            if status.store_error is None:
                break
            self._transport.switch_worker()  # Another worker may reach the store.
        return status

    def cancel_job(self, job_id: str) -> JobStatus:
        """A finished job keeps its outcome."""
        return self._request_status(_get_job_path(job_id, "/cancel"), {})

    def list_jobs(self, limit: int = 100) -> pd.DataFrame:
        """Returns one row for each job, newest first, with the JobStatus members but `progress` and `store_error`.

        The columns `queue_position` and `seconds_left` are those of `progress`, or 0.
        """
        statuses = self._transport.request_json(f"/v1/jobs?limit={limit:d}")["jobs"]
        table = pd.DataFrame(statuses, columns=STATUS_KEYS).drop(columns=["progress", "store_error"])
        for key in "queue_position", "seconds_left":
            table[key] = [status.get("progress", {}).get(key, 0) for status in statuses]
        return table

    def list_workers(self) -> pd.DataFrame:
        """Returns one row for each live worker, as in `cluster status --json`."""
        return pd.DataFrame(self._transport.request_json("/v1/workers")["workers"])

    def discover_workers(self) -> list[str]:
        """Returns the addresses of the live workers, and keeps them as alternatives for later requests."""
        return self._transport.discover_workers()

    def _submit_request(
        self, job: JobArgument, request_id: str | None, worker_count: int, priority: Priority, **members: Any
    ) -> str:
        document = load_job(job)
        body = {"job": document, "request_id": request_id or secrets.token_hex(12), "worker_count": worker_count}
        if priority != "normal":  # Workers up to release 0.5.0 refuse the key.
            body["priority"] = priority
        if (live_count := len(self.discover_workers())) < worker_count:
            warn_caller(f"worker_count={worker_count} exceeds the cluster's {live_count} live workers")
        status = self._transport.request_json("/v1/jobs" + self._submit_listing(document, request_id), body | members)
        self._transport.confirm_job(status["id"])
        if request_id and status.get("is_repeated"):
            warn_caller(
                f"request_id={request_id!r} was submitted before, so this returns the earlier job {status['id']} and "
                "its outcome; to read the input again, use a new request_id"
            )
        self._job_file_paths[status["id"]] = list_input_paths({}, job)
        return str(status["id"])

    def _wait_for_success(self, job_id: str) -> JobStatus:
        self.discover_workers()
        status = self._wait_for_outcome(job_id)
        if status.state == "refused":
            raise RefusedError(status.error)
        if status.state != "succeeded":
            raise ExactsplitError(f"job {job_id} has state {status.state}: {status.error}")
        return status

    def _submit_listing(self, document: dict[str, Any], request_id: str | None) -> str:
        """Returns the query of the job's submission, which holds or names this machine's listing of its plain paths."""
        # With a token, the worker lists them within its prefixes.
        if self._transport.has_user_token() or not _needs_listing(document):
            return ""
        try:
            program = find_program(self._program)
        except RefusedError as error:
            if self._program is not None:
                raise
            warn_caller(f"a worker lists input.paths instead of this machine: {error}")
            return ""
        try:
            output = run_program(program, ["listing", "/dev/stdin"], json.dumps(document).encode()).stdout
        except ExactsplitError:
            # A repetition returns the earlier job, whatever has become of its files.
            if request_id and self._has_job(request_id):
                return ""
            raise
        token, _, upload = output.partition(b"\n")
        if upload:
            self._transport.request_json("/v1/listings", upload)
        return f"?listing={token.decode()}"

    def _has_job(self, request_id: str) -> bool:
        try:
            self.get_status(hashlib.sha256(request_id.encode()).hexdigest()[:JOB_ID_SIZE])
        except RefusedError:
            return False
        return True

    def _fetch_pinned_input(self, job: dict[str, Any]) -> PinnedInput | None:
        if not any(path.startswith(LOCAL_SCHEME) for path in job["input"]["paths"]):
            return None
        try:
            inventory = self._transport.request_json(f"/v1/inventories/{job['input']['inventory']}")
        except UnavailableError:
            raise
        except ExactsplitError:
            inventory = {"files": []}  # A lost inventory must not hide a stored result.
        return PinnedInput(job, inventory["files"], self._transport.fetch_recorded_data_directories())

    def _request_status(self, path: str, body: Any = None) -> JobStatus:
        status = JobStatus(*map(self._transport.request_json(path, body).get, STATUS_KEYS))
        self._transport.confirm_job(status.id)
        return status

    def _wait_for_outcome(self, job_id: str) -> JobStatus:
        path = _get_job_path(job_id, f"?wait_ms={LONG_POLL_MILLISECONDS}")
        max_position: list[float] = []
        queue_position = 0
        progress_time = access_time = time.monotonic()
        while (status := self._request_status(path)).completion_time_ms is None:
            progress = status.progress or {}
            if progress.get("cause") != "access_denied" or progress["step_index"] != 0:
                access_time = time.monotonic()
            elif time.monotonic() - access_time >= ACCESS_DENIED_TIMEOUT:
                raise UnavailableError(
                    f"job {job_id} has been denied access for {ACCESS_DENIED_TIMEOUT} s: {progress['detail']}"
                )
            if 0 < progress.get("queue_position", 0) < queue_position:
                progress_time = time.monotonic()
            queue_position = progress.get("queue_position", 0)
            position = [progress.get(key, 0) for key in POSITION_KEYS]
            if position > max_position:
                max_position, progress_time = position, time.monotonic()
            elif time.monotonic() - progress_time >= self._timeout:
                raise UnavailableError(
                    f"job {job_id} made no progress for {self._timeout} s: state={status.state}, {status.progress}"
                )
        return status


def _convert_prepared_inputs(response: dict[str, Any]) -> pd.DataFrame:
    for address in response["unreachable_workers"]:
        warn_caller(f"worker {address} does not answer, so its blocks are omitted")
    return pd.DataFrame(response["inputs"], columns=PREPARED_INPUT_KEYS)


def _needs_listing(document: dict[str, Any]) -> bool:
    match document:
        case {"input": {"paths": list(paths)} as job_input} if "inventory" not in job_input:
            return any(isinstance(path, str) and not URI_PATTERN.match(path) for path in paths)
    return False


def _get_job_path(job_id: str, suffix: str = "") -> str:
    if not re.fullmatch("[0-9a-f]+", job_id):
        raise RefusedError(f"invalid job_id={job_id!r}: expected the hexadecimal id that submit_job returns")
    return f"/v1/jobs/{job_id}{suffix}"
