"""`gc` with a wrong clock, on a full volume, and before a corruption."""

import contextlib
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

import pytest
from deployment import Deployment
from file_faults import compile_library
from support.open_bugs import check_promise, mark_open_bug
from support.program import PROGRAM, UNSHARE, wait_until
from test_gc import ALL_KINDS, export_bundle, finish_job, run_gc
from users import create_user

DAY_SECONDS = 86400
INCLUDE_OPTIONS = [f"--include={kind}" for kind in ALL_KINDS]
# Replaces the store "$0" with a copy on a volume of 8 MiB, and executes the other arguments.
MOUNT_SCRIPT = 'cp -a "$0" "$0.copy" && mount -t tmpfs -o size=8m none "$0" && cp -a "$0.copy/." "$0" && exec "$@"'


@pytest.fixture(scope="module")
def clock_library(tmp_path_factory):
    return compile_library("clock_offset", tmp_path_factory.mktemp("library"))


def list_files(directory):
    return {path for path in directory.rglob("*") if path.is_file() and path.parent.name not in ("leases", "active")}


@pytest.mark.parametrize(("saver_days", "collector_days"), [(-31, 0), (0, 31), (-31, 31)])
def test_wrong_clock_of_a_worker_makes_nothing_old(tmp_path, clock_library, saver_days, collector_days):
    with Deployment(tmp_path) as deployment:
        saver, collector = (
            deployment.start_worker(
                launcher=["env", f"LD_PRELOAD={clock_library}", f"CLOCK_OFFSET_SECONDS={days * DAY_SECONDS}"]
            )
            for days in (saver_days, collector_days)
        )
        job = deployment.generate_job()
        saver.run_job(job, worker_count=1)
        saver.request_document("/v1/inventories", {"job": deployment.generate_job(row_count=100)})
        report = collector.request_document(
            "/v1/gc", {"older_than_ms": 30_000 * DAY_SECONDS, "include": ALL_KINDS, "dry_run": False}
        )
        assert report["removed"] == {}
        assert abs(report["cutoff_time_ms"] / 1000 + 30 * DAY_SECONDS - time.time()) < 3600
        assert ["ahead of the store's" in text for text in report["warnings"]] == [True] * (collector_days != 0)


def test_old_modification_times_make_no_job_old(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        status = finish_job(worker, deployment.generate_job(), "new")
        wait_until(lambda: not any(deployment.store.glob("active/*")))
        for path in list_files(deployment.store):
            os.utime(path, (0, 0))
        assert run_gc(deployment, worker, kinds=ALL_KINDS, age="30d") == {}
        export_bundle(deployment, worker, status["id"])


def fill_volume(path):
    with path.open("ab", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            file.write(bytes(4096))


@pytest.mark.parametrize("has_earlier_run", [False, True])
@pytest.mark.parametrize("has_cluster", [False, True])
def test_removes_results_from_full_volume(tmp_path, has_cluster, has_earlier_run):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job = deployment.generate_job(row_count=8000, feature_count=30)
        for index in range(3):
            worker.run_job(job | {"max_bins": 4096 - index})
        if has_earlier_run:
            run_gc(deployment, worker)
        worker.stop_process()
        # The trash needs more space than the removals of small objects free.
        assert min(path.stat().st_size for path in deployment.store.glob("manifests/*")) > 400_000
        launcher = [*UNSHARE, "--mount", "sh", "-c", MOUNT_SCRIPT, deployment.store]
        arguments = ["gc", "--older-than", "1ms", "--json", "--timeout", "60s", *INCLUDE_OPTIONS]
        if has_cluster:
            worker = deployment.start_worker(launcher=launcher)
            fill_volume(Path(f"/proc/{worker.process.pid}/root{deployment.store}/other.log"))
            planned_report = json.loads(deployment.read_output(*arguments, "--dry-run", "--cluster", worker.address))
            assert planned_report["removed"]["manifests"]["count"] == 3
            output = deployment.read_output(*arguments, "--cluster", worker.address)
            assert shutil.disk_usage(f"/proc/{worker.process.pid}/root{deployment.store}").free > 2_000_000
        else:
            script = 'cat /dev/zero > "$0/other.log"; exec "$@"'
            command = [*launcher, "sh", "-c", script, deployment.store, PROGRAM, *arguments]
            output = subprocess.check_output([*command, "--store", deployment.store], env=deployment.environment)
        counts = {kind: totals["count"] for kind, totals in json.loads(output)["removed"].items()}
        assert (counts["succeeded-jobs"], counts["manifests"]) == (3, 3)


def start_on_volume(deployment, *options):
    """Returns a worker whose store is on a small volume, and the path of another file there."""
    worker = deployment.start_worker(
        *options, launcher=[*UNSHARE, "--mount", "sh", "-c", MOUNT_SCRIPT, deployment.store]
    )
    return worker, Path(f"/proc/{worker.process.pid}/root{deployment.store}/other.log")


def test_run_that_frees_nothing_leaves_space_for_the_next(tmp_path):
    with Deployment(tmp_path) as deployment:
        deployment.start_worker().stop_process()
        worker, other_path = start_on_volume(deployment)
        worker.run_job(deployment.generate_job(row_count=8000, feature_count=30))
        assert worker.request_document("/v1/gc", {"older_than_ms": 1})["warnings"] == []
        for _ in range(3):
            fill_volume(other_path)
            (warning,) = worker.request_document("/v1/gc", {"older_than_ms": 1000 * DAY_SECONDS})["warnings"]
            assert "still full" in warning
        fill_volume(other_path)
        report = worker.request_document("/v1/gc", {"older_than_ms": 1, "include": ALL_KINDS})
        assert (report["removed"]["manifests"]["count"], report["warnings"]) == (1, [])
        assert other_path.with_name("ballast").stat().st_size > 256 << 10


@pytest.mark.parametrize("has_earlier_run", [False, True])
def test_revokes_token_on_full_volume(tmp_path, has_earlier_run):
    with Deployment(tmp_path) as deployment:
        deployment.start_worker().stop_process()
        worker, other_path = start_on_volume(deployment)
        user = create_user(deployment, worker, "alice", "analyst", ["/data"])
        for _ in range(3):
            worker.run_job(deployment.generate_job())
        if has_earlier_run:
            run_gc(deployment, worker)
        fill_volume(other_path)
        assert user.list_job_ids() == []
        deployment.read_output("token", "revoke", "alice", "--timeout", "20s", "--cluster", worker.address)
        assert user.send_request("GET", "/v1/jobs").status == 403
        assert other_path.with_name("ballast").exists() or not has_earlier_run


def test_revokes_token_through_another_worker_if_the_writes_of_the_first_block(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        blocked_worker, worker = deployment.start_worker(launcher=file_faults.launcher), deployment.start_worker()
        user = create_user(deployment, worker, "alice", "analyst", ["/data"])
        addresses = f"{blocked_worker.address},{worker.address}"
        with file_faults.enable_fault("blocked_sync", f"{deployment.store}/*"):
            deployment.read_output("token", "revoke", "alice", "--timeout", "30s", "--cluster", addresses)
            assert user.send_request("GET", "/v1/jobs").status == 403


def test_cancels_jobs_on_full_volume_and_leaves_space_for_gc(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        long_job = deployment.generate_long_job()
        job_paths = [worker.submit_job(long_job, request_id=str(index)) for index in range(20)]
        worker.process.kill()
        worker.process.wait()
        worker, other_path = start_on_volume(deployment, "--pool", "other")  # It does not resume the jobs.
        run_gc(deployment, worker)
        statuses = []
        for job_path in job_paths:
            fill_volume(other_path)
            statuses.append(worker.send_request("POST", job_path + "/cancel", {}).status)
        assert statuses[0] == 200
        assert other_path.with_name("ballast").stat().st_size > 64 << 10


@mark_open_bug("only gc creates the ballast")
def test_cancels_job_on_full_volume_before_the_first_gc(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_path = worker.submit_job(deployment.generate_long_job())
        worker.process.kill()
        worker.process.wait()
        worker, other_path = start_on_volume(deployment, "--pool", "other")  # It does not resume the job.
        fill_volume(other_path)
        response = worker.send_request("POST", job_path + "/cancel", {})
        check_promise(response.status == 200, response)


def test_runs_on_another_worker_if_the_writes_of_the_first_block(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        blocked_worker, worker = deployment.start_worker(launcher=file_faults.launcher), deployment.start_worker()
        addresses = f"{blocked_worker.address},{worker.address}"
        with file_faults.enable_fault("blocked_sync", f"{deployment.store}/*"):
            deployment.read_output("gc", "--older-than", "1d", "--timeout", "30s", "--cluster", addresses)


def test_removes_only_old_temporary_files_of_the_store(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        (content,) = (path.read_bytes() for path in deployment.store.glob("clusters/*"))
        (directory := deployment.store / "jobs/a/plans").mkdir(parents=True)
        paths = [directory / f".tmp-{index:016x}" for index in range(4)] + [directory / ".tmp-notes"]
        for path, file_content in zip(paths, [content, b"", content, b"a letter", content], strict=True):
            path.write_bytes(file_content)
            os.utime(path, (0, time.time() - 60 if path == paths[2] else 0))
        assert run_gc(deployment, worker, "--dry-run") == run_gc(deployment, worker) == {"leftovers": 2}
        assert sorted(directory.iterdir()) == paths[2:]


@pytest.mark.xfail(strict=True, reason="A copy can take the outcome before the removal, and the manifest after it")
def test_job_that_is_removed_during_a_backup_is_absent_or_has_its_bundle(tmp_path):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_id = finish_job(worker, deployment.generate_job(), "old")["id"]
        backup = tmp_path / "backup"
        shutil.copytree(deployment.store / "records", backup / "records")
        shutil.copytree(deployment.store / "outcomes", backup / "outcomes", ignore=shutil.ignore_patterns("objects"))
        run_gc(deployment, worker, kinds=ALL_KINDS)
        worker.stop_process()
        shutil.copytree(backup, deployment.store, dirs_exist_ok=True)  # Completes the copy with the remaining objects.
        worker = deployment.start_worker()
        if worker.send_request("GET", f"/v1/jobs/{job_id}").status != 404:
            export_bundle(deployment, worker, job_id)


@pytest.mark.parametrize("pattern", ["manifests/*", "inventories/*"])
@pytest.mark.parametrize("prefix", ["", "outcomes/objects/"])
def test_bundle_survives_one_corrupt_object_after_gc(tmp_path, prefix, pattern):
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        job_id = finish_job(worker, deployment.generate_job(), "kept")["id"]
        bundle = export_bundle(deployment, worker, job_id).read_bytes()
        run_gc(deployment, worker, kinds=["manifests", "inventories"])
        worker.stop_process()
        (path,) = deployment.store.glob(prefix + pattern)
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 4
        path.write_bytes(content)
        assert export_bundle(deployment, deployment.start_worker(), job_id).read_bytes() == bundle
