"""Jobs that read the same rows at the same time keep their own bytes and outcomes."""

import json
from dataclasses import replace

import pytest
from fault_cluster import FaultCluster
from faults import suspend_job, suspend_phase
from promise_check.preparation import run_on_one_worker
from promise_check.workload import Case
from support.jobs import generate_job


@pytest.fixture(scope="module")
def cases(tmp_path_factory):
    """Jobs that share no histogram. The bins are too many for a small input, whose jobs share no scan."""
    directory = tmp_path_factory.mktemp("scans")
    job = json.loads(generate_job(directory, 600_000, 30).read_text()) | {"tree": {"max_depth": 2}}
    cases = []
    for index in range(4):
        # All rows pass, as the checker requires.
        condition = {"column": "accepted", "op": ">=", "value": -index}
        variant = job | {"input": job["input"] | {"paths": [str(directory / "data")], "filter": [condition]}}
        cases.append(Case(f"scan_{index}", variant))
    return cases


def cite_manifest(cluster, cases, directory):
    """Returns the cases with the first one's manifest, and with the policy of each one's run alone."""
    worker = next(iter(cluster.nodes.values())).worker
    manifest = worker.run_job(cases[0].job, kind="freeze").decode().strip()
    cited_cases = []
    for case in cases:
        job = {key: value for key, value in case.job.items() if key != "max_bins"} | {"manifest": manifest}
        (directory / "job.json").write_text(json.dumps(job))
        policy = cluster.read_output("run", directory / "job.json", "--store", cluster.store, "--threads", 2)
        cited_cases.append(replace(case, job=job, policy=policy))
    return cited_cases


def read_input_bytes(worker, job):
    return worker.request_document(f"/v1/jobs/{job.job_id}/report")["input_bytes_read"]


@pytest.mark.parametrize("speculation", [False, True])
def test_jobs_read_unprepared_input_once(tmp_path, cases, speculation):
    with FaultCluster(tmp_path) as cluster:
        cluster.thread_count = 2
        (node,) = cluster.add_nodes(1)
        cases = [
            replace(case, parameters={"speculation": speculation}) for case in cite_manifest(cluster, cases, tmp_path)
        ]
        jobs = [cluster.submit_job(case) for case in cases]
        assert [cluster.wait_for_outcome(job)["state"] for job in jobs] == ["succeeded"] * len(jobs)
        shared_bytes = sum(read_input_bytes(node.worker, job) for job in jobs)
        (tmp_path / "job.json").write_text(json.dumps(cases[0].job))
        options = ["--store", cluster.store, "--disk-limit", 0, "--report", tmp_path / "report"]
        cluster.environment["EXACTSPLIT_PARAMETERS"] = json.dumps(cases[0].parameters)
        cluster.read_output("run", tmp_path / "job.json", *options)
        assert shared_bytes < 1.3 * json.loads((tmp_path / "report").read_text())["input_bytes_read"]


@pytest.mark.parametrize("fault", ["cancellation", "lost_worker"])
def test_job_that_waits_for_edges_of_another_survives_its_fault(tmp_path, cases, fault):
    case = cases[0]
    (tmp_path / "job.json").write_text(json.dumps(case.job))
    case = replace(case, policy=run_on_one_worker(tmp_path / "job.json"), parameters={"reuse_histograms": True})
    with FaultCluster(tmp_path, "proxy") as cluster:
        cluster.add_nodes(3)

        def submit_jobs():
            return [cluster.submit_job(case) for _ in range(2)]

        with suspend_phase(cluster, submit_jobs, "freeze") as (jobs, frame):
            lines = [line for line in cluster.read_logs().splitlines() if "phase=freeze" in line]
            waiting_job, freezing_job = sorted(jobs, key=lambda job: sum(job.job_id in line for line in lines))
            if fault == "cancellation":
                cluster.client.retry_request("cancel", freezing_job)
            else:
                cluster.nodes[frame.sender].stop_process()
        assert cluster.wait_for_outcome(waiting_job)["state"] == "succeeded"
        expected_state = "cancelled" if fault == "cancellation" else "succeeded"
        assert cluster.wait_for_outcome(freezing_job)["state"] == expected_state


@pytest.mark.parametrize("options", [(), ("--disk-limit", 0)])
def test_jobs_survive_cancellation_refusal_and_lost_worker_in_their_scan(tmp_path, cases, options):
    with FaultCluster(tmp_path, "proxy") as cluster:
        nodes = cluster.add_nodes(3, *options)
        first, *others = cite_manifest(cluster, cases, tmp_path)
        with suspend_job(cluster, first, "level 0") as (cancelled_job, frame):
            jobs = [cluster.submit_job(case) for case in others]
            worker = cluster.nodes[frame.receiver].worker
            refused_path = worker.submit_job(first.job | {"label": {"column": "risk_score"}}, worker_count=len(nodes))
            cluster.client.retry_request("cancel", cancelled_job)
            cluster.nodes[frame.sender].stop_process()
        assert cluster.wait_for_outcome(cancelled_job)["state"] == "cancelled"
        assert worker.wait_for_outcome(refused_path)["state"] == "refused"
        assert [cluster.wait_for_outcome(job)["state"] for job in jobs] == ["succeeded"] * len(jobs)
