"""The store is restored from an older backup under running workers, or some of its objects are unreadable."""

import contextlib
import itertools
import shutil

import pytest
from deployment import Deployment
from fault_cluster import PORTS, PUBLIC_HOST, FaultCluster
from faults import pause_node
from file_faults import FileFaults
from promise_check.history import HistoryWriter
from promise_check.load import LoadGenerator
from promise_check.workload import load_cases
from s3_fault_proxy import FaultHandler, run_fault_proxy
from s3_servers import BUCKET
from store_backup import copy_store, get_job_id, restore_store
from support.program import wait_until
from users import create_user


@pytest.mark.parametrize("is_lost_job_running", [False, True])
def test_job_that_reuses_lost_request_id_gets_its_own_policy(tmp_path, near_tie_case, is_lost_job_running):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker() for _ in range(3)]
        backup_directory = copy_store(deployment)
        lost_job = deployment.generate_long_job() if is_lost_job_running else deployment.generate_job()
        job_path = workers[0].submit_job(lost_job, request_id="nightly", worker_count=3)
        for worker in workers:
            if is_lost_job_running:
                worker.wait_for_worker_count(job_path, 3)
            else:
                worker.wait_for_result(job_path)
        restore_store(deployment, backup_directory)
        assert [worker.send_request("GET", job_path).status for worker in workers] == [404] * 3
        # As if the lost job had written its inventory pin and its plan after the restore.
        shutil.copytree(tmp_path / "lost/jobs", deployment.store / "jobs", dirs_exist_ok=True)
        assert workers[1].submit_job(near_tie_case.job, request_id="nightly", worker_count=3) == job_path
        for worker in workers:
            assert worker.wait_for_result(job_path).decode() == near_tie_case.policy


@pytest.mark.parametrize(
    ("fault", "path_pattern"), [("blocked_read", "*.parquet"), ("sync_error", "*/store/outcomes/*")]
)
def test_job_that_is_unfinished_in_backup_finishes_again(tmp_path, near_tie_case, file_faults, fault, path_pattern):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker(launcher=file_faults.launcher) for _ in range(3)]
        with file_faults.enable_fault(fault, path_pattern):
            job_path = workers[0].submit_job(near_tie_case.job, worker_count=3)
            file_faults.wait_for_injection(fault)
            backup_directory = copy_store(deployment)
        for worker in workers:
            worker.wait_for_result(job_path)
        restore_store(deployment, backup_directory)
        assert workers[1].wait_for_result(job_path).decode() == near_tie_case.policy
        outcome = workers[2].request_document(job_path + "/outcome")
        assert (deployment.store / "outcomes" / get_job_id(job_path)).exists()
        assert (deployment.store / "inventories" / outcome["inventory"]).exists()
        assert (deployment.store / "manifests" / outcome["details"]["manifest"]).exists()


def test_former_member_that_cannot_read_record_does_not_stop_restored_job(
    tmp_path, near_tie_case, file_faults, file_fault_library
):
    with Deployment(tmp_path) as deployment:
        member_faults = FileFaults(file_fault_library, tmp_path / "member_faults")
        acceptor, member = (
            deployment.start_worker(launcher=faults.launcher) for faults in (file_faults, member_faults)
        )
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_path = acceptor.submit_job(near_tie_case.job, worker_count=2)
            file_faults.wait_for_injection("blocked_read")
            backup_directory = copy_store(deployment)
        acceptor.wait_for_result(job_path)
        wait_until(lambda: member.request_document("/v1/workers/self")["active_job_count"] == 0)
        (backup_directory / "leases").symlink_to(tmp_path / "lost/leases")  # The first poll must include the member.
        with member_faults.enable_fault("bad_sector", "*/records/*"):
            restore_store(deployment, backup_directory)
            assert acceptor.wait_for_result(job_path).decode() == near_tie_case.policy


def test_repeated_submission_is_not_refused_if_restore_removes_its_record(tmp_path):
    def serve_request(handler):
        if handler.operation == "GET" and "/records/" in handler.key and next(read_indexes) == removal_index:
            proxy.file_system.delete_file(f"{BUCKET}/{handler.key}")
        handler.forward_request()

    with (
        run_fault_proxy(tmp_path) as proxy,
        Deployment(tmp_path, store=f"s3://{BUCKET}/store", variables=proxy.variables) as deployment,
    ):
        worker = deployment.start_worker()
        job = deployment.generate_job()
        for removal_index in range(4):
            submission = {"job": job, "request_id": f"request{removal_index}"}
            worker.run_job(**submission)
            read_indexes = itertools.count()
            proxy.serve_request = serve_request
            response = worker.send_request("POST", "/v1/jobs", submission)
            proxy.serve_request = FaultHandler.forward_request
            assert response.status in (200, 201, 503), response.body


def test_promises_hold_for_jobs_of_backup_that_is_restored_under_load(tmp_path, workload_directory):
    cases = load_cases(workload_directory).values()

    def wait_for_more_outcomes():
        outcome_count = len(cluster.load.final_responses)
        wait_until(lambda: len(cluster.load.final_responses) >= outcome_count + 5)

    with FaultCluster(tmp_path) as cluster:
        nodes = cluster.add_nodes(3)
        cluster.load.start_submitters(8, cases, len(nodes))
        wait_for_more_outcomes()
        with contextlib.ExitStack() as stack, cluster.client.history.lock:
            for node in nodes:
                stack.enter_context(pause_node(node))
            backup_directory, backup_history = copy_store(cluster), cluster.history_path.read_bytes()
        wait_for_more_outcomes()
        restore_store(cluster, backup_directory)
        cluster.load.stop_threads()
        # A restore keeps only the promises that were made before the backup.
        cluster.history_path.write_bytes(backup_history)
        cluster.client.history = HistoryWriter(cluster.history_path)
        cluster.load = LoadGenerator(cluster.client, seed=1)
        cluster.load.start_submitters(8, cases, len(nodes))
        wait_for_more_outcomes()


def truncate_file(path):
    path.write_bytes(path.read_bytes()[:-1])


def test_unreadable_objects_do_not_stop_recovery_of_other_jobs(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment:
        store = deployment.store
        address = f"{PUBLIC_HOST}:{next(PORTS)}"
        worker = deployment.start_worker("--listen", address, launcher=file_faults.launcher)
        small_job = deployment.generate_job()
        with file_faults.enable_fault("sync_error", "*/store/outcomes/*"):
            corrupt, empty, newer, index_only, ended = (get_job_id(worker.submit_job(small_job)) for _ in range(5))
            job_path = worker.submit_job(near_tie_case.job)
            worker.wait_for_worker_count(job_path, 1)
            file_faults.wait_for_injection("sync_error")
            worker.process.kill()
            worker.process.wait()
        truncate_file(store / "records" / corrupt)
        (store / "records" / empty).write_text("")
        (store / "records" / newer).write_text("exactsplit-object 99 0\n")
        (store / "records" / index_only).unlink()
        truncate_file(*store.glob(f"active/*{index_only}"))
        (store / "outcomes" / ended).write_text("corrupt")
        truncate_file(store / "jobs" / get_job_id(job_path) / "plans/0000000001")

        worker = deployment.start_worker("--listen", address)
        assert worker.wait_for_result(job_path).decode() == near_tie_case.policy
        wait_until(lambda: not any(store.glob(f"active/*{get_job_id(job_path)}")))
        states = {job["id"]: job["state"] for job in worker.request_document("/v1/jobs")["jobs"]}
        expected_states = dict.fromkeys([corrupt, empty, newer, ended], "unreadable")
        assert states == expected_states | {get_job_id(job_path): "succeeded"}
        assert deployment.read_output("list", "--cluster", address).count("unreadable") == 4
        assert not (store / "outcomes" / newer).exists()

        (store / "records" / corrupt).unlink()  # The index entry replaces it.
        wait_until((store / "records" / corrupt).exists)
        assert worker.wait_for_result(f"/v1/jobs/{corrupt}") == worker.run_job(small_job)


def test_job_that_reuses_lost_request_id_has_its_own_readers(tmp_path):
    with Deployment(tmp_path) as deployment:
        first_worker, second_worker = (deployment.start_worker() for _ in range(2))
        jobs = [deployment.generate_job(row_count=row_count) for row_count in (1000, 2000)]
        users = [create_user(deployment, first_worker, "alice", "analyst", job["input"]["paths"]) for job in jobs]
        backup_directory = copy_store(deployment)
        job_path = users[0].submit_job(jobs[0], request_id="nightly")
        users[0].wait_for_result(job_path)
        restore_store(deployment, backup_directory)
        result = users[1].switch_worker(second_worker).run_job(jobs[1], request_id="nightly")
        assert users[0].send_request("GET", job_path + "/result").status == 404
        assert users[1].wait_for_result(job_path) == result


@pytest.mark.xfail(strict=True, reason="Only the store records a revocation")
def test_token_stays_revoked_after_restore(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        user = create_user(deployment, worker, "alice", "analyst", [tmp_path / "data"])
        backup_directory = copy_store(deployment)
        deployment.read_output("token", "revoke", "alice", "--cluster", worker.address)
        worker.stop_process()
        restore_store(deployment, backup_directory)
        assert user.switch_worker(deployment.start_worker()).send_request("GET", "/v1/jobs").status != 200
