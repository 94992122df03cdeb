"""Two plans of one job decide its edge lookup differently, because only some workers have cached the edges.

FaultCluster checks the policies.
"""

import contextlib
import os
import re
import shutil
import signal

import pytest
from deployment import replace_input
from fault_cluster import FaultCluster
from faults import block_frames, kill_all_nodes, pause_node
from promise_check.workload import Case
from proxy import PARTIAL
from support.program import wait_until

# A smaller input has no edge lookup.
ROW_COUNT = 180_000
FEATURE_COUNT = 96


def generate_job(cluster):
    job = cluster.generate_job("--files", 2, row_count=ROW_COUNT, feature_count=FEATURE_COUNT)
    return job | {"tree": {"criterion": "euclidean", "max_depth": 2}}


def create_case(worker, job):
    """Computes the expected policy, and caches nothing for later jobs."""
    policy = worker.run_job(job, parameters={"reuse_histograms": False})
    return Case("edge_lookup", job, policy.decode())


def list_phases(node):
    """Returns the phases that the node's latest process has begun in its latest job, by step index."""
    matches = re.findall(r'"job_id":"(\w+)".*step_index=(\d+) begins: phase=([^,]+)', node.worker.log_path.read_text())
    return {int(index): phase for job_id, index, phase in matches if job_id == matches[-1][0]}


def find_step(node, phase):
    return min((index for index, name in list_phases(node).items() if name == phase), default=None)


def list_decisions(cluster):
    return sorted(cluster.store.glob("jobs/*/steps/[0-9a-f]*"))


def store_all_decisions(cluster, node):
    """Kills the worker, whose save is blocked, and returns the phases of its steps."""
    step_count = wait_until(lambda: find_step(node, "save"))
    wait_until(lambda: len(list_decisions(cluster)) == step_count)
    kill_all_nodes(cluster)
    return list_phases(node)


def test_restart_uses_the_checkpoints_of_one_history(tmp_path, file_faults):
    with FaultCluster(tmp_path) as cluster:
        (node,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        case = create_case(node.worker, generate_job(cluster))
        node.worker.run_job(case.job, kind="freeze")
        with file_faults.enable_fault("blocked_sync", "*/outcomes/*"):
            job = cluster.submit_job(case)
            wait_until(lambda: "edge lookup" in list_phases(node).values())
            assert "freeze" not in store_all_decisions(cluster, node).values()
            pass_index = find_step(node, "level 0")
            first_decisions = {path: path.read_bytes() for path in list_decisions(cluster)[: pass_index + 1]}
            shutil.rmtree(next(iter(first_decisions)).parent)
            node.start_process()
            assert "freeze" in store_all_decisions(cluster, node).values()
        # The store is now as if the first process had stored these decisions before the second began.
        for path, content in first_decisions.items():
            path.unlink(missing_ok=True)
            path.write_bytes(content)
        node.start_process()
        assert cluster.wait_for_outcome(job)["state"] == "succeeded"


def add_holder(cluster, name, paths, launcher=()):
    (directory := cluster.directory / name / "loans").mkdir(parents=True)
    for path in paths:
        shutil.copy(path, directory)
    return cluster.add_nodes(1, "--data-directory", directory.parent, launcher=launcher)[0]


@pytest.mark.parametrize("step_lead", [0, 1])
def test_paused_member_adopts_the_history_of_its_successors(tmp_path, file_faults, step_lead):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as stack:
        job = generate_job(cluster)
        paths = sorted(os.scandir(job["input"]["paths"][0]), key=lambda entry: entry.name)
        members = [add_holder(cluster, f"member{index}", paths, file_faults.launcher) for index in range(2)]
        job = replace_input(job, paths=["local://loans"], expected_row_count=ROW_COUNT)
        job["input"]["inventory"] = members[0].worker.request_document("/v1/inventories", {"job": job})["digest"]
        case = create_case(members[0].worker, job)
        members[0].worker.run_job(job, kind="freeze", worker_count=2)

        def is_in_first_pass(frame):
            return (
                frame.get_body_field() == PARTIAL
                and frame.sender in (member.address for member in members)
                and frame.receiver in (member.address for member in members)
                and frame.get_step_index() == find_step(cluster.nodes[frame.sender], "level 0")
            )

        with block_frames(cluster, is_in_first_pass) as member_frames:
            submitted_job = cluster.submit_job(case)
            wait_until(lambda: member_frames)
            for member in members:
                stack.enter_context(pause_node(member))
            pass_index = member_frames[0].get_step_index()
            for path in list_decisions(cluster):
                path.unlink()

            def is_in_later_step(frame):
                return frame.get_body_field() == PARTIAL and frame.get_step_index() >= pass_index + step_lead

            # Each successor has one file, so the job needs a paused member after the loss of one.
            with block_frames(cluster, is_in_later_step) as successor_frames:
                successors = [add_holder(cluster, f"successor{index}", [path]) for index, path in enumerate(paths)]
                addresses = {node.address for node in successors}
                wait_until(lambda: any(frame.sender in addresses for frame in successor_frames))
                successors[1].stop_process()
            # The member learns of no other plan until it is a member again.
            (file_faults.directory / "disconnected_mount").symlink_to("*/plans*")
            members[0].worker.process.send_signal(signal.SIGCONT)
            successors[0].worker.wait_for_outcome(f"/v1/jobs/{submitted_job.job_id}")
            file_faults.reset_faults()
        assert list_phases(successors[0])[pass_index] == "freeze"
        stack.close()
        assert cluster.wait_for_outcome(submitted_job)["state"] == "succeeded"
