"""What a container changes: the process id, the mode of the credentials, the address, and memory-backed volumes."""

import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from deployment import Deployment
from exactsplit.credentials import load_credentials
from exactsplit.errors import RefusedError
from support.program import PROGRAM, UNSHARE, run_command, wait_until

MEBIBYTE = 2**20


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


def start_namespace(deployment, script, *options):
    """Runs `script` in new namespaces, and returns the launcher that enters them and the path of their root."""
    command = [*UNSHARE, "--mount", *options, "sh", "-ec", f"{script}; echo; read line"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    process = deployment.enter_context(subprocess.Popen(command, cwd=deployment.directory, **pipes))
    assert process.stdout.readline()
    user_options = ["--user", "--preserve-credentials"] if os.geteuid() != 0 else []
    return ["nsenter", f"--target={process.pid}", "--mount", *options, *user_options], Path(f"/proc/{process.pid}/root")


def read_disk_limit(worker):
    return int(wait_until(lambda: re.search(r"disk_limit=(\d+)", worker.log_path.read_text()))[1])


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_client_exits_on_signal_as_first_process(deployment, signal_number):
    worker = deployment.start_worker()
    deployment.generate_long_job()
    command = [*UNSHARE, "--pid", "--kill-child", PROGRAM, "run", *deployment.directory.glob("loans*/job.json")]
    launcher = subprocess.Popen([*command, "--cluster", worker.address], env=deployment.environment)
    deployment.enter_context(launcher)
    deployment.callback(launcher.kill)
    wait_until(lambda: worker.request_document("/v1/jobs")["jobs"])
    os.kill(int(Path(f"/proc/{launcher.pid}/task/{launcher.pid}/children").read_text()), signal_number)
    assert launcher.wait(timeout=120) == 128 + signal_number


@pytest.mark.parametrize(
    ("mode", "is_accepted"), [(0o440, True), (0o640, True), (0o660, False), (0o444, False), (0o450, False)]
)
def test_only_group_may_read_credentials_of_root(deployment, mode, is_accepted):
    worker = deployment.start_worker()
    deployment.credentials_path.chmod(mode)
    command = [*UNSHARE, PROGRAM, "cluster", "status", "--cluster", worker.address]
    process = subprocess.run(command, env=deployment.environment, capture_output=True, text=True)
    assert process.returncode == (0 if is_accepted else 2)
    assert is_accepted or f"mode={mode:04o}" in process.stderr
    if is_accepted and os.geteuid() == 0:
        assert load_credentials(deployment.credentials_path).token
        os.chown(deployment.credentials_path, 65534, 65534)
    with pytest.raises(RefusedError, match=f"mode={mode:04o}"):
        load_credentials(deployment.credentials_path)


def test_worker_advertises_ipv6_address_without_brackets(deployment):
    launcher, _ = start_namespace(deployment, "ip link set lo up", "--net")
    worker = deployment.start_worker("--listen", "[::1]:7400", "--advertise", "::1", launcher=launcher)
    assert worker.address == "[::1]:7400"
    command = [*launcher, PROGRAM, "cluster", "status", "--cluster", worker.address]
    assert worker.address in subprocess.check_output(command, env=deployment.environment, text=True)


def test_worker_refuses_to_advertise_ipv6_wildcard(deployment):
    options = ["--store", deployment.store, "--advertise", "::"]
    assert "cannot advertise" in run_command("worker", *options, exit_code=2, env=deployment.environment).stderr


def test_default_disk_limit_on_tmpfs_is_at_most_eighth_of_memory(deployment):
    launcher, _ = start_namespace(deployment, "mkdir cache; mount -t tmpfs -o size=1000% none cache")
    worker = deployment.start_worker("--cache-directory", deployment.directory / "cache/absent", launcher=launcher)
    assert 0 < read_disk_limit(worker) <= os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 8


@pytest.mark.parametrize(("options", "min_mib", "max_mib"), [((), 12, 20), (("--disk-limit", "16MiB"), 24, 32)])
def test_workers_share_only_default_disk_limit_of_their_file_system(deployment, options, min_mib, max_mib):
    launcher, root = start_namespace(deployment, "mkdir cache; mount -t tmpfs -o size=32m none cache")
    cache_directory = deployment.directory / "cache"
    deployment.generate_job(row_count=200_000, feature_count=100)
    workers = [
        deployment.start_worker(
            f"--pool={name}", "--cache-directory", cache_directory / name, *options, launcher=launcher
        )
        for name in "abc"
    ]
    for worker in workers:
        assert read_disk_limit(worker) == 16 * MEBIBYTE
        deployment.read_output("prepare", deployment.directory / "loans200000/job.json", "--cluster", worker.address)
    assert min_mib * MEBIBYTE <= shutil.disk_usage(f"{root}{cache_directory}").used <= max_mib * MEBIBYTE
