"""One member falls behind for a while, so the others count its rows. FaultCluster checks policies and fingerprints."""

import contextlib
import re
import threading
from urllib.parse import urlsplit

import pyarrow.fs
from fault_cluster import PORTS, PUBLIC_HOST, FaultCluster
from faults import intercept_frames
from proxy import EXCHANGE_REPLY, run_proxy
from s3_servers import ACCESS_KEY, BUCKET, run_minio
from stalled_member import is_grant, run_until_grant, submit_stealable_job
from support.program import wait_until


def assert_tasks_are_stolen(cluster, job, block_reads, victim_launcher, *options, **input_members):
    nodes = cluster.add_nodes(2, *options) + cluster.add_nodes(1, *options, launcher=victim_launcher)
    submitted_job = run_until_grant(
        cluster,
        nodes[2],
        job.step_index,
        block_reads,
        lambda: submit_stealable_job(cluster, job, nodes[0], **input_members),
    )
    cluster.wait_for_outcome(submitted_job)
    report = nodes[0].worker.request_document(f"/v1/jobs/{submitted_job.job_id}/report")
    assert sum(worker["stolen_task_seconds"] for worker in report["workers"]) > 0, report


def test_steals_rows_of_shared_files(tmp_path, stealable_jobs, file_faults):
    with FaultCluster(tmp_path, "proxy") as cluster:
        block_reads = file_faults.enable_fault("blocked_read", "*.parquet")
        assert_tasks_are_stolen(cluster, stealable_jobs["pass"], block_reads, file_faults.launcher)


def test_steals_generated_rows(tmp_path, grid_case):
    """A holder gets its first anchors only after it has given tasks of the pass to one that has finished its own."""
    with FaultCluster(tmp_path, "proxy", failure_timeout="30s") as cluster:
        root, _, _, victim = sorted(cluster.add_nodes(4), key=lambda node: node.address)
        deliveries, grants = [], []

        def delay_anchors(frame):
            if frame.sender == victim.address and deliveries and is_grant(frame):
                grants.append(frame)
            elif frame.receiver == victim.address and frame.is_exchange(EXCHANGE_REPLY, "anchors") and not deliveries:
                deliveries.append(frame.defer())

        with intercept_frames(cluster, delay_anchors):
            job = cluster.submit_job(grid_case)
            wait_until(lambda: grants)
            deliveries[0]()
            cluster.wait_for_outcome(job)
        step_index = int(re.search(r"step_index=(\d+) begins: phase=level 0", root.read_log())[1])
        assert grants[0].get_step_index() == step_index


def test_steals_rows_of_local_replicas(tmp_path, stealable_jobs, stealable_directory, file_faults):
    with FaultCluster(tmp_path, "proxy") as cluster:
        assert_tasks_are_stolen(
            cluster,
            stealable_jobs["pass"],
            file_faults.enable_fault("blocked_read", "*.parquet"),
            file_faults.launcher,
            *["--data-directory", stealable_directory],
            paths=["local://data"],
        )


def test_steals_rows_on_s3(tmp_path, stealable_jobs, stealable_directory):
    is_open = threading.Event()
    is_open.set()

    def forward_requests(source, destination):
        while data := source.recv(1 << 16):
            is_open.wait()
            destination.sendall(data)

    @contextlib.contextmanager
    def block_requests():
        is_open.clear()
        try:
            yield
        finally:
            is_open.set()

    with run_minio(tmp_path / "minio") as variables, FaultCluster(tmp_path, "proxy", variables=variables) as cluster:
        endpoint = urlsplit(variables["AWS_ENDPOINT_URL"])
        bucket = pyarrow.fs.S3FileSystem(
            access_key=ACCESS_KEY, secret_key=ACCESS_KEY, region="us-east-1", endpoint_override=endpoint.geturl()
        )
        pyarrow.fs.copy_files(stealable_directory / "data", f"{BUCKET}/data", destination_filesystem=bucket)
        port = next(PORTS)
        cluster.enter_context(run_proxy((PUBLIC_HOST, port), (endpoint.hostname, endpoint.port), forward_requests))
        launcher = ["env", f"AWS_ENDPOINT_URL=http://{PUBLIC_HOST}:{port}"]
        paths = [f"s3://{BUCKET}/data"]
        assert_tasks_are_stolen(cluster, stealable_jobs["pass"], block_requests(), launcher, paths=paths)
