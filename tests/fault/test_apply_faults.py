"""The writer of an `apply` job fails within a write, and a worker with less memory replaces it."""

import json
import signal

import pytest
from deployment import Deployment
from support.program import wait_until


def read_output_files(directory):
    """Omits _JOB, which has the job's id, and hidden files, which Parquet readers skip."""
    return {path.name: path.read_bytes() for path in directory.glob("[!.]*") if path.name not in ("_JOB", "_SIGNATURE")}


@pytest.mark.parametrize("stop_fault", ["stop_before_link", "stop_after_link"])
@pytest.mark.parametrize("file_name", ["_JOB", "part-00000001.parquet", "_SUCCESS"])
def test_output_is_exact_after_writer_is_replaced_and_resumes(tmp_path, file_faults, file_name, stop_fault):
    with Deployment(tmp_path) as deployment:
        writer = deployment.start_worker(launcher=file_faults.launcher)
        job = deployment.generate_job(row_count=600_000)
        policy = json.loads(writer.run_job(job))

        def submit_apply_job(output_directory):
            parameters = {"policy": policy, "keys": ["risk_score"], "output": str(output_directory)}
            return writer.submit_job({key: job[key] for key in ("input", "label")}, kind="apply", parameters=parameters)

        expected_result = writer.wait_for_result(submit_apply_job(tmp_path / "expected"))
        with file_faults.enable_fault(stop_fault, f"*/output/{file_name}"):
            with file_faults.enable_fault("blocked_read", "*.parquet"):  # The response must precede the stop.
                job_path = submit_apply_job(tmp_path / "output")
                file_faults.wait_for_injection("blocked_read")
            file_faults.wait_for_injection(stop_fault)
        deployment.memory_limit = "64MiB"  # By itself, this worker would write smaller parts.
        assert deployment.start_worker().wait_for_result(job_path) == expected_result
        assert read_output_files(tmp_path / "output") == read_output_files(tmp_path / "expected")

        writer.process.send_signal(signal.SIGCONT)
        wait_until(lambda: writer.request_document("/v1/workers/self")["active_job_count"] == 0)
        assert writer.wait_for_result(job_path) == expected_result
        assert read_output_files(tmp_path / "output") == read_output_files(tmp_path / "expected")
