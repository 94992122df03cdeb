"""200 worker processes that compete for one machine's cores."""

import json

from support.jobs import generate_job
from support.program import run_command

WORKER_COUNT = 200


def test_200_workers_return_policy_of_one_worker_in_one_epoch(tmp_path):
    job_path, report_path = generate_job(tmp_path, 1_000_000, 10, "--job-only"), tmp_path / "report.json"
    arguments = ["run", job_path, "--store", tmp_path / "store"]
    policy = run_command(*arguments, "--workers", WORKER_COUNT, "--report", report_path).stdout
    assert policy == run_command(*arguments).stdout
    report = json.loads(report_path.read_text())
    assert (report["worker_count"], report["epochs"]) == (WORKER_COUNT, 1)
    assert min(worker["row_count"] for worker in report["workers"]) > 0
    assert max(worker["peer_count"] for worker in report["workers"]) <= 5 * WORKER_COUNT**0.5
