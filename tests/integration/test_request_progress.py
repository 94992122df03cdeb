"""Requests that clients have abandoned do not block other requests."""

import contextlib
import http.client

from deployment import Deployment
from support.program import wait_until

MAX_RUNNING_REQUEST_COUNT = 48  # At 128 MiB.


def test_long_polls_end_when_their_connections_close(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.memory_limit = "128MiB"
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_long_job())
        with contextlib.ExitStack() as connections:
            for _ in range(MAX_RUNNING_REQUEST_COUNT + 1):
                connection = connections.enter_context(contextlib.closing(http.client.HTTPConnection(worker.address)))
                connection.request("GET", job_path + "?wait_ms=60000", headers=worker.authorization)
            wait_until(lambda: worker.send_request("GET", job_path).status == 503)
        wait_until(lambda: worker.send_request("POST", job_path + "/cancel").status == 200, timeout=30)
