"""Each write and removal on S3 times out once, and takes effect after later commands."""

import contextlib
import json
import threading

import pyarrow.fs
import pytest
from deployment import Deployment
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET
from support.program import wait_until
from test_gc import ALL_KINDS, export_bundle, finish_job, run_gc
from test_old_stores import get_job_id


@pytest.fixture
def proxy(tmp_path):
    with run_fault_proxy(tmp_path) as proxy:
        yield proxy


@pytest.fixture
def deployment(tmp_path, proxy):
    with Deployment(tmp_path, f"s3://{BUCKET}/store", proxy.variables) as deployment:
        yield deployment


@contextlib.contextmanager
def postpone_writes(proxy):
    """Postpones the first attempt of each write and removal, and forwards the second."""
    failed_requests, lock = set(), threading.Lock()

    def serve_request(handler):
        request = (handler.command, handler.key)
        with lock:
            is_postponed = handler.command in ("PUT", "DELETE") and request not in failed_requests
            (failed_requests.add if is_postponed else failed_requests.discard)(request)
        (handler.postpone_request if is_postponed else handler.forward_request)()

    proxy.serve_request = serve_request
    yield
    proxy.serve_request = FaultHandler.forward_request


def deliver_requests(proxy, read_state):
    """Delivers the postponed requests, the removals first, and checks that none changes read_state()."""
    expected_state = read_state()
    handlers, proxy.postponed_handlers = proxy.postponed_handlers, []
    assert {handler.command for handler in handlers} == {"PUT", "DELETE"}
    for handler in sorted(handlers, key=lambda handler: handler.command):
        handler.fetch_response()
        assert read_state() == expected_state, f"after {handler.command} {handler.key}"


def read_bodies(worker, paths):
    responses = [worker.send_request("GET", path) for path in paths]
    assert all(response.status == 200 for response in responses), responses
    return [response.body for response in responses]


def read_objects(proxy, prefix):
    files = proxy.file_system.get_file_info(pyarrow.fs.FileSelector(f"{BUCKET}/{prefix}", recursive=True))
    objects = {}
    for file in files:
        if file.is_file:
            with contextlib.suppress(FileNotFoundError), proxy.file_system.open_input_file(file.path) as stream:
                objects[file.path.removeprefix(f"{BUCKET}/")] = stream.read()
    return objects


@pytest.mark.parametrize("round_count", [1, 3])
@pytest.mark.parametrize("creator", ["job", "citing_job", "import"])
def test_late_requests_of_gc_take_nothing_from_later_commands(deployment, proxy, creator, round_count):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    with postpone_writes(proxy):
        for index in range(round_count):
            status = finish_job(worker, job, f"old-{index}")
            manifest_path = "/v1/manifests/" + status["details"]["manifest"]
            manifest = worker.send_request("GET", manifest_path + "/encoded").body
            counts = run_gc(deployment, worker, kinds=ALL_KINDS)
            assert (counts["manifests"], counts["inventories"]) == (1, 1)
    paths = [manifest_path + "/encoded"]
    if creator != "job":
        assert worker.send_request("POST", "/v1/manifests/encoded", manifest).status == 200
        inventory = worker.request_document("/v1/inventories", {"job": job})["digest"]
        job.pop("max_bins", None)
        job |= {"manifest": status["details"]["manifest"], "input": job["input"] | {"inventory": inventory}}
    if creator != "import":
        job_id = finish_job(worker, job, "new")["id"]
        bundle = export_bundle(deployment, worker, job_id).read_bytes()
        paths += [f"/v1/jobs/{job_id}/result", f"/v1/jobs/{job_id}/outcome"]
    deliver_requests(proxy, lambda: read_bodies(worker, paths))
    worker.stop_process()
    worker = deployment.start_worker()  # It has no cached object.
    assert [entry["digest"] for entry in worker.request_document("/v1/manifests")["manifests"]] == [
        status["details"]["manifest"]
    ]
    if creator == "import":
        read_bodies(worker, [f"/v1/inventories/{inventory}"])
    else:
        assert export_bundle(deployment, worker, job_id).read_bytes() == bundle
    deployment.read_output(
        "gc", "--older-than=1ms", "--cluster", worker.address, *(f"--include={kind}" for kind in ALL_KINDS)
    )
    assert worker.request_document("/v1/manifests") == {"manifests": []}


def test_late_removal_takes_no_listing_from_waiting_job(deployment, proxy):
    worker = deployment.start_worker()
    job = deployment.generate_job("--files", 400)
    result = worker.run_job(job)
    with postpone_writes(proxy):
        assert run_gc(deployment, worker)["listings"] == 1
    proxy.serve_request = lambda handler: (
        handler.deny_request()
        if handler.command == "PUT" and handler.key.endswith("/pin")
        else handler.forward_request()
    )
    job_path = worker.submit_job(job)
    worker.process.kill()
    worker.process.wait()
    proxy.serve_request = FaultHandler.forward_request
    for handler in proxy.postponed_handlers:
        if handler.command == "DELETE":
            handler.fetch_response()
    assert deployment.start_worker("--listen", worker.address).wait_for_result(job_path) == result


def test_late_requests_of_jobs_change_no_outcome_and_no_output(deployment, proxy):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    output_uri = f"s3://{BUCKET}/output"
    with postpone_writes(proxy):
        job_paths = [worker.submit_job(job), worker.submit_job(deployment.generate_long_job())]
        policy_path = deployment.directory / "policy.json"
        policy_path.write_bytes(worker.wait_for_result(job_paths[0]))
        assert worker.request_document(job_paths[1] + "/cancel", {})["state"] == "cancelled"
        arguments = [policy_path, *job["input"]["paths"], "--output", output_uri, "--key", "f0000"]
        deployment.read_output("apply", *arguments, "--cluster", worker.address)
        job_paths.append("/v1/jobs/" + worker.request_document("/v1/jobs")["jobs"][0]["id"])
    bundle = export_bundle(deployment, worker, job_paths[0].rsplit("/", 1)[1]).read_bytes()

    def read_state():
        output = {key: content for key, content in read_objects(proxy, "output").items() if "/." not in key}
        assert "output/_SUCCESS" in output
        return read_bodies(worker, [path + "/outcome" for path in job_paths]), output

    deliver_requests(proxy, read_state)
    assert export_bundle(deployment, worker, job_paths[0].rsplit("/", 1)[1]).read_bytes() == bundle
    assert worker.run_job(job) == policy_path.read_bytes()
    wait_until(lambda: worker.request_document("/v1/workers/self")["active_job_count"] == 0)


def test_late_refusal_from_half_deleted_store_has_no_effect_in_restored_store(deployment, proxy):
    worker = deployment.start_worker()
    job = deployment.generate_job()
    status = finish_job(worker, job, "first")
    job.pop("max_bins", None)
    job["manifest"] = status["details"]["manifest"]
    outcome_key = "store/outcomes/" + get_job_id("second")

    def run_until_save(submit_job):
        proxy.serve_request = lambda handler: (
            handler.postpone_request()
            if (handler.command, handler.key) == ("PUT", outcome_key)
            else handler.forward_request()
        )
        proxy.postponed_handlers = []
        saver = submit_job()
        wait_until(lambda: proxy.postponed_handlers)
        saver.process.kill()
        saver.process.wait()
        proxy.serve_request = FaultHandler.forward_request
        return proxy.postponed_handlers[0]

    run_until_save(lambda: worker.submit_job(job, request_id="second") and worker)
    backup = read_objects(proxy, "store")
    for key in backup:
        if key.endswith(job["manifest"]):
            proxy.file_system.delete_file(f"{BUCKET}/{key}")
    refusal = run_until_save(lambda: deployment.start_worker("--listen", worker.address))
    assert json.loads(refusal.body.split(b"\n")[1])["state"] == "refused"
    for key in read_objects(proxy, "store").keys() - backup.keys():
        proxy.file_system.delete_file(f"{BUCKET}/{key}")
    for key, content in backup.items():
        proxy.put_object(key, content)
    refusal.fetch_response()
    worker = deployment.start_worker("--listen", worker.address)
    assert worker.wait_for_outcome("/v1/jobs/" + get_job_id("second"))["result_digest"] == status["result_digest"]


def test_record_blocks_earlier_releases_if_the_version_marker_is_denied(deployment, proxy):
    worker = deployment.start_worker()
    proxy.serve_request = lambda handler: (
        handler.deny_request() if "/crashes/version" in handler.key else handler.forward_request()
    )
    worker.run_job(deployment.generate_job())
    (record,) = read_objects(proxy, "store/records").values()
    assert record.startswith(b"exactsplit-object 4 ")
