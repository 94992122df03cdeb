"""The directory store fails, for all workers or for one."""

import contextlib
import os
import re
import signal
import time
from pathlib import Path

import pytest
from deployment import Deployment
from fault_cluster import FaultCluster
from faults import partition_network, remove_store, suspend_job, unmount_store
from file_faults import FileFaults
from promise_check.history import get_state
from support.program import wait_until

WRITE_FAULTS = ["full_disk", "sync_error", "blocked_sync"]
STORE_OUTAGES = {"absent": remove_store, "unmounted": unmount_store}


@pytest.mark.parametrize("kills_member", [False, True])
@pytest.mark.parametrize("phase", ["validate", "level 1"])
@pytest.mark.parametrize("fault", WRITE_FAULTS)
def test_job_is_saved_when_only_its_root_cannot_use_store(
    tmp_path, near_tie_case, file_fault_library, fault, phase, kills_member
):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as outage_stack:
        node_faults = [FileFaults(file_fault_library, tmp_path / f"faults{index}") for index in range(4)]
        nodes = [cluster.add_nodes(1, launcher=file_faults.launcher)[0] for file_faults in node_faults]
        with suspend_job(cluster, near_tie_case, phase) as (job, _):
            root_index = next(index for index, node in enumerate(nodes) if "slot=0" in node.read_log())
            outage_stack.enter_context(node_faults[root_index].enable_fault(fault, "*/store*"))
            if kills_member:
                nodes[root_index - 1].stop_process()
        cluster.wait_for_outcome(job)


@pytest.mark.parametrize("fault", WRITE_FAULTS)
def test_job_starts_when_only_its_acceptor_cannot_use_store(tmp_path, near_tie_case, file_faults, fault):
    with FaultCluster(tmp_path) as cluster, contextlib.ExitStack() as outage_stack:
        (acceptor,) = cluster.add_nodes(1, launcher=file_faults.launcher)
        with file_faults.enable_fault("blocked_read", "*.parquet"):  # Delays the inventory.
            job = cluster.submit_job(near_tie_case, acceptor)
            file_faults.wait_for_injection("blocked_read")
            outage_stack.enter_context(file_faults.enable_fault(fault, "*/store*"))
        cluster.add_nodes(2)
        cluster.wait_for_outcome(job)


def test_isolated_member_does_not_report_finished_job_as_unfinished(tmp_path, near_tie_case):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as isolation_stack:
        cluster.add_nodes(2)
        (tmp_path / "mount").symlink_to(cluster.store)
        cluster.store = tmp_path / "mount"  # Only the next node uses this path.
        (member,) = cluster.add_nodes(1)
        with suspend_job(cluster, near_tie_case, "level 1") as (job, _):
            isolation_stack.enter_context(unmount_store(cluster))
            isolation_stack.enter_context(partition_network(cluster, [member.address], is_one_way=False))
        cluster.wait_for_outcome(job)
        wait_until(lambda: "cannot renew the lease" in member.read_log())
        response = cluster.client.send_request("status", job, address=member.address)
        assert response["status"] == 503 or get_state(response) == "succeeded"


@pytest.mark.parametrize("kills_worker", [False, True])
@pytest.mark.parametrize("outage", ["absent", "unmounted", "full_disk"])
def test_job_is_saved_after_store_outage(tmp_path, near_tie_case, file_faults, outage, kills_worker):
    with FaultCluster(tmp_path, "proxy") as cluster, contextlib.ExitStack() as outage_stack:
        killed, survivor, _ = cluster.add_nodes(3, launcher=file_faults.launcher)
        with suspend_job(cluster, near_tie_case, "level 1") as (job, _):
            outage_stack.enter_context(
                STORE_OUTAGES[outage](cluster)
                if outage in STORE_OUTAGES
                else file_faults.enable_fault(outage, "*/store/*")
            )
            if kills_worker:
                killed.stop_process()
        wait_until(lambda: "cannot renew the lease" in survivor.read_log())
        if not kills_worker:
            wait_until(lambda: "phase=save" in cluster.read_logs())  # Counting continues.
        elif outage == "full_disk":
            assert "/store/" in cluster.wait_for_waiting_state(job)
        else:
            # A worker that cannot read outcomes reports no state, so the failed attempt to plan is only in the log.
            wait_until(lambda: re.search(rf'{job.job_id}","message":"cannot ', cluster.read_logs()))
            response = cluster.client.retry_request(
                "status", job, is_complete=lambda event: "last seen" in event["document"].get("error", "")
            )
            assert response["status"] == 503
        cluster.assert_result_unavailable(job)
        other_job = cluster.client.create_job(near_tie_case)
        assert cluster.client.send_request("submit", other_job, other_job.submission, survivor.address)["status"] == 503
        outage_stack.close()
        cluster.client.submit_job(other_job)


def test_no_worker_shows_result_until_its_directory_entry_is_durable(tmp_path, near_tie_case, file_faults):
    with FaultCluster(tmp_path) as cluster:
        cluster.add_nodes(3, launcher=file_faults.launcher)
        # A save also syncs outcomes/ before it first uses a subdirectory, so the fault begins at the outcome's link.
        with file_faults.enable_fault("stop_before_link", "*/outcomes/[0-9a-f]*"):
            job = cluster.submit_job(near_tie_case)
            writer_pid = file_faults.wait_for_injection("stop_before_link")
            wait_until(lambda: "T (stopped)" in Path(f"/proc/{writer_pid}/status").read_text())
        with file_faults.enable_fault("sync_error", "*/store/outcomes"):
            os.kill(writer_pid, signal.SIGCONT)
            wait_until((cluster.store / "outcomes" / job.job_id).exists)
            cluster.assert_result_unavailable(job)
            assert cluster.client.send_request("cancel", job)["status"] == 503


@pytest.mark.parametrize("directory_name", ["records", "active"])
def test_no_worker_acknowledges_job_until_it_is_durable(tmp_path, near_tie_case, file_faults, directory_name):
    with FaultCluster(tmp_path) as cluster:
        cluster.add_nodes(3, launcher=file_faults.launcher)
        job = cluster.client.create_job(near_tie_case)
        with file_faults.enable_fault("sync_error", f"*/store/{directory_name}"):
            for address in cluster.nodes:
                assert cluster.client.send_request("submit", job, job.submission, address)["status"] == 503
        cluster.client.submit_job(job)


def test_job_fails_without_result_when_its_stored_inventory_is_corrupt(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_long_job())
        worker.wait_for_worker_count(job_path, 1)
        worker.process.kill()
        worker.process.wait()
        (inventory_path,) = deployment.store.glob("inventories/[!.]*")
        inventory_path.write_bytes(inventory_path.read_bytes()[:-1])
        worker = deployment.start_worker()
        status = worker.wait_for_outcome(job_path)
        assert status["state"] == "failed"
        assert inventory_path.name in status["error"]
        assert worker.send_request("GET", job_path + "/result").status == 500


def test_refused_save_is_retried_after_delay_and_keeps_result(tmp_path, near_tie_case, file_faults):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker(launcher=file_faults.launcher)
        inventory = worker.request_document("/v1/inventories", {"job": near_tie_case.job})["digest"]
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_path = worker.submit_job(near_tie_case.replace_input(inventory=inventory).job)
            file_faults.wait_for_injection("blocked_read")
            # A job that finds the object before its first plan does not start.
            wait_until(lambda: "epoch=1 begins" in worker.log_path.read_text())
            unknown_object_path = deployment.store / "outcomes" / job_path.rpartition("/")[2]
            unknown_object_path.parent.mkdir()
            unknown_object_path.write_text("exactsplit-object 99 0\n")
            start_time = time.monotonic()

        def count_attempts():
            return worker.log_path.read_text().count("cannot save the outcome")

        wait_until(lambda: count_attempts() >= 5, timeout=30)
        assert count_attempts() <= (time.monotonic() - start_time) / 0.2
        unknown_object_path.unlink()
        assert worker.wait_for_result(job_path).decode() == near_tie_case.policy


def test_worker_renews_lease_while_job_without_plan_cannot_be_saved(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--failure-timeout", "0.5s", launcher=file_faults.launcher)
        job = deployment.generate_job("--files", 1)
        next(tmp_path.glob("*/data/*.parquet")).write_text("invalid content" * 100)
        with file_faults.enable_fault("blocked_read", "*.parquet"):
            job_path = worker.submit_job(job)
            file_faults.wait_for_injection("blocked_read")
            outage_stack = deployment.enter_context(contextlib.ExitStack())
            outage_stack.enter_context(file_faults.enable_fault("sync_error", "*/store/outcomes/*"))
        file_faults.wait_for_injection("sync_error")
        min_renewal_time = time.time() + 4  # A write is overdue after 4 failure timeouts.
        wait_until(lambda: (deployment.store / "leases").stat().st_mtime > min_renewal_time, timeout=30)
        outage_stack.close()
        assert worker.wait_for_outcome(job_path)["state"] == "refused"
        assert not any(deployment.store.glob("jobs/*/plans/*"))
