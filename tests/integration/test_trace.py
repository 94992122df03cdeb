"""The trace of `run`, and the activities in its run report."""

import json
import os
import signal
import subprocess
import sys
import threading
from collections import Counter
from pathlib import Path

import pytest
from support.program import Cluster, run_command


@pytest.fixture
def job_path(tmp_path):
    run_command("generate", "--rows", 600_000, "--features", 20, "--job-only", "--output", tmp_path / "job")
    return tmp_path / "job/job.json"


def check_trace(job_path, *options):
    """Returns the standard error of the run."""
    trace_path, report_path = job_path.with_name("trace.json"), job_path.with_name("report.json")
    process = run_command("run", job_path, "--workers", 3, "--trace", trace_path, "--report", report_path, *options)
    check_format(trace_path)
    events = json.loads(trace_path.read_text())["traceEvents"]
    report = json.loads(report_path.read_text())
    addresses = {event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert addresses == {worker["address"] for worker in report["workers"]}
    assert len(addresses) == 3

    traced_seconds, reported_seconds = Counter(), Counter()
    for event in events:
        traced_seconds[event["name"]] += event.get("dur", 0) / 1e6
    for phase in report["phases"]:
        assert phase["name"] in traced_seconds or phase["name"] in ("inventory", "planning")
        reported_seconds.update({name: time["mean_seconds"] for name, time in phase["activities"].items()})
    assert {"prepare", "count", "finalize", "peer_wait"} <= reported_seconds.keys()
    # Each of the 3 workers has 2 threads.
    assert traced_seconds["count"] / 6 == pytest.approx(reported_seconds["count"], rel=0.2)
    return process.stderr


def check_format(trace_path):
    script = "import check_trace, json, sys; print(check_trace.list_format_errors(json.load(sys.stdin)['traceEvents']))"
    bench_directory = Path(__file__).parents[2] / "bench"
    assert (
        subprocess.check_output([sys.executable, "-Bc", script], input=trace_path.read_bytes(), cwd=bench_directory)
        == b"[]\n"
    )


def test_traces_temporary_workers(job_path):
    assert "submitted" not in check_trace(job_path, "--threads", 2, "--memory-limit", "1GiB")


def test_traces_a_cluster_and_prints_the_job_id_first(job_path, tmp_path):
    with Cluster(tmp_path / "cluster", 3) as cluster:
        first_line, summary = check_trace(job_path, "--cluster", cluster.addresses).splitlines()[:2]
    assert first_line == f"job {summary.split()[1]} submitted"


def test_trace_retries_a_paused_worker_and_warns_of_a_killed_one(job_path, tmp_path):
    with Cluster(
        tmp_path / "cluster", 3, ("--threads", 1, "--memory-limit", "1GiB", "--failure-timeout", "2s")
    ) as cluster:
        job_id = cluster.run_job(job_path).stderr.split()[1]
        first, paused, killed = cluster.list_workers()
        os.kill(killed["pid"], signal.SIGKILL)
        os.kill(paused["pid"], signal.SIGSTOP)
        resumption = threading.Timer(3, os.kill, (paused["pid"], signal.SIGCONT))
        resumption.start()
        process = run_command("result", job_id, "--cluster", first["address"], "--trace", tmp_path / "trace.json")
        resumption.join()
    assert f'the trace lacks 1 unreachable workers, such as "{killed["address"]}"' in process.stderr
    events = json.loads((tmp_path / "trace.json").read_text())["traceEvents"]
    addresses = {event["args"]["name"] for event in events if event["name"] == "process_name"}
    assert addresses == {first["address"], paused["address"]}
