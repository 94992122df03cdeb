"""The table of buckets in docs/deployment.md, against a mock."""

import json

import pytest
from deployment import Deployment, replace_input
from mock_bucket import MockBucket
from s3_servers import BUCKET, run_server
from support.program import run_command
from users import read_audit_log

STORE = f"s3://{BUCKET}/store"
VARIABLES_BY_KIND = {
    "object-lock": {},
    "encrypted": {"EXACTSPLIT_S3_ENCRYPTION": "aws:kms", "EXACTSPLIT_S3_KMS_KEY_ID": "key"},
    "google": {"EXACTSPLIT_S3_PRECONDITION": "x-goog-if-generation-match"},
    "directory": {},
}


@pytest.mark.parametrize("kind", VARIABLES_BY_KIND)
def test_bucket_holds_store_input_and_output(tmp_path, kind):
    bucket = MockBucket(kind)
    with (
        run_server(bucket) as variables,
        Deployment(tmp_path, STORE, variables | VARIABLES_BY_KIND[kind]) as deployment,
    ):
        worker = deployment.start_worker()
        job = deployment.generate_job("--files", 4)
        policy = worker.run_job(job, request_id="nightly")
        assert worker.request_document("/v1/jobs", {"job": job, "request_id": "nightly"})["is_repeated"]
        for path in tmp_path.glob("*/data/*"):
            bucket.objects[f"/{BUCKET}/data/{path.name}"] = path.read_bytes(), {"ETag": '"1"'}
        assert worker.run_job(replace_input(job, paths=[f"s3://{BUCKET}/data/p*.parquet"])) == policy
        parameters = {"policy": json.loads(policy), "keys": job["features"][:1], "output": f"s3://{BUCKET}/output"}
        worker.run_job(job, kind="apply", parameters=parameters)
        assert f"/{BUCKET}/output/_SUCCESS" in bucket.objects
        deployment.read_output("gc", "--older-than", "1ms", "--cluster", worker.address)
        assert [entry["event"] for entry in read_audit_log(deployment, worker)] == 3 * ["submission"] + ["gc"]


@pytest.mark.parametrize(
    ("kind", "variables", "name"),
    [
        ("google", {}, "EXACTSPLIT_S3_PRECONDITION=x-goog-if-generation-match"),
        ("encrypted", {}, "set EXACTSPLIT_S3_ENCRYPTION"),
        ("encrypted", {"EXACTSPLIT_S3_ENCRYPTION": "kms"}, 'EXACTSPLIT_S3_ENCRYPTION="kms"'),
        ("encrypted", {"EXACTSPLIT_S3_KMS_KEY_ID": "key"}, "with EXACTSPLIT_S3_KMS_KEY_ID"),
    ],
)
def test_error_names_required_variable(tmp_path, kind, variables, name):
    with run_server(MockBucket(kind)) as server_variables, Deployment(tmp_path) as deployment:
        environment = deployment.environment | server_variables | variables
        assert name in run_command("list", "--store", STORE, exit_code=2, env=environment).stderr
