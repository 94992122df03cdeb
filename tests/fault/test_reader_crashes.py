"""Rows that crash their readers end few workers, although members share their tasks."""

import contextlib
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pyarrow.parquet
import pytest
from deployment import Deployment, replace_input
from fault_cluster import FaultCluster
from faults import block_frames, intercept_frames
from file_faults import FileFaults
from proxy import POLL, START, STEAL_REPLY
from stalled_member import ROW_COUNT, is_grant, submit_stealable_job
from support.program import wait_until

WORKER_COUNT = 6
FAULTY_FILE = f"part{WORKER_COUNT - 1}.parquet"


@pytest.fixture
def job(tmp_path, stealable_jobs, stealable_directory):
    """Has one file for each member."""
    table = pyarrow.parquet.read_table(stealable_directory / "data")
    row_count = ROW_COUNT // WORKER_COUNT
    (tmp_path / "data").mkdir()
    for index in range(WORKER_COUNT):
        pyarrow.parquet.write_table(
            table.slice(index * row_count, row_count),
            tmp_path / f"data/part{index}.parquet",
            use_dictionary=False,
            column_encoding=dict.fromkeys(stealable_jobs["pass"].case.job["features"], "DELTA_BINARY_PACKED"),
        )
    case = stealable_jobs["pass"].case.replace_input(paths=[str(tmp_path / "data")])
    return replace(stealable_jobs["pass"], case=replace(case, faulty_file=FAULTY_FILE))


@pytest.mark.parametrize("row_group_width", [1, 2], ids=["stealing", "row_group"])
def test_shared_rows_crash_at_most_three_workers(tmp_path, job, file_faults, row_group_width):
    job = replace(job, case=replace(job.case, parameters={"row_group_width": row_group_width}))
    with FaultCluster(tmp_path, "proxy", failure_timeout=3) as cluster, contextlib.ExitStack() as blocked_reads:
        nodes = cluster.add_nodes(WORKER_COUNT, "--reduction-radix", WORKER_COUNT, launcher=file_faults.launcher)
        holder_address = max(node.address for node in nodes)
        lock, pass_event, replies = threading.Lock(), threading.Event(), []

        def observe_frame(frame):
            with lock:
                is_start = frame.get_body_field() == START and frame.get_step_index() == job.step_index
                if is_start and not pass_event.is_set():
                    if row_group_width == 1:
                        blocked_reads.enter_context(file_faults.enable_fault("blocked_read", f"*/{FAULTY_FILE}"))
                    cluster.enter_context(file_faults.enable_fault("crash_on_read", f"*/{FAULTY_FILE}"))
                    pass_event.set()
                if pass_event.is_set() and frame.get_body_field() == STEAL_REPLY and frame.sender == holder_address:
                    replies.append(frame)

        with intercept_frames(cluster, observe_frame):
            submitted_job = submit_stealable_job(cluster, job, nodes[0])
            wait_until(pass_event.is_set)
            if row_group_width == 1:
                wait_until(lambda: any(map(is_grant, replies)) and len({reply.receiver for reply in replies}) >= 3)
        blocked_reads.close()

        def count_crashes():
            return sum("crashed while reading" in node.read_log() for node in nodes)

        wait_until(lambda: count_crashes() > 3 or (cluster.store / "outcomes" / submitted_job.job_id).exists())
        # A third worker gets the rows if the next plan precedes the record of the second crash.
        assert count_crashes() in (2, 3)
        assert cluster.wait_for_outcome(submitted_job)["state"] == "refused"
        for node in nodes:
            node.is_started = False  # That third crash may follow the outcome.
    assert count_crashes() <= 3


@pytest.mark.parametrize(
    ("second_crash_time", "failure_timeout"),
    [
        ("during_poll", 10),
        pytest.param(
            "after_plan",
            1,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a plan does not wait for a slow reader"
            ),
        ),
    ],
)
def test_rows_of_row_group_crash_only_two_workers(tmp_path, job, file_faults, second_crash_time, failure_timeout):
    job = replace(job, case=replace(job.case, parameters={"row_group_width": 2}))
    faults = [FileFaults(file_faults.library_path, tmp_path / f"faults{index}") for index in range(WORKER_COUNT)]
    with FaultCluster(tmp_path, "proxy", failure_timeout=failure_timeout) as cluster:
        nodes = [
            cluster.add_nodes(1, "--reduction-radix", WORKER_COUNT, launcher=fault.launcher)[0] for fault in faults
        ]
        lock, pass_event = threading.Lock(), threading.Event()

        def enable_faults_at_pass(frame):
            with lock:
                is_start = frame.get_body_field() == START and frame.get_step_index() == job.step_index
                if is_start and not pass_event.is_set():
                    for fault in faults:
                        (fault.directory / "blocked_read").symlink_to(f"*/{FAULTY_FILE}")
                    pass_event.set()

        def list_readers():
            return [fault for fault in faults if fault.get_marker("blocked_read").is_symlink()]

        def unblock_reads(fault):
            (fault.directory / "blocked_read").unlink(missing_ok=True)

        def count_crashes():
            return len(list(cluster.store.glob("jobs/*/crashes/[0-9]*")))

        with intercept_frames(cluster, enable_faults_at_pass):
            submitted_job = submit_stealable_job(cluster, job, nodes[0])
            wait_until(lambda: len(list_readers()) == 2)
        for fault in faults:
            (fault.directory / "crash_on_read").symlink_to(f"*/{FAULTY_FILE}")
        first_reader, second_reader = list_readers()
        with block_frames(cluster, lambda frame: frame.get_body_field() == POLL and count_crashes() > 0) as polls:
            unblock_reads(first_reader)
            wait_until(lambda: polls)
            if second_crash_time == "during_poll":
                unblock_reads(second_reader)
                wait_until(lambda: count_crashes() == 2)
        wait_until(lambda: len(list_readers()) > 2 or (cluster.store / "outcomes" / submitted_job.job_id).exists())
        for fault in faults:
            unblock_reads(fault)
        wait_until(lambda: count_crashes() == len(list_readers()))
        assert cluster.wait_for_outcome(submitted_job)["state"] == "refused"
        for node in nodes:
            node.is_started = False
    assert count_crashes() == 2


def test_file_crashes_at_most_three_workers_of_a_wide_row_group(tmp_path, job, file_faults):
    """The file's member reads it before any holder does, and after its crash each member counts its own rows."""
    with Deployment(tmp_path) as deployment:
        workers = start_workers(deployment, file_faults)
        document = {key: value for key, value in job.case.job.items() if key != "manifest"}
        document = replace_input(
            document, inventory=workers[0].request_document("/v1/inventories", {"job": document})["digest"]
        )
        with file_faults.enable_fault("crash_on_read", f"*/{FAULTY_FILE}"):
            job_path = workers[0].submit_job(
                document, worker_count=WORKER_COUNT, parameters={"row_group_width": WORKER_COUNT}
            )
            wait_for_outcome_or_loss(deployment, workers, job_path)
        assert count_live_workers(workers) >= WORKER_COUNT - 3


def start_workers(deployment, file_faults):
    return [deployment.start_worker(launcher=file_faults.launcher) for _ in range(WORKER_COUNT)]


def count_live_workers(workers):
    return sum(worker.process.poll() is None for worker in workers)


def wait_for_outcome_or_loss(deployment, workers, job_path):
    """Waits until the job has an outcome, or all of `workers` have crashed."""
    outcome_path = deployment.store / "outcomes" / job_path.rpartition("/")[2]
    wait_until(lambda: outcome_path.exists() or count_live_workers(workers) == 0)


def crash_readers_of_shared_file(deployment, file_faults):
    """Returns the workers and the path of a job whose only file all of them read."""
    job = deployment.generate_job(row_count=1_200_000, feature_count=10)
    table = pyarrow.parquet.read_table(next(deployment.directory.rglob("*.parquet")))
    pyarrow.parquet.write_table(table, deployment.directory / FAULTY_FILE, row_group_size=50_000)
    job = replace_input(job, paths=[str(deployment.directory / FAULTY_FILE)])
    faults = [
        FileFaults(file_faults.library_path, deployment.directory / f"faults{index}") for index in range(WORKER_COUNT)
    ]
    workers = [deployment.start_worker("--failure-timeout", "60", launcher=fault.launcher) for fault in faults]
    job = replace_input(job, inventory=workers[0].request_document("/v1/inventories", {"job": job})["digest"])
    with contextlib.ExitStack() as blocked_reads:
        for fault in faults:
            deployment.enter_context(fault.enable_fault("crash_on_read", f"*/{FAULTY_FILE}"))
            blocked_reads.enter_context(fault.enable_fault("blocked_read", f"*/{FAULTY_FILE}"))
        job_path = workers[0].submit_job(job, worker_count=WORKER_COUNT)
        for fault in faults:
            fault.wait_for_injection("blocked_read")
    wait_for_outcome_or_loss(deployment, workers, job_path)
    return workers, job_path


def test_restarted_workers_refuse_shared_file_without_reading_it(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        _, job_path = crash_readers_of_shared_file(deployment, file_faults)
        (file_faults.directory / "crash_on_read").symlink_to(f"*/{FAULTY_FILE}")  # No injection is expected.
        workers = start_workers(deployment, file_faults)
        wait_for_outcome_or_loss(deployment, workers, job_path)
        assert count_live_workers(workers) == WORKER_COUNT
        status = workers[0].wait_for_outcome(job_path)
        assert status["state"] == "refused"
        assert FAULTY_FILE in status["error"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="all members read their rows of the file at once")
def test_shared_file_crashes_at_most_three_workers(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        workers, _ = crash_readers_of_shared_file(deployment, file_faults)
        assert count_live_workers(workers) >= WORKER_COUNT - 3


def wait_for_exit(worker):
    wait_until(lambda: worker.process.poll() is not None)


@pytest.mark.parametrize(
    ("host", "state"), [("127.0.0.2", "succeeded"), ("127.0.0.3", "refused")], ids=["one_machine", "two_machines"]
)
def test_inventory_crashes_refuse_job_only_on_two_machines(tmp_path, file_faults, host, state):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job()
        path = next(tmp_path.rglob("*.parquet"))
        worker = deployment.start_worker("--listen", "127.0.0.2:0", launcher=file_faults.launcher)
        with file_faults.enable_fault("crash_on_read", path):
            with file_faults.enable_fault("blocked_read", path):
                job_path = worker.submit_job(job)
                file_faults.wait_for_injection("blocked_read")
            wait_for_exit(worker)
            wait_for_exit(deployment.start_worker("--listen", f"{host}:0", launcher=file_faults.launcher))
        status = deployment.start_worker().wait_for_outcome(job_path)
        assert status["state"] == state
        assert state == "succeeded" or str(path) in status["error"]


def test_crash_of_peer_that_builds_inventory_counts(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        deployment.generate_job()
        path = next(tmp_path.rglob("*.parquet"))
        script = 'mount -t tmpfs none "$0" && exec "$@"'
        acceptor = deployment.start_worker(
            launcher=["unshare", "--map-root-user", "--mount", "sh", "-c", script, str(path.parent)]
        )
        workers = start_workers(deployment, file_faults)
        with file_faults.enable_fault("crash_on_read", path):
            job_id = deployment.read_output("submit", path.parents[1] / "job.json", "--cluster", acceptor.address)
            job_path = "/v1/jobs/" + job_id.strip()
            wait_for_outcome_or_loss(deployment, workers, job_path)
        assert f'{path}"]: 2 workers crashed' in acceptor.wait_for_outcome(job_path)["error"]


def test_signals_during_inventory_do_not_count(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        job, job_path = deployment.generate_job(), None
        for index, signal_number in enumerate([signal.SIGKILL, signal.SIGABRT] * 2):
            file_faults.reset_faults()
            with file_faults.enable_fault("blocked_read", "*.parquet"):
                worker = deployment.start_worker("--listen", f"127.0.0.{2 + index}:0", launcher=file_faults.launcher)
                job_path = job_path or worker.submit_job(job)
                file_faults.wait_for_injection("blocked_read")
                worker.process.send_signal(signal_number)
                wait_for_exit(worker)
        assert deployment.start_worker().wait_for_outcome(job_path)["state"] == "succeeded"


def test_inventory_requests_crash_at_most_three_workers(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job()
        workers = start_workers(deployment, file_faults)
        with file_faults.enable_fault("crash_on_read", "*.parquet"):
            for worker in workers:
                with contextlib.suppress(ConnectionError, AssertionError):
                    worker.request_document("/v1/inventories", {"job": job})
        assert count_live_workers(workers) >= WORKER_COUNT - 3


def crash_inventory_request(worker, job):
    with pytest.raises(ConnectionError):
        worker.request_document("/v1/inventories", {"job": job})
    wait_for_exit(worker)


@pytest.mark.parametrize("repair", ["rewrite", "remove"])
def test_inventory_request_is_refused_until_crashing_file_changes(tmp_path, file_faults, repair):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job("--files", 4)
        job["input"].pop("expected_row_count", None)
        path = next(tmp_path.rglob("*.parquet"))
        *crashing_workers, worker = (deployment.start_worker(launcher=file_faults.launcher) for _ in range(3))
        with file_faults.enable_fault("crash_on_read", path):
            for crashing_worker in crashing_workers:
                crash_inventory_request(crashing_worker, job)
            response = worker.send_request("POST", "/v1/inventories", {"job": job})
        assert response.status == 400
        assert f'{path}"]: workers crashed' in response.document["error"]
        worker.run_job(job)
        if repair == "rewrite":
            pyarrow.parquet.write_table(pyarrow.parquet.read_table(path), path)
        else:
            path.unlink()
        worker.request_document("/v1/inventories", {"job": job})


def test_inventory_request_accepts_file_that_was_replaced_before_its_readers_crashed(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment, ThreadPoolExecutor() as executor:
        job = deployment.generate_job()
        path = next(tmp_path.rglob("*.parquet"))
        faults = [FileFaults(file_faults.library_path, tmp_path / f"faults{index}") for index in range(2)]
        workers = [deployment.start_worker("--failure-timeout", "60", launcher=fault.launcher) for fault in faults]
        requests = []
        with contextlib.ExitStack() as blocked_reads:
            for fault, worker in zip(faults, workers, strict=True):
                deployment.enter_context(fault.enable_fault("crash_on_read", path))
                blocked_reads.enter_context(fault.enable_fault("blocked_read", path))
                requests.append(executor.submit(crash_inventory_request, worker, job))
                fault.wait_for_injection("blocked_read")
            pyarrow.parquet.write_table(pyarrow.parquet.read_table(path), path)
        for request in requests:
            request.result()
        assert deployment.start_worker().request_document("/v1/inventories", {"job": job})["row_count"] == 6000


def test_signals_during_inventory_requests_do_not_count(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment, ThreadPoolExecutor() as executor:
        job = deployment.generate_job()
        for index, signal_number in enumerate([signal.SIGKILL, signal.SIGABRT] * 2):
            file_faults.reset_faults()
            with file_faults.enable_fault("blocked_read", "*.parquet"):
                worker = deployment.start_worker("--listen", f"127.0.0.{2 + index}:0", launcher=file_faults.launcher)
                request = executor.submit(crash_inventory_request, worker, job)
                file_faults.wait_for_injection("blocked_read")
                worker.process.send_signal(signal_number)
                request.result()
        assert deployment.start_worker().request_document("/v1/inventories", {"job": job})["row_count"] == 6000


@pytest.mark.parametrize("has_copy", [False, True])
def test_holders_refuse_inventory_request_for_crashing_local_file(tmp_path, file_faults, has_copy):
    with Deployment(tmp_path) as deployment:
        job = replace_input(deployment.generate_job(), paths=["local://data"], expected_row_count=6000)
        path = next(tmp_path.rglob("*.parquet"))
        second_directory = shutil.copytree(path.parents[1], tmp_path / "copy") if has_copy else path.parents[1]

        def start_holder(directory=path.parents[1]):
            return deployment.start_worker("--data-directory", directory, launcher=file_faults.launcher)

        acceptor, holders = deployment.start_worker(), [start_holder(), start_holder(second_directory)]
        with file_faults.enable_fault("crash_on_read", f"*/{path.name}"):
            assert acceptor.send_request("POST", "/v1/inventories", {"job": job}).status == 503
            wait_until(lambda: count_live_workers(holders) == 0)
            start_holder()
            response = acceptor.send_request("POST", "/v1/inventories", {"job": job})
        assert f'{path.name}"]: workers crashed' in response.document["error"]


def test_intact_replica_serves_inventory_request_beside_crashing_copies(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        job = replace_input(deployment.generate_job("--files", 3), paths=["local://data"], expected_row_count=6000)
        path = next(tmp_path.rglob("*.parquet"))
        directories = [shutil.copytree(path.parents[1], tmp_path / f"copy{index}") for index in range(3)]

        def start_holder(directory):
            return deployment.start_worker("--data-directory", directory, launcher=file_faults.launcher)

        acceptor, holders = deployment.start_worker(), [start_holder(directory) for directory in directories]
        with file_faults.enable_fault("crash_on_read", f"*/copy[01]/data/{path.name}"):
            acceptor.request_document("/v1/inventories", {"job": job})
            wait_until(lambda: count_live_workers(holders) == 1)
            holders += [start_holder(directory) for directory in directories[:2]]
            assert acceptor.request_document("/v1/inventories", {"job": job})["row_count"] == 6000
            assert count_live_workers(holders) == 3


def test_crashes_of_one_restarted_worker_do_not_refuse_inventory_request(tmp_path, file_faults):
    with Deployment(tmp_path) as deployment:
        job = deployment.generate_job()
        with file_faults.enable_fault("crash_on_read", "*.parquet"):
            for _ in range(3):
                crash_inventory_request(deployment.start_worker(launcher=file_faults.launcher), job)
        assert deployment.start_worker().request_document("/v1/inventories", {"job": job})["row_count"] == 6000


def test_inventory_crashes_on_different_files_end_at_most_three_workers(tmp_path, file_faults):
    """If all files crash their readers, a parallel inspection crashes on any of them. This test selects the file."""
    with Deployment(tmp_path) as deployment:
        job, job_path, workers = deployment.generate_job("--files", 4), None, []
        for index, path in enumerate(sorted(tmp_path.rglob("*.parquet"))):
            file_faults.reset_faults()
            (file_faults.directory / "crash_on_read").symlink_to(path)  # The last injection is not expected.
            workers.append(deployment.start_worker("--listen", f"127.0.0.{2 + index}:0", launcher=file_faults.launcher))
            if job_path is None:
                with file_faults.enable_fault("blocked_read", path):
                    job_path = workers[0].submit_job(job)
                    file_faults.wait_for_injection("blocked_read")
            wait_for_outcome_or_loss(deployment, workers, job_path)
        assert count_live_workers(workers) >= len(workers) - 3
