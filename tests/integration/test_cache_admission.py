"""Bins that exceed the memory are spilled only if something will read them again."""

import re

import pytest
from deployment import Deployment


def read_spilled_bytes(worker):
    metrics = worker.send_request("GET", "/metrics").body.decode()
    return float(re.search(r"^\w*cache_disk_bytes (\S+)$", metrics, re.MULTILINE)[1])


@pytest.mark.parametrize(("max_depth", "is_guessed"), [(1, False), (3, True), (3, False)])
def test_spills_bins_only_for_a_further_pass_or_a_second_job(tmp_path, max_depth, is_guessed):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=600_000, feature_count=100)
        job_path = tmp_path / "loans600000/job.json"
        manifest = deployment.read_output("manifest", "freeze", job_path, "--store", deployment.store).strip()
        job |= {"manifest": manifest, "tree": {"criterion": "euclidean", "max_depth": max_depth}}
        deployment.memory_limit = "160MiB"
        worker = deployment.start_worker()

        def run_job():
            return worker.wait_for_result(worker.submit_job(job, parameters={"speculation": is_guessed}))

        policy = run_job()
        has_further_pass = max_depth > 1 and not is_guessed
        # The columns of splits and of the guess are always kept.
        first_bytes = read_spilled_bytes(worker)
        assert run_job() == policy
        assert read_spilled_bytes(worker) > 40_000_000
        assert (first_bytes > read_spilled_bytes(worker) / 4) == has_further_pass


def test_repair_of_doubtful_guess_reads_spilled_bins(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--model", "realistic", row_count=600_000, feature_count=100)
        job_path = tmp_path / "loans600000/job.json"
        manifest = deployment.read_output("manifest", "freeze", job_path, "--store", deployment.store).strip()
        job |= {"manifest": manifest, "tree": {"criterion": "euclidean", "max_depth": 4}}
        deployment.memory_limit = "160MiB"
        worker = deployment.start_worker()
        api_path = worker.submit_job(job, parameters={"speculation": True})
        worker.wait_for_result(api_path)
        report = worker.request_document(api_path + "/report")
        assert report["passes"] > 1
        input_bytes = sum(path.stat().st_size for path in job_path.parent.glob("data/*"))
        assert report["input_bytes_read"] < 2.5 * input_bytes  # The sample of small files reads them whole.
