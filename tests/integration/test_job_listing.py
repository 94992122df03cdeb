"""Job listings that overlap with each other or with a restore."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET


@pytest.fixture
def stored_job(tmp_path):
    """Yields the store's proxy, a worker, and the status of the store's only job."""
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, store=f"s3://{BUCKET}/store", variables=proxy.variables) as deployment,
    ):
        worker = deployment.start_worker()
        job = deployment.generate_job("--job-only", row_count=200, feature_count=1)
        yield proxy, worker, worker.wait_for_outcome(worker.submit_job(job, kind="freeze"))


def test_concurrent_listings_share_searches_of_the_store(stored_job):
    proxy, worker, status = stored_job
    searches = []

    def delay_search(handler):
        if (handler.operation, handler.key) == ("LIST", "store/records/"):
            searches.append(handler.path)
            time.sleep(1)
        handler.forward_request()

    proxy.serve_request = delay_search
    with ThreadPoolExecutor(32) as executor:
        listings = list(executor.map(worker.request_document, ["/v1/jobs"] * 32))
    assert listings == [{"jobs": [status]}] * 32
    assert len(searches) < 16


def test_job_that_a_restore_removes_is_not_listed_as_unreadable(stored_job):
    proxy, worker, status = stored_job
    record_key = f"store/records/{status['id']}"

    def hide_record(handler):
        if handler.key != record_key:
            return handler.forward_request()
        body = b"" if handler.command == "HEAD" else b"<Error><Code>NoSuchKey</Code></Error>"
        return handler.wfile.write(b"HTTP/1.1 404 Not Found\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    proxy.serve_request = hide_record
    response = worker.send_request("GET", "/v1/jobs")
    assert response.status == 503
    assert b"during the listing" in response.body
