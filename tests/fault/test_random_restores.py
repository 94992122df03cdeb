"""Live backups are restored while a cluster runs training and `apply` jobs, and clients cancel some of them."""

import contextlib
import functools
import hashlib
import json
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from fault_cluster import FaultCluster
from promise_check.checker import group_jobs
from promise_check.client import Job
from promise_check.history import FINAL_STATES, HistoryWriter, get_state, is_acknowledgment, read_events
from promise_check.load import LoadGenerator
from promise_check.workload import create_apply_cases, load_cases
from pyarrow import fs
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from store_backup import export_bundle, restore_store
from support.program import wait_until

ROUND_COUNT = 2


def list_entries(file_system, directory, recursive=False):
    entries = file_system.get_file_info(fs.FileSelector(directory, recursive=recursive, allow_not_found=True))
    return sorted((entry for entry in entries if "/." not in entry.path[len(directory) :]), key=lambda e: e.path)


def read_objects(file_system, directory):
    """Yields the path and content of each object below `directory`. Like cp -r, lists a directory when it enters it."""
    for entry in list_entries(file_system, directory):
        if entry.is_file:
            try:
                with file_system.open_input_file(entry.path) as file:
                    yield entry.path, file.read()
            except OSError as error:  # A worker may remove the object before it is opened or read.
                is_absent = isinstance(error, FileNotFoundError) or re.search("NOT_FOUND|NO_SUCH_KEY", str(error))
                # PyArrow reports a failed flush if the body of the 404 response is larger than the object.
                if not is_absent and file_system.get_file_info(entry.path).is_file:
                    raise
        else:
            yield from read_objects(file_system, entry.path)


def restore_directory(cluster, objects):
    backup_directory = cluster.directory / "backup"
    for path, content in objects.items():
        backup_path = backup_directory / Path(path).relative_to(cluster.store)
        backup_path.parent.mkdir(parents=True, exist_ok=True)
        backup_path.write_bytes(content)
    restore_store(cluster, backup_directory)
    (cluster.directory / "lost").rename(cluster.directory / f"lost-{time.time_ns()}")


def restore_in_place(file_system, root, objects):
    """Removes clusters/ first, and writes it last."""
    marker_paths = [path for path in objects if path.startswith(f"{root}/clusters/")]
    for path in marker_paths:
        file_system.delete_file(path)
    stored_paths = {entry.path for entry in list_entries(file_system, root, recursive=True) if entry.is_file}
    for path in stored_paths - objects.keys():
        with contextlib.suppress(FileNotFoundError):
            file_system.delete_file(path)
    for path in sorted(objects.keys() - stored_paths, key=marker_paths.__contains__):
        with file_system.open_output_stream(path, compression=None) as stream:
            stream.write(objects[path])


def wait_for_more_outcomes(cluster):
    outcome_count = len(cluster.load.final_responses)
    wait_until(lambda: len(cluster.load.final_responses) >= outcome_count + 2)


def forget_responses(cluster, backup_time):
    """A restore keeps only the promises that were made before its backup began. Later requests may have an effect."""
    events = read_events(cluster.history_path)
    events = [event for event in events if event["type"] != "response" or event["time"] < backup_time]
    cluster.history_path.write_text("".join(json.dumps(event) + "\n" for event in events))
    cluster.client.history = HistoryWriter(cluster.history_path)
    return events


def find_ambiguous_requests(events, objects):
    """Returns the request ids whose record the backup lacks, and which a second record may refuse.

    The output of a lost `apply` job is not empty, and a conflicting submission may have taken the free request id.
    """
    record_ids = {path.rpartition("/records/")[2] for path in objects if "/records/" in path}
    acknowledged_ids = {event["request_id"] for event in events if is_acknowledgment(event)}
    return {
        event["request_id"]
        for event in events
        if (event.get("submission", {}).get("kind") == "apply" or event.get("operation") == "submit_conflict")
        and event["request_id"] not in acknowledged_ids
        and compute_job_id(event["request_id"]) not in record_ids
    }


def compute_job_id(request_id):
    return hashlib.sha256(request_id.encode()).hexdigest()[:24]


def check_displaced_request(worker, file_system, root, events):
    """Submits the request of `events` again, outside the history. Returns whether another job has its id or its output.

    Only then may it be refused. Otherwise the caller records it, and the audit checks it like any other.
    """
    submission = events[0]["submission"]
    job_id = compute_job_id(submission["request_id"])
    operations = {event.get("operation") for event in events}

    def submit_job():
        response = worker.send_request("POST", "/v1/jobs", submission)
        return response.status != 503 and response

    response = wait_until(submit_job)
    assert response.status in (200, 201, 400), response.body
    status = worker.wait_for_outcome(f"/v1/jobs/{job_id}")
    with file_system.open_input_file(f"{root}/records/{job_id}") as file:
        header, record = file.read().decode().split("\n", 1)
    if response.status == 400:
        assert "submit_conflict" in operations, response.body
        assert json.loads(record)["job"]["max_bins"] != submission["job"].get("max_bins")
        return True
    if submission.get("kind") != "apply":
        return False
    identity_path = Path(submission["parameters"]["output"]) / "_JOB"
    if not identity_path.exists() or json.loads(identity_path.read_text())["record_checksum"] == header.split()[2]:
        return False
    is_cancelled = status["state"] == "cancelled" and "cancel" in operations
    assert is_cancelled or (status["state"] == "refused" and "it is not empty" in status["error"]), status
    return True


def wait_for_idle_workers(nodes):
    """A job that the restore has lost may still claim its output."""
    wait_until(lambda: not any(node.worker.request_document("/v1/workers/self")["active_job_count"] for node in nodes))


def wait_for_cancelled_apply_job(cluster):
    def list_states():
        responses = tuple(cluster.load.final_responses)
        return {get_state(response) for response in responses if response["document"].get("kind") == "apply"}

    wait_until(lambda: list_states() >= {"cancelled", "succeeded"})


def wait_for_listed_jobs(worker):
    """Returns the statuses of all jobs once they are final. A listing does not resume a job."""

    def list_final_jobs():
        jobs = worker.request_document("/v1/jobs?limit=10000")["jobs"]
        return all(job["state"] in FINAL_STATES for job in jobs) and jobs

    return wait_until(list_final_jobs)


@pytest.mark.parametrize(("seed", "store"), [(0, "directory"), (1, "directory"), (2, "s3")])
def test_promises_hold_when_live_backups_are_restored(tmp_path, workload_directory, seed, store):
    generator = random.Random(seed)
    cases = load_cases(workload_directory)
    apply_cases = create_apply_cases(cases, tmp_path / "outputs")
    ambiguous_ids = set()
    with contextlib.ExitStack() as stack:
        if store == "s3":
            variables = stack.enter_context(run_minio(tmp_path / "minio"))
            root = f"{BUCKET}/store"
            file_system = fs.S3FileSystem(
                access_key=ACCESS_KEY,
                secret_key=ACCESS_KEY,
                region=variables["AWS_REGION"],
                endpoint_override=variables["AWS_ENDPOINT_URL"],
            )
            cluster = stack.enter_context(FaultCluster(tmp_path, store=f"s3://{root}", variables=variables))
        else:
            cluster = stack.enter_context(FaultCluster(tmp_path))
            root, file_system = str(cluster.store), fs.LocalFileSystem()
        nodes = cluster.add_nodes(3)
        for _ in range(ROUND_COUNT):
            cluster.load.random.seed(generator.random())
            cluster.load.start_submitters(4, cases.values(), len(nodes))
            cluster.load.start_submitters(4, apply_cases.values(), len(nodes))
            wait_for_more_outcomes(cluster)
            wait_for_cancelled_apply_job(cluster)
            backup_time, objects = time.time(), {}
            directories = [entry.path for entry in list_entries(file_system, root) if entry.base_name != "leases"]
            for directory in generator.sample(directories, len(directories)):
                objects.update(read_objects(file_system, directory))
                wait_for_more_outcomes(cluster)
            if store == "s3":
                restore_in_place(file_system, root, objects)
            else:
                restore_directory(cluster, objects)
            cluster.load.stop_threads()
            events = forget_responses(cluster, backup_time)
            cluster.load = LoadGenerator(cluster.client)
            wait_for_listed_jobs(nodes[0].worker)
            ambiguous_ids |= find_ambiguous_requests(events, objects)
            wait_for_idle_workers(nodes)
            # Every request is known, free again or displaced. The audit checks the outcomes of the first two kinds.
            jobs = group_jobs(events)
            check_request = functools.partial(check_displaced_request, nodes[0].worker, file_system, root)
            with ThreadPoolExecutor(8) as executor:
                checks = {key: executor.submit(check_request, jobs[key].events) for key in ambiguous_ids}
            for request_id, job in jobs.items():
                if request_id not in checks or not checks[request_id].result():
                    cluster.client.submit_job(Job(request_id, submission=job.expected["submission"]))
            statuses = wait_for_listed_jobs(nodes[0].worker)
            nodes[0].restart_process()  # Empties its caches.
            for status in statuses:
                if (status["kind"], status["state"]) == ("train", "succeeded"):
                    assert export_bundle(cluster, nodes[0].worker, status["id"])
