"""Some workers lack a volume below the job's input path."""

import json
import os
import re
import shutil
import signal

import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from support.program import UNSHARE, wait_until
from test_worker_views import FAST_TIMEOUTS, MOUNT_PATH, list_files, start_machine, start_on_machine


@pytest.fixture
def deployment(tmp_path):
    with Deployment(tmp_path) as deployment:
        yield deployment


@pytest.fixture
def job(deployment):
    return deployment.generate_job("--files", 3)


def start_with_volumes(deployment, job, volume_indices, has_links=False, launcher=()):
    """Each file is on its own volume. An absent volume is an empty directory or a broken link."""
    worker, directory = start_machine(deployment, [], launcher=launcher)
    for index, path in enumerate(list_files(job)):
        mount_point = directory / f"volume{index}"
        volume = directory.parent / mount_point.name if has_links else mount_point
        if has_links:
            mount_point.symlink_to(volume)
        else:
            mount_point.mkdir()
            (mount_point / ".keep").touch()
        if index in volume_indices:
            (volume / "loans").mkdir(parents=True)
            (volume / "loans" / path.name).symlink_to(path)
    return worker


@pytest.mark.parametrize("has_links", [False, True])
@pytest.mark.parametrize("suffix", ["", "/*/loans"])
def test_job_counts_all_volumes_whichever_worker_accepts_it(deployment, job, suffix, has_links):
    workers = [start_with_volumes(deployment, job, each, has_links) for each in ([], [0], [0, 1], [1, 2], [0, 1, 2])]
    expected = workers[0].run_job(job)
    for worker in workers:
        assert worker.run_job(replace_input(job, paths=[MOUNT_PATH + suffix])) == expected


def test_job_is_refused_if_no_worker_has_all_volumes(deployment, job):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1], [1, 2]))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and f"{MOUNT_PATH}/volume2" in status["error"]


@pytest.mark.parametrize("is_peer_killed", [False, True])
def test_directory_that_is_empty_on_all_workers_is_skipped(deployment, job, is_peer_killed):
    worker, peer = deployment.start_worker(), deployment.start_worker()
    expected = worker.run_job(job)
    list_files(job)[0].with_name("empty").mkdir()
    if is_peer_killed:
        peer.process.kill()
    assert worker.run_job(job) == expected


def test_io_error_on_linked_directory_does_not_refuse_job(deployment, job, file_faults):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    directory = deployment.directory / "links"
    directory.mkdir()
    (directory / "archive").symlink_to(job["input"]["paths"][0])
    with file_faults.enable_fault("stale_status", "*/links/archive"):
        job_path = worker.submit_job(replace_input(job, paths=[str(directory)]))
        file_faults.wait_for_injection("stale_status")
    assert worker.wait_for_result(job_path) == worker.run_job(job)


def start_with_bind_mount(deployment, volume, mount_point, *options, launcher=()):
    script = 'mount --bind "$1" "$2"; shift 2; exec "$@"'
    return deployment.start_worker(
        *options, launcher=[*UNSHARE, "--mount", "sh", "-ec", script, "sh", volume, mount_point, *launcher]
    )


def get_mount_point(deployment, machine_index, volume_index):
    return deployment.directory / f"machine{machine_index}/mount/volume{volume_index}"


@pytest.mark.parametrize("entry", ["_NOT_MOUNTED", "EMPTY", "other/", None])
def test_job_counts_volume_whatever_is_at_its_mount_point(deployment, job, entry):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    mount_point = get_mount_point(deployment, 0, 2)
    if entry is None:
        shutil.rmtree(mount_point)
    elif entry.endswith("/"):
        (mount_point / entry).mkdir()
    else:
        (mount_point / entry).write_text("" if entry == "EMPTY" else "not mounted")
    assert worker.run_job(replace_input(job, paths=[MOUNT_PATH])) == worker.run_job(job)


def test_job_waits_for_paused_workers_that_have_the_volume(deployment, job):
    worker, peer = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    expected = worker.run_job(job, worker_count=1)
    peer.process.send_signal(signal.SIGSTOP)
    job_path = worker.submit_job(replace_input(job, paths=[MOUNT_PATH]))
    wait_until(lambda: "about the input's empty directories" in worker.log_path.read_text())
    peer.process.send_signal(signal.SIGCONT)
    assert worker.wait_for_result(job_path) == expected


def test_worker_with_only_other_files_does_not_list_the_input(deployment, job):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1], [2]))
    for index in (0, 1):
        shutil.rmtree(get_mount_point(deployment, 1, index))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and f"{MOUNT_PATH}/volume2" in status["error"]


def test_file_below_mount_point_of_another_worker_is_ignored(deployment, job):
    volume, mount_point = list_files(job)[0].parent, deployment.directory / "mount"
    (mount_point / "incoming").mkdir(parents=True)
    shutil.copy(list_files(job)[0], mount_point / "incoming")
    (volume / "incoming").mkdir()
    worker = start_with_bind_mount(deployment, volume, mount_point)
    deployment.start_worker()
    assert worker.run_job(replace_input(job, paths=[str(mount_point)])) == worker.run_job(job)


def test_file_that_the_pattern_excludes_is_no_sign_of_a_volume(deployment, job):
    workers = [start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1, 2])]
    for machine_index in (0, 1):
        get_mount_point(deployment, machine_index, 3).mkdir()
    for volume_index in (2, 3):
        (get_mount_point(deployment, 0, volume_index) / "NOT_MOUNTED.txt").write_text("not mounted")
    for worker in workers:
        assert worker.run_job(replace_input(job, paths=[MOUNT_PATH + "/**/*.parquet"])) == worker.run_job(job)


def test_io_error_on_unselected_link_does_not_delay_job(deployment, job, file_faults):
    worker = deployment.start_worker(launcher=file_faults.launcher)
    expected, directory = worker.run_job(job), list_files(job)[0].parent
    for index in range(100):
        (directory / f"link{index}").symlink_to(deployment.store)
    with file_faults.enable_fault("stale_status", f"{directory}/link*"):
        job_path = worker.submit_job(replace_input(job, paths=[f"{directory}/*.parquet"]))
        wait_until(lambda: worker.request_document(job_path)["state"] in ("succeeded", "waiting"))
        assert worker.send_request("GET", job_path + "/result").body == expected


def test_job_waits_for_volume_with_io_error_on_a_minority(deployment, job, file_faults):
    worker, _ = (start_with_volumes(deployment, job, [0, 1]) for _ in range(2))
    start_with_volumes(deployment, job, [0, 1, 2], launcher=file_faults.launcher)
    with file_faults.enable_fault("stale_status", "*/volume2/"):
        job_path = worker.submit_job(replace_input(job, paths=[MOUNT_PATH]))
        file_faults.wait_for_injection("stale_status")
    assert worker.wait_for_result(job_path) == worker.run_job(job)


def test_mount_above_the_input_does_not_hide_a_missing_volume(deployment, job):
    directory, disk = list_files(job)[0].parent, deployment.directory / "disk"
    for index, path in enumerate(list_files(job)):
        target = path.rename(deployment.directory / path.name)
        for root in (directory, disk):
            (root / f"volume{index}").mkdir(parents=True)
            if root == directory or index == 0:
                (root / f"volume{index}" / path.name).symlink_to(target)
    server = deployment.start_worker()
    assert start_with_bind_mount(deployment, disk, directory).run_job(job) == server.run_job(job)


def start_without_mount_points(deployment, job, volume_indices, launcher=()):
    worker = start_with_volumes(deployment, job, volume_indices, launcher=launcher)
    for index in {0, 1, 2} - set(volume_indices):
        shutil.rmtree(get_mount_point(deployment, deployment.worker_count - 1, index))
    return worker


@pytest.mark.parametrize("suffix", ["", "/*/loans", "/**/*.parquet"])
def test_every_kind_of_request_counts_volumes_without_mount_points(deployment, job, suffix):
    workers = [start_without_mount_points(deployment, job, each) for each in ([], [0], [0, 1], [1, 2], [0, 1, 2])]
    policy = json.loads(workers[0].run_job(job))
    job = replace_input(job, paths=[MOUNT_PATH + suffix])
    for index, worker in enumerate(workers):
        assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == 6000
        assert json.loads(worker.run_job(job)) == policy
        assert json.loads(worker.run_job(job, kind="evaluate", parameters={"policy": policy}))["row_count"] == 6000
        parameters = {"policy": policy, "keys": ["risk_score"], "output": str(deployment.directory / f"output{index}")}
        job_path = worker.submit_job({key: job[key] for key in ("input", "label")}, kind="apply", parameters=parameters)
        assert worker.wait_for_outcome(job_path)["details"]["row_count"] == 6000


def test_job_is_refused_if_no_worker_has_all_mount_points(deployment, job):
    worker, _ = (start_without_mount_points(deployment, job, each) for each in ([0, 1], [1, 2]))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and f"{MOUNT_PATH}/volume2" in status["error"]


def test_absent_mount_point_is_found_among_many_entries(deployment, job):
    worker, _ = (start_without_mount_points(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    for machine_index in (0, 1):
        for index in range(3, 1500):
            get_mount_point(deployment, machine_index, index).mkdir()
    assert worker.run_job(replace_input(job, paths=[MOUNT_PATH])) == worker.run_job(job)


def run_with_change_after_listing(worker, peer, job, change_input):
    peer.process.send_signal(signal.SIGSTOP)
    job_path = worker.submit_job(job)
    wait_until(lambda: "about the input's empty directories" in worker.log_path.read_text())
    change_input()
    peer.process.send_signal(signal.SIGCONT)
    return worker.wait_for_result(job_path)


def test_job_counts_mount_point_that_appears_after_the_listing(deployment, job):
    worker, peer = (start_without_mount_points(deployment, job, each) for each in ([0, 1], [1, 2]))
    expected = worker.run_job(job, worker_count=1)
    assert expected == run_with_change_after_listing(
        worker,
        peer,
        replace_input(job, paths=[MOUNT_PATH]),
        lambda: get_mount_point(deployment, 0, 2).symlink_to(get_mount_point(deployment, 1, 2)),
    )


def test_file_added_to_shared_directory_is_no_sign_of_a_volume(deployment, job):
    worker, peer = deployment.start_worker(), deployment.start_worker()
    expected, path = worker.run_job(job, worker_count=1), list_files(job)[0].with_name("incomplete.parquet")
    assert run_with_change_after_listing(worker, peer, job, lambda: path.write_text("PAR1")) == expected


def start_with_stale_copy(deployment, job):
    volume, mount_point = list_files(job)[0].parent, deployment.directory / "mount"
    shutil.copytree(volume, mount_point)
    shutil.copy(list_files(job)[0], mount_point / "stale.parquet")
    worker = start_with_bind_mount(deployment, volume, mount_point)
    return worker, deployment.start_worker(), replace_input(job, paths=[str(mount_point)])


def test_stale_copy_below_mount_point_is_not_pinned(deployment, job):
    worker, _, mounted_job = start_with_stale_copy(deployment, job)
    assert worker.request_document("/v1/inventories", {"job": mounted_job})["file_count"] == 3


def test_stale_copy_below_mount_point_decides_no_result(deployment, job):
    worker, _, mounted_job = start_with_stale_copy(deployment, job)
    assert worker.run_job(mounted_job, worker_count=2) == worker.run_job(job)


def test_worker_with_stale_copy_leaves_cited_files_to_others(deployment, job):
    worker, peer, mounted_job = start_with_stale_copy(deployment, job)
    digest = worker.request_document("/v1/inventories", {"job": mounted_job})["digest"]
    assert peer.run_job(replace_input(mounted_job, inventory=digest), worker_count=2) == worker.run_job(job)


def test_replaced_file_is_refused_beside_stale_copy(deployment, job):
    worker, peer, mounted_job = start_with_stale_copy(deployment, job)
    digest = worker.request_document("/v1/inventories", {"job": mounted_job})["digest"]
    path = list_files(job)[2]
    shutil.copy(path, deployment.directory / path.name).rename(path)
    for acceptor in (worker, peer):
        status = acceptor.wait_for_outcome(acceptor.submit_job(replace_input(mounted_job, inventory=digest)))
        assert status["state"] == "refused" and "changed after it was pinned" in status["error"]


@pytest.mark.parametrize("difference", ["size", "time", None])
def test_acceptor_does_not_pin_stale_copy_below_its_mount_point(deployment, job, difference):
    worker, peer, mounted_job = start_with_stale_copy(deployment, job)
    path = deployment.directory / "mount" / list_files(job)[0].name
    path.with_name("stale.parquet").unlink()
    if difference == "size":
        pyarrow.parquet.write_table(pyarrow.parquet.read_table(path).slice(0, 100), path)
    elif difference == "time":
        os.utime(path, (10**8, 10**8))
    mounted_job["input"].pop("expected_row_count")
    response = peer.send_request("POST", "/v1/inventories", {"job": mounted_job})
    if difference is None:
        assert response.document["row_count"] == 6000
    else:
        assert response.status == 400 and f"worker={worker.address} has mounted" in response.document["error"]


def start_with_partitioned_copy(deployment, partition_count):
    """Returns a worker with a copy in the mount point, the volume that its peer has mounted there, and a job."""
    volume, mount_point = deployment.directory / "volume", deployment.directory / "mount"
    for index in range(partition_count):
        (volume / f"{index:04}").mkdir(parents=True)
        for name in ("a", "b"):
            (volume / f"{index:04}/{name}.csv").write_text(f"x,y\n{name}{index},0\n")
    shutil.copytree(volume, mount_point)
    start_with_bind_mount(deployment, volume, mount_point)
    job = {"input": {"paths": [str(mount_point)]}, "label": {"column": "y"}, "features": ["x"], "min_treatment_rows": 1}
    return deployment.start_worker(), volume, job


@pytest.mark.parametrize("partition_count", [2, 1100])
@pytest.mark.parametrize("change", ["append", "rewrite", "delete_file", "delete_directory"])
def test_acceptor_compares_every_file_of_a_stale_copy(deployment, change, partition_count):
    worker, volume, job = start_with_partitioned_copy(deployment, partition_count)
    assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == 2 * partition_count
    directory = max(volume.iterdir())
    path = directory / "b.csv"
    if change == "append":
        path.write_text(path.read_text() + "c,1\n")
    elif change == "rewrite":  # Only the modification time differs, as for an identical copy.
        path.write_text(path.read_text().replace(",0", ",1"))
    elif change == "delete_file":
        path.unlink()
    else:
        shutil.rmtree(directory)
    response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 400 and f"/mount/{directory.name}/" in response.document["error"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only listed directories are compared")
def test_acceptor_does_not_pin_stale_copy_of_a_named_file(deployment):
    worker, volume, job = start_with_partitioned_copy(deployment, 1)
    (volume / "0000/a.csv").write_text("x,y\na,0\nc,1\n")
    job = replace_input(job, paths=[str(deployment.directory / "mount/0000/a.csv")])
    response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 400 or response.document["row_count"] == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only listed directories are compared")
def test_acceptor_does_not_pin_stale_copy_behind_a_file_link(deployment):
    worker, volume, job = start_with_partitioned_copy(deployment, 1)
    (volume / "0000/a.csv").write_text("x,y\na,0\nc,1\n")
    link_directory = deployment.directory / "links"
    link_directory.mkdir()
    (link_directory / "a.csv").symlink_to(deployment.directory / "mount/0000/a.csv")
    job = replace_input(job, paths=[str(link_directory)])
    response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 400 or response.document["row_count"] == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a peer does not report an absent input directory")
def test_acceptor_does_not_pin_stale_copy_of_a_deleted_input_directory(deployment):
    worker, volume, job = start_with_partitioned_copy(deployment, 2)
    shutil.rmtree(volume / "0001")
    job = replace_input(job, paths=[str(deployment.directory / "mount" / name) for name in ("0000", "0001")])
    response = worker.send_request("POST", "/v1/inventories", {"job": job})
    assert response.status == 400 or response.document["row_count"] == 2


def test_peer_with_an_empty_volume_does_not_refuse_the_input(deployment):
    worker, volume, job = start_with_partitioned_copy(deployment, 2)
    for path in volume.glob("*/*.csv"):
        path.unlink()
    assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == 4


def test_nested_mount_in_a_current_copy_is_not_stale(deployment):
    _, volume, job = start_with_partitioned_copy(deployment, 2)
    nested_volume = (volume / "0001").rename(deployment.directory / "nested")
    worker = start_with_bind_mount(deployment, nested_volume, deployment.directory / "mount/0001")
    for path in (deployment.directory / "mount/0001").iterdir():
        path.unlink()
    assert worker.request_document("/v1/inventories", {"job": job})["row_count"] == 4


def test_stale_copy_in_a_bind_mount_does_not_overrule_newer_files(deployment, job):
    worker, _, mounted_job = start_with_stale_copy(deployment, job)
    for path in (deployment.directory / "mount").iterdir():
        path.touch()
    status = worker.wait_for_outcome(worker.submit_job(mounted_job, worker_count=2))
    assert status["state"] == "refused" and "changed after it was pinned" in status["error"]


def test_peer_with_stale_copy_pins_no_file_of_a_shared_inspection(deployment, file_faults):
    job = deployment.generate_job("--files", 16)
    volume, mount_point = list_files(job)[0].parent, deployment.directory / "mount"
    shutil.copytree(volume, mount_point)
    worker = start_with_bind_mount(
        deployment, volume, mount_point, "--log-level", "debug", launcher=file_faults.launcher
    )
    deployment.start_worker()
    with file_faults.enable_fault("blocked_read", "*.parquet"):
        job_path = worker.submit_job(replace_input(job, paths=[str(mount_point)]))
        wait_until(lambda: re.search("inspected file_count|cannot inspect files on", worker.log_path.read_text()))
    assert worker.wait_for_result(job_path) == worker.run_job(job)
    assert "inspected file_count" not in worker.log_path.read_text()


def test_job_is_refused_if_a_copy_of_the_input_has_more_files(deployment, job):
    (worker, _), (peer, _) = (start_machine(deployment, list_files(job)[:count]) for count in (2, 3))
    status = worker.wait_for_outcome(worker.submit_job(replace_input(job, paths=[MOUNT_PATH])))
    assert status["state"] == "refused" and peer.address in status["error"]
    assert list_files(job)[2].name in status["error"]


@pytest.mark.parametrize("machine_indices", [[0, 1], [1]])
@pytest.mark.parametrize(("reader_version", "suffix", "name"), [(1, "", "_batch=1"), (3, "/volume?", "volumeé")])
def test_entry_that_the_reader_version_skips_is_ignored(deployment, job, reader_version, suffix, name, machine_indices):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1, 2], [0, 1]))
    for machine_index in machine_indices:
        shutil.copytree(list_files(job)[0].parent, get_mount_point(deployment, machine_index, 0).with_name(name))
    job = replace_input(job, reader_version=reader_version)
    mounted_job = replace_input(job, paths=[MOUNT_PATH + suffix])
    assert worker.request_document("/v1/inventories", {"job": mounted_job})["row_count"] == 6000
    assert worker.run_job(mounted_job) == worker.run_job(job)


def test_job_counts_directory_on_a_disk_with_an_equal_root_inode(deployment, job):
    directory = deployment.directory / "disk"
    directory.mkdir()
    script, workers = f"mount -t tmpfs tmpfs '{directory}'", []
    for index, path in enumerate(list_files(job)):
        script += f"; mkdir '{directory}/volume{index}'; ln -s '{path}' '{directory}/volume{index}'"
        workers.append(
            deployment.start_worker(launcher=[*UNSHARE, "--mount", "sh", "-ec", script + '; exec "$@"', "sh"])
        )
    for worker in workers:
        assert worker.run_job(replace_input(job, paths=[str(directory)])) == worker.run_job(job)


def submit_beside_unmounted_peer(deployment, job, name, content):
    worker, _ = (start_with_volumes(deployment, job, [0, 1, 2]) for _ in range(2))
    _, directory = start_machine(deployment, [])
    (directory / name).write_bytes(content)
    return worker, worker.submit_job(replace_input(job, paths=[MOUNT_PATH]))


@pytest.mark.parametrize("name", ["NOT_MOUNTED.txt", "README"])
def test_text_marker_on_unmounted_peer_is_ignored(deployment, job, name):
    worker, job_path = submit_beside_unmounted_peer(deployment, job, name, b"Not mounted.\nTo mount, run mount -a.\n")
    assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.parametrize("content", [b"label,treatment\n1,0\n", b"label,treatment\r1,0\r"])
def test_job_is_refused_if_only_an_unmounted_peer_has_a_text_table(deployment, job, content):
    worker, job_path = submit_beside_unmounted_peer(deployment, job, "rows.txt", content)
    status = worker.wait_for_outcome(job_path)
    assert status["state"] == "refused" and "rows.txt" in status["error"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a stale file cannot be told from a part of the input")
def test_stale_data_file_on_unmounted_peer_is_ignored(deployment, job):
    worker, job_path = submit_beside_unmounted_peer(deployment, job, "stale.parquet", list_files(job)[0].read_bytes())
    assert worker.wait_for_result(job_path) == worker.run_job(job)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a worker that stays down cannot be asked")
def test_inventory_omits_no_volume_of_a_silent_minority(deployment, job):
    worker, _, holder = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1], [0, 1, 2]))
    holder.process.kill()
    holder.process.wait()
    assert count_mounted_rows(worker, job) == 6000


def count_mounted_rows(worker, job):
    return worker.request_document("/v1/inventories", {"job": replace_input(job, paths=[MOUNT_PATH])})["row_count"]


def test_inventory_omits_no_volume_after_many_empty_directories(deployment, job):
    worker, _ = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    for index in range(1024):
        get_mount_point(deployment, 0, 0).with_name(f"empty{index}").mkdir()
    assert count_mounted_rows(worker, job) == 6000


def create_partitions(deployment, job, directories, count):
    """Each has one file with a header and no rows, in every one of `directories`."""
    schema = pyarrow.parquet.read_schema(list_files(job)[0])
    for index in range(count):
        path = deployment.directory / f"empty{index}.parquet"
        pyarrow.parquet.write_table(schema.empty_table(), path)
        for directory in directories:
            (directory / f"partition{index}").mkdir()
            (directory / f"partition{index}" / path.name).symlink_to(path)


def test_inventory_omits_no_absent_mount_point_after_many_directories(deployment, job):
    worker, _ = (start_without_mount_points(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    get_mount_point(deployment, 1, 2).rename(get_mount_point(deployment, 1, 1) / "loans/volume2")
    create_partitions(deployment, job, [get_mount_point(deployment, index, 0).parent for index in (0, 1)], 1100)
    assert count_mounted_rows(worker, job) == 6000


def test_inventory_omits_no_absent_mount_point_after_many_reported_entries(deployment, job):
    worker, _ = (start_without_mount_points(deployment, job, each) for each in ([0, 1], [0, 1, 2]))
    get_mount_point(deployment, 1, 2).rename(get_mount_point(deployment, 1, 1) / "volume2")
    # These names change every checksum of the acceptor's summary, so the peer reports all of its entries.
    for index in range(3, 1000):
        get_mount_point(deployment, 1, index).mkdir()
    directories = [get_mount_point(deployment, index, 0).parent for index in (0, 1)]
    create_partitions(deployment, job, directories, 1)
    for directory in directories:
        for index in range(1100):
            os.link(deployment.directory / "empty0.parquet", directory / f"empty{index}.parquet")
    assert count_mounted_rows(worker, job) == 6000


@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_job_waits_for_leased_minority_that_has_the_volume(deployment, job, fault):
    worker, _, holder = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1], [0, 1, 2]))
    expected = worker.run_job(job, worker_count=1)
    holder.process.send_signal(signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
    job_path = worker.submit_job(replace_input(job, paths=[MOUNT_PATH]))
    wait_until(lambda: "about the input's empty directories" in worker.log_path.read_text())
    if fault == "pause":
        holder.process.send_signal(signal.SIGCONT)
    else:
        start_on_machine(deployment, get_mount_point(deployment, 2, 0).parent)
    assert worker.wait_for_result(job_path) == expected


def test_job_with_empty_directory_succeeds_beside_paused_worker(deployment, job):
    worker, _, peer = (deployment.start_worker(*FAST_TIMEOUTS) for _ in range(3))
    expected = worker.run_job(job, worker_count=1)
    list_files(job)[0].with_name("empty").mkdir()
    peer.process.send_signal(signal.SIGSTOP)
    assert worker.run_job(job) == expected


def test_warning_names_worker_whose_lease_expires_during_the_comparison(deployment, job):
    worker, _, holder = (start_with_volumes(deployment, job, each) for each in ([0, 1], [0, 1], [0, 1, 2]))
    mounted_job = replace_input(job, paths=[MOUNT_PATH])
    mounted_job["input"].pop("expected_row_count")
    holder.process.send_signal(signal.SIGSTOP)
    worker.request_document("/v1/inventories", {"job": mounted_job})
    assert f"workers [{holder.address}]; a volume that only they have is omitted" in worker.log_path.read_text()
