"""The run report is complete whichever member saves the outcome."""

from deployment import Deployment
from support.program import wait_until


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
