"""A slow member gets no rows, unless no other member can read them. FaultCluster checks every promise."""

import shutil

from fault_cluster import FaultCluster
from faults import throttle_process
from stalled_member import submit_stealable_job
from support.program import wait_until


def add_holder(cluster, stealable_directory, file_indices, launcher=()):
    directory = cluster.directory / f"disk{len(cluster.nodes)}/data"
    directory.mkdir(parents=True)
    paths = sorted((stealable_directory / "data").iterdir())
    for index in file_indices:
        shutil.copy(paths[index], directory)
    return cluster.add_nodes(1, "--data-directory", directory.parent, launcher=launcher)[0]


def submit_local_job(cluster, job, acceptor):
    return submit_stealable_job(cluster, job, acceptor, paths=["local://data"])


def wait_until_marked_slow(cluster, node):
    wait_until(lambda: f"{node.address} is slow" in cluster.read_logs())


def test_slow_member_counts_file_without_replica(tmp_path, stealable_jobs, stealable_directory):
    with FaultCluster(tmp_path) as cluster:
        *nodes, slow_node = [add_holder(cluster, stealable_directory, files) for files in ([0, 1], [0, 1], [1, 2])]
        with throttle_process(slow_node.worker.process):
            running_job = submit_local_job(cluster, stealable_jobs["freezing"], nodes[0])
            wait_until_marked_slow(cluster, slow_node)
            cluster.wait_for_outcome(submit_local_job(cluster, stealable_jobs["pass"], nodes[1]))
        cluster.wait_for_outcome(running_job)


def test_slow_worker_gets_rows_when_their_other_holder_fails(
    tmp_path, stealable_jobs, stealable_directory, file_faults
):
    with FaultCluster(tmp_path) as cluster:
        acceptor, _, slow_node = [add_holder(cluster, stealable_directory, files) for files in ([0, 1], [0, 1], [1, 2])]
        holder = add_holder(cluster, stealable_directory, [2], file_faults.launcher)
        case = cluster.client.pin_inventory(stealable_jobs["freezing"].case.replace_input(paths=["local://data"]))
        long_job_path = acceptor.worker.submit_job(cluster.generate_long_job())
        with throttle_process(slow_node.worker.process), file_faults.enable_fault("blocked_read", "*.parquet"):
            wait_until_marked_slow(cluster, slow_node)
            job = cluster.submit_job(case, acceptor)
            file_faults.wait_for_injection("blocked_read")
            wait_until(lambda: f'{job.job_id}","message":"epoch=' in acceptor.read_log())
            holder.stop_process()
            wait_until(lambda: f'{job.job_id}","message":"step_index=1 ' in slow_node.read_log())
        acceptor.worker.request_document(long_job_path + "/cancel", {})
        cluster.wait_for_outcome(job)
