"""An inventory is refused for the permissions of a local:// file only if no worker may read a replica."""

import os
import re

import pytest
from deployment import Deployment, replace_input
from support.jobs import create_job, create_table, write_job


def check_inventory_needs_replica(tmp_path, paths, denied_path, input_directory):
    """first/`input_directory` has all rows. Its worker may not read `denied_path`, which has a replica in second/."""
    job = create_job(input={"paths": paths, "expected_row_count": 2400})
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path / "first", launcher=["unshare", "--user"])
        response = worker.send_request("POST", "/v1/inventories", {"job": job})
        assert response.status == 400
        assert re.search(f"{worker.address}.*{denied_path}.*Permission denied", response.document["error"])
        privileged_worker = deployment.start_worker("--data-directory", tmp_path / "second")
        digest = worker.request_document("/v1/inventories", {"job": job})["digest"]
        expected_policy = privileged_worker.run_job(
            replace_input(job, paths=[str(tmp_path / "first" / input_directory)])
        )
        assert worker.run_job(replace_input(job, inventory=digest)) == expected_policy


@pytest.mark.skipif(os.geteuid() != 0, reason="only root reads a file with mode 0")
@pytest.mark.parametrize("denied_path", ["data", "data/part0.parquet"])
def test_inventory_uses_readable_replica(tmp_path, denied_path):
    # A worker that may not read one file also has the only copy of another.
    tables = [create_table(seed=seed) for seed in range(2)]
    write_job(tmp_path / "first", {}, tables)
    write_job(tmp_path / "second", {}, tables if denied_path == "data" else tables[:1])
    (tmp_path / "first" / denied_path).chmod(0)
    check_inventory_needs_replica(tmp_path, ["local://data"], denied_path, "data")


@pytest.mark.skipif(os.geteuid() != 0, reason="only root reads a directory with mode 0")
@pytest.mark.parametrize("mode", [0, 0o444])
@pytest.mark.parametrize(
    "paths", [["local://rows"], ["local://rows/*/data"], ["local://rows/a/data", "local://rows/b/data"]]
)
def test_denied_directory_hides_no_other_file_of_its_worker(tmp_path, paths, mode):
    for name, seed in [("first/rows/a", 0), ("first/rows/b", 1), ("second/rows/a", 0)]:
        write_job(tmp_path / name, {}, [create_table(seed=seed)]).unlink()
    (tmp_path / "first/rows/a").chmod(mode)
    check_inventory_needs_replica(tmp_path, paths, "rows/a", "rows")
