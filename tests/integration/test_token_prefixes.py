"""A token's prefixes confine every way in which a job names a file."""

import json

import pyarrow.fs
import pyarrow.parquet
import pytest
from delta_logs import TYPE_NAMES, DeltaLog, create_metadata, create_protocol
from deployment import Deployment, replace_input
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from support.jobs import create_job, create_table
from support.program import wait_until
from users import create_user, read_audit_log

ROWS = create_table()


@pytest.fixture(scope="module")
def s3_variables(tmp_path_factory):
    with run_minio(tmp_path_factory.mktemp("minio")) as variables:
        yield variables


@pytest.fixture(scope="module")
def deployment(tmp_path_factory, s3_variables):
    with Deployment(tmp_path_factory.mktemp("prefixes"), variables=s3_variables) as deployment:
        for name in ("team/data", "team2", "secret", "disk/team/data", "disk/secret"):
            (deployment.directory / name).mkdir(parents=True)
            pyarrow.parquet.write_table(ROWS, deployment.directory / name / "hidden_name.parquet")
        yield deployment


@pytest.fixture(scope="module")
def root(deployment):
    return deployment.directory


@pytest.fixture(scope="module")
def worker(deployment, root):
    worker = deployment.start_worker()
    deployment.start_worker("--data-directory", root / "disk")
    return worker


@pytest.fixture(scope="module")
def user(deployment, worker, root):
    prefixes = [root / "team", "local://team", f"s3://{BUCKET}/team"]
    return create_user(deployment, worker, "alice", "analyst", prefixes, "--output-prefix", root / "team/output")


def create_path_job(path, **members):
    return create_job(input={"paths": [str(path)], **members})


def assert_denied(user, path, **members):
    """Returns the message, without `path`."""
    job = create_path_job(path, **members)
    response = user.send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 403, response.body
    if not str(path).startswith("local://"):
        submission = user.send_request("POST", "/v1/jobs", {"job": job})
        if submission.status != 403:
            status = user.wait_for_outcome("/v1/jobs/" + submission.document["id"])
            assert (status["state"], status["cause"]) == ("refused", "forbidden")
    return response.document["error"].replace(f'"{path}"', "", 1)


@pytest.mark.parametrize(
    "name", ["team/data", "team/./data//", "team/d*/*.parquet", "team/data/hidden_name.parquet", "team/data/../data"]
)
def test_reads_paths_and_patterns_within_prefix(user, worker, root, name):
    assert user.run_job(create_path_job(f"{root}/{name}")) == worker.run_job(create_path_job(root / "team/data"))


def test_job_file_within_prefix_names_sibling_directory(user, worker, root):
    (root / "team/jobs").mkdir()
    (root / "team/jobs/job.json").write_text(json.dumps(create_path_job("../data")))
    policy = user.run_command("run", root / "team/jobs/job.json").stdout
    assert policy.encode() == worker.run_job(create_path_job(root / "team/data"))


def test_denies_paths_outside_prefixes_whether_or_not_they_exist(user, root):
    names = ["secret", "absent", "team2", "team*", "*/data", "team/../secret", "team/*/../.."]
    names += ["secret/../team/data", "absent/../team/data", "team/../secret/../team/data"]
    uris = ["local://secret", "local://team/../secret", "local://team*", "synthetic://loans?rows=9&features=1"]
    uris += [f"s3://{BUCKET}/{key}" for key in ("", "team2", "team*", "team/../secret", "/team")]
    assert len({assert_denied(user, path) for path in [f"{root}/{name}" for name in names] + uris}) == 1


def test_job_cannot_widen_prefixes_or_supply_listing(user, root):
    (root / "team/widened").symlink_to(root / "secret")
    assert_denied(user, root / "team/widened", allowed_prefixes=["/"])
    assert user.send_request("POST", "/v1/jobs?listing=00", {"job": create_path_job(root / "team/data")}).status == 403


@pytest.mark.parametrize("scheme", ["plain", "local"])
@pytest.mark.parametrize("link_name", ["link", "link.parquet", "_hidden"])
@pytest.mark.parametrize("target", ["secret", "secret/hidden_name.parquet", "absent"])
def test_denies_link_that_leaves_prefixes(user, root, scheme, link_name, target):
    name = f"team/{link_name}-{len(target)}x{target[0]}"
    directory = (root / "disk" if scheme == "local" else root) / name
    directory.mkdir()
    pyarrow.parquet.write_table(ROWS, directory / "a.parquet")
    (directory / link_name).symlink_to(root / target)
    uri = f"local://{name}" if scheme == "local" else directory
    for path in (uri, f"{uri}/{link_name}"):
        message = assert_denied(user, path, expected_row_count=ROWS.num_rows)
        assert "secret" not in message and "hidden_name" not in message


def test_follows_link_only_if_its_target_is_within_prefixes(deployment, worker, user, root):
    expected = worker.run_job(create_path_job(root / "team/data"))
    (root / "team/alias").symlink_to("data")
    assert user.run_job(create_path_job(root / "team/alias")) == expected
    (root / "mount").symlink_to(root / "team")
    assert_denied(create_user(deployment, worker, "bob", "analyst", [root / "mount"]), root / "mount/data")
    linked_user = create_user(deployment, worker, "bob", "analyst", [root / "mount", root / "team"])
    assert linked_user.run_job(create_path_job(root / "mount/data")) == expected


@pytest.mark.parametrize("is_link", [False, True])
def test_reads_commit_beside_named_file_unless_it_links_outside(deployment, worker, root, is_link):
    (directory := root / f"named_{is_link}").mkdir()
    pyarrow.parquet.write_table(ROWS, path := directory / "0.parquet")
    commit_path = root / "outside.json" if is_link else directory / "_committed_1"
    commit_path.write_text(json.dumps({"removed": [path.name]}))
    if is_link:
        (directory / "_committed_1").symlink_to(commit_path)
    user = create_user(deployment, worker, "carol", "analyst", [path])
    response = user.send_request("POST", "/v1/inventories", {"job": create_path_job(path)})
    assert (response.status, b"run VACUUM" in response.body) == (403 if is_link else 400, not is_link)


def test_reads_local_files_by_own_inventory_only(deployment, worker, user, root):
    job = create_path_job("local://team/data", expected_row_count=ROWS.num_rows)
    job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
    assert user.send_request("POST", "/v1/jobs", {"job": job}).status == 403
    assert user.request_document("/v1/inventories", {"job": job})["digest"] == job["input"]["inventory"]
    assert user.run_job(job) == worker.run_job(create_path_job(root / "team/data"))


def test_earlier_job_of_other_user_does_not_open_link(worker, user, root):
    (root / "team/cached").symlink_to(root / "secret")
    job = create_path_job(root / "team/cached")
    inventory = worker.request_document("/v1/inventories", {"job": job})["digest"]
    worker.run_job(job, kind="prepare")
    assert_denied(user, root / "team/cached")
    assert user.send_request("POST", "/v1/jobs", {"job": replace_input(job, inventory=inventory)}).status == 403


def write_table(directory, data_path=None, vector_path=None):
    log = DeltaLog(directory)
    action = log.write_file("a.parquet", ROWS)
    if vector_path:
        action = log.delete_rows(action, [0], "p")[1]
        action["add"]["deletionVector"]["pathOrInlineDv"] = str(vector_path)
    action["add"]["path"] = str(data_path or "a.parquet")
    log.commit_actions(create_protocol("deletionVectors"), create_metadata(TYPE_NAMES), action)
    return log


def test_table_names_only_files_within_prefixes(user, worker, root):
    expected = worker.run_job(create_path_job(root / "team/data"))
    assert user.run_job(create_path_job(write_table(root / "team/table").directory)) == expected
    secret_path = root / "secret/hidden_name.parquet"
    data_paths = [secret_path, secret_path.as_uri(), "../../secret/hidden_name.parquet", root / "absent"]
    for index, data_path in enumerate([*data_paths, f"s3://{BUCKET}/secret/a.parquet"]):
        assert_denied(user, write_table(root / f"team/table{index}", data_path).directory)
    assert_denied(user, write_table(root / "team/vector", vector_path=secret_path).directory)
    log = write_table(root / "team/linked_log")
    log.get_commit_path(0).rename(root / "commit.json")
    log.get_commit_path(0).symlink_to(root / "commit.json")
    assert_denied(user, log.directory)


def test_s3_prefix_confines_objects_and_table(deployment, worker, user, root, s3_variables, tmp_path):
    s3 = pyarrow.fs.S3FileSystem(
        access_key=ACCESS_KEY,
        secret_key=ACCESS_KEY,
        region="us-east-1",
        endpoint_override=s3_variables["AWS_ENDPOINT_URL"],
    )
    for key in ("team/data", "secret"):
        pyarrow.parquet.write_table(ROWS, f"{BUCKET}/{key}/a.parquet", filesystem=s3)
    assert user.run_job(create_path_job(f"s3://{BUCKET}/team/data")) == worker.run_job(create_path_job(root / "secret"))
    log = write_table(tmp_path / "table", f"s3://{BUCKET}/secret/a.parquet")
    with s3.open_output_stream(f"{BUCKET}/team/table/_delta_log/{log.get_commit_path(0).name}") as stream:
        stream.write(log.get_commit_path(0).read_bytes())
    assert_denied(user, f"s3://{BUCKET}/team/table")
    assert any("job_id" in entry for entry in read_audit_log(deployment, worker, event="denial", name="alice"))


def test_output_stays_within_prefix(user, root):
    job = create_path_job(root / "team/data")
    parameters = {"policy": json.loads(user.run_job(job)), "keys": ["x"]}
    (root / "team/output").mkdir()
    (root / "team/output/link").symlink_to(root / "secret")
    (root / "team/output/broken").symlink_to(root / "absent")
    for name in ("team/new", "team/output2", "team/output/../new", "team/output/link/new", "team/output/broken"):
        submission = {"job": job, "kind": "apply", "parameters": parameters | {"output": f"{root}/{name}"}}
        assert user.send_request("POST", "/v1/jobs", submission).status == 403, name
    user.run_job(job, kind="apply", parameters=parameters | {"output": f"{root}/team/output/new"})


def test_link_that_replaces_output_after_submission_is_not_followed(tmp_path):
    with Deployment(tmp_path) as deployment:
        (tmp_path / "disk/data").mkdir(parents=True)
        pyarrow.parquet.write_table(ROWS, tmp_path / "disk/data/a.parquet")
        worker, holder = deployment.start_worker(), deployment.start_worker("--data-directory", tmp_path / "disk")
        user = create_user(deployment, worker, "alice", "analyst", ["local://"], "--output-prefix", tmp_path / "output")
        job = create_path_job("local://data", expected_row_count=ROWS.num_rows)
        job["input"]["inventory"] = user.request_document("/v1/inventories", {"job": job})["digest"]
        parameters = {"policy": json.loads(user.run_job(job)), "keys": ["x"], "output": f"{tmp_path}/output/new"}
        holder.stop_process()
        job_path = user.submit_job(job, kind="apply", parameters=parameters)
        wait_until(lambda: user.request_document(job_path)["state"] == "waiting")
        (tmp_path / "other").mkdir()
        (tmp_path / "output").mkdir()
        (tmp_path / "output/new").symlink_to(tmp_path / "other")
        deployment.start_worker("--data-directory", tmp_path / "disk")
        status = user.wait_for_outcome(job_path)
        assert (status["state"], status["cause"]) == ("refused", "forbidden")
        assert list((tmp_path / "other").iterdir()) == []
