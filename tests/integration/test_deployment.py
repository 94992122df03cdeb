"""What docs/deployment.md promises: start-up checks, TLS, S3, local:// files and shutdown."""

import http.client
import json
import shutil
import ssl
from pathlib import Path

import exactsplit
import pyarrow.fs
import pytest
from deployment import Deployment, replace_input, send_request
from s3_servers import ACCESS_KEY, BUCKET, run_minio, run_unconditional_server
from support.program import run_command, start_command, wait_until


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def assert_worker_refused(deployment, store, options, expected_text):
    process = run_command("worker", "--store", store, *options, exit_code=2, env=deployment.environment)
    assert process.stdout == ""
    assert expected_text in process.stderr


def list_data_files(job):
    return sorted(Path(job["input"]["paths"][0]).iterdir())


def start_worker_with_files(deployment, files):
    """Starts a worker that holds a copy of each source path in `files` as local://loans/NAME."""
    data_directory = deployment.directory / f"data{deployment.worker_count}"
    (data_directory / "loans").mkdir(parents=True)
    for name, source in files.items():
        shutil.copy(source, data_directory / "loans" / name)
    return deployment.start_worker("--data-directory", data_directory)


def test_refuses_store_that_lacks_cluster_id(deployment, tmp_path):
    assert_worker_refused(deployment, tmp_path / "unshared", [], "lacks cluster_id")
    assert not (tmp_path / "unshared").exists()
    assert_worker_refused(Deployment(tmp_path / "other"), deployment.store, [], "lacks cluster_id")


def test_refuses_store_that_ignores_put_if_absent(tmp_path):
    with run_unconditional_server() as variables:
        deployment = Deployment(tmp_path, f"s3://{BUCKET}/store", variables)
        assert_worker_refused(deployment, deployment.store, [], "put-if-absent")


@pytest.mark.parametrize(
    "options",
    [
        ["--advertise", "0.0.0.0"],
        ["--pool", "a/b"],
        ["--memory-limit", "1KiB"],
        ["--reduction-radix", "1"],
        ["--failure-timeout", "1ms"],
        ["--data-directory", "absent-directory"],
        ["--log-level", "verbose"],
    ],
    ids=lambda options: options[0],
)
def test_refuses_invalid_option(deployment, options):
    assert_worker_refused(deployment, deployment.store, options, options[0])


def test_tls_client_with_token_of_workers_needs_their_certificate(deployment, tmp_path):
    worker = deployment.start_worker()

    def get_tls_status(certificate_path):
        context = ssl.create_default_context(cafile=deployment.credentials_path)
        context.check_hostname = False  # The certificate identifies the cluster.
        if certificate_path:
            context.load_cert_chain(certificate_path)
        connection = http.client.HTTPSConnection(worker.address, context=context)
        return send_request(connection, "GET", "/v1/workers", headers=worker.authorization).status

    with pytest.raises((ssl.SSLError, ConnectionError)):
        get_tls_status(Deployment(tmp_path / "other").credentials_path)
    assert get_tls_status(None) == 401
    assert get_tls_status(deployment.credentials_path) == 200


@pytest.mark.smoke
def test_workers_and_client_compute_same_policy_over_mutual_tls(deployment):
    # "127.1" resolves to 127.0.0.1 but is no loopback literal, so every connection to it uses TLS.
    workers = [deployment.start_worker("--advertise", "127.1") for _ in range(3)]
    expected = deployment.start_worker("--pool", "plain").run_job(deployment.generate_job())
    job_file = deployment.directory / "loans6000/job.json"
    assert workers[0].address.startswith("127.1:")
    assert deployment.read_output("run", job_file, "--cluster", workers[0].address, "--workers", 3).encode() == expected


def test_s3_store_and_input_give_same_policy_and_keep_it_after_restart(tmp_path, monkeypatch):
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    with (
        run_minio(tmp_path / "minio") as variables,
        Deployment(tmp_path, f"s3://{BUCKET}/store", variables) as deployment,
    ):
        job = deployment.generate_job("--files", 4)
        s3 = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY,
            secret_key=ACCESS_KEY,
            region="us-east-1",
            endpoint_override=variables["AWS_ENDPOINT_URL"],
        )
        for path in list_data_files(job):
            pyarrow.fs.copy_files(str(path), f"{BUCKET}/loans/{path.name}", destination_filesystem=s3)
        workers = [deployment.start_worker() for _ in range(3)]
        expected = workers[0].run_job(job)
        job_path = workers[1].submit_job(replace_input(job, paths=[f"s3://{BUCKET}/loans/"]), worker_count=3)
        assert workers[2].wait_for_result(job_path) == expected
        assert [worker.stop_process() for worker in workers] == [0, 0, 0]
        restarted = deployment.start_worker()
        assert restarted.wait_for_result(job_path) == expected
        assert restarted.list_worker_addresses() == {restarted.address}


def test_local_replicas_count_once_and_job_waits_for_only_holder(deployment):
    job = deployment.generate_job("--files", 3)
    first, second, third = list_data_files(job)
    worker = start_worker_with_files(deployment, {"a.parquet": first, "b.parquet": second})
    holder = start_worker_with_files(deployment, {"b.parquet": second, "c.parquet": third})
    local_job = replace_input(job, paths=["local://loans"], expected_row_count=6000)
    summary = deployment.start_worker().request_document("/v1/inventories", {"job": local_job})
    assert (summary["file_count"], summary["row_count"]) == (3, 6000)
    local_job = replace_input(local_job, inventory=summary["digest"])
    expected = worker.run_job(job)
    assert worker.run_job(local_job) == expected

    holder.stop_process()
    job_path = worker.submit_job(local_job)
    wait_until(lambda: "local://loans/c.parquet" in worker.request_document(job_path)["progress"]["detail"])
    start_worker_with_files(deployment, {"c.parquet": third})
    assert worker.wait_for_result(job_path) == expected
    digest = worker.request_document("/v1/inventories", {"job": local_job})["digest"]
    assert worker.run_job(replace_input(local_job, inventory=digest)) == expected


@pytest.mark.parametrize(
    ("name", "source_index", "expected_text"),
    [("a.parquet", 1, "local://loans/a.parquet"), ("b.parquet", 0, "local://loans/b.parquet"), ("_b", 1, "6000")],
    ids=["one_path_two_contents", "one_content_two_paths", "missing_rows"],
)
def test_refuses_inconsistent_local_files(deployment, name, source_index, expected_text):
    job = deployment.generate_job("--files", 2)
    worker = start_worker_with_files(deployment, {"a.parquet": list_data_files(job)[0]})
    start_worker_with_files(deployment, {name: list_data_files(job)[source_index]})
    local_job = replace_input(job, paths=["local://loans"], expected_row_count=6000)
    response = worker.send_request("POST", "/v1/inventories", {"job": local_job})
    assert response.status == 400
    assert expected_text in response.document["error"]


@pytest.mark.smoke
def test_job_continues_on_other_worker_after_drain(deployment):
    draining, remaining = deployment.start_worker(), deployment.start_worker()
    job_path = draining.submit_job(deployment.generate_long_job(), worker_count=2)
    remaining.wait_for_worker_count(job_path, 2)
    assert draining.stop_process() == 0
    assert remaining.list_worker_addresses() == {remaining.address}
    remaining.wait_for_worker_count(job_path, 1)


def test_temporary_worker_cancels_job_and_exits_when_parent_is_killed(deployment):
    launcher = ["sh", "-c", '"$@" --parent-pid $$ & wait', "sh"]
    temporary = deployment.start_worker("--pool", "temporary", launcher=launcher)
    job_path = temporary.submit_job(deployment.generate_long_job())
    temporary.process.kill()
    assert temporary.process.stdout.read() == b""  # The pipe closes when the worker exits.
    assert deployment.start_worker().request_document(job_path)["state"] == "cancelled"


def start_worker_on_copied_store(deployment):
    deployment.start_worker()
    original_store, deployment.store = deployment.store, deployment.directory / "copy"
    shutil.copytree(original_store, deployment.store, ignore=shutil.ignore_patterns("leases", ".*"))
    (deployment.store / "leases").symlink_to(original_store / "leases")  # A copied lease that does not expire.
    return deployment.start_worker()


def test_python_client_of_copied_store_ignores_workers_of_original(deployment):
    worker = start_worker_on_copied_store(deployment)
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path, timeout=2)
    job_id = client.submit_job(deployment.generate_long_job(), worker_count=1)
    worker.process.kill()
    worker.process.wait()
    with pytest.raises(exactsplit.UnavailableError):
        client.get_status(job_id)
    with pytest.raises(exactsplit.RefusedError):
        client.get_status("0" * len(job_id))


def test_client_of_copied_store_ignores_workers_of_original(deployment, tmp_path):
    worker = start_worker_on_copied_store(deployment)
    job_path = tmp_path / "long.json"
    job_path.write_text(json.dumps(deployment.generate_long_job()))
    options = ["--cluster", worker.address, "--workers", 1, "--timeout", "5s"]
    with start_command("run", job_path, *options, env=deployment.environment) as client:
        client.stderr.readline()  # It follows the submission.
        worker.process.kill()
        assert client.wait() == 3


def test_client_of_copied_store_submits_nothing_to_workers_of_original(deployment):
    original_worker = deployment.start_worker()
    original_store, deployment.store = deployment.store, deployment.directory / "copy"
    shutil.copytree(original_store, deployment.store, ignore=shutil.ignore_patterns("leases", ".*"))
    worker = deployment.start_worker()
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path, timeout=2)
    job = deployment.generate_job()

    def discover_copied_lease():
        shutil.copytree(
            original_store / "leases",
            deployment.store / "leases",
            ignore=shutil.ignore_patterns(".*"),
            dirs_exist_ok=True,
        )
        return original_worker.address in client.discover_workers()

    wait_until(discover_copied_lease)
    worker.process.kill()
    worker.process.wait()
    with pytest.raises(exactsplit.UnavailableError):
        client.submit_job(job, worker_count=1)


SNAPSHOT_XFAIL = pytest.mark.xfail(strict=True, reason="a snapshot keeps the change time that identifies a copy")


@pytest.mark.parametrize("is_snapshot", [False, pytest.param(True, marks=SNAPSHOT_XFAIL)])
def test_command_of_copied_store_submits_nothing_to_workers_of_original(deployment, tmp_path, is_snapshot):
    original_store = deployment.store
    worker = start_worker_on_copied_store(deployment)
    if is_snapshot:
        (deployment.store / "clusters").rename(tmp_path / "clusters")
        (deployment.store / "clusters").symlink_to(original_store / "clusters")
    job_path = tmp_path / "job.json"
    job_path.write_text(json.dumps(deployment.generate_job()))
    (deployment.store / "records").touch()  # The copy's worker answers each submission with status 503.
    options = ["--cluster", worker.address, "--timeout", "3s"]
    with start_command("run", job_path, *options, env=deployment.environment) as client:
        assert client.wait() == 3
    assert not list(original_store.glob("records/*"))


UNVERIFIED_XFAIL = pytest.mark.xfail(
    strict=True, raises=exactsplit.UnavailableError, reason="no live worker has reported the earlier store_copy"
)


@pytest.mark.parametrize("has_failed_over", [True, pytest.param(False, marks=UNVERIFIED_XFAIL)])
def test_client_submits_after_the_store_registers_other_credentials(deployment, tmp_path, has_failed_over):
    worker, other_worker = deployment.start_worker(), deployment.start_worker()
    timeout = 60 if has_failed_over else 3
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path, timeout=timeout)
    wait_until(lambda: other_worker.address in client.discover_workers())
    worker.process.kill()
    worker.process.wait()
    job = deployment.generate_job()
    if has_failed_over:
        client.submit_job(job)
    deployment.read_output("cluster", "credentials", "--store", deployment.store, "--output", tmp_path / "other")
    assert other_worker.wait_for_outcome(f"/v1/jobs/{client.submit_job(job)}")["state"] == "succeeded"


def test_submission_fails_over_to_discovered_worker_of_same_store(deployment):
    worker, other_worker = deployment.start_worker(), deployment.start_worker()
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path)
    wait_until(lambda: other_worker.address in client.discover_workers())
    worker.process.kill()
    job_id = client.submit_job(deployment.generate_job())
    assert other_worker.wait_for_outcome(f"/v1/jobs/{job_id}")["state"] == "succeeded"


def test_worker_serves_again_after_store_outage(deployment):
    worker = deployment.start_worker()
    submission = {"job": deployment.generate_job(), "request_id": "retried"}
    moved_store = deployment.store.rename(deployment.directory / "unmounted")
    assert worker.send_request("POST", "/v1/jobs", submission).status == 503
    wait_until(lambda: "cannot renew the lease" in worker.log_path.read_text())
    moved_store.rename(deployment.store)
    assert json.loads(worker.run_job(**submission))["row_count"] == 6000


def test_client_fails_over_past_worker_of_another_cluster(deployment, tmp_path_factory):
    first, second = deployment.start_worker(), deployment.start_worker()
    job_path = deployment.directory / "job.json"
    job_path.write_text(json.dumps(deployment.generate_long_job()))
    with Deployment(tmp_path_factory.mktemp("other")) as other_deployment:
        addresses = f"{first.address},{other_deployment.start_worker().address},{second.address}"
        client = start_command("run", job_path, "--cluster", addresses, env=deployment.environment)
        deployment.callback(client.kill)
        (job,) = wait_until(lambda: second.request_document("/v1/jobs")["jobs"])
        first.process.kill()
        deployment.read_output("cancel", job["id"], "--cluster", second.address)
        assert "cancel" in client.communicate()[1]


def test_python_client_accepts_none_as_timeout(deployment):
    options = {"cluster": deployment.start_worker().address, "credentials": deployment.credentials_path}
    client = exactsplit.Client(**options, timeout=None)
    assert client.run_job(deployment.generate_job()).policy.document["row_count"] == 6000
    for timeout in ("5", -1, float("nan")):
        with pytest.raises(exactsplit.RefusedError, match="invalid timeout"):
            exactsplit.Client(**options, timeout=timeout)
