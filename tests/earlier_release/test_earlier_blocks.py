"""Releases up to 0.6.0 may have stored blocks and sums under the keys of other jobs, so none of them is used."""

import os

from deployment import Deployment


def test_search_uses_no_block_or_prepared_object_of_the_earlier_release(tmp_path):
    output = tmp_path / "output"
    options = ["--cache-directory", tmp_path]
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job(row_count=100_000) | {"format": 2}
        worker = deployment.start_worker(*options, program=os.environ["EXACTSPLIT_OTHER_RELEASE"])
        job["manifest"] = worker.run_job(job, kind="freeze").decode().strip()
        job.pop("max_bins", None)
        worker.run_job(job, kind="prepare", parameters={"output": str(output)})
        assert worker.request_document("/v1/prepared")["inputs"]
        policy = worker.run_job(job)
        worker.stop_process()
        assert any(path.is_file() for path in output.rglob("*"))

        worker = deployment.start_worker(*options)
        assert not any(entry["size_bytes"] for entry in worker.request_document("/v1/prepared")["inputs"])
        job_path = worker.submit_job(job)
        assert worker.wait_for_result(job_path) == policy
        report = worker.request_document(job_path + "/report")
        assert report["input_bytes_read"] > 100_000 * 5
