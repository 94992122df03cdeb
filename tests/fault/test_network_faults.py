"""Frames between workers are corrupted, duplicated, dropped and blocked."""

import itertools
import re

import pytest
from fault_cluster import FaultCluster
from faults import duplicate_frame, flip_bit, intercept_frames, run_job_with_partition
from proxy import PARTIAL, REPORT


def drop_frame(frame):
    for part in (frame.prefix, frame.header, frame.payload):
        part.clear()


def run_job_with_changed_frames(cluster, case, body_field, changes):
    """Applies each of `changes` to one message of the root's level."""
    counter = itertools.count()

    def change_frame(frame):
        is_selected = frame.get_body_field() == body_field and "phase=level 0" in cluster.nodes[frame.sender].read_log()
        if is_selected and (index := next(counter)) < len(changes):
            changes[index](frame)

    cluster.add_nodes(4)
    with intercept_frames(cluster, change_frame):
        cluster.run_job(case)
    assert next(counter) >= len(changes)


@pytest.mark.parametrize("part", ["prefix", "header", "payload"])
def test_corrupt_frame_is_detected_and_repeated(tmp_path, near_tie_case, part):
    with FaultCluster(tmp_path, "proxy") as cluster:
        run_job_with_changed_frames(
            cluster, near_tie_case, PARTIAL, [lambda frame: flip_bit(getattr(frame, part), 835)]
        )
        assert "cannot decode frame" in cluster.read_logs()
        assert re.search(r"epoch=2 begins .*: cannot send to [\d.:]+: bulk connection", cluster.read_logs())


@pytest.mark.parametrize("body_field", [PARTIAL, REPORT], ids=["partial_sum", "winners"])
@pytest.mark.parametrize(
    "changes", [[duplicate_frame], [drop_frame], [duplicate_frame, drop_frame]], ids=["duplicated", "dropped", "both"]
)
def test_each_shard_counts_once(tmp_path, near_tie_case, body_field, changes):
    with FaultCluster(tmp_path, "proxy") as cluster:
        run_job_with_changed_frames(cluster, near_tie_case, body_field, changes)


@pytest.mark.parametrize(
    ("sender_count", "is_one_way"),
    [(1, False), (2, False), (1, True), (2, True), (3, True)],
    ids=["isolated_worker", "even_split", "worker_cannot_send", "one_way_even_split", "worker_cannot_receive"],
)
def test_job_finishes_during_partition(tmp_path, near_tie_case, sender_count, is_one_way):
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(4)
        run_job_with_partition(cluster, near_tie_case, ("level 0", PARTIAL), sender_count, is_one_way)
