"""Commands give the same output with and without a fault, and a job outlives its client."""

import contextlib
import functools
import json
import shutil
import subprocess
from collections import Counter

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment
from fault_cluster import HANG_TIMEOUT, FaultCluster
from faults import kill_all_nodes, kill_node, partition_network, pause_node, suspend_phase, unmount_store
from promise_check.client import Job
from promise_check.near_tie import ROW_COUNT, create_near_tie_table
from promise_check.preparation import split_evenly
from saved_policies import list_leaves
from support.jobs import write_job
from support.program import run_command, start_command, wait_until

WORKER_COUNT = 4
COPY_COUNT = 20  # `apply` reads this many copies of the training rows, so each node writes at least one part.


@pytest.fixture(scope="session")
def input_directory(tmp_path_factory, near_tie_case):
    """Holds near_tie.json, its policy.json and policy.bundle, and the rows for `apply` in data/."""
    directory = tmp_path_factory.mktemp("commands")
    (directory / "near_tie.json").write_text(json.dumps(near_tie_case.job))
    run_command("run", "near_tie.json", "--output", "policy.json", cwd=directory)
    run_command("export", "policy.json", "--bundle", "--output", "policy.bundle", cwd=directory)
    table = pa.concat_tables([create_near_tie_table()] * COPY_COUNT)
    write_job(directory, {}, split_evenly(table.append_column("id", pa.array(np.arange(len(table)))), 7))
    return directory


@pytest.fixture
def start_client(input_directory):
    def start_on_cluster(cluster, *arguments):
        options = ["--cluster", ",".join(cluster.nodes), "--workers", WORKER_COUNT]
        client = start_command(*arguments, *options, env=cluster.environment, cwd=input_directory)
        cluster.enter_context(client)
        cluster.callback(client.kill)
        return client

    return start_on_cluster


@contextlib.contextmanager
def start_cluster(directory, case, launcher=()):
    """Yields a FaultCluster, which must compute the policy of `case` afterwards."""
    with FaultCluster(directory, "proxy") as cluster:
        cluster.add_nodes(WORKER_COUNT, launcher=launcher)
        yield cluster
        cluster.run_job(case)


def wait_for_exit(client, expected_exit_code=0):
    """Returns the standard output."""
    output, messages = client.communicate(timeout=HANG_TIMEOUT)
    assert client.returncode == expected_exit_code, messages
    return output


def isolate_node(node):
    return partition_network(node.cluster, [node.address], is_one_way=False)


@contextlib.contextmanager
def restart_cluster(node):
    kill_all_nodes(node.cluster)
    for other_node in node.cluster.nodes.values():
        other_node.start_process()
    yield


@contextlib.contextmanager
def kill_node_during_store_outage(node):
    with unmount_store(node.cluster):
        node.stop_process()
        wait_until(lambda: "cannot renew the lease" in node.cluster.read_logs())
    yield


@pytest.fixture(params=[kill_node, pause_node, isolate_node, restart_cluster, kill_node_during_store_outage])
def run_with_fault(request, tmp_path, near_tie_case, start_client):
    """Returns a function that runs a command, injects the fault at its acceptor in `phase`, and returns the output."""

    def run_on_cluster(phase, *arguments):
        with start_cluster(tmp_path, near_tie_case) as cluster:
            with suspend_phase(cluster, functools.partial(start_client, cluster, *arguments), phase) as (client, _):
                epoch = cluster.find_latest_epoch()
                acceptor = next(node for node in cluster.nodes.values() if "accepted the job" in node.read_log())
                with request.param(acceptor):
                    cluster.wait_for_epoch_after(epoch)
            return wait_for_exit(client)

    return run_on_cluster


def assert_each_row_written_once(output_directory, policy):
    table = pyarrow.parquet.read_table(output_directory)
    assert np.array_equal(table["id"], np.arange(COPY_COUNT * ROW_COUNT))
    expected_row_counts = {leaf["id"]: COPY_COUNT * np.sum(leaf["counts"]) for leaf in list_leaves(json.loads(policy))}
    assert Counter(table["leaf"].to_numpy().tolist()) == expected_row_counts
    assert json.loads((output_directory / "_SUCCESS").read_text())["row_count"] == len(table)


@pytest.mark.parametrize("phase", ["freeze", "level 0"])
def test_verify_accepts_equal_rows(run_with_fault, phase):
    assert run_with_fault(phase, "verify", "policy.bundle").startswith("verified")


@pytest.mark.parametrize("command", [["evaluate", "--json"], ["report"]], ids=["evaluate", "report"])
def test_evaluation_is_unchanged(run_with_fault, input_directory, command):
    arguments = [*command, "policy.json", "--job", "near_tie.json"]
    assert run_with_fault("evaluate", *arguments) == run_command(*arguments, cwd=input_directory).stdout


def test_init_drafts_same_job(run_with_fault, input_directory):
    arguments = ["init", "data", "--label", "accepted", "--treatment", "offer", "--control", "control"]
    arguments.append("--independent-rows")  # The input has COPY_COUNT copies of each row.
    assert run_with_fault("profile", *arguments) == run_command(*arguments, cwd=input_directory).stdout


def test_apply_writes_each_row_once_in_input_order(run_with_fault, tmp_path, near_tie_case):
    run_with_fault("apply", "apply", "policy.json", "data", "--key", "id", "--output", tmp_path / "output")
    assert_each_row_written_once(tmp_path / "output", near_tie_case.policy)


@pytest.mark.parametrize(
    ("fault", "path_pattern"),
    [("full_disk", "*/output/*"), ("sync_error", "*/output/*"), ("sync_error", "*/output")],
    ids=["full_disk", "file_sync_error", "directory_sync_error"],
)
def test_apply_waits_until_parts_are_durable(tmp_path, near_tie_case, start_client, file_faults, fault, path_pattern):
    arguments = ["apply", "policy.json", "data", "--key", "id", "--output", tmp_path / "output"]
    with start_cluster(tmp_path, near_tie_case, file_faults.launcher) as cluster:
        with contextlib.ExitStack() as outage_stack:
            with suspend_phase(cluster, functools.partial(start_client, cluster, *arguments), "claim") as (client, _):
                wait_until((tmp_path / "output/_JOB").exists)
                outage_stack.enter_context(file_faults.enable_fault(fault, path_pattern))
            cluster.wait_for_waiting_state(Job("", json.loads((tmp_path / "output/_JOB").read_text())["job_id"]))
            assert not (tmp_path / "output/_SUCCESS").exists()
        wait_for_exit(client)
    assert_each_row_written_once(tmp_path / "output", near_tie_case.policy)


def test_retry_after_client_timeout_returns_same_job(tmp_path, near_tie_case, start_client):
    arguments = ["run", "near_tie.json", "--request-id", "nightly"]
    with start_cluster(tmp_path, near_tie_case) as cluster:
        start_job = functools.partial(start_client, cluster, *arguments, "--timeout", "3s")
        with suspend_phase(cluster, start_job, "level 1") as (client, _):
            assert wait_for_exit(client, expected_exit_code=3) == ""
        wait_until(lambda: "outcome is durable: succeeded" in cluster.read_logs())
        assert wait_for_exit(start_client(cluster, *arguments)) == near_tie_case.policy
        assert len(list(cluster.store.glob("records/[!.]*"))) == 1


def test_verify_reports_no_difference_when_file_gets_new_version_during_rerun(tmp_path, near_tie_case, start_client):
    data_directory = shutil.copytree(near_tie_case.job["input"]["paths"][0], tmp_path / "rows")
    arguments = ["verify", "policy.bundle", "--input", data_directory]
    with start_cluster(tmp_path, near_tie_case) as cluster:
        with suspend_phase(cluster, functools.partial(start_client, cluster, *arguments), "validate") as (client, _):
            (data_directory / "part0.parquet").chmod(0o444)
        output = client.communicate()
    assert client.returncode == 2, output
    assert "changed after it was pinned" in str(output)


def test_client_waits_while_tasks_of_one_long_tile_complete(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.generate_job("--job-only", row_count=10**12)  # Its validation is one tile.
        watched_worker = deployment.start_worker()
        deployment.start_worker()
        arguments = ["run", tmp_path / f"loans{10**12}/job.json", "--cluster", watched_worker.address]
        with pytest.raises(subprocess.TimeoutExpired):
            run_command(*arguments, "--timeout", "4s", env=deployment.environment, timeout=10)


def test_verify_reports_no_difference_when_readers_crash(tmp_path, near_tie_case, start_client, file_faults):
    data_directory = shutil.copytree(near_tie_case.job["input"]["paths"][0], tmp_path / "rows")
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = cluster.add_nodes(6, launcher=file_faults.launcher)
        cluster.run_job(near_tie_case)
        start_verify = functools.partial(start_client, cluster, "verify", "policy.bundle", "--input", data_directory)
        with suspend_phase(cluster, start_verify, "validate") as (client, _):
            cluster.enter_context(file_faults.enable_fault("crash_on_read", "*/part0.parquet"))
        output = client.communicate(timeout=HANG_TIMEOUT)
        for node in nodes:
            node.is_started = "crashed while reading" not in node.read_log()
    assert client.returncode == 2, output
    assert "2 workers crashed" in str(output)
