"""`exactsplit replicate`, and jobs whose local:// files are restored."""

import collections
import json
import os
import shutil
from pathlib import Path

import exactsplit
import pytest
from deployment import Deployment, replace_input
from support.program import run_command, start_command, wait_until

FILE_COUNT = 12
ROW_COUNT = 24_000
UNNAMED_FILES = "*/disk*/#*"  # The path that Linux reports for O_TMPFILE.


class Holders:
    """Workers with one data directory each, and a job on local://loans."""

    def __init__(self, deployment, row_count=ROW_COUNT, feature_count=5, file_count=FILE_COUNT):
        self.deployment = deployment
        self.shared_job = deployment.generate_job(
            "--files", file_count, row_count=row_count, feature_count=feature_count
        )
        self.paths = sorted(Path(self.shared_job["input"]["paths"][0]).iterdir())
        self.job = replace_input(self.shared_job, paths=["local://loans"], expected_row_count=row_count)
        self.job_path = deployment.directory / "local.json"
        self.job_path.write_text(json.dumps(self.job))
        self.directories = []

    def add_worker(self, paths=(), directory=None, launcher=(), options=()):
        if directory is None:
            directory = self.deployment.directory / f"disk{len(self.directories)}"
            directory.mkdir()
            self.directories.append(directory)
        for path in paths:
            (directory / "loans/night").mkdir(parents=True, exist_ok=True)
            shutil.copy(path, directory / "loans/night")
        return self.deployment.start_worker("--data-directory", directory, *options, launcher=launcher)

    def list_arguments(self, copy_count, *workers):
        addresses = ",".join(worker.address for worker in workers)
        return ["replicate", self.job_path, "--copies", copy_count, "--cluster", addresses, "--json"]

    def replicate_files(self, copy_count, worker):
        return json.loads(self.deployment.read_output(*self.list_arguments(copy_count, worker)))

    def read_refusal(self, copy_count, worker):
        arguments = self.list_arguments(copy_count, worker)
        return run_command(*arguments, exit_code=2, env=self.deployment.environment).stderr

    def count_copies(self):
        """Returns the distinct numbers of copies, after checking that the directories hold nothing else."""
        contents = {f"loans/night/{path.name}": path.read_bytes() for path in self.paths}
        counts = collections.Counter()
        for directory in self.directories:
            for path in filter(Path.is_file, directory.rglob("*")):
                assert path.read_bytes() == contents[str(path.relative_to(directory))]
                counts[path.name] += 1
        return {counts[path.name] for path in self.paths}

    def pin_inventory(self, worker):
        return replace_input(
            self.job, inventory=worker.request_document("/v1/inventories", {"job": self.job})["digest"]
        )


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def holders(deployment):
    return Holders(deployment)


def kill_worker(worker):
    worker.process.kill()
    worker.process.wait()


def list_names(directory):
    return {path.name for path in directory.rglob("*.parquet")}


def test_copies_stay_in_sets_as_large_as_a_grid_row(deployment):
    holders = Holders(deployment, file_count=18)
    workers = [holders.add_worker(holders.paths[index::9], options=["--reduction-radix", "3"]) for index in range(9)]
    wait_until(lambda: len(workers[0].request_document("/v1/workers")["workers"]) == len(workers))
    summary = holders.replicate_files(2, workers[0])
    names = [list_names(directory) for directory in holders.directories]
    for own_names in names:
        neighbor_names = set().union(*(other for other in names if other & own_names))
        assert sum(bool(other & neighbor_names) for other in names) <= 3
    policy = workers[0].run_job(replace_input(holders.job, inventory=summary["digest"]))
    assert policy == workers[0].run_job(holders.shared_job)


def test_job_survives_each_holder_while_copies_are_restored(holders):
    workers = [holders.add_worker(holders.paths[index::4]) for index in range(4)]
    gateway = holders.deployment.start_worker()
    expected_policy = gateway.run_job(holders.shared_job)
    summary = holders.replicate_files(2, gateway)
    assert (summary["copied_file_count"], summary["row_count"]) == (FILE_COUNT, ROW_COUNT)
    assert summary["copied_bytes"] == summary["total_bytes"] == sum(path.stat().st_size for path in holders.paths)
    assert holders.count_copies() == {2}
    assert all(5 <= len(list_names(directory)) <= 7 for directory in holders.directories)
    job = replace_input(holders.job, inventory=summary["digest"])
    assert holders.pin_inventory(gateway) == job
    assert holders.replicate_files(2, gateway)["copied_file_count"] == 0
    for worker in workers[:2]:
        kill_worker(worker)
        lost_count = len(list_names(holders.directories.pop(0)))
        assert gateway.run_job(job) == expected_policy
        repair = holders.replicate_files(2, gateway)
        assert (repair["digest"], repair["copied_file_count"]) == (summary["digest"], lost_count)
        assert holders.count_copies() == {2}


def test_python_client_replicates_and_reports_progress(holders):
    worker = holders.add_worker(holders.paths)
    client = exactsplit.Client(worker.address, credentials=holders.deployment.credentials_path)
    single_copy_digest = client.replicate_files(holders.job, copy_count=1)
    with pytest.raises(exactsplit.RefusedError, match="1 of 1 workers can hold it, expected copy_count=2"):
        client.replicate_files(holders.job)
    holders.add_worker()
    holders.add_worker()
    statuses = []
    assert client.replicate_files(holders.job, copy_count=3, on_progress=statuses.append) == single_copy_digest
    assert statuses[-1]["copied_file_count"] == 2 * FILE_COUNT
    assert holders.count_copies() == {3}


@pytest.mark.parametrize("sharing", ["same_path", "linked_directory", "linked_subdirectory", "hard_links"])
def test_workers_that_share_files_are_one_holder(holders, tmp_path, sharing):
    worker = holders.add_worker(holders.paths)
    source, alias = holders.directories[0], tmp_path / "alias"
    if sharing == "linked_directory":
        alias.symlink_to(source)
    elif sharing == "linked_subdirectory":
        alias.mkdir()
        (alias / "loans").symlink_to(source / "loans")
    elif sharing == "hard_links":
        shutil.copytree(source, alias, copy_function=os.link)
    holders.add_worker(directory=source if sharing == "same_path" else alias)
    assert "1 of 2 workers can hold it" in holders.read_refusal(2, worker)
    holders.add_worker()
    assert holders.replicate_files(2, worker)["copied_file_count"] == FILE_COUNT
    assert holders.count_copies() == {2}


def test_copies_follow_no_link_and_replace_nothing(holders, tmp_path):
    worker = holders.add_worker(holders.paths)
    holders.add_worker()
    (outside := tmp_path / "outside").mkdir()
    (holders.directories[1] / "loans").symlink_to(outside)
    assert "is occupied" in holders.read_refusal(2, worker)
    assert not any(outside.iterdir())

    holders.add_worker()
    (other_path := holders.directories[2] / "loans/night" / holders.paths[0].name).parent.mkdir(parents=True)
    shutil.copy(holders.paths[1], other_path)
    assert "two contents" in holders.read_refusal(2, worker)
    assert other_path.read_bytes() == holders.paths[1].read_bytes()


@pytest.mark.parametrize(
    ("members", "expected_text"),
    [
        ({"copy_count": 0}, "copy_count"),
        ({"paths": ["local://../loans"]}, '".."'),
        ({"paths": ["/absent"]}, "no local:// path"),
        ({"expected_row_count": ROW_COUNT + 1}, "expected_row_count"),
    ],
)
def test_invalid_request_is_refused(holders, members, expected_text):
    worker = holders.add_worker(holders.paths)
    holders.add_worker()
    input_members = {key: value for key, value in members.items() if key != "copy_count"}
    body = {"job": replace_input(holders.job, **input_members), "copy_count": members.get("copy_count", 2)}

    def find_error():
        response = worker.send_request("POST", "/v1/replications", body | {"request_id": "a"})
        return response.status == 400 and response.document["error"]

    assert expected_text in wait_until(find_error)
    assert holders.count_copies() == {1}


def test_full_disk_is_avoided_or_named(holders, file_faults):
    worker = holders.add_worker(holders.paths)
    full_worker = holders.add_worker(launcher=file_faults.launcher)
    with file_faults.enable_fault("full_disk", UNNAMED_FILES):
        error = holders.read_refusal(2, worker)
        assert f"worker={full_worker.address}: cannot write" in error
        assert "No space left on device" in error
        holders.add_worker()
        holders.replicate_files(2, worker)
    assert not any(holders.directories[1].iterdir())
    assert holders.count_copies() == {2}


def test_corrupt_source_is_not_copied(holders, file_faults):
    worker = holders.add_worker(holders.paths, launcher=file_faults.launcher)
    holders.replicate_files(1, worker)
    holders.add_worker()
    with file_faults.enable_fault("flipped_bit", f"*/disk0/*/{holders.paths[0].name}"):
        assert "it has no intact copy" in holders.read_refusal(2, worker)
    assert holders.paths[0].name not in list_names(holders.directories[1])
    assert holders.replicate_files(2, worker)["copied_file_count"] == 1
    assert holders.count_copies() == {2}


@pytest.mark.parametrize("victim", ["source", "target", "leader", "client"])
def test_replication_resumes_after_a_process_is_killed(holders, file_faults, victim):
    workers = {
        "source": holders.add_worker(holders.paths),
        "target": holders.add_worker(launcher=file_faults.launcher),
        "leader": holders.deployment.start_worker(),
    }
    gateway = holders.deployment.start_worker()
    arguments = holders.list_arguments(2, workers["leader"], gateway)
    with file_faults.enable_fault("blocked_sync", UNNAMED_FILES):
        client = start_command(*arguments, env=holders.deployment.environment)
        file_faults.wait_for_injection("blocked_sync")
        assert not any(holders.directories[1].iterdir())
        if victim == "client":
            client.kill()
        else:
            if victim == "target":
                holders.add_worker()
            kill_worker(workers[victim])
        if victim == "source":
            holders.add_worker(directory=holders.directories[0])
    output, error = client.communicate(timeout=120)
    assert victim == "client" or client.returncode == 0, error
    summary = holders.replicate_files(2, gateway) if victim == "client" else json.loads(output)
    assert holders.count_copies() == {2}
    assert holders.pin_inventory(gateway)["input"]["inventory"] == summary["digest"]
    assert victim != "target" or not any(holders.directories[1].iterdir())


def test_files_larger_than_memory_limit_are_copied(deployment):
    holders = Holders(deployment, row_count=500_000, feature_count=150, file_count=2)
    assert holders.paths[0].stat().st_size > 96 << 20
    source, target = (deployment.directory / name for name in ("disk0", "disk1"))
    shutil.move(holders.paths[0].parent, source / "loans")
    target.mkdir()
    with (
        deployment.start_checked_worker(96, "--data-directory", source) as worker,
        deployment.start_checked_worker(96, "--data-directory", target),
    ):
        assert holders.replicate_files(2, worker)["copied_file_count"] == 2


def wait_for_missing_file(worker, job_path):
    wait_until(lambda: "local://loans" in worker.request_document(job_path)["progress"]["detail"])


def test_holder_stores_digests_again_that_a_restore_has_removed(holders):
    worker = holders.add_worker(holders.paths)
    holders.pin_inventory(worker)
    directory = holders.deployment.store / "file_digests"
    objects = {path: path.read_bytes() for path in directory.glob("*/*/*")}
    shutil.rmtree(directory)
    holders.pin_inventory(worker)
    assert objects and {path: path.read_bytes() for path in directory.glob("*/*/*")} == objects


@pytest.mark.parametrize("is_same_worker", [False, True])
def test_waiting_job_resumes_once_identical_bytes_are_restored(holders, is_same_worker):
    worker = holders.add_worker(holders.paths[2:])
    holder = holders.add_worker(holders.paths[:2])
    job = holders.pin_inventory(worker)
    shutil.rmtree(holders.directories[1] / "loans")
    if not is_same_worker:
        kill_worker(holder)
        holders.add_worker()
    job_path = worker.submit_job(job)
    wait_for_missing_file(worker, job_path)
    (directory := holders.directories[-1] / "loans/night").mkdir(parents=True)
    # An unfinished restore does not refuse the job.
    (directory / holders.paths[1].name).write_bytes(b"PAR1")
    shutil.copy(holders.paths[0], directory)
    wait_until(lambda: holders.paths[0].name not in worker.request_document(job_path)["progress"]["detail"])
    shutil.copy(holders.paths[1], directory)
    assert worker.wait_for_result(job_path) == worker.run_job(holders.shared_job)


def test_digests_of_large_files_are_recorded_after_the_inventory(deployment):
    holders = Holders(deployment, row_count=200_000, feature_count=150, file_count=2)
    holder = holders.add_worker(holders.paths)
    job = holders.pin_inventory(holder)
    wait_until(lambda: "recorded the digests" in holder.log_path.read_text())
    kill_worker(holder)
    worker = holders.add_worker(holders.paths)
    assert worker.run_job(job) == worker.run_job(holders.shared_job)
