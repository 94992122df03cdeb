"""The run report is complete whichever member saves the outcome."""

import signal
import time

import pytest
from deployment import Deployment, replace_input
from support.program import wait_until


def submit_blocked_job(deployment, worker, job, file_faults, worker_count):
    inspector = deployment.start_worker("--pool", "inventory")
    inventory = inspector.request_document("/v1/inventories", {"job": job})["digest"]
    job_path = worker.submit_job(replace_input(job, inventory=inventory), worker_count=worker_count)
    file_faults.wait_for_injection("blocked_read")
    return job_path


def test_report_has_activities_when_root_fails_before_it_saves(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker(launcher=file_faults.launcher) for _ in range(3)]
        with file_faults.enable_fault("sync_error", "*/store/outcomes/*"):
            job_path = workers[0].submit_job(near_tie_case.job, worker_count=3)
            file_faults.wait_for_injection("sync_error")
            root = wait_until(lambda: next((each for each in workers if "slot=0" in each.log_path.read_text()), None))
            root.process.kill()
            root.process.wait()
        survivor = next(worker for worker in workers if worker is not root)
        assert survivor.wait_for_result(job_path).decode() == near_tie_case.policy
        report = survivor.request_document(job_path + "/report")
        (phase,) = (phase for phase in report["phases"] if phase["name"] == "level 0")
        assert phase["max_task_seconds"] >= phase["activities"]["count"]["mean_seconds"] > 0
        assert report["bytes_sent"] > 0
        trace = survivor.request_document(job_path + "/trace")
        assert sum(event["name"] == "process_name" for event in trace["traceEvents"]) == 2


def test_report_keeps_phases_and_plans_when_all_members_are_replaced(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment, file_faults.enable_fault("blocked_read", "*.parquet"):
        old_worker = deployment.start_worker(launcher=file_faults.launcher)
        job_path = submit_blocked_job(deployment, old_worker, near_tie_case.job, file_faults, worker_count=2)
        new_worker = deployment.start_worker()
        wait_until(lambda: "begins with worker_count=2" in new_worker.log_path.read_text())
        wait_until(lambda: new_worker.request_document(job_path)["progress"]["phase"] == "validate")
        old_worker.process.kill()
        assert new_worker.wait_for_result(job_path).decode() == near_tie_case.policy
        report = new_worker.request_document(job_path + "/report")
        assert [plan["worker_count"] for plan in report["plans"]] == [1, 2, 1]
        assert sum(phase["seconds"] for phase in report["phases"]) > report["plans"][1]["begin_seconds"] > 0


@pytest.mark.parametrize("pause_seconds", [0, 0.7])
def test_report_keeps_plans_of_member_that_only_announces_the_next_plan(
    tmp_path, near_tie_case, file_faults, pause_seconds
):
    with Deployment(tmp_path) as deployment, file_faults.enable_fault("blocked_read", "*.parquet"):
        old_worker = deployment.start_worker(launcher=file_faults.launcher)
        job_path = submit_blocked_job(deployment, old_worker, near_tie_case.job, file_faults, worker_count=1)
        new_worker = deployment.start_worker()
        new_worker.process.send_signal(signal.SIGSTOP)
        old_worker.process.terminate()
        time.sleep(pause_seconds)
        new_worker.process.send_signal(signal.SIGCONT)
        assert new_worker.wait_for_result(job_path).decode() == near_tie_case.policy
        report = new_worker.request_document(job_path + "/report")
        assert report["epochs"] >= 2
        assert [plan["epoch"] for plan in report["plans"]] == list(range(1, report["epochs"] + 1))


def test_report_keeps_plans_when_no_member_survives(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment, file_faults.enable_fault("blocked_read", "*.parquet"):
        old_worker = deployment.start_worker(launcher=file_faults.launcher)
        job_path = submit_blocked_job(deployment, old_worker, near_tie_case.job, file_faults, worker_count=1)
        old_worker.process.kill()
        new_worker = deployment.start_worker()
        assert new_worker.wait_for_result(job_path).decode() == near_tie_case.policy
        report = new_worker.request_document(job_path + "/report")
        assert [plan["epoch"] for plan in report["plans"]] == list(range(1, report["epochs"] + 1))
        first_plan, *_, last_plan = report["plans"]
        assert (first_plan["worker_count"], first_plan["begin_seconds"], first_plan["phase"]) == (1, None, None)
        assert last_plan["begin_seconds"] > 0
