"""Faults hit a thief, a victim, a holder, or their messages. FaultCluster checks policies and fingerprints."""

import contextlib
import functools
import re
import threading
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, duplicate_frame, flip_bit, intercept_frames
from proxy import PARTIAL
from stalled_member import is_grant, run_until_grant, submit_stealable_job
from support.program import count_phase_steps, wait_until

MAX_JOB_COUNT = 3


def has_outcome(cluster, job):
    return (cluster.store / "outcomes" / job.job_id).exists()


def has_complete_first_plan(cluster):
    return f"epoch=1 begins with worker_count={len(cluster.nodes)}," in cluster.read_logs()


def reset_nodes(cluster):
    """Empties the caches, and hides the logged epochs and steps of earlier jobs."""
    for node in cluster.nodes.values():
        node.restart_process()
        del node.workers[:-1]
    # A repeated case would run with reuse_histograms=false, which omits the edge lookup and shifts the step indices.
    cluster.client.case_names.clear()


@contextlib.contextmanager
def suspend_first_frame(cluster, predicate, start_job):
    """Blocks and yields the first frame that satisfies `predicate`, and then waits for the job."""
    frames = []
    release_event = threading.Event()

    def block_first_frame(frame):
        if predicate(frame):
            frames.append(frame)
            if frame is frames[0]:
                release_event.wait()

    with intercept_frames(cluster, block_first_frame), contextlib.ExitStack() as stack:
        stack.callback(release_event.set)
        for _ in range(MAX_JOB_COUNT):
            job = start_job()
            wait_until(lambda job=job: frames or has_outcome(cluster, job))
            if frames:
                break
            # A stall of over the failure timeout evicts a member, which then grants no task.
            # During the first poll, it keeps that worker out of the first plan.
            assert cluster.find_latest_epoch() > 1 or not has_complete_first_plan(cluster), (
                "the job ended in epoch=1 on all workers without the expected frame"
            )
            cluster.wait_for_outcome(job)
            reset_nodes(cluster)
        assert frames, f"each of {MAX_JOB_COUNT} jobs lost a member before the expected frame"
        yield frames[0]
    cluster.wait_for_outcome(job)


def suspend_steal(cluster, job, file_faults):
    nodes = cluster.add_nodes(2) + cluster.add_nodes(1, launcher=file_faults.launcher)

    def start_job():
        block_reads = file_faults.enable_fault("blocked_read", "*.parquet")
        return run_until_grant(
            cluster,
            nodes[2],
            job.step_index,
            block_reads,
            lambda: submit_stealable_job(cluster, job, nodes[0]),
            functools.partial(has_outcome, cluster),
        )

    def is_selected(frame):
        has_victim = nodes[2].address in (frame.sender, frame.receiver)
        return has_victim and frame.get_step_index() == job.step_index and is_grant(frame)

    return suspend_first_frame(cluster, is_selected, start_job)


def suspend_row_group(cluster, case):
    def is_selected(frame):
        if frame.get_body_field() != PARTIAL or not frame.payload:
            return False
        return count_phase_steps(cluster.nodes[frame.sender].read_log())["level 0"] > 0

    cluster.add_nodes(4)
    return suspend_first_frame(cluster, is_selected, lambda: cluster.submit_job(case))


@pytest.fixture(params=["freezing", "pass", "row_group"])
def suspend_point(request, file_faults):
    """Returns a function that starts a job on a cluster, and returns the context that blocks and yields its frame."""
    if request.param == "row_group":
        case = request.getfixturevalue("grid_case")
        return lambda cluster: suspend_row_group(cluster, case)
    job = request.getfixturevalue("stealable_jobs")[request.param]
    return lambda cluster: suspend_steal(cluster, job, file_faults)


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("role", ["sender", "receiver"])
def test_result_is_exact_after_fault_of_either_member(tmp_path, suspend_point, role, inject_fault):
    with (
        FaultCluster(tmp_path, "proxy") as cluster,
        suspend_point(cluster) as frame,
        inject_fault(cluster.nodes[getattr(frame, role)]),
    ):
        cluster.wait_for_epoch_after(frame.get_epoch())


@pytest.mark.parametrize("suspend_point", ["freezing", "row_group"], indirect=True)
def test_frame_is_suspended_after_first_poll_times_out(tmp_path, suspend_point):
    with FaultCluster(tmp_path, "proxy") as cluster:
        worker_counts = []

        def delay_until_first_plan(_frame):
            pattern = r"epoch=1 begins with worker_count=(\d+),"
            worker_counts.append(wait_until(lambda: worker_counts or re.findall(pattern, cluster.read_logs()))[0])

        with intercept_frames(cluster, delay_until_first_plan), suspend_point(cluster):
            assert int(worker_counts[0]) < len(cluster.nodes)


def corrupt_frame(frame):
    """Both members then continue in a new epoch."""
    flip_bit(frame.payload or frame.header, 835)


@pytest.mark.parametrize("change_frame", [duplicate_frame, corrupt_frame])
def test_each_task_counts_once(tmp_path, suspend_point, change_frame):
    with FaultCluster(tmp_path, "proxy") as cluster, suspend_point(cluster) as frame:
        change_frame(frame)


def test_first_job_has_all_workers_and_the_frame_if_no_stall_reaches_the_failure_timeout(tmp_path, suspend_point):
    with FaultCluster(tmp_path, "proxy", failure_timeout=30) as cluster, suspend_point(cluster) as frame:
        assert len(cluster.load.jobs) == 1
        assert has_complete_first_plan(cluster)
        duplicate_frame(frame)


@pytest.mark.parametrize("row_group_width", [3, 5])
def test_row_groups_send_fewer_bytes_for_the_same_result(tmp_path, grid_case, row_group_width):
    with FaultCluster(tmp_path, "proxy") as cluster:
        partial_sizes = []
        cluster.add_nodes(5)
        for size in (1, row_group_width):
            frames = []
            with intercept_frames(cluster, frames.append):
                cluster.run_job(replace(grid_case, parameters={"row_group_width": size, "speculation": False}))
            partial_sizes.append(sum(len(frame.payload) for frame in frames if frame.get_body_field() == PARTIAL))
        assert partial_sizes[1] < 0.75 * partial_sizes[0]  # Two jobs at one width differ by several percent.
