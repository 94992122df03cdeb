"""A token's prefixes confine the files that Iceberg's metadata names."""

import shutil

from deployment import Deployment
from iceberg_writer import create_offers, create_writer
from support.table_histories import create_feature_job
from users import create_user

ROWS = create_offers()


def test_denies_data_file_and_manifest_outside_prefixes(tmp_path):
    with Deployment(tmp_path) as deployment:
        user = create_user(deployment, deployment.start_worker(), "alice", "analyst", [tmp_path / "team"])

        def submit_table(uri):
            job = create_feature_job(ROWS.schema) | {"input": {"paths": [str(uri)]}}
            return user.send_request("POST", "/v1/jobs", {"job": job}).status

        writer = create_writer(tmp_path, ROWS, uri=f"{tmp_path}/team/table")
        writer.delete_by_position(range(100))
        assert submit_table(writer.uri) == 201
        properties = {"write.data.path": f"{tmp_path}/secret/data"}
        assert (
            submit_table(create_writer(tmp_path, ROWS, uri=f"{tmp_path}/team/other", properties=properties).uri) == 403
        )
        create_writer(tmp_path, ROWS, uri=f"{tmp_path}/secret/table")
        metadata_path = max(tmp_path.glob("secret/table/metadata/*.json"))
        assert submit_table(shutil.copy(metadata_path, tmp_path / "team")) == 403
