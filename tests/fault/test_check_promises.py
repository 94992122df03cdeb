"""The command line that checks a cluster of other machines."""

import json
import shutil
import subprocess
import sys
from pathlib import Path

from deployment import Deployment


def run_checker(*arguments, exit_code=0):
    """Runs the command without site packages, and returns its output."""
    command = [sys.executable, "-S", Path(__file__).with_name("check_promises.py"), *arguments]
    process = subprocess.run(command, capture_output=True, encoding="utf-8")
    assert process.returncode == exit_code, process.stdout + process.stderr
    return process.stdout


def test_accepts_correct_cluster_and_reports_lost_outcomes(tmp_path, workload_directory):
    history_path = tmp_path / "history.jsonl"
    with Deployment(tmp_path) as deployment:
        worker_options = ["--advertise", "127.1", "--data-directory", workload_directory]  # This host requires TLS.
        options = ["--credentials", deployment.credentials_path, "--history", history_path, "--cluster"]
        worker = deployment.start_worker(*worker_options)
        run_checker(
            "record", *options, worker.address, "--workload", workload_directory, "--seconds", "1", "--exit-on-result"
        )
        run_checker("audit", *options, worker.address)
        assert json.loads(run_checker("check", history_path))["states"]["succeeded"] > 0

        worker.stop_process()
        shutil.rmtree(deployment.store / "outcomes")
        run_checker("audit", *options, deployment.start_worker(*worker_options).address, "--timeout", "1")
        assert "durability: " in run_checker("check", history_path, exit_code=1)
