"""Known bugs: a valid job or `verify` is refused."""

import json
import shutil
from pathlib import Path

from deployment import Deployment, parse_sufficient_limit, replace_input
from support.program import start_command


def export_bundle(deployment, worker, job):
    job_path, policy_path, bundle_path = (deployment.directory / name for name in ("job.json", "policy.json", "bundle"))
    job_path.write_text(json.dumps(job))
    deployment.read_output("run", job_path, "--output", policy_path, "--cluster", worker.address)
    deployment.read_output("export", policy_path, "--bundle", "--output", bundle_path, "--cluster", worker.address)
    return bundle_path


def test_verify_on_idle_worker_succeeds_or_names_sufficient_limit(tmp_path):
    directory = tmp_path / "data"
    directory.mkdir()
    for index in range(40_000):
        (directory / f"{index:060}.csv").write_text(f"y,x\n{index % 2},{index}\n")
    job = {"input": {"paths": [str(directory)]}, "label": {"column": "y"}, "features": ["x"], "tree": {"max_depth": 1}}
    with Deployment(tmp_path) as deployment:
        deployment.callback(shutil.rmtree, directory)
        deployment.memory_limit = "256MiB"
        worker = deployment.start_worker()
        bundle_path = export_bundle(deployment, worker, job)
        options = [bundle_path, "--cluster", worker.address, "--timeout", "15s"]
        process = start_command("verify", *options, env=deployment.environment)
        _, error = process.communicate()
        assert process.returncode == 0 or (process.returncode == 2 and "--memory-limit" in error), error
        if process.returncode == 2:
            worker.stop_process()
            with deployment.start_checked_worker(parse_sufficient_limit(error)) as worker:
                deployment.read_output("verify", bundle_path, "--cluster", worker.address)


def test_verify_accepts_moved_input_with_empty_partition(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = replace_input(deployment.generate_job("--files", 2), expected_row_count=6000)
        directory = Path(job["input"]["paths"][0])
        (directory / "day=2").mkdir()
        worker = deployment.start_worker()
        bundle_path = export_bundle(deployment, worker, job)
        archive_directory = directory.rename(tmp_path / "archive")
        deployment.read_output("verify", bundle_path, "--input", archive_directory, "--cluster", worker.address)


def test_job_waits_for_graceful_restart_of_only_large_worker(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--job-only", row_count=5000, feature_count=500) | {"tree": {"max_depth": 1}}
        large_worker = deployment.start_worker()
        deployment.memory_limit = "64MiB"
        worker = deployment.start_worker()
        worker.run_job(job)
        large_worker.stop_process()
        job_path = worker.submit_job(job)
        worker.request_document(job_path + "?wait_ms=3000")
        deployment.memory_limit = "1GiB"
        deployment.start_worker()
        worker.wait_for_result(job_path)
