"""Runs the single-process reference implementation in tests/reference."""

import subprocess
import sys

import pytest

from support.program import REPOSITORY

PUBLIC_DATA_DIRECTORY = REPOSITORY.parent / "shared/data"
REFERENCE = REPOSITORY / "tests/reference/reference.py"

requires_public_data = pytest.mark.skipif(not PUBLIC_DATA_DIRECTORY.exists(), reason="../shared/data is absent")


def run_reference_process(job_path, *options):
    process = subprocess.run(
        [sys.executable, "-B", REFERENCE, job_path, *options], capture_output=True, encoding="utf-8"
    )
    assert process.returncode in (0, 2), process.stderr
    return process


def run_reference(job_path, *options):
    """Returns the policy's text, or None if the reference refuses the rows."""
    return run_reference_process(job_path, *options).stdout or None
