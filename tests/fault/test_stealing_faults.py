"""Faults hit a thief, its victim, or what one returns to the other. FaultCluster checks policies and fingerprints."""

import contextlib
import json
import threading
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import NODE_FAULTS, duplicate_frame, flip_bit, intercept_frames, throttle_nodes
from promise_check.preparation import compute_fingerprints, create_stealable_case
from promise_check.workload import Case
from proxy import SHARD_STATE, STOLEN_PARTIAL
from support.program import wait_until

# Whether the job cites a manifest, which makes the fingerprint's pass its first long step, and the message type.
STEAL_POINTS = {
    "freezing_state": (False, SHARD_STATE),
    "counts": (True, STOLEN_PARTIAL),
    "fingerprint_state": (True, SHARD_STATE),
}


@pytest.fixture(scope="module")
def stealable_case():
    case = Case("stealable", **create_stealable_case())
    return replace(case, fingerprint=compute_fingerprints([case])[case.name])


def cite_manifest(cluster, case):
    job_path = cluster.directory / "job.json"
    job_path.write_text(json.dumps(case.job))
    manifest = cluster.read_output("manifest", "freeze", job_path, "--cluster", cluster.client.addresses[0]).strip()
    job = {key: value for key, value in case.job.items() if key != "max_bins"}
    return replace(case, job=job | {"manifest": manifest})


@contextlib.contextmanager
def suspend_steal(cluster, case, cites_manifest, body_field):
    """Throttles two of three members until a thief sends `body_field` with a payload. Blocks and yields that frame."""
    frames = []
    release_event = threading.Event()

    def block_first_frame(frame):
        if frame.get_body_field() == body_field and frame.payload:
            frames.append(frame)
            if frame is frames[0]:
                release_event.wait()

    def run_job_until_frame():
        with throttle_nodes(nodes[1:]):
            job = cluster.submit_job(case, nodes[0])
            wait_until(lambda: frames or (cluster.store / "outcomes" / job.job_id).exists())
        return job

    nodes = cluster.add_nodes(3)
    case = cite_manifest(cluster, case) if cites_manifest else case
    with intercept_frames(cluster, block_first_frame), contextlib.ExitStack() as stack:
        stack.callback(release_event.set)
        job = run_job_until_frame()
        # Stealing depends on measured speeds, so a job may end without it. The restart empties the caches.
        while not frames:
            for node in nodes:
                node.restart_process()
            job = run_job_until_frame()
        yield frames[0]
    cluster.wait_for_outcome(job)


@pytest.mark.parametrize("inject_fault", NODE_FAULTS)
@pytest.mark.parametrize("role", ["sender", "receiver"], ids=["thief", "victim"])
@pytest.mark.parametrize("point", STEAL_POINTS)
def test_result_is_exact_after_fault_within_steal(tmp_path, stealable_case, point, role, inject_fault):
    with (
        FaultCluster(tmp_path, "proxy") as cluster,
        suspend_steal(cluster, stealable_case, *STEAL_POINTS[point]) as frame,
        inject_fault(cluster.nodes[getattr(frame, role)]),
    ):
        cluster.wait_for_epoch_after(frame.get_epoch())


def corrupt_frame(frame):
    """The thief and the victim then continue in a new epoch, with the state that each still holds."""
    flip_bit(frame.payload, 835)


@pytest.mark.parametrize("change_frame", [duplicate_frame, corrupt_frame])
@pytest.mark.parametrize("point", STEAL_POINTS)
def test_each_stolen_task_counts_once(tmp_path, stealable_case, point, change_frame):
    with (
        FaultCluster(tmp_path, "proxy") as cluster,
        suspend_steal(cluster, stealable_case, *STEAL_POINTS[point]) as frame,
    ):
        change_frame(frame)
