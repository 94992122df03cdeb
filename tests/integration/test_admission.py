"""Jobs that do not fit in the workers' memory together wait in order of arrival."""

from deployment import Deployment
from support.program import wait_until


def wait_for_admission_decision(worker, job_path):
    """Returns whether the job has started."""

    def get_decided_status():
        status = worker.request_document(job_path)
        return status if status["progress"]["epoch"] or "other jobs" in status["progress"]["detail"] else None

    return wait_until(get_decided_status)["progress"]["epoch"] > 0


def test_queued_jobs_start_in_order_of_arrival_and_small_job_passes_them(tmp_path):
    with Deployment(tmp_path) as deployment:
        workers = [deployment.start_worker() for _ in range(2)]
        long_job = deployment.generate_long_job()
        running_paths, queued_paths = [], []
        while len(queued_paths) < 3:
            job_path = workers[len(queued_paths) % 2].submit_job(long_job)
            (running_paths if wait_for_admission_decision(workers[0], job_path) else queued_paths).append(job_path)
        workers[1].run_job(deployment.generate_job(row_count=2000), worker_count=2)
        while queued_paths:
            workers[0].request_document(running_paths.pop() + "/cancel", {})
            running_paths.append(queued_paths.pop(0))
            workers[0].wait_for_worker_count(running_paths[-1], 2)
            assert not any(wait_for_admission_decision(workers[0], job_path) for job_path in queued_paths)
