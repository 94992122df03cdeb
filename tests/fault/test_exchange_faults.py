"""Faults hit the requests between the members of a row group. FaultCluster checks policies and fingerprints."""

import contextlib
import shutil
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import block_frames, duplicate_frame, intercept_frames, kill_node, partition_network, pause_node
from proxy import EXCHANGE_KIND, EXCHANGE_REPLY, EXCHANGE_REQUEST
from stalled_member import submit_stealable_job
from support.program import wait_until

WORKER_COUNT = 3
# The requests of the sample, the guess and the pass.
METHODS = ["sample/", "blocks/counter", "class_planes", "paths", "split", "anchors"]


@pytest.fixture
def grid_job(stealable_jobs):
    job = stealable_jobs["pass"]
    return replace(job, case=replace(job.case, parameters={"row_group_width": WORKER_COUNT, "speculation": True}))


def add_nodes_with_local_files(cluster, directory):
    """Each node lacks one of the three files, so every holder needs blocks from another member."""
    paths = sorted((directory / "data").iterdir())
    for index in range(WORKER_COUNT):
        data_directory = cluster.directory / f"node{index}"
        (data_directory / "data").mkdir(parents=True)
        for path in paths[:index] + paths[index + 1 :]:
            shutil.copy(path, data_directory / "data")
        cluster.add_nodes(1, "--data-directory", data_directory)


def submit_local_job(cluster, job):
    return submit_stealable_job(cluster, job, None, paths=["local://data"])


def get_report(cluster, job):
    cluster.wait_for_outcome(job)
    return next(iter(cluster.nodes.values())).worker.request_document(f"/v1/jobs/{job.job_id}/report")


def partition_node(node):
    return partition_network(node.cluster, [node.address], is_one_way=False)


@pytest.mark.parametrize("inject_fault", [kill_node, pause_node, partition_node])
@pytest.mark.parametrize("role", ["sender", "receiver"])
@pytest.mark.parametrize("method", METHODS)
def test_result_is_exact_after_fault_during_request(
    tmp_path, grid_job, stealable_directory, method, role, inject_fault
):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as stack:
        add_nodes_with_local_files(cluster, stealable_directory)
        deliveries = []

        def defer_reply(frame):
            if frame.is_exchange(EXCHANGE_REPLY, method) and frame.get_epoch() == 1:
                deliveries.append((getattr(frame, role), frame.defer()))

        stack.enter_context(intercept_frames(cluster, defer_reply))
        job = submit_local_job(cluster, grid_job)
        wait_until(lambda: deliveries)
        with inject_fault(cluster.nodes[deliveries[0][0]]):
            cluster.wait_for_epoch_after(1)
        for _, deliver_stale_reply in tuple(deliveries):
            with contextlib.suppress(OSError):
                deliver_stale_reply()
        cluster.wait_for_outcome(job)


def test_duplicated_requests_and_replies_start_no_epoch(tmp_path, grid_job, stealable_directory):
    with FaultCluster(tmp_path, "proxy", failure_timeout="10s") as cluster:
        add_nodes_with_local_files(cluster, stealable_directory)
        with intercept_frames(cluster, lambda frame: EXCHANGE_KIND in frame.parse_header() and duplicate_frame(frame)):
            assert get_report(cluster, submit_local_job(cluster, grid_job))["epochs"] == 1


@pytest.mark.parametrize("is_local", [False, True])
def test_job_ends_although_no_request_arrives(tmp_path, grid_job, stealable_directory, is_local):
    """Heartbeats still pass. Holders then read shared files themselves, and local files are counted by rows."""
    with FaultCluster(tmp_path, "proxy") as cluster:
        add_nodes_with_local_files(cluster, stealable_directory)
        with block_frames(cluster, lambda frame: frame.is_exchange(EXCHANGE_REQUEST, "")) as blocked_frames:
            job = submit_local_job(cluster, grid_job) if is_local else submit_stealable_job(cluster, grid_job, None)
            cluster.wait_for_outcome(job)
        assert blocked_frames


def test_holder_fetches_corrupt_blocks_again_within_the_epoch(tmp_path, grid_job, stealable_directory):
    with FaultCluster(tmp_path, "proxy", failure_timeout="10s") as cluster:
        add_nodes_with_local_files(cluster, stealable_directory)
        first_bytes = get_report(cluster, submit_local_job(cluster, grid_job))["block_bytes_sent"]
        assert first_bytes > 0
        for node in cluster.nodes.values():
            node.worker.stop_process()
            node.proxies.close()
        block_paths = list(tmp_path.glob("cache/**/*.blocks"))
        assert block_paths
        for path in block_paths:
            content = bytearray(path.read_bytes())
            for offset in range(1 << 19, len(content) - (1 << 19), 1 << 20):
                content[offset] ^= 1
            path.write_bytes(content)
        for node in cluster.nodes.values():
            node.start_process()
        report = get_report(cluster, submit_local_job(cluster, grid_job))
        assert report["epochs"] == 1
        assert 0 < report["block_bytes_sent"] < first_bytes
