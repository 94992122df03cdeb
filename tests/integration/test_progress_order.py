"""Clients time out unless a job's progress exceeds the greatest that they have seen."""

from deployment import FINAL_STATES, Deployment

POSITION_KEYS = ["step_index", "finished_tile_count", "fraction", "activity_count"]


def test_progress_never_decreases_within_an_epoch(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--job-only", row_count=200_000, feature_count=200)
        worker = deployment.start_worker()
        for _ in range(3):
            job_path = worker.submit_job(job)
            positions = []
            while (status := worker.request_document(job_path))["state"] not in FINAL_STATES:
                if status["progress"]["epoch"] == 1:
                    positions.append([status["progress"][key] for key in POSITION_KEYS])
            assert status["state"] == "succeeded"
            assert positions == sorted(positions)
