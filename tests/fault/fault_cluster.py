"""Workers that a test can kill, pause and restart, and whose peer traffic it can intercept."""

import contextlib
import functools
import ipaddress
import itertools
import os
import re
import signal
import time

from deployment import Deployment
from promise_check.checker import find_violations, summarize_history
from promise_check.client import RecordingClient
from promise_check.history import HistoryWriter, get_state, read_events
from promise_check.load import LoadGenerator, audit_jobs
from proxy import forward_frames, run_proxy
from support.program import PROGRAM, wait_until

HANG_TIMEOUT = 120
FAILURE_TIMEOUT = 1
# Each test process has its own loopback addresses, so no other process takes the port of a killed worker.
PUBLIC_HOST = str(ipaddress.ip_address("127.64.0.0") + os.getpid())
PROXIED_HOST = str(ipaddress.ip_address("127.128.0.0") + os.getpid())
# Resolves to PUBLIC_HOST but is no loopback literal, so connections to it use mutual TLS.
TLS_HOST = f"127.{(64 << 16) + os.getpid()}"
PORTS = itertools.count(20000)


class Node:
    """One address, and the successive worker processes that have it."""

    def __init__(self, cluster, options, launcher, program):
        self.cluster = cluster
        self.launcher = launcher
        self.program = program
        self.api_port, self.peer_port = next(PORTS), next(PORTS)
        self.address = f"{TLS_HOST if cluster.network == 'tls' else PUBLIC_HOST}:{self.api_port}"
        listen_address = f"{PROXIED_HOST if cluster.network == 'proxy' else PUBLIC_HOST}:{self.api_port}"
        self.options = ["--listen", listen_address, "--advertise", self.address, "--peer-port", self.peer_port]
        self.options += ["--log-level", "debug", "--failure-timeout", cluster.failure_timeout]
        self.options += ["--cache-directory", cluster.directory / "cache", *options]
        self.workers = []
        self.proxies = cluster.enter_context(contextlib.ExitStack())
        self.is_started = False

    @property
    def worker(self):
        return self.workers[-1]

    def start_proxies(self):
        forward = functools.partial(forward_frames, self.address, self.cluster.intercept_frame)
        self.proxies.enter_context(run_proxy((PUBLIC_HOST, self.api_port), (PROXIED_HOST, self.api_port)))
        self.proxies.enter_context(run_proxy((PUBLIC_HOST, self.peer_port), (PROXIED_HOST, self.peer_port), forward))

    def start_process(self):
        if self.cluster.network == "proxy":
            self.start_proxies()
        options = map(str, self.options)
        self.workers.append(self.cluster.start_worker(*options, launcher=self.launcher, program=self.program))
        self.is_started = True

    def stop_process(self, signal_number=signal.SIGKILL):
        self.worker.process.send_signal(signal_number)
        exit_code = self.worker.process.wait(HANG_TIMEOUT)
        assert exit_code == (0 if signal_number == signal.SIGTERM else -signal_number), self.worker.log_path
        self.proxies.close()
        self.is_started = False

    def restart_process(self):
        self.stop_process()
        self.start_process()

    def read_log(self):
        return "".join(worker.log_path.read_text() for worker in self.workers)


class FaultCluster(Deployment):
    """Readers poll every submitted job. Leaving the context audits the jobs and checks the history.

    `network` is "direct", "tls", or "proxy", which passes every frame between workers to `interceptors`.
    """

    def __init__(self, directory, network="direct", failure_timeout=FAILURE_TIMEOUT, **deployment_options):
        super().__init__(directory, **deployment_options)
        self.network = network
        self.failure_timeout = failure_timeout
        self.nodes = {}
        self.interceptors = []
        self.history_path = directory / "history.jsonl"
        self.client = RecordingClient([], self.credentials_path, HistoryWriter(self.history_path), HANG_TIMEOUT)
        self.load = LoadGenerator(self.client)
        self.load.start_readers(3)

    def __exit__(self, error_type, *_):
        with contextlib.ExitStack() as stack:
            stack.push(super().__exit__)
            self.load.stop_threads()
            if error_type is None:
                self.check_promises()

    def check_promises(self):
        crashed_nodes = [
            node for node in self.nodes.values() if node.is_started and node.worker.process.poll() is not None
        ]
        assert not crashed_nodes, [(node.worker.log_path, node.worker.process.returncode) for node in crashed_nodes]
        audit_jobs(self.client)
        events = read_events(self.history_path)
        print(summarize_history(events))
        violations = find_violations(events)
        assert not violations, "\n".join(map(str, [self.history_path, *violations]))

    def add_nodes(self, node_count, *options, launcher=(), program=PROGRAM):
        self.client.recounts_repeated_cases &= program == PROGRAM
        nodes = [Node(self, options, launcher, program) for _ in range(node_count)]
        for node in nodes:
            node.start_process()
            self.nodes = self.nodes | {node.address: node}  # Other threads iterate over the previous dictionary.
            self.client.addresses.append(node.address)
        return nodes

    def intercept_frame(self, frame):
        for interceptor in tuple(self.interceptors):
            interceptor(frame)

    def submit_job(self, case, acceptor=None):
        """Submits a job for all nodes."""
        job = self.client.create_job(case, len(self.nodes))
        self.client.submit_job(job, acceptor and acceptor.address)
        self.load.jobs.append(job)
        return job

    def wait_for_outcome(self, job):
        """Returns the final status."""
        return self.client.wait_for_outcome(job)["document"]

    def wait_for_submitted_jobs(self, min_age=0):
        """Waits for the load's jobs that are at least `min_age` seconds old, so that no later fault can end a hang."""
        max_creation_time = time.monotonic() - min_age
        finished_job_ids = {response["document"].get("id") for response in tuple(self.load.final_responses)}
        for job in tuple(self.load.jobs):
            if job.job_id not in finished_job_ids and job.creation_time <= max_creation_time:
                self.wait_for_outcome(job)

    def wait_for_overdue_jobs(self):
        """Keeps faults out of the second half of a job's HANG_TIMEOUT: a step may outlast the time between kills."""
        self.wait_for_submitted_jobs(min_age=HANG_TIMEOUT / 2)

    def wait_for_waiting_state(self, job):
        """Returns the status's description of what the job waits for."""
        response = self.client.retry_request("status", job, is_complete=lambda event: get_state(event) == "waiting")
        return response["document"]["progress"]["detail"]

    def run_job(self, case):
        return self.wait_for_outcome(self.submit_job(case))

    def assert_result_unavailable(self, job):
        for address in self.nodes:
            assert self.client.send_request("result", job, address=address)["status"] in (None, 503)
            assert self.client.send_request("status", job, address=address)["document"].get("state") != "succeeded"

    def read_logs(self):
        return "".join(node.read_log() for node in self.nodes.values())

    def find_latest_epoch(self):
        return max(map(int, re.findall(r"epoch=(\d+) begins", self.read_logs())))

    def wait_for_epoch_after(self, epoch):
        wait_until(lambda: self.find_latest_epoch() > epoch)
