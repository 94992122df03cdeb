"""The only worker that has a shared file is up, but its file system fails."""

import pytest
from deployment import FINAL_STATES, Deployment, replace_input
from test_absent_input import FAST_TIMEOUTS, pin_files, write_partitions


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="any reply counts as a completed lookup")
def test_job_waits_while_only_holder_gets_errors(tmp_path, file_faults):
    job, _ = write_partitions(tmp_path / "mounted/input")
    with Deployment(tmp_path) as deployment:
        launcher = ["env", f"--chdir={tmp_path}/mounted", *file_faults.launcher]
        holder = deployment.start_worker(*FAST_TIMEOUTS, launcher=launcher)
        job = pin_files(holder, replace_input(job, paths=["/proc/self/cwd/input"]))
        for path in write_partitions(tmp_path / "unmounted/input")[1]:
            path.rename(path.with_stem(path.stem + "_new"))
        worker = deployment.start_worker(*FAST_TIMEOUTS, launcher=["env", f"--chdir={tmp_path}/unmounted"])
        with (
            file_faults.enable_fault("stale_status", "*/input*"),
            file_faults.enable_fault("disconnected_mount", "*/input*"),
        ):
            job_path = worker.submit_job(job)
            # A refusal would follow after 20 failure timeouts, which are 10 s.
            for _ in range(6):
                status = worker.request_document(job_path + "?wait_ms=20000")
                assert status["state"] not in FINAL_STATES, status
        assert worker.wait_for_outcome(job_path)["details"]["row_count"] == 4800
