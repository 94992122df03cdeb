"""Rows that crash their readers end few workers, although members share their tasks."""

import contextlib
import threading
from dataclasses import replace

import pyarrow.parquet
import pytest
from fault_cluster import FaultCluster
from faults import intercept_frames
from proxy import START, STEAL_REPLY
from stalled_member import ROW_COUNT, is_grant, submit_stealable_job
from support.program import wait_until

WORKER_COUNT = 6
FAULTY_FILE = f"part{WORKER_COUNT - 1}.parquet"


@pytest.fixture
def job(tmp_path, stealable_jobs, stealable_directory):
    """Has one file for each member."""
    table = pyarrow.parquet.read_table(stealable_directory / "data")
    row_count = ROW_COUNT // WORKER_COUNT
    (tmp_path / "data").mkdir()
    for index in range(WORKER_COUNT):
        pyarrow.parquet.write_table(
            table.slice(index * row_count, row_count),
            tmp_path / f"data/part{index}.parquet",
            use_dictionary=False,
            column_encoding=dict.fromkeys(stealable_jobs["pass"].case.job["features"], "DELTA_BINARY_PACKED"),
        )
    case = stealable_jobs["pass"].case.replace_input(paths=[str(tmp_path / "data")])
    return replace(stealable_jobs["pass"], case=replace(case, faulty_file=FAULTY_FILE))


@pytest.mark.parametrize("team_size", [1, WORKER_COUNT], ids=["stealing", "team"])
def test_shared_rows_crash_at_most_three_workers(tmp_path, job, file_faults, team_size):
    job = replace(job, case=replace(job.case, parameters={"team_size": team_size}))
    with FaultCluster(tmp_path, "proxy", failure_timeout=3) as cluster, contextlib.ExitStack() as blocked_reads:
        nodes = cluster.add_nodes(WORKER_COUNT, "--reduction-radix", WORKER_COUNT, launcher=file_faults.launcher)
        holder_address = max(node.address for node in nodes)
        lock, pass_event, replies = threading.Lock(), threading.Event(), []

        def observe_frame(frame):
            with lock:
                is_start = frame.get_body_field() == START and frame.get_step_index() == job.step_index
                if is_start and not pass_event.is_set():
                    if team_size == 1:
                        blocked_reads.enter_context(file_faults.enable_fault("blocked_read", f"*/{FAULTY_FILE}"))
                    cluster.enter_context(file_faults.enable_fault("crash_on_read", f"*/{FAULTY_FILE}"))
                    pass_event.set()
                if pass_event.is_set() and frame.get_body_field() == STEAL_REPLY and frame.sender == holder_address:
                    replies.append(frame)

        with intercept_frames(cluster, observe_frame):
            submitted_job = submit_stealable_job(cluster, job, nodes[0])
            wait_until(pass_event.is_set)
            if team_size == 1:
                wait_until(lambda: any(map(is_grant, replies)) and len({reply.receiver for reply in replies}) >= 3)
        blocked_reads.close()

        def count_crashes():
            return sum("crashed while reading" in node.read_log() for node in nodes)

        wait_until(lambda: count_crashes() > 3 or (cluster.store / "outcomes" / submitted_job.job_id).exists())
        # A third worker gets the rows if the next plan precedes the record of the second crash.
        assert count_crashes() in (2, 3)
        assert cluster.wait_for_outcome(submitted_job)["state"] == "refused"
        for node in nodes:
            node.is_started = False  # That third crash may follow the outcome.
    assert count_crashes() <= 3
