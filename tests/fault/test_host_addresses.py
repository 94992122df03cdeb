"""The first IP address of a worker's host name drops packets."""

import ipaddress
import json
import os
import socket
import subprocess

import pytest
from deployment import Deployment
from fault_cluster import PORTS, PUBLIC_HOST
from support.program import PROGRAM, UNSHARE


def drop_connections(deployment, address):
    """Fills the backlog of a listener, so that the kernel drops each further SYN."""
    deployment.enter_context(socket.create_server(address, backlog=0))
    deployment.enter_context(socket.create_connection(address))


@pytest.mark.parametrize("dropped_option", ["--listen", "--peer-port"])
def test_client_and_peers_use_second_address(tmp_path, dropped_option):
    dropping_host = str(ipaddress.ip_address("127.32.0.0") + os.getpid())
    (tmp_path / "hosts").write_text(f"{dropping_host} worker-host\n{PUBLIC_HOST} worker-host\n")
    launcher = [*UNSHARE, "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', tmp_path / "hosts"]
    with Deployment(tmp_path, variables={"RESOLV_MULTI": "on"}) as deployment:
        deployment.generate_job()
        for _ in range(2):
            ports = {"--listen": next(PORTS), "--peer-port": next(PORTS)}
            drop_connections(deployment, (dropping_host, ports[dropped_option]))
            options = [f"--listen={PUBLIC_HOST}:{ports['--listen']}", f"--peer-port={ports['--peer-port']}"]
            worker = deployment.start_worker(*options, "--advertise", "worker-host", launcher=launcher)
        command = [*launcher, PROGRAM, "run", tmp_path / "loans6000/job.json", "--cluster", worker.address]
        command += ["--workers=2", "--timeout=60s", "--report", tmp_path / "report.json"]
        subprocess.run(command, env=deployment.environment, stdout=subprocess.DEVNULL, check=True)
        assert json.loads((tmp_path / "report.json").read_text())["worker_count"] == 2
