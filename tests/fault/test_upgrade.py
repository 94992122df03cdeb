"""Workers of two releases share a store, and never a plan."""

import json
import os
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pyarrow.parquet
import pytest
from deltalake import write_deltalake
from deployment import FINAL_STATES, Deployment, replace_input
from fault_cluster import FaultCluster
from faults import stop_nodes
from promise_check.workload import load_cases
from support.jobs import create_job, create_table
from support.program import PROGRAM, read_line, wait_until


@pytest.fixture(scope="module")
def other_program(tmp_path_factory):
    """$EXACTSPLIT_OTHER_RELEASE, or else a copy of the program with another version number."""
    if "EXACTSPLIT_OTHER_RELEASE" in os.environ:
        return Path(os.environ["EXACTSPLIT_OTHER_RELEASE"])
    release = read_line("--version").split()[-1].encode()
    path = Path(shutil.copy(PROGRAM.parent.parent / "libexec/exactsplit", tmp_path_factory.mktemp("release")))
    other_release = b"9" + release[1:]
    # The linker decides which byte precedes the string.
    path.write_bytes(path.read_bytes().replace(release + b"\0", other_release + b"\0"))
    assert subprocess.check_output([path, "--version"]).split()[-1] == other_release
    return path


@pytest.fixture(params=["upgrade", "downgrade"])
def programs(request, other_program):
    return (other_program, PROGRAM) if request.param == "upgrade" else (PROGRAM, other_program)


def has_joined_plan(worker):
    return "begins with worker_count" in worker.log_path.read_text()


@pytest.mark.parametrize("worker_count", [1, 5])
def test_job_uses_only_workers_of_acceptor_release(tmp_path, near_tie_case, programs, worker_count):
    with Deployment(tmp_path) as deployment:
        other_workers = [deployment.start_worker(program=programs[0]) for _ in range(3)]
        acceptor, _ = (deployment.start_worker(program=programs[1]) for _ in range(2))
        job_path = acceptor.submit_job(near_tie_case.job, worker_count=worker_count)
        assert other_workers[0].wait_for_result(job_path).decode() == near_tie_case.policy
        assert acceptor.request_document(job_path + "/report")["worker_count"] == min(worker_count, 2)
        assert not any(map(has_joined_plan, other_workers))


def test_job_waits_for_only_holder_with_another_release(tmp_path, other_program):
    with Deployment(tmp_path) as deployment:

        def start_worker(directory, program=PROGRAM):
            return deployment.start_worker(
                "--failure-timeout", "0.5s", launcher=["env", f"--chdir={directory}"], program=program
            )

        job = deployment.generate_job("--files", 1)
        path = next(Path(job["input"]["paths"][0]).glob("*.parquet"))
        job = replace_input(job, paths=["/proc/self/cwd/data"])
        digest = start_worker(path.parents[1], other_program).request_document("/v1/inventories", {"job": job})[
            "digest"
        ]
        (tmp_path / "unmounted/data").mkdir(parents=True)
        shutil.copy(path, tmp_path / "unmounted/data/new.parquet")
        worker = start_worker(tmp_path / "unmounted")
        job_path = worker.submit_job(replace_input(job, inventory=digest))
        status = worker.request_document(job_path + "?wait_ms=15000")
        assert status["state"] not in FINAL_STATES, status
        start_worker(path.parents[1])
        assert worker.wait_for_outcome(job_path)["state"] == "succeeded"


@pytest.mark.parametrize("stop_method", ["terminate", "kill"])
def test_running_job_finishes_after_all_workers_are_replaced(
    tmp_path, near_tie_case, file_faults, programs, stop_method
):
    with Deployment(tmp_path) as deployment, file_faults.enable_fault("sync_error", "*/store/outcomes/*"):
        old_workers = [deployment.start_worker(program=programs[0], launcher=file_faults.launcher) for _ in range(3)]
        job_path = old_workers[0].submit_job(near_tie_case.job, worker_count=3)
        file_faults.wait_for_injection("sync_error")  # The old workers cannot save the outcome.
        new_workers = []
        while old_workers:
            old_workers[0].wait_for_worker_count(job_path, len(old_workers))
            assert not any(map(has_joined_plan, new_workers))
            worker = old_workers.pop()
            getattr(worker.process, stop_method)()
            worker.process.wait()
            new_workers.append(deployment.start_worker(program=programs[1]))
        assert new_workers[0].wait_for_result(job_path).decode() == near_tie_case.policy
        assert any(map(has_joined_plan, new_workers))


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL], ids=["terminate", "kill"])
def test_promises_hold_during_rolling_upgrade_under_load(tmp_path, workload_directory, programs, signal_number):
    with FaultCluster(tmp_path) as cluster:
        nodes = cluster.add_nodes(4, "--data-directory", workload_directory, program=programs[0])
        cases = load_cases(workload_directory, is_local=signal_number == signal.SIGTERM)
        del cases["wide_with_runner_ups"]  # Release 0.3.0 has no runner_up_count.
        cluster.load.start_submitters(4, cases.values(), len(nodes))
        for node in nodes:
            job_count = len(cluster.load.final_responses) + 6
            wait_until(lambda job_count=job_count: len(cluster.load.final_responses) >= job_count)
            with stop_nodes([node], signal_number):
                node.program = programs[1]


def test_worker_of_other_release_shows_progress_and_cancels_job(tmp_path, programs):
    with Deployment(tmp_path) as deployment:
        member, other_worker = (deployment.start_worker(program=program) for program in programs)
        job_path = member.submit_job(deployment.generate_long_job())
        other_worker.wait_for_worker_count(job_path, 1)
        assert other_worker.request_document(job_path + "/cancel", {})["state"] == "cancelled"
        wait_until(lambda: member.request_document("/v1/workers/self")["active_job_count"] == 0)


@pytest.mark.parametrize("stop_pattern", ["*/active/*", "*/jobs/*/pin", "*/plans/*"], ids=["entry", "pin", "plan"])
@pytest.mark.parametrize("feature", ["listing", "types", "table"])
def test_other_release_does_not_harm_job_whose_workers_are_lost(
    tmp_path, file_faults, other_program, feature, stop_pattern
):
    """An earlier release has other rules for these features, so it must leave the job unfinished."""
    if feature == "table":
        write_deltalake(tmp_path / "data", create_table())
    else:
        (tmp_path / "data").mkdir()
        pyarrow.parquet.write_table(create_table(), tmp_path / "data/part.parquet")
    job = create_job(
        input={"paths": [str(tmp_path / "data")]}, **({"types": {"x": "number"}} if feature == "types" else {})
    )
    submission = {"job": job, "request_id": "nightly"}
    with Deployment(tmp_path) as deployment, ThreadPoolExecutor(1) as executor:
        acceptor = deployment.start_worker(launcher=file_faults.launcher)
        with file_faults.enable_fault("stop_after_link", stop_pattern):
            executor.submit(acceptor.send_request, "POST", "/v1/jobs", submission)
            file_faults.wait_for_injection("stop_after_link")
            acceptor.process.kill()
            acceptor.process.wait()
        has_record = any(deployment.store.glob("records/*"))  # A table's pin precedes the record.
        other_worker = deployment.start_worker("--listen", acceptor.address, program=other_program)
        job_path = other_worker.submit_job(job, request_id="nightly")
        status = other_worker.request_document(job_path + "?wait_ms=5000")
        # Without a record, the other worker has accepted the job itself.
        if "EXACTSPLIT_OTHER_RELEASE" in os.environ and has_record:
            assert status["state"] not in FINAL_STATES, status
            assert not has_joined_plan(other_worker)
        worker = deployment.start_worker()
        assert other_worker.wait_for_result(job_path) == worker.run_job(job)


def test_other_release_does_not_harm_preparation_whose_worker_is_lost(tmp_path, file_faults, other_program):
    pyarrow.parquet.write_table(create_table(), tmp_path / "part.parquet")
    with Deployment(tmp_path) as deployment, ThreadPoolExecutor(1) as executor:
        acceptor = deployment.start_worker(launcher=file_faults.launcher)
        other_worker = deployment.start_worker(program=other_program)
        submission = {"job": create_job(input={"paths": [str(tmp_path / "part.parquet")]}), "kind": "prepare"}
        with file_faults.enable_fault("stop_after_link", "*/plans/*"):
            executor.submit(acceptor.send_request, "POST", "/v1/jobs", submission)
            file_faults.wait_for_injection("stop_after_link")
            acceptor.process.kill()
            acceptor.process.wait()
        (job,) = other_worker.request_document("/v1/jobs")["jobs"]
        successor = deployment.start_worker("--listen", acceptor.address, program=other_program)
        assert successor.request_document(f"/v1/jobs/{job['id']}?wait_ms=5000")["state"] in (
            "queued",
            "waiting",
            "running",
            "succeeded",
        )
        summary = json.loads(deployment.start_worker().wait_for_result(f"/v1/jobs/{job['id']}"))
        assert (summary["row_count"], summary["unstored_bytes"]) == (1200, 0)


def test_resumes_job_with_index_key_of_release_0_3_0(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_long_job())
        worker.process.kill()
        worker.process.wait()
        (index_entry,) = (deployment.store / "active").iterdir()
        pool_id, _, job_id = index_entry.name.split(",")
        old_entry = index_entry.rename(index_entry.with_name(f"{pool_id},2,{job_id}"))
        worker = deployment.start_worker()
        wait_until(lambda: has_joined_plan(worker))
        worker.request_document(job_path + "/cancel", {})
        wait_until(lambda: not old_entry.exists())


def test_job_on_deleted_directory_is_suspended_after_20_failure_timeouts(tmp_path, other_program):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--files", 2)
        worker = deployment.start_worker("--failure-timeout", "0.5s")
        digest = worker.request_document("/v1/inventories", {"job": job})["digest"]
        other_worker = deployment.start_worker("--failure-timeout", "0.5s", program=other_program)
        shutil.rmtree(job["input"]["paths"][0])
        start_time = time.monotonic()
        job_path = worker.submit_job(replace_input(job, inventory=digest), worker_count=1)
        epoch = worker.request_document(job_path + "?wait_ms=5000")["progress"]["epoch"]
        other_worker.process.terminate()
        assert worker.request_document(job_path + "?wait_ms=8500")["progress"]["epoch"] > epoch > 0
        assert time.monotonic() - start_time < 16
