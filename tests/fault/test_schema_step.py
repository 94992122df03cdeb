"""The step that reads each file's columns reads the pinned version, as all others do."""

import json
import os
import shutil

import pytest
from deployment import Deployment, replace_input


@pytest.mark.parametrize("kind", ["apply", "describe"])
def test_job_uses_intact_replica_if_another_changes_after_the_poll(tmp_path, file_faults, kind):
    with Deployment(tmp_path) as deployment:
        job = replace_input(deployment.generate_job("--files", 4), paths=["local://data"])
        workers = []
        for name in ["intact", "truncated"]:
            shutil.copytree(tmp_path / "loans6000/data", tmp_path / name / "data")
            workers.append(deployment.start_worker("--data-directory", tmp_path / name, launcher=file_faults.launcher))
        acceptor = workers[0]
        job = replace_input(job, inventory=acceptor.request_document("/v1/inventories", {"job": job})["digest"])
        parameters = {"policy": json.loads(acceptor.run_job(job)), "keys": ["offer"], "output": str(tmp_path / "out")}
        with file_faults.enable_fault("blocked_sync", "*/plans/*"):
            members = {"kind": kind, "parameters": parameters if kind == "apply" else {}, "worker_count": 2}
            job_path = acceptor.submit_job({key: job[key] for key in ("input", "label")}, **members)
            file_faults.wait_for_injection("blocked_sync")
            for path in (tmp_path / "truncated/data").iterdir():
                os.truncate(path, path.stat().st_size // 2)
        assert json.loads(acceptor.wait_for_result(job_path))["row_count"] == 6000
