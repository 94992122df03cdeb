"""No command, and no method of the Python client, replaces or extends what its job reads."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile

import exactsplit
import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from support.jobs import create_job, create_table, write_job
from support.program import PROGRAM, read_line, run_command, start_command

INIT_OPTIONS = "--label accepted --treatment offer --control control"


@pytest.fixture
def job_id(cluster, tmp_path):
    """Runs a job on data/, which reaches one file through a linked directory and one through a linked file."""
    tables = [create_table(seed=seed) for seed in range(3)]
    job_path = write_job(tmp_path, create_job(), tables)
    (tmp_path / "volume").mkdir()
    (tmp_path / "data/part1.parquet").rename(tmp_path / "volume/part1.parquet")
    (tmp_path / "data/2026").symlink_to("../volume")
    (tmp_path / "data/part2.parquet").rename(tmp_path / "target.parquet")
    (tmp_path / "data/part2.parquet").symlink_to("../target.parquet")
    os.link(tmp_path / "data/part0.parquet", tmp_path / "hard_link.parquet")
    (tmp_path / "here").symlink_to(".")
    (tmp_path / "pattern.json").write_text(json.dumps(create_job(input={"paths": ["data/**/*.parquet"]})))
    job_id = read_line("submit", job_path, *cluster.arguments)
    run_command("result", job_id, "--output", tmp_path / "policy.json", *cluster.arguments)
    return job_id


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.parametrize(
    "command",
    [
        "run job.json --output data/2026/part1.parquet",
        "run job.json --output volume/policy.json",
        "run job.json --output target.parquet",
        "run job.json --output hard_link.parquet",
        "run pattern.json --output volume/policy.parquet",
        "run job.json --output result.json --trace ./result.json",
        "run job.json --report result.json --trace here/result.json",
        "result JOB_ID --output data/part0.parquet",
        "result JOB_ID --report volume/part1.parquet",
        "result JOB_ID --trace data/trace.json",
        "export JOB_ID --bundle --output data/part0.parquet",
        "export JOB_ID --sql --table input --output data/part0.parquet",
        "export policy.json --bundle --output target.parquet",
        "report policy.json --job job.json --output job.json",
        "apply policy.json data --key x --output data/2026/decisions",
        "apply policy.json --job pattern.json --key x --output volume/decisions",
        f"init data {INIT_OPTIONS} --output data/job.json",
        "init --from policy.json --output volume/job.json",
    ],
)
def test_command_refuses_output_among_its_inputs(cluster, job_id, tmp_path, command):
    expected_files = read_files(tmp_path)
    arguments = command.replace("JOB_ID", job_id).split()
    assert "cannot write" in run_command(*arguments, *cluster.arguments, exit_code=2, cwd=tmp_path).stderr
    assert read_files(tmp_path) == expected_files


@pytest.mark.parametrize(
    "command",
    [
        "run job.json --output volume/_policy.json --report /dev/null --trace /dev/null",
        "run pattern.json --output volume/policy.json",
        "result JOB_ID --output policy.json --report here/report.json",
        "apply policy.json data --key x --output volume/_decisions",
        "export JOB_ID --bundle --output data.bundle",
        "init --from policy.json --output data/_job.json",
    ],
)
def test_command_accepts_output_that_no_listing_includes(cluster, job_id, tmp_path, command):
    run_command(*command.replace("JOB_ID", job_id).split(), *cluster.arguments, cwd=tmp_path)
    assert cluster.compute_policy(tmp_path / "pattern.json") == (tmp_path / "policy.json").read_text()


def test_api_refuses_apply_output_among_its_inputs(tmp_path):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job()
        worker = deployment.start_worker("--data-directory", tmp_path)
        parameters = {"policy": json.loads(worker.run_job(job)), "keys": ["offer"]}
        directory = tmp_path / "loans6000/data"
        (tmp_path / "link").symlink_to(directory)
        for path, output in [
            (str(directory), f"{directory}/decisions"),
            (f"{directory}/**/*.parquet", f"{tmp_path}/link/decisions"),
            ("local://loans6000/data", f"{directory}/decisions"),
            ("s3://bucket/*/*.parquet", "s3://bucket/decisions/"),
        ]:
            body = {
                "job": replace_input(job, paths=[path]),
                "kind": "apply",
                "parameters": parameters | {"output": output},
            }
            response = worker.send_request("POST", "/v1/jobs", body)
            assert response.status == 400
            assert "inside the input" in response.document["error"]
        assert len(worker.request_document("/v1/jobs")["jobs"]) == 1
        worker.run_job(job, kind="apply", parameters=parameters | {"output": f"{directory}/_decisions"})


def test_run_keeps_credentials_and_local_input(job_id, tmp_path):
    (tmp_path / "local.json").write_text(json.dumps(create_job(input={"paths": ["local://data"]})))
    options = ["--credentials", "credentials", "--data-directory", "."]
    for output in ["credentials", "data/part0.parquet"]:
        process = run_command("run", "local.json", *options, "--output", output, exit_code=2, cwd=tmp_path)
        assert f"cannot write {output}" in process.stderr


def test_trace_does_not_replace_redirected_standard_output(cluster, job_id, tmp_path):
    with (tmp_path / "result.json").open("w") as stream:
        process = start_command("result", job_id, "--trace", stream.name, *cluster.arguments, stdout=stream)
        assert "both standard output and --trace" in process.communicate()[1]


def test_python_client_refuses_output_among_inputs(cluster, job_id, tmp_path):
    expected_files = read_files(tmp_path)
    job_path = tmp_path / "job.json"
    for result in [exactsplit.Client(cluster.addresses).run_job(job_path), exactsplit.run_local_job(job_path)]:
        for name in ["job.json", "data/part0.parquet", "data/policy.json", "volume/policy.json", "target.parquet"]:
            with pytest.raises(exactsplit.RefusedError, match="cannot write"):
                result.policy.write_file(tmp_path / name)
        result.policy.write_file(tmp_path / "policy.json")
    policy = exactsplit.run_local_job(tmp_path / "pattern.json").policy
    with pytest.raises(exactsplit.RefusedError, match="cannot write"):
        policy.write_file(tmp_path / "volume/policy.parquet")
    with pytest.raises(exactsplit.RefusedError, match="cannot write"):
        exactsplit.run_local_job(job_path, options=["--trace", str(job_path)])
    assert read_files(tmp_path) == expected_files
    policy.write_file(tmp_path / "data/policy.json")


@pytest.mark.parametrize(
    ("pattern", "output", "is_refused"),
    [
        ("data/**/*.parquet", "data/q1/part0.parquet", True),
        ("data/q[^4]/*.parquet", "data/q1/part0.parquet", True),
        ("data/q[[:digit:]]/*.parquet", "data/q1/new.parquet", True),
        ("data/q[0-3]/", "data/q1/policy.json", True),
        ("data/*/*.parquet", "data/_day=1/new.parquet", True),
        ("data/q[^4]/*.parquet", "data/q4/new.parquet", False),
        ("data/*", "data/_meta/policy.json", False),
        ("data/*/", "data/policy.json", False),
    ],
)
def test_python_client_matches_patterns_as_commands_do(cluster, tmp_path, pattern, output, is_refused):
    directory = tmp_path / "pilot [2026]"
    (directory / "data/q1").mkdir(parents=True)
    pyarrow.parquet.write_table(create_table(), directory / "data/q1/part0.parquet")
    (directory / "job.json").write_text(json.dumps(create_job(input={"paths": [pattern]})))
    policy = exactsplit.Client(cluster.addresses).run_job(directory / "job.json").policy
    (directory / output).parent.mkdir(exist_ok=True)
    run_command("run", "job.json", "--output", output, *cluster.arguments, exit_code=2 * is_refused, cwd=directory)
    with pytest.raises(exactsplit.RefusedError, match="cannot write") if is_refused else contextlib.nullcontext():
        policy.write_file(directory / output)


@pytest.mark.parametrize("client_name", ["command", "Client", "run_local_job"])
def test_clients_keep_local_input_of_workers_on_their_machine(tmp_path, client_name):
    write_job(tmp_path / "disk", {}, [create_table()])
    data_path, job_path = tmp_path / "disk/data/part0.parquet", tmp_path / "job.json"
    other_path = tmp_path / "data/part0.parquet"
    other_path.parent.mkdir()
    (tmp_path / "empty_disk").mkdir()
    expected_content = data_path.read_bytes()
    job = create_job(input={"paths": ["local://data/"], "expected_row_count": 1200})
    with Deployment(tmp_path) as deployment:
        deployment.start_worker("--data-directory", tmp_path / "disk")
        worker = deployment.start_worker("--data-directory", tmp_path / "empty_disk")
        options = ["--cluster", worker.address, "--credentials", deployment.credentials_path]
        job_path.write_text(json.dumps(job))
        job_path.write_text(json.dumps(replace_input(job, inventory=read_line("inventory", job_path, *options))))
        if client_name == "command":
            assert "cannot write" in run_command("run", job_path, "--output", data_path, *options, exit_code=2).stderr
            run_command("run", job_path, "--output", other_path, *options)
        else:
            if client_name == "Client":
                result = exactsplit.Client(worker.address, credentials=deployment.credentials_path).run_job(job_path)
            else:
                options = [f"--data-directory={tmp_path}/disk"]
                job = replace_input(job, inventory=read_line("inventory", job_path, *options))
                result = exactsplit.run_local_job(job, options=options)
            with pytest.raises(exactsplit.RefusedError, match="cannot write"):
                result.policy.write_file(data_path)
            result.policy.write_file(other_path)
    assert data_path.read_bytes() == expected_content


@pytest.mark.parametrize("has_replica", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGSTOP, signal.SIGKILL])
def test_clients_keep_local_input_of_unreachable_worker(tmp_path, signal_number, has_replica):
    write_job(tmp_path / "disk", {}, [create_table()])
    write_job(tmp_path / "other_disk", {}, [create_table()] * has_replica)
    data_path, job_path = tmp_path / "disk/data/part0.parquet", tmp_path / "job.json"
    expected_content = data_path.read_bytes()
    (link_path := tmp_path / "link").symlink_to(data_path)
    unrelated_path = shutil.copytree(data_path.parent, tmp_path / "data") / data_path.name
    # An earlier output at the pinned path. Without a replica, only its inode differs from that of the pinned file.
    unrelated_path.write_bytes(b"{}".ljust(0 if has_replica else len(expected_content)))
    job = create_job(input={"paths": ["local://data/"], "expected_row_count": 1200})
    with Deployment(tmp_path) as deployment:
        holder = deployment.start_worker("--data-directory", tmp_path / "disk")
        worker = deployment.start_worker("--data-directory", tmp_path / "other_disk")
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
        job_path.write_text(json.dumps(job))
        job_id = worker.wait_for_outcome(worker.submit_job(job))["id"]
        holder.process.send_signal(signal_number)
        credentials = ["--credentials", deployment.credentials_path]
        options = ["--cluster", worker.address, *credentials]
        policy = exactsplit.Client(worker.address, credentials=deployment.credentials_path).wait_for_job(job_id).policy
        for arguments, path in [
            (["result", job_id, *options], data_path),
            (["run", job_path, *options], data_path.with_name("new.parquet")),
            (["result", job_id, "--store", deployment.store, *credentials], link_path),
        ]:
            assert "cannot write" in run_command(*arguments, "--output", path, exit_code=2).stderr
            with pytest.raises(exactsplit.RefusedError, match="cannot write"):
                policy.write_file(path)
        run_command("result", job_id, "--output", unrelated_path, *options)
        policy.write_file(unrelated_path)
        policy.write_file(tmp_path / "disk/policy.json")
    assert data_path.read_bytes() == expected_content


@contextlib.contextmanager
def run_replicated_job(directory, replica_count):
    """Yields a function for each client that writes the policy to a path. The replicas' workers are stopped."""
    disks = [directory / f"disk{index}" for index in range(replica_count)]
    for disk in disks:
        write_job(disk, {}, [create_table(seed=seed) for seed in range(2)])
    job = create_job(input={"paths": ["local://data/"], "expected_row_count": 2400})
    with Deployment(directory) as deployment:
        holders = [deployment.start_worker("--data-directory", disk) for disk in disks]
        worker = deployment.start_worker()
        job = replace_input(job, inventory=worker.request_document("/v1/inventories", {"job": job})["digest"])
        job_id = worker.wait_for_outcome(worker.submit_job(job))["id"]
        for holder in holders:
            holder.stop_process()

        def write_with_program(path):
            options = ["--cluster", worker.address, "--credentials", deployment.credentials_path, "--output", path]
            process = subprocess.run([PROGRAM, "result", job_id, *options], capture_output=True, text=True)
            if process.returncode == 2:
                raise exactsplit.RefusedError(process.stderr)
            process.check_returncode()

        def write_with_client(path):
            client = exactsplit.Client(worker.address, credentials=deployment.credentials_path)
            client.wait_for_job(job_id).policy.write_file(path)

        yield write_with_program, write_with_client


@pytest.mark.parametrize("replica_count", [2, 3])
def test_clients_keep_replica_in_unrecorded_directory(tmp_path, replica_count):
    with run_replicated_job(tmp_path, replica_count) as writers:
        directory = (tmp_path / "disk0").rename(tmp_path / "moved")
        pyarrow.parquet.write_table(create_table(900), directory / "data/part1.parquet")
        for write_policy in writers:
            for name in "part1.parquet", "new.parquet":
                with pytest.raises(exactsplit.RefusedError, match="cannot write"):
                    write_policy(directory / "data" / name)
            write_policy(directory / "policy.json")
    assert pyarrow.parquet.read_table(directory / "data/part1.parquet").num_rows == 900


def test_clients_refuse_new_file_beside_third_replica_that_moved_to_another_file_system(tmp_path):
    with run_replicated_job(tmp_path, 3) as writers:
        shutil.copytree(tmp_path / "disk0", tmp_path / "moved")
        shutil.rmtree(tmp_path / "disk0")
        for write_policy in writers:
            with pytest.raises(exactsplit.RefusedError, match="cannot write"):
                write_policy(tmp_path / "moved/data/new.parquet")


def test_recorded_inode_names_its_device(tmp_path):
    """The roots of different file systems have equal inode numbers."""
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker("--data-directory", tmp_path)
        (record,) = worker.request_document("/v1/data-directories")["data_directories"]
        assert record["device_and_inode"] == f"{tmp_path.stat().st_dev}:{tmp_path.stat().st_ino}"


@pytest.mark.parametrize("has_visible_replicas", [True, False])
def test_clients_take_copy_of_stopped_replica_for_a_data_directory(tmp_path, has_visible_replicas):
    with run_replicated_job(tmp_path, 2) as writers:
        shutil.copytree(tmp_path / "disk0", tmp_path / "project")
        if not has_visible_replicas:
            (tmp_path / "disk0").rename(tmp_path / "other_machine")
        for write_policy in writers:
            with pytest.raises(exactsplit.RefusedError, match="inside the input|part of the input"):
                write_policy(tmp_path / "project/data/policy.json")
            write_policy(tmp_path / "project/policy.json")


@pytest.mark.xfail(strict=True, raises=exactsplit.RefusedError, reason="a copy equals a moved replica")
def test_clients_write_beside_copy_of_stopped_replica(tmp_path):
    with run_replicated_job(tmp_path, 2) as writers:
        shutil.copytree(tmp_path / "disk0", tmp_path / "project")
        for write_policy in writers:
            write_policy(tmp_path / "project/data/policy.json")


@pytest.mark.parametrize("has_link", [False, True])
def test_clients_keep_replaced_local_input_of_stopped_worker(tmp_path, has_link):
    directory = tmp_path / ("volume" if has_link else "disk")
    write_job(directory, {}, [create_table()])
    data_path = directory / "data/part0.parquet"
    if has_link:
        (tmp_path / "disk").mkdir()
        (tmp_path / "disk/data").symlink_to(data_path.parent)
    (unrelated_directory := tmp_path / "unrelated_disk/data").mkdir(parents=True)
    job = create_job(input={"paths": ["local://data/"], "expected_row_count": 1200})
    with Deployment(tmp_path) as deployment:
        deployment.start_worker("--data-directory", unrelated_directory.parent).stop_process()
        holder = deployment.start_worker("--data-directory", tmp_path / "disk")
        job = replace_input(job, inventory=holder.request_document("/v1/inventories", {"job": job})["digest"])
        job_id = holder.wait_for_outcome(holder.submit_job(job))["id"]
        holder.stop_process()
        pyarrow.parquet.write_table(create_table(900), tmp_path / "new.parquet")
        expected_content = (tmp_path / "new.parquet").replace(data_path).read_bytes()
        worker = deployment.start_worker()
        for options in [["--cluster", worker.address], ["--store", deployment.store]]:
            arguments = ["result", job_id, *options, "--credentials", deployment.credentials_path, "--output"]
            assert "cannot write" in run_command(*arguments, data_path, exit_code=2).stderr
            run_command(*arguments, unrelated_directory / "policy.json")
        policy = exactsplit.Client(worker.address, credentials=deployment.credentials_path).wait_for_job(job_id).policy
    with pytest.raises(exactsplit.RefusedError, match="cannot write"):
        policy.write_file(data_path)
    policy.write_file(unrelated_directory / "policy.json")
    assert data_path.read_bytes() == expected_content


def test_result_keeps_linked_local_input_of_unreachable_worker(tmp_path):
    write_job(tmp_path / "volume", {}, [create_table()])
    data_path = tmp_path / "volume/data/part0.parquet"
    expected_content = data_path.read_bytes()
    (tmp_path / "disk").mkdir()
    (tmp_path / "disk/current").symlink_to(data_path.parent)
    job = create_job(input={"paths": ["local://current/"], "expected_row_count": 1200})
    with Deployment(tmp_path) as deployment:
        holder = deployment.start_worker("--data-directory", tmp_path / "disk")
        job = replace_input(job, inventory=holder.request_document("/v1/inventories", {"job": job})["digest"])
        job_id = holder.wait_for_outcome(holder.submit_job(job))["id"]
        arguments = ["result", job_id, "--output", data_path, "--credentials", deployment.credentials_path]
        assert "cannot write" in run_command(*arguments, "--cluster", holder.address, exit_code=2).stderr
        holder.stop_process()
        worker = deployment.start_worker()
        process = subprocess.run([PROGRAM, *arguments, "--cluster", worker.address], capture_output=True, text=True)
        policy = exactsplit.Client(worker.address, credentials=deployment.credentials_path).wait_for_job(job_id).policy
        with pytest.raises(exactsplit.RefusedError, match="cannot write"):
            policy.write_file(data_path)
        for _ in range(2):
            run_command(*arguments[:3], tmp_path / "policy.json", *arguments[4:], "--cluster", worker.address)
    assert data_path.read_bytes() == expected_content
    assert "cannot write" in process.stderr


@pytest.mark.parametrize("output", ["../february/job.json", "link/../job.json", "../january/job.json", "./job.json"])
def test_drafted_job_reads_the_input_of_init(cluster, tmp_path, output):
    for name, row_count in [("january", 1200), ("february", 900)]:
        write_job(tmp_path / name, {}, [create_table(row_count)]).unlink()
    directory = tmp_path / "january"
    (directory / "link").symlink_to("../february/data")
    run_command("init", "data", *INIT_OPTIONS.split(), "--output", output, *cluster.arguments, cwd=directory)
    assert json.loads(cluster.compute_policy(directory / output))["row_count"] == 1200


@pytest.mark.parametrize("output_path", ["stdout", "/dev/fd/1"])
def test_output_to_redirected_descriptor_keeps_earlier_content(cluster, job_id, tmp_path, output_path):
    (tmp_path / "stdout").symlink_to("/proc/self/fd/1")  # As /dev/stdout, which a failure as root could replace.
    output_path = tmp_path / output_path
    log_path = tmp_path / "log"
    log_path.write_text("earlier\n")
    with log_path.open("a") as log:
        subprocess.run([PROGRAM, "result", job_id, "--output", output_path, *cluster.arguments], stdout=log, check=True)
    assert log_path.read_text().startswith("earlier\n" + (tmp_path / "policy.json").read_text())


def test_output_to_descriptor_of_unlinked_file(cluster, job_id, tmp_path):
    with tempfile.TemporaryFile() as log:
        subprocess.run([PROGRAM, "result", job_id, "--output=/dev/fd/1", *cluster.arguments], stdout=log, check=True)
        log.seek(0)
        assert log.read().startswith((tmp_path / "policy.json").read_bytes())


def test_output_does_not_replace_an_object_of_a_store(tmp_path):
    options = ["--store", tmp_path / "store"]
    policy_path = tmp_path / "policy.json"
    run_command("run", write_job(tmp_path, create_job(), [create_table()]), "--output", policy_path, *options)
    (outcome_path,) = (tmp_path / "store/outcomes").glob("[0-9a-f]*")
    outcome = outcome_path.read_bytes()
    process = run_command("export", policy_path, "--bundle", "--output", outcome_path, *options, exit_code=2)
    assert "an object of a store" in process.stderr
    with pytest.raises(exactsplit.RefusedError, match="an object of a store"):
        exactsplit.load_policy(policy_path).write_file(outcome_path)
    assert outcome_path.read_bytes() == outcome


def test_failed_write_of_python_client_keeps_the_previous_file(job_id, tmp_path):
    (directory := tmp_path / "deployed").mkdir()
    (directory / "current.json").write_text("previous")
    (directory / "current.json").chmod(0o640)
    (directory / "link.json").symlink_to("current.json")
    script = "import exactsplit; exactsplit.load_policy('policy.json').write_file('deployed/link.json')"
    environment = os.environ | {"PYTHONPATH": os.path.dirname(exactsplit.__path__[0])}
    command = [sys.executable, "-B", "-c", script]
    process = subprocess.run(["prlimit", "--fsize=100", *command], cwd=tmp_path, env=environment, capture_output=True)
    assert b"File too large" in process.stderr
    assert set(read_files(directory).values()) == {b"previous"}
    exactsplit.load_policy(tmp_path / "policy.json").write_file(directory / "link.json")
    assert (directory / "current.json").read_bytes() == (tmp_path / "policy.json").read_bytes()
    assert (directory / "current.json").stat().st_mode & 0o777 == 0o640
