"""Job listings that overlap with each other or with a restore."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from deployment import Deployment
from s3_fault_proxy import run_fault_proxy
from s3_servers import BUCKET
from support.program import wait_until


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


def test_listed_outcome_is_shown_after_a_barrier(stored_job):
    proxy, worker, status = stored_job
    requests = []

    def record_request(handler):
        requests.append((handler.operation, handler.key))
        handler.forward_request()

    proxy.serve_request = record_request
    assert worker.request_document("/v1/jobs") == {"jobs": [status]}
    index = requests.index(("GET", f"store/outcomes/{status['id']}"))
    assert any(operation == "PUT" and key.startswith("store/.barriers/") for operation, key in requests[index:])


def test_large_store_is_listed_in_full_once_for_each_copy(tmp_path):
    store_directory = tmp_path / "minio/data" / BUCKET / "store"
    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, store=f"s3://{BUCKET}/store", variables=proxy.variables) as deployment,
    ):
        worker = deployment.start_worker()
        job = deployment.generate_job("--job-only", row_count=200, feature_count=1)
        statuses = [worker.wait_for_outcome(worker.submit_job(job, kind="describe")) for _ in range(3)]
        worker.stop_process()
        first_submission, _, last_submission = sorted((store_directory / "submissions").iterdir())
        first_id, first_time_ms = statuses[0]["id"], statuses[0]["submission_time_ms"]
        for index in range(1000):
            sources_by_key = {
                f"{name}/{index:024x}": store_directory / name / first_id for name in ("records", "outcomes")
            }
            sources_by_key[f"submissions/{first_time_ms - 1 - index},{index:024x}"] = first_submission
            for key, source in sources_by_key.items():
                shutil.copytree(source, store_directory / key, copy_function=os.link)
        shutil.rmtree(last_submission)  # An earlier release wrote none.
        worker = deployment.start_worker()
        wait_until(lambda: list(store_directory.glob("hints/index,*")))
        worker.stop_process()

        requests = []
        proxy.serve_request = lambda handler: (
            requests.append((handler.operation, handler.key)),
            handler.forward_request(),
        )
        worker = deployment.start_worker()
        statuses.append(worker.wait_for_outcome(worker.submit_job(job, kind="describe")))
        for job_id in ("f" * 24, first_id):  # Of a failed submission, and of a lost job whose id was reused.
            proxy.put_object(f"store/submissions/{statuses[-1]['submission_time_ms'] + 1},{job_id}", b"")
        assert worker.request_document("/v1/jobs?limit=4") == {"jobs": statuses[::-1]}
        wait_until(lambda: any(key.startswith("store/hints/index,") for _, key in requests))
        worker.stop_process()
        assert ("LIST", "store/records/") not in requests

        # A backup has missed a submission, and its restore writes the marker again.
        proxy.file_system.delete_file(f"{BUCKET}/store/submissions/{last_submission.name}")
        (marker_path,) = (store_directory / "clusters").iterdir()
        with proxy.file_system.open_input_stream(f"{BUCKET}/store/clusters/{marker_path.name}") as stream:
            proxy.put_object(f"store/clusters/{marker_path.name}", stream.read())
        assert deployment.start_worker().request_document("/v1/jobs?limit=4") == {"jobs": statuses[::-1]}
