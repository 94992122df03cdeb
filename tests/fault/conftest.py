import fcntl
import os
import subprocess
import sys
from dataclasses import replace
from pathlib import Path

import pytest
from file_faults import FileFaults, compile_library
from promise_check.near_tie import create_near_tie_table
from promise_check.preparation import compute_fingerprints, create_stealable_case, split_evenly, write_layout
from promise_check.workload import Case
from stalled_member import create_stealable_jobs
from support.reference import run_reference


@pytest.fixture(scope="session")
def near_tie_case(tmp_path_factory):
    directory = tmp_path_factory.mktemp("input")
    job = write_layout(directory, "near_tie", tables=split_evenly(create_near_tie_table(), 6))
    case = Case("near_tie", job, run_reference(directory / "near_tie/job.json"))
    return case.replace_input(paths=[str(directory / "near_tie/data")])


@pytest.fixture(scope="session")
def file_fault_library(tmp_path_factory):
    return compile_library("file_faults", tmp_path_factory.mktemp("library"))


@pytest.fixture
def file_faults(file_fault_library, tmp_path):
    return FileFaults(file_fault_library, tmp_path / "faults")


@pytest.fixture(scope="session")
def workload_directory(tmp_path_factory):
    """All pytest-xdist processes share the directory, so tests must not change it."""
    base_directory = tmp_path_factory.getbasetemp()
    directory = (base_directory.parent if "PYTEST_XDIST_WORKER" in os.environ else base_directory) / "workload"
    marker_path = directory.with_suffix(".prepared")
    with directory.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not marker_path.exists():
            directory.mkdir()
            command = [sys.executable, Path(__file__).with_name("check_promises.py"), "prepare", directory]
            subprocess.run([*command, "--long-rows", "1500000"], check=True)
            marker_path.touch()
    return directory


@pytest.fixture(scope="session")
def stealable_directory(tmp_path_factory):
    return tmp_path_factory.mktemp("stealable")


@pytest.fixture(scope="session")
def stealable_jobs(stealable_directory):
    return create_stealable_jobs(stealable_directory)


@pytest.fixture(scope="session")
def grid_case():
    """Generated rows with strata, whose passes two row groups of two members count."""
    case = Case("grids", **create_stealable_case())
    fingerprint = compute_fingerprints([case])[case.name]
    return replace(case, fingerprint=fingerprint, parameters={"row_group_width": 2, "speculation": True})
