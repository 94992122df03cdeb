"""`exactsplit replicate` with damaged copies, stalled disks and little room."""

import contextlib
import json
import shutil

import pytest
from deployment import Deployment, parse_sufficient_limit, replace_input
from support.program import run_command, wait_until
from test_replication import FILE_COUNT, UNNAMED_FILES, Holders, kill_worker, list_names
from users import create_user


@pytest.fixture
def holders(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield Holders(deployment)


def cite_inventory(holders, digest):
    holders.job_path.write_text(json.dumps(replace_input(holders.job, inventory=digest)))
    return digest


def damage_copy(directory, name):
    """Changes a data page, and returns the copy's path."""
    path = directory / "loans/night" / name
    content = bytearray(path.read_bytes())
    content[200] ^= 4
    path.write_bytes(content)
    return path


def test_damaged_last_copy_is_refused_after_the_others_are_copied(holders):
    worker = holders.add_worker(holders.paths)
    digest = cite_inventory(holders, holders.replicate_files(1, worker)["digest"])
    path = damage_copy(holders.directories[0], holders.paths[0].name)
    holders.add_worker()
    error = holders.read_refusal(2, worker)
    assert f'{path.name}": it has no intact copy: worker={worker.address}' in error
    assert list_names(holders.directories[1]) == {other.name for other in holders.paths[1:]}
    shutil.copy(holders.paths[0], path)
    assert holders.replicate_files(2, worker)["digest"] == digest
    assert holders.count_copies() == {2}


@pytest.mark.parametrize("is_deleted", [False, True])
def test_file_without_a_readable_copy_waits_after_the_others_are_copied(holders, file_faults, is_deleted):
    worker = holders.add_worker(holders.paths, launcher=file_faults.launcher)
    cite_inventory(holders, holders.replicate_files(1, worker)["digest"])
    name = holders.paths[0].name
    if is_deleted:
        (holders.directories[0] / "loans/night" / name).unlink()
    arguments = [*holders.list_arguments(2, worker), "--timeout", "4s"]
    with contextlib.nullcontext() if is_deleted else file_faults.enable_fault("read_error", f"*/disk0/*/{name}"):
        # The absent holder may also be the missing target.
        for has_target in (False, True):
            if has_target:
                holders.add_worker()
            error = run_command(*arguments, exit_code=3, env=holders.deployment.environment).stderr
            assert f'{name}": no reachable worker can read' in error
    assert list_names(holders.directories[1]) == {path.name for path in holders.paths[1:]}


def test_copies_without_a_recorded_digest_name_the_replicated_inventory(holders):
    worker = holders.add_worker(holders.paths)
    cite_inventory(holders, holders.pin_inventory(worker)["input"]["inventory"])
    shutil.rmtree(holders.deployment.store / "file_digests")
    survivor = holders.add_worker()
    digest = holders.replicate_files(2, worker)["digest"]
    assert worker.stop_process() == 0
    holders.add_worker()
    assert "the digest that an earlier replicate printed" in holders.read_refusal(2, survivor)
    cite_inventory(holders, digest)
    assert holders.replicate_files(2, survivor)["copied_file_count"] == FILE_COUNT


def test_damaged_copy_is_replaced_from_the_intact_one(holders):
    worker = holders.add_worker(holders.paths)
    holders.add_worker()
    digest = cite_inventory(holders, holders.replicate_files(2, worker)["digest"])
    path = damage_copy(holders.directories[0], holders.paths[0].name)
    assert "is occupied" in holders.read_refusal(2, worker)
    holders.add_worker()
    summary = holders.replicate_files(2, worker)
    assert (summary["digest"], summary["copied_file_count"]) == (digest, 1)
    path.unlink()
    assert holders.count_copies() == {2}


@pytest.mark.parametrize("cites_inventory", [False, True])
@pytest.mark.parametrize("fault", ["flipped_bit", "read_error"])
def test_copy_that_fails_without_a_change_of_status_is_not_counted(holders, file_faults, fault, cites_inventory):
    worker = holders.add_worker(holders.paths)
    holders.add_worker(launcher=file_faults.launcher)
    digest = holders.replicate_files(2, worker)["digest"]
    assert holders.pin_inventory(worker)["input"]["inventory"] == digest
    if cites_inventory:
        cite_inventory(holders, digest)
    holders.add_worker()
    with file_faults.enable_fault(fault, f"*/disk1/*/{holders.paths[0].name}"):
        assert holders.replicate_files(2, worker)["digest"] == digest
    assert list_names(holders.directories[2]) == {holders.paths[0].name}


@pytest.mark.parametrize("fault", ["flipped_bit", "flipped_column_name", "read_error"])
def test_column_order_is_read_from_an_intact_copy_if_a_failing_holder_responds_first(holders, file_faults, fault):
    workers = [holders.add_worker(holders.paths, launcher=file_faults.launcher) for _ in range(2)]
    with file_faults.enable_fault("slow_read", f"*/disk1/*/{holders.paths[-1].name}"):
        job = holders.pin_inventory(workers[0])
    # The new status makes the intact holder read this copy again.
    (holders.directories[0] / "loans/night" / holders.paths[-1].name).touch()
    with file_faults.enable_fault("slow_read", f"*/disk0/*/{holders.paths[-1].name}"):
        # The fault is not injected if the intact holder still responds first.
        (file_faults.directory / fault).symlink_to(f"*/disk1/*/{holders.paths[0].name}")
        assert holders.pin_inventory(workers[0]) == job


def test_cited_inventory_keeps_its_reader_version_and_files(holders):
    worker = holders.add_worker(holders.paths)
    holders.job_path.write_text(json.dumps(replace_input(holders.job, reader_version=5)))
    digest = cite_inventory(holders, holders.replicate_files(1, worker)["digest"])
    (holders.directories[0] / "loans/later.csv").write_text("a\n1\n")
    holders.add_worker()
    assert holders.replicate_files(2, worker)["digest"] == digest
    assert len(list_names(holders.directories[1])) == FILE_COUNT


def test_token_cannot_replicate_the_inventory_of_another_owner(holders):
    worker = holders.add_worker(holders.paths)
    user = create_user(holders.deployment, worker, "ada", "admin", ["local://loans"])
    cite_inventory(holders, holders.replicate_files(1, worker)["digest"])
    arguments = ["replicate", holders.job_path, "--copies", 1]
    assert "create it with this token" in user.run_command(*arguments, exit_code=2).stderr
    holders.job_path.write_text(json.dumps(holders.job))
    digest = cite_inventory(holders, user.run_command(*arguments).stdout.strip())
    assert user.run_command(*arguments).stdout.strip() == digest


def test_inventory_of_single_copies_is_replicated_repeatedly(holders):
    worker = holders.add_worker(holders.paths)
    cite_inventory(holders, holders.pin_inventory(worker)["input"]["inventory"])
    survivor = holders.add_worker()
    summaries = [holders.replicate_files(2, worker) for _ in range(2)]
    assert [summary["copied_file_count"] for summary in summaries] == [FILE_COUNT, 0]
    assert summaries[0]["digest"] == summaries[1]["digest"]
    kill_worker(worker)
    job = replace_input(holders.job, inventory=summaries[0]["digest"])
    assert survivor.run_job(job) == survivor.run_job(holders.shared_job)


@pytest.mark.parametrize("has_copies", [False, True])
def test_worker_whose_sync_blocks_is_replaced(holders, file_faults, has_copies):
    options = ["--failure-timeout", "250ms"]
    worker = holders.add_worker(holders.paths, options=options)
    holders.add_worker(launcher=file_faults.launcher, options=options)
    cite_inventory(holders, holders.replicate_files(2 if has_copies else 1, worker)["digest"])
    holders.add_worker(options=options)
    with file_faults.enable_fault("blocked_sync", "*/disk1/*" if has_copies else UNNAMED_FILES):
        run_command(*holders.list_arguments(2, worker), env=holders.deployment.environment, timeout=100)
        assert len(list_names(holders.directories[2])) == FILE_COUNT


def test_free_space_is_that_of_the_receiving_volume(holders):
    worker = holders.add_worker(holders.paths)
    (directory := holders.deployment.directory / "mounts").mkdir()
    script = 'mount -t tmpfs -o size=4k tmpfs "$0" && mkdir "$0/loans" && mount -t tmpfs tmpfs "$0/loans" && exec "$@"'
    holders.add_worker(
        directory=directory, launcher=["unshare", "--map-root-user", "--mount", "sh", "-c", script, directory]
    )
    assert holders.replicate_files(2, worker)["copied_file_count"] == FILE_COUNT


@pytest.mark.parametrize(("file_count", "is_refused"), [(1500, False), (2200, True)])
def test_leader_with_little_memory_succeeds_or_names_a_sufficient_limit(tmp_path, file_count, is_refused):
    (tmp_path / "disk0/loans").mkdir(parents=True)
    (tmp_path / "disk1").mkdir()
    for index in range(file_count):
        (tmp_path / f"disk0/loans/{index:064}.csv").write_text(f"y,x\n{index % 2},{index}\n")
    job = {"input": {"paths": ["local://loans"], "expected_row_count": file_count}, "label": {"column": "y"}}
    (job_path := tmp_path / "job.json").write_text(json.dumps(job | {"features": ["x"], "tree": {"max_depth": 1}}))
    with Deployment(tmp_path) as deployment:

        def replicate_files(limit_mib, exit_code):
            deployment.memory_limit = f"{limit_mib}MiB"
            workers = [deployment.start_worker("--data-directory", tmp_path / f"disk{index}") for index in range(2)]
            wait_until(lambda: len(workers[0].list_worker_addresses()) == 2)
            arguments = ["replicate", job_path, "--cluster", workers[0].address, "--json", "--timeout", "15s"]
            result = run_command(*arguments, exit_code=exit_code, env=deployment.environment)
            for worker in workers:
                worker.stop_process()
            return result

        limit_mib = parse_sufficient_limit(replicate_files(64, exit_code=2).stderr) if is_refused else 64
        assert json.loads(replicate_files(limit_mib, exit_code=0).stdout)["copied_file_count"] == file_count
