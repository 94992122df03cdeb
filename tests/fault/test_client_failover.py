"""Both clients go on to the next address after any failure of one worker."""

import json
import os
import signal
import threading
import time

import exactsplit
import pytest
from deployment import Deployment
from fault_cluster import PORTS, PUBLIC_HOST
from proxy import run_proxy
from support.program import run_command


def create_proxy(deployment, worker, **forwarders):
    """Returns the address of a proxy for `worker`."""
    host, port = worker.address.split(":")
    proxy_port = next(PORTS)
    deployment.enter_context(run_proxy((PUBLIC_HOST, proxy_port), (host, int(port)), **forwarders))
    return f"{PUBLIC_HOST}:{proxy_port}"


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def foreign_worker(tmp_path):
    """A worker with other credentials."""
    (tmp_path / "foreign").mkdir()
    with Deployment(tmp_path / "foreign") as deployment:
        yield deployment.start_worker()


@pytest.mark.parametrize("request_prefix", [b"GET /v1/inventories/", b"GET /v1/manifests/"])
def test_command_switches_if_worker_pauses_in_long_request(deployment, tmp_path, request_prefix):
    paused_worker, worker = deployment.start_worker(), deployment.start_worker()
    job_id = worker.wait_for_outcome(worker.submit_job(deployment.generate_job()))["id"]
    paused_requests = []

    def pause_at_request(source, destination):
        while data := source.recv(1 << 16):
            if data.startswith(request_prefix):
                paused_worker.process.send_signal(signal.SIGSTOP)
                paused_requests.append(data)
            if not paused_requests:
                destination.sendall(data)

    addresses = f"{create_proxy(deployment, paused_worker, forward_requests=pause_at_request)},{worker.address}"
    options = ["--output", tmp_path / "bundle", "--cluster", addresses, "--timeout", "60s"]
    deployment.read_output("export", job_id, "--bundle", *options)
    assert paused_requests


def test_clients_skip_first_address_with_other_credentials(deployment, foreign_worker):
    worker = deployment.start_worker()
    addresses = f"{foreign_worker.address},{worker.address}"
    assert json.loads(deployment.read_output("list", "--json", "--cluster", addresses)) == {"jobs": []}
    assert exactsplit.Client(addresses, credentials=deployment.credentials_path).discover_workers() == [worker.address]


@pytest.mark.parametrize("pause_seconds", [0, 4.5])
def test_clients_skip_most_addresses_with_other_credentials(deployment, foreign_worker, pause_seconds):
    def pause_worker():
        worker.process.send_signal(signal.SIGSTOP)
        threading.Timer(pause_seconds, worker.process.send_signal, [signal.SIGCONT]).start()

    worker = deployment.start_worker()
    addresses = f"{foreign_worker.address},{create_proxy(deployment, foreign_worker)},{worker.address}"
    pause_worker()
    assert json.loads(deployment.read_output("list", "--json", "--cluster", addresses)) == {"jobs": []}
    pause_worker()
    assert exactsplit.Client(addresses, credentials=deployment.credentials_path).list_jobs().empty


@pytest.mark.parametrize("has_stopped_worker", [False, True])
def test_clients_refuse_if_all_addresses_have_other_credentials(deployment, foreign_worker, has_stopped_worker):
    addresses = f"{foreign_worker.address},{create_proxy(deployment, foreign_worker)}"
    addresses += f",{PUBLIC_HOST}:{next(PORTS)}" if has_stopped_worker else ""
    assert "authenticate" in run_command("list", "--cluster", addresses, env=deployment.environment, exit_code=2).stderr
    client = exactsplit.Client(addresses, credentials=deployment.credentials_path, timeout=30)
    for _ in range(2):
        with pytest.raises(exactsplit.RefusedError, match="authenticate"):
            client.list_jobs()


def test_python_error_names_other_credentials_beside_paused_worker(deployment, foreign_worker):
    worker = deployment.start_worker()
    client = exactsplit.Client(
        [foreign_worker.address, worker.address], credentials=deployment.credentials_path, timeout=2.5
    )
    worker.process.send_signal(signal.SIGSTOP)
    with pytest.raises(exactsplit.UnavailableError, match=f"credentials are expected at {foreign_worker.address}"):
        client.list_jobs()
    worker.process.send_signal(signal.SIGCONT)


def test_python_error_omits_credentials_that_the_address_has_since_accepted(deployment, tmp_path):
    address = f"{PUBLIC_HOST}:{next(PORTS)}"
    (tmp_path / "foreign").mkdir()
    client = exactsplit.Client([address], credentials=deployment.credentials_path, timeout=2.5)
    with Deployment(tmp_path / "foreign") as foreign_deployment:
        foreign_deployment.start_worker("--listen", address)
        with pytest.raises(exactsplit.RefusedError):
            client.list_jobs()
    worker = deployment.start_worker("--listen", address)
    assert client.list_jobs().empty
    worker.process.send_signal(signal.SIGSTOP)
    os.waitpid(worker.process.pid, os.WUNTRACED)  # Its threads run until the signal is delivered.
    with pytest.raises(exactsplit.UnavailableError) as error:
        client.list_jobs()
    worker.process.send_signal(signal.SIGCONT)
    assert "credentials" not in str(error.value)


def test_python_client_switches_if_another_cluster_takes_the_port(deployment, tmp_path):
    address = f"{PUBLIC_HOST}:{next(PORTS)}"
    stopped_worker, worker = deployment.start_worker("--listen", address), deployment.start_worker()
    client = exactsplit.Client([address, worker.address], credentials=deployment.credentials_path)
    assert client.list_jobs().empty
    stopped_worker.stop_process()
    (tmp_path / "foreign").mkdir()
    with Deployment(tmp_path / "foreign") as foreign_deployment:
        foreign_deployment.start_worker("--listen", address)
        assert client.list_jobs().empty


def test_clients_retry_a_response_that_is_cut_at_any_byte(deployment):
    worker = deployment.start_worker()
    responses = []

    def cut_response(source, destination):
        responses.append(source.recv(1 << 16))
        destination.sendall(responses[-1][: min(len(responses) - 1, len(responses[-1]) - 1)])

    addresses = f"{create_proxy(deployment, worker, forward_responses=cut_response)},{worker.address}"
    for list_jobs in (
        lambda: json.loads(deployment.read_output("list", "--json", "--cluster", addresses))["jobs"],
        lambda: exactsplit.Client(addresses, credentials=deployment.credentials_path).list_jobs(),
    ):
        responses.clear()
        while not responses or len(responses) < len(responses[-1]):
            assert len(list_jobs()) == 0


@pytest.mark.parametrize("client_name", ["command", "python"])
def test_timeout_limits_the_last_attempt_at_a_paused_worker(deployment, client_name):
    """Without that limit, the attempts take 3, 6, 12 and 24 s."""
    worker = deployment.start_worker()
    worker.process.send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    if client_name == "command":
        run_command("list", "--cluster", worker.address, "--timeout", "25s", exit_code=3, env=deployment.environment)
    else:
        with pytest.raises(exactsplit.UnavailableError):
            exactsplit.Client([worker.address], credentials=deployment.credentials_path, timeout=25).list_jobs()
    assert 25 <= time.monotonic() - start_time < 38
