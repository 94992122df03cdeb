"""HTTP requests that fail over between workers."""

import contextlib
import http.client
import ipaddress
import json
import os
import re
import socket
import time
from collections import deque
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .credentials import Credentials
from .errors import ExactsplitError, RefusedError, UnavailableError

# All times are seconds. The response timeout doubles unless the worker is paused, so a slow store gets enough time.
INITIAL_RESPONSE_TIMEOUT = 3.0
MAX_RESPONSE_TIMEOUT = 60.0
FIRST_CONTACT_TIMEOUT = 5.0
PROBE_TIMEOUT = 1.0
MAX_PROBE_COUNT = 16
RETRY_DELAY = 0.25
RETRYABLE_STATUSES = {429, 502, 503, 504}
ADDRESS_PATTERN = re.compile(r"(?:\[([^\]\s]+)\]|([^\[\]:/\s]+)):([0-9]{1,5})")


class Transport:
    """Every request must be safe to repeat. Not thread-safe."""

    def __init__(self, addresses: Iterable[str], credentials: Credentials, timeout: float) -> None:
        self._credentials = credentials
        self._timeout = timeout
        self._has_reached_worker = False
        self._unauthorized_addresses: set[tuple[str, int]] = set()
        self._addresses: deque[tuple[str, int]] = deque()  # The first is the current worker.
        self.add_addresses(addresses)
        self._named_addresses = set(self._addresses)
        self._confirmed_job_ids: set[str] = set()
        # The named workers, and those that have reported their store_copy. The value changes when the store registers
        # other credentials, so it is read again from these. Other workers accept a POST request only for that copy.
        self._verified_addresses = set(self._addresses)
        self._store_copy = ""
        if not self._addresses:
            raise RefusedError("invalid cluster: expected at least one HOST:PORT")

    def add_addresses(self, addresses: Iterable[str]) -> None:
        self._addresses = deque(dict.fromkeys([*self._addresses, *map(_parse_address, addresses)]))

    def discover_workers(self) -> list[str]:
        response = self.request_json("/v1/workers?with_store_copy=1")
        store_copy = response.get("store_copy", "")
        if self._addresses[0] in self._verified_addresses or (store_copy and store_copy == self._store_copy):
            self._verified_addresses.add(self._addresses[0])
            self._store_copy = store_copy
        addresses = [worker["address"] for worker in response["workers"]]
        self.add_addresses(addresses)
        return addresses

    def has_user_token(self) -> bool:
        return self._credentials.is_token_file

    def get_address_count(self) -> int:
        return len(self._addresses)

    def switch_worker(self) -> None:
        self._addresses.rotate(-1)

    def confirm_job(self, job_id: str) -> None:
        """Records that the cluster has the job, so that a discovered worker that lacks it counts as unavailable.

        A copy of a live store has the leases of the original's workers.
        """
        self._confirmed_job_ids.add(job_id)

    def request_json(self, path: str, body: Any = None) -> Any:
        return json.loads(self.request_bytes(path, body))

    def request_bytes(self, path: str, body: Any = None) -> bytes:
        """Sends GET, or POST with `body` as bytes or JSON. Raises UnavailableError after the timeout."""
        start_time = time.monotonic()
        response_timeout = INITIAL_RESPONSE_TIMEOUT
        has_timed_out = False
        while True:
            for _ in range(len(self._addresses)):
                remaining_time = max(start_time + self._timeout - time.monotonic(), INITIAL_RESPONSE_TIMEOUT)
                try:
                    return self._send_request(path, body, min(response_timeout, remaining_time))
                except (OSError, http.client.HTTPException, UnavailableError) as error:
                    failure = UnavailableError(self._describe_failure(error))
                    if isinstance(error, TimeoutError):
                        has_timed_out = True
                        if not self._skip_paused_workers():
                            response_timeout = min(2 * response_timeout, MAX_RESPONSE_TIMEOUT)
                self._addresses.rotate(-1)
                if time.monotonic() - start_time >= self._timeout:
                    raise failure
            may_recover = self._has_reached_worker or has_timed_out
            if not may_recover and 2 * len(self._unauthorized_addresses) > len(self._addresses):
                raise RefusedError("cannot authenticate: most addresses expect other credentials")
            if not may_recover and time.monotonic() - start_time >= FIRST_CONTACT_TIMEOUT:
                raise failure
            time.sleep(RETRY_DELAY)

    def fetch_local_data_directories(self) -> set[str]:
        """Returns the --data-directory of each known worker on this machine that has one and responds."""
        directories = set()
        for _ in range(len(self._addresses)):
            with contextlib.suppress(OSError, http.client.HTTPException, ExactsplitError, ValueError):
                if _is_host_of_this_machine(self._addresses[0][0]):
                    worker = json.loads(self._send_request("/v1/workers/self", None, INITIAL_RESPONSE_TIMEOUT))
                    directories.add(worker.get("data_directory", ""))
            self._addresses.rotate(-1)
        return directories - {""}

    def fetch_recorded_data_directories(self) -> set[str]:
        """Returns each existing --data-directory that a worker on this machine has had."""
        records = self.request_json("/v1/data-directories")["data_directories"]
        return {
            entry["path"]
            for entry in records
            if os.path.isdir(entry["path"]) and _is_host_of_this_machine(entry["host"])
        }

    def _skip_paused_workers(self) -> bool:
        """Makes a worker that answers a probe the next one. Returns whether one does, and the current one does not."""
        if len(self._addresses) <= 2:  # A probe cannot change which one is next.
            return False
        with ThreadPoolExecutor(MAX_PROBE_COUNT) as executor:
            is_current_alive, *answers = executor.map(self._probe_worker, list(self._addresses)[:MAX_PROBE_COUNT])
        if not any(answers):
            return False
        self._addresses.rotate(-answers.index(True))
        return not is_current_alive

    def _probe_worker(self, address: tuple[str, int]) -> bool:
        try:
            with contextlib.closing(self._create_connection(address, PROBE_TIMEOUT)) as connection:
                connection.request("GET", "/v1/workers/self", None, self._create_headers())
                connection.getresponse().read()
        except (OSError, http.client.HTTPException):
            return False
        return True

    def _create_headers(self) -> dict[str, str]:
        return {"Authorization": f"Bearer {self._credentials.token}", "Content-Type": "application/json"}

    def _describe_failure(self, error: Exception) -> str:
        message = "the cluster is unavailable: {}:{}: {}".format(*self._addresses[0], error)
        addresses = ", ".join(f"{host}:{port}" for host, port in sorted(self._unauthorized_addresses))
        return f"{message}; other credentials are expected at {addresses}" if addresses else message

    def _send_request(self, path: str, body: Any, timeout: float) -> bytes:
        method = "GET" if body is None else "POST"
        if body is not None and self._addresses[0] not in self._verified_addresses:
            path += f"{'&' if '?' in path else '?'}store_copy={self._store_copy}"
        content = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        with contextlib.closing(self._create_connection(self._addresses[0], timeout)) as connection:
            connection.request(method, path, content, self._create_headers())
            response = connection.getresponse()
            # http.client takes the end of the stream for the end of the header, and then of the body.
            if response.length is None and not response.chunked:
                raise UnavailableError("the response ends within its header")
            # A worker of another cluster may have taken the port of a worker that ended.
            if response.status == http.HTTPStatus.UNAUTHORIZED:
                self._unauthorized_addresses.add(self._addresses[0])
                if self._has_reached_worker or not self._unauthorized_addresses.issuperset(self._addresses):
                    raise UnavailableError("it expects other credentials")
            else:
                self._unauthorized_addresses.discard(self._addresses[0])
                self._has_reached_worker = True
            if response.status == http.HTTPStatus.NOT_FOUND and self._addresses[0] not in self._named_addresses:
                match = re.fullmatch(r"/v1/jobs/(\w+)(\?.*)?", path)
                if match and match[1] in self._confirmed_job_ids:
                    raise UnavailableError(f"it lacks job {match[1]}, so its store may be another copy or was restored")
            return _check_response(response.status, response.read())

    def _create_connection(self, address: tuple[str, int], timeout: float) -> http.client.HTTPConnection:
        host, port = address
        if _is_loopback_literal(host):
            return http.client.HTTPConnection(host, port, timeout=timeout)
        return http.client.HTTPSConnection(host, port, timeout=timeout, context=self._credentials.tls_context)


def _parse_address(address: str) -> tuple[str, int]:
    match = ADDRESS_PATTERN.fullmatch(address.strip())
    if not match or int(match[3]) > 65535:
        raise RefusedError(f"cannot parse address {address!r}: expected HOST:PORT or [IPV6]:PORT")
    return match[1] or match[2], int(match[3])


def _is_host_of_this_machine(host: str) -> bool:
    try:
        family, _, _, _, address = socket.getaddrinfo(host, 0)[0]
        with socket.socket(family) as bound_socket:
            bound_socket.bind(address)
    except OSError:
        return False
    return True


def _is_loopback_literal(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _check_response(status: int, body: bytes) -> bytes:
    if 200 <= status < 300:
        return body
    try:
        message = json.loads(body)["error"]
    except (KeyError, TypeError, ValueError):
        message = f"HTTP status {status}"
    if status in RETRYABLE_STATUSES:
        raise UnavailableError(message)
    raise RefusedError(message) if 400 <= status < 500 else ExactsplitError(message)
