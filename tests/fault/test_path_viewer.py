"""A plain path means the files that its viewer lists, although workers lack volumes or have stale copies."""

import json
import os
import shutil
import signal
import subprocess
import time

import deltalake
import exactsplit
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from store_backup import kill_worker
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, UNSHARE, run_command, wait_until
from test_worker_views import FAST_TIMEOUTS, MOUNT_PATH, list_files, start_on_machine, wait_for_detail
from users import create_user

# A file is older than a listing only after the next tick of the file system's clock.
CLOCK_TICK_SECONDS = 0.02


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def job(deployment):
    """Has three files, and states no row count."""
    job = deployment.generate_job("--files", 3)
    del job["input"]["expected_row_count"]
    return job


def create_machine(deployment, job, volume_indices, placeholder=None):
    """Returns the machine's MOUNT_PATH. Each file is on its own volume, and an absent volume leaves `placeholder`."""
    directory = deployment.directory / f"machine{len(list(deployment.directory.glob('machine*')))}/mount"
    directory.mkdir(parents=True)
    for index, path in enumerate(list_files(job)):
        mount_point = directory / f"volume{index}"
        if index in volume_indices:
            (mount_point / "loans").mkdir(parents=True)
            (mount_point / "loans" / path.name).symlink_to(path)
        elif placeholder == "broken_link":
            mount_point.symlink_to(directory.parent / "absent")
        elif placeholder == "empty_directory":
            mount_point.mkdir()
            (mount_point / ".keep").touch()
            (mount_point / "NOT_MOUNTED").touch()
    return directory


def start_with_volumes(deployment, job, volume_indices, placeholder=None):
    return start_on_machine(deployment, create_machine(deployment, job, volume_indices, placeholder), *FAST_TIMEOUTS)


def run_client(deployment, directory, worker, job, command="run", *options, exit_code=0):
    """Runs the program on the machine whose MOUNT_PATH is `directory`."""
    (job_path := deployment.directory / "client_job.json").write_text(json.dumps(job))
    arguments = [command, job_path, "--cluster", worker.address, *options]
    return run_command(*arguments, exit_code=exit_code, cwd=directory.parent, env=deployment.environment)


def read_refusal(worker, job):
    status = worker.wait_for_outcome(worker.submit_job(job))
    assert status["state"] == "refused", status
    return status["error"]


@pytest.mark.parametrize("placeholder", [None, "empty_directory", "broken_link"])
@pytest.mark.parametrize("suffix", ["", "/*/loans", "/**/*.parquet"])
def test_client_counts_all_volumes_whichever_worker_accepts_the_job(deployment, job, suffix, placeholder):
    workers = [start_with_volumes(deployment, job, each, placeholder) for each in ([], [0, 1], [0, 1, 2])]
    expected = workers[0].run_job(job).decode()
    directory = create_machine(deployment, job, [0, 1, 2])
    for worker in workers:
        assert (
            run_client(deployment, directory, worker, replace_input(job, paths=[MOUNT_PATH + suffix])).stdout
            == expected
        )


def test_python_client_lists_the_paths(deployment, job, monkeypatch):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0], [0, 1, 2]))
    monkeypatch.chdir(create_machine(deployment, job, [0, 1, 2]).parent)
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path)
    assert client.run_job(replace_input(job, paths=[MOUNT_PATH])).policy.content == worker.run_job(job)


def test_job_runs_although_no_worker_has_all_volumes(deployment, job):
    worker, *_ = (start_with_volumes(deployment, job, each) for each in ([0], [1], [2]))
    directory = create_machine(deployment, job, [0, 1, 2])
    process = run_client(deployment, directory, worker, replace_input(job, paths=[MOUNT_PATH]))
    assert process.stdout == worker.run_job(job).decode()


def test_truncated_file_that_a_peer_inspects_is_refused(deployment):
    (client_directory := deployment.directory / "client/mount").mkdir(parents=True)
    workers = []
    for name, text in {"a.csv": "y,x\n1,10\n", "b.csv": "y,x\n0,2"}.items():
        (directory := deployment.directory / name / "mount").mkdir(parents=True)
        (client_directory / name).write_text(text)
        (directory / name).symlink_to(client_directory / name)
        workers.append(start_on_machine(deployment, directory))
    job = {"input": {"paths": [MOUNT_PATH]}, "label": {"column": "y"}, "min_treatment_rows": 1}
    for worker in workers:
        process = run_client(deployment, client_directory, worker, job, exit_code=2)
        assert 'b.csv": it lacks the final line end' in process.stderr


def test_job_waits_for_the_stopped_holder_of_a_volume_and_names_its_file(deployment, job):
    worker = start_with_volumes(deployment, job, [0, 1], "empty_directory")
    directory = create_machine(deployment, job, [0, 1, 2])
    process = run_client(deployment, directory, worker, replace_input(job, paths=[MOUNT_PATH]), "submit")
    job_path = "/v1/jobs/" + process.stdout.strip()
    wait_for_detail(worker, job_path, f"volume2/loans/{list_files(job)[2].name}")
    assert worker.request_document(job_path)["state"] == "waiting"
    start_with_volumes(deployment, job, [2])
    assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.parametrize("placeholder", ["empty_directory", "broken_link"])
def test_viewer_omits_no_volume_of_a_stopped_worker(deployment, job, placeholder):
    directory = create_machine(deployment, job, [0, 1], placeholder)
    worker = start_on_machine(deployment, directory, *FAST_TIMEOUTS)
    kill_worker(start_with_volumes(deployment, job, [0, 1, 2]))
    mounted_job = replace_input(job, paths=[MOUNT_PATH])
    for message in (
        worker.send_request("POST", "/v1/inventories", {"job": mounted_job}).document["error"],
        read_refusal(worker, mounted_job),
        run_client(deployment, directory, worker, mounted_job, exit_code=2).stderr,
    ):
        assert "/volume2" in message and "set input.expected_row_count" in message
    assert "4000" in read_refusal(worker, replace_input(mounted_job, expected_row_count=6000))
    assert json.loads(worker.run_job(replace_input(mounted_job, expected_row_count=4000)))["row_count"] == 4000


@pytest.mark.parametrize("placeholder", [None, "empty_directory", "broken_link"])
@pytest.mark.parametrize("suffix", ["", "/*/loans"])
def test_job_is_refused_if_a_worker_has_a_volume_that_the_viewer_lacks(deployment, job, suffix, placeholder):
    directory = create_machine(deployment, job, [0, 1], placeholder)
    worker, holder = start_on_machine(deployment, directory), start_with_volumes(deployment, job, [0, 1, 2])
    mounted_job = replace_input(job, paths=[MOUNT_PATH + suffix], expected_row_count=4000)
    client_message = run_client(deployment, directory, holder, mounted_job, exit_code=2).stderr
    for viewer, message in (f"worker={worker.address}", read_refusal(worker, mounted_job)), ("client", client_message):
        assert viewer in message and f"worker={holder.address} has the older data file" in message
        assert list_files(job)[2].name in message


def test_client_without_the_files_cites_an_inventory(deployment, job, monkeypatch):
    worker = start_with_volumes(deployment, job, [0, 1, 2])
    directory = deployment.directory / "laptop/mount"
    directory.parent.mkdir()
    mounted_job = replace_input(job, paths=[MOUNT_PATH])
    assert "run `exactsplit inventory`" in run_client(deployment, directory, worker, mounted_job, exit_code=2).stderr
    digest = run_client(deployment, directory, worker, mounted_job, "inventory").stdout.strip()
    process = run_client(deployment, directory, worker, replace_input(mounted_job, inventory=digest))
    assert process.stdout == worker.run_job(job).decode()
    monkeypatch.chdir(directory.parent)
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path)
    with pytest.raises(exactsplit.RefusedError, match=r"input\.inventory"):
        client.submit_job(mounted_job)
    assert client.create_inventory(mounted_job) == digest


@pytest.mark.parametrize(
    ("name", "content", "is_data"),
    [
        ("NOT_MOUNTED.txt", b"Not mounted.\nTo mount, run mount -a.\n", False),
        ("README", b"Not mounted.\nTo mount, run mount -a.\n", False),
        ("_hidden.txt", b"label,treatment\n1,0\n", False),
        ("rows.txt", b"label,treatment\n1,0\n", True),
        ("rows.txt", b"label,treatment\r1,0\r", True),
        ("stale.parquet", b"PAR1", True),
    ],
)
def test_only_a_data_file_in_the_mount_point_of_a_peer_refuses_the_job(deployment, job, name, content, is_data):
    worker = start_with_volumes(deployment, job, [0, 1, 2])
    directory = create_machine(deployment, job, [])
    (directory / name).write_bytes(content)
    start_on_machine(deployment, directory)
    mounted_job = replace_input(job, paths=[MOUNT_PATH])
    if is_data:
        message = read_refusal(worker, mounted_job)
        assert name in message and "delete the stale copy" in message
        (directory / name).unlink()
    assert worker.run_job(mounted_job) == worker.run_job(job)


@pytest.mark.parametrize(("reader_version", "suffix", "name"), [(1, "", "_batch=1"), (3, "/volume?", "volumeé")])
def test_entry_that_the_reader_version_skips_is_no_conflict(deployment, job, reader_version, suffix, name):
    worker = start_with_volumes(deployment, job, [0, 1, 2])
    directory = create_machine(deployment, job, [0, 1])
    shutil.copytree(list_files(job)[0].parent, directory / name)
    start_on_machine(deployment, directory)
    job = replace_input(job, reader_version=reader_version)
    assert worker.run_job(replace_input(job, paths=[MOUNT_PATH + suffix])) == worker.run_job(job)


def take_listing(deployment, job):
    """Returns the token of a small listing."""
    (job_path := deployment.directory / "client_job.json").write_text(json.dumps(job))
    return deployment.read_output("listing", job_path).strip()


@pytest.mark.parametrize("change", ["new_file", "moved_file", "moved_directory", "new_link"])
def test_files_that_arrive_after_the_listing_are_neither_counted_nor_a_conflict(deployment, job, change):
    worker, _ = deployment.start_worker(), deployment.start_worker()
    expected, directory = worker.run_job(job), list_files(job)[0].parent
    (staged_directory := deployment.directory / "staged").mkdir()
    (staged_path := staged_directory / "new.parquet").write_text("PAR1")
    time.sleep(CLOCK_TICK_SECONDS)
    token = take_listing(deployment, job)
    if change == "new_file":
        shutil.copy2(staged_path, directory)
    elif change == "moved_file":
        staged_path.rename(directory / staged_path.name)
    elif change == "moved_directory":
        staged_directory.rename(directory / "day=2")
    else:
        (directory / "day=2").symlink_to(staged_directory)
    job_id = worker.request_document(f"/v1/jobs?listing={token}", {"job": job})["id"]
    assert worker.wait_for_result(f"/v1/jobs/{job_id}") == expected


@pytest.mark.parametrize("change", ["append", "replace"])
def test_file_that_changes_after_the_listing_refuses_the_job(deployment, job, change):
    worker, path = deployment.start_worker(), list_files(job)[1]
    token = take_listing(deployment, job)
    if change == "append":
        path.write_bytes(path.read_bytes() + b"x")
    else:
        shutil.copy(path, deployment.directory / path.name).rename(path)
    job_id = worker.request_document(f"/v1/jobs?listing={token}", {"job": job})["id"]
    status = worker.wait_for_outcome(f"/v1/jobs/{job_id}")
    assert status["state"] == "refused" and path.name in status["error"]


@pytest.mark.parametrize("token", ["", "0", "zz", "01", None])
def test_submission_with_invalid_listing_is_refused(deployment, job, token):
    worker = deployment.start_worker()
    if token is None:
        token = take_listing(deployment, replace_input(job, paths=[str(list_files(job)[0])]))
    response = worker.send_request("POST", f"/v1/jobs?listing={token}", {"job": job})
    assert response.status == 400 and "listing" in response.document["error"]
    assert worker.send_request("POST", "/v1/listings", token.encode()).status == 400
    assert worker.request_document("/v1/jobs")["jobs"] == []


@pytest.mark.parametrize(("listed_version", "job_version", "status"), [(5, None, 201), (4, None, 400), (6, 5, 400)])
def test_listing_of_a_client_with_the_previous_default_is_accepted(
    deployment, job, listed_version, job_version, status
):
    worker = deployment.start_worker()
    token = take_listing(deployment, replace_input(job, reader_version=listed_version))
    job = replace_input(job, reader_version=job_version) if job_version else job
    response = worker.send_request("POST", f"/v1/jobs?listing={token}", {"job": job})
    assert response.status == status
    if status == 201:
        assert worker.wait_for_result("/v1/jobs/" + response.document["id"]) == worker.run_job(job)
        assert len(list(deployment.store.glob("inventories/*"))) == 1


def write_partitions(directory, partition_count):
    """Returns a job on `directory`, in whose partitions it writes two files of one row each."""
    for index in range(partition_count):
        (directory / f"{index:04}").mkdir(parents=True)
        for label, name in enumerate("ab"):
            (directory / f"{index:04}/{name}.csv").write_text(f"x,y\n{index},{label}\n")
    return {"input": {"paths": [str(directory)]}, "label": {"column": "y"}, "features": ["x"], "min_treatment_rows": 1}


@pytest.mark.parametrize("partition_count", [2, 200], ids=["in_record", "stored"])
@pytest.mark.parametrize("viewer", ["worker", "program", "python"])
def test_adopter_counts_the_listing_of_a_lost_acceptor(deployment, file_faults, viewer, partition_count):
    directory = deployment.directory / "input"
    job = write_partitions(directory, partition_count)
    acceptor = deployment.start_worker(*FAST_TIMEOUTS, launcher=file_faults.launcher)
    with file_faults.enable_fault("blocked_read", "*.csv"):
        if viewer == "worker":
            job_id = acceptor.submit_job(job).rpartition("/")[2]
        elif viewer == "program":
            job_id = run_client(deployment, directory, acceptor, job, "submit").stdout.strip()
        else:
            job_id = exactsplit.Client(acceptor.address, credentials=deployment.credentials_path).submit_job(job)
        file_faults.wait_for_injection("blocked_read")
        kill_worker(acceptor)
    (directory / "0000/c.csv").write_text("x,y\n-1,0\n")
    policy = deployment.start_worker(*FAST_TIMEOUTS).wait_for_result(f"/v1/jobs/{job_id}")
    assert json.loads(policy)["row_count"] == 2 * partition_count
    assert len(list(deployment.store.glob("listings/*"))) == (partition_count > 2)


@pytest.mark.parametrize("change", ["add_file", "delete_input"])
def test_repeated_request_returns_its_job_although_the_files_have_changed(deployment, change):
    directory = deployment.directory / "input"
    job, worker = write_partitions(directory, 2), deployment.start_worker()
    client = exactsplit.Client(worker.address, credentials=deployment.credentials_path)
    expected = run_client(deployment, directory, worker, job, "run", "--request-id", "night").stdout
    if change == "add_file":
        (directory / "0000/c.csv").write_text("x,y\n-1,0\n")
    else:
        shutil.rmtree(directory)
    assert run_client(deployment, directory, worker, job, "run", "--request-id", "night").stdout == expected
    assert worker.run_job(job, request_id="night").decode() == expected
    with pytest.warns(UserWarning, match="earlier job"):
        assert client.run_job(job, request_id="night").policy.content.decode() == expected
    assert len(client.list_jobs()) == 1


def create_mount_launcher(volume, mount_point):
    script = 'mount --bind "$1" "$2"; shift 2; exec "$@"'
    return [*UNSHARE, "--mount", "sh", "-ec", script, "sh", volume, mount_point]


def start_with_stale_copy(deployment):
    """Returns the launcher of a machine with a volume, its worker, the volume, a worker with a copy, and a job."""
    volume, mount_point = deployment.directory / "volume", deployment.directory / "mount"
    job = replace_input(write_partitions(volume, 2), paths=[str(mount_point)])
    shutil.copytree(volume, mount_point)
    launcher = create_mount_launcher(volume, mount_point)
    return launcher, deployment.start_worker(launcher=launcher), volume, deployment.start_worker(), job


def run_mounted_client(deployment, launcher, worker, job):
    (job_path := deployment.directory / "client_job.json").write_text(json.dumps(job))
    command = [*launcher, PROGRAM, "run", job_path, "--cluster", worker.address, "--workers", "2"]
    return subprocess.run(command, capture_output=True, text=True, env=deployment.environment)


@pytest.mark.parametrize("path", ["mount", "mount/0000/a.csv", "links"])
@pytest.mark.parametrize("content", ["x,y\n0,0\n7,1\n", "x,y\n0,1\n"], ids=["longer", "equal_size"])
def test_stale_copy_on_the_acceptor_is_not_counted(deployment, path, content):
    launcher, holder, volume, stale_worker, job = start_with_stale_copy(deployment)
    (volume / "0000/a.csv").write_text(content)
    (volume / "0000/b.csv").write_text("x,y\n5,0\n")
    (deployment.directory / "links").mkdir()
    (deployment.directory / "links/a.csv").symlink_to(deployment.directory / "mount/0000/a.csv")
    other_paths = [] if path == "mount" else ["mount/0000/b.csv"]
    job = replace_input(job, paths=[str(deployment.directory / each) for each in (path, *other_paths)])
    volume_paths = [volume] if path == "mount" else [volume / "0000"]
    expected = holder.run_job(replace_input(job, paths=list(map(str, volume_paths))))
    assert run_mounted_client(deployment, launcher, stale_worker, job).stdout == expected.decode()
    assert holder.run_job(job, worker_count=2) == expected
    message = read_refusal(stale_worker, job)
    assert f"worker={stale_worker.address} listed: worker={holder.address} has version" in message


def test_directory_that_the_volume_has_deleted_is_not_counted_from_a_stale_copy(deployment):
    launcher, holder, volume, stale_worker, job = start_with_stale_copy(deployment)
    shutil.rmtree(volume / "0001")
    job = replace_input(job, paths=[str(deployment.directory / "mount" / name) for name in ("0000", "0001")])
    process = run_mounted_client(deployment, launcher, stale_worker, job)
    assert process.returncode == 2 and 'mount/0001": No such file' in process.stderr
    assert 'mount/0001": No such file' in read_refusal(holder, job)


def test_worker_with_stale_copy_leaves_cited_files_to_others(deployment):
    _, holder, _, stale_worker, job = start_with_stale_copy(deployment)
    cited_job = replace_input(job, inventory=holder.request_document("/v1/inventories", {"job": job})["digest"])
    assert stale_worker.run_job(cited_job, worker_count=2) == holder.run_job(job)


def test_replaced_file_is_refused_beside_stale_copy(deployment):
    _, holder, volume, stale_worker, job = start_with_stale_copy(deployment)
    cited_job = replace_input(job, inventory=holder.request_document("/v1/inventories", {"job": job})["digest"])
    shutil.copy(volume / "0001/a.csv", deployment.directory / "a.csv").rename(volume / "0001/a.csv")
    for acceptor in holder, stale_worker:
        assert "changed after it was pinned" in read_refusal(acceptor, cited_job)


def test_peer_with_stale_copy_pins_no_file_of_a_shared_inspection(deployment, file_faults):
    launcher, holder, volume, _, job = start_with_stale_copy(deployment)
    kill_worker(holder)
    for index in range(16):
        (volume / f"{index}.csv").write_text(f"x,y\n{10 + index},1\n")
        os.utime(shutil.copy(volume / f"{index}.csv", deployment.directory / "mount"), (10**8, 10**8))
    worker = deployment.start_worker("--log-level", "debug", launcher=[*launcher, *file_faults.launcher])
    with file_faults.enable_fault("blocked_read", "*.csv"):
        job_path = worker.submit_job(job)
        wait_until(lambda: "it lacks some of the files" in worker.log_path.read_text())
    assert worker.wait_for_result(job_path) == worker.run_job(replace_input(job, paths=[str(volume)]))
    assert "inspected file_count" not in worker.log_path.read_text()


@pytest.mark.xfail(strict=True, reason="Nothing that a live worker or the store has shows the stopped worker's files")
@pytest.mark.parametrize("is_stale", [False, True], ids=["omitted_volume", "stale_copy"])
def test_job_counts_or_refuses_files_that_only_a_stopped_worker_has(deployment, job, is_stale):
    directory = create_machine(deployment, job, [0, 1])
    time.sleep(CLOCK_TICK_SECONDS)
    holder_directory = create_machine(deployment, job, [0, 1] if is_stale else [0, 1, 2])
    if is_stale:
        (path := next(holder_directory.glob("volume1/loans/*"))).unlink()
        pyarrow.parquet.write_table(pyarrow.parquet.read_table(list_files(job)[1:]), path)
    worker = start_on_machine(deployment, directory, *FAST_TIMEOUTS)
    kill_worker(start_on_machine(deployment, holder_directory, *FAST_TIMEOUTS))
    job_path = worker.submit_job(replace_input(job, paths=[MOUNT_PATH]))
    if worker.wait_for_outcome(job_path)["state"] != "refused":
        assert json.loads(worker.wait_for_result(job_path))["row_count"] == 6000


@pytest.mark.parametrize("target", ["directory", "file", "absent"])
@pytest.mark.parametrize("link_name", ["data", "data/part0.parquet", "data/link"])
def test_peer_reveals_nothing_behind_a_link_that_leaves_the_prefixes(deployment, link_name, target):
    team, outside = deployment.directory / "team", deployment.directory / "outside"
    write_job(team / "viewer", {}, [create_table()])
    (outside / "directory").mkdir(parents=True)
    time.sleep(CLOCK_TICK_SECONDS)
    for name in ("directory/hidden_name.parquet", "file"):
        pyarrow.parquet.write_table(create_table(seed=1), outside / name)
    (team / "peer" / link_name).parent.mkdir(parents=True)
    (team / "peer" / link_name).symlink_to(outside / target)
    worker, _ = (start_on_machine(deployment, team / name / "data") for name in ("viewer", "peer"))
    # The token's prefixes cover the path, and the working directory of each worker.
    user = create_user(deployment, worker, "alice", "analyst", [team, "/proc/self/cwd"])
    status = user.wait_for_outcome(user.submit_job(create_job(input={"paths": ["/proc/self/cwd/data"]})))
    assert (status["state"], status.get("cause")) == ("refused", "forbidden")
    assert "hidden_name" not in status["error"] and "version" not in status["error"]


def test_job_succeeds_beside_paused_worker(deployment, job):
    worker, _, peer = (deployment.start_worker(*FAST_TIMEOUTS) for _ in range(3))
    expected = worker.run_job(job, worker_count=1)
    peer.process.send_signal(signal.SIGSTOP)
    assert worker.run_job(job) == expected
    assert f"cannot compare the input's listing with worker={peer.address}" in worker.log_path.read_text()


def test_io_error_during_the_listing_does_not_refuse_the_job(deployment, job, file_faults):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    (directory := deployment.directory / "links").mkdir()
    (directory / "archive").symlink_to(job["input"]["paths"][0])
    submission = {"job": replace_input(job, paths=[str(directory)]), "request_id": "night"}
    with file_faults.enable_fault("stale_status", "*/links/archive"):
        assert worker.send_request("POST", "/v1/jobs", submission).status == 503
    assert worker.run_job(**submission) == worker.run_job(job)


def test_io_error_on_unselected_link_does_not_delay_job(deployment, job, file_faults):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    expected, directory = worker.run_job(job), list_files(job)[0].parent
    for index in range(100):
        (directory / f"link{index}").symlink_to(deployment.store)
    with file_faults.enable_fault("stale_status", f"{directory}/link*"):
        assert worker.run_job(replace_input(job, paths=[f"{directory}/*.parquet"])) == expected


def test_table_of_the_client_is_not_resolved_from_a_stale_copy(deployment):
    volume, mount_point = deployment.directory / "volume", deployment.directory / "mount"
    deltalake.write_deltalake(volume, create_table())
    shutil.copytree(volume, mount_point)
    deltalake.write_deltalake(volume, create_table(seed=1), mode="append")
    launcher = create_mount_launcher(volume, mount_point)
    deployment.start_worker(launcher=launcher)
    job = create_job(input={"paths": [str(mount_point)]})
    process = run_mounted_client(deployment, launcher, deployment.start_worker(), job)
    assert json.loads(process.stdout)["row_count"] == 2400, process.stderr


def test_acknowledged_job_keeps_its_snapshot_after_a_crash_and_a_commit(deployment):
    table = deployment.directory / "table"
    for seed in range(20):  # The log's replay then takes longer than the kill.
        deltalake.write_deltalake(table, create_table(seed=seed), mode="append")
    job = create_job(input={"paths": [str(table)]})
    worker = deployment.start_worker(*FAST_TIMEOUTS)
    job_path = worker.submit_job(job, request_id="first")
    kill_worker(worker)
    deltalake.write_deltalake(table, create_table(seed=20), mode="append")
    worker = deployment.start_worker(*FAST_TIMEOUTS)
    assert worker.request_document("/v1/jobs", {"job": job, "request_id": "first"})["is_repeated"]
    assert worker.wait_for_outcome(job_path)["details"]["row_count"] == 20 * 1200
    assert worker.wait_for_outcome(worker.submit_job(job))["details"]["row_count"] == 21 * 1200
