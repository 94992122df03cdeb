"""The platform wheel of `make wheel`."""

import hashlib
import os
import re
import subprocess
import sys
import sysconfig
import venv
from pathlib import Path

from support.program import PROGRAM, REPOSITORY

PYTHON_JOB = """
import exactsplit, pandas, sys
assert exactsplit.__file__.startswith(sys.prefix)
data = pandas.read_parquet("loans/data")
policy = exactsplit.run_local_job("loans/job.json", data, options=["--threads", "2"]).policy
assert len(exactsplit.apply_policy(policy, data, options=["--threads", "2"])) == len(data)
print(policy.digest)
"""


def test_wheel_runs_main_job_in_new_virtual_environment(cluster, tmp_path):
    build_command = [sys.executable, REPOSITORY / "scripts/build_wheel.py", PROGRAM.parents[1], tmp_path / "dist"]
    wheel = subprocess.check_output(build_command, text=True, env=os.environ | {"CONDA_PREFIX": sys.prefix}).strip()
    root = tmp_path / "virtual environment"
    venv.create(root, symlinks=True)
    pip = [sys.executable, "-m", "pip", "--python", root / "bin/python"]
    subprocess.run([*pip, "install", "--no-index", "--no-deps", wheel], check=True)
    environment = {"PATH": root / "bin", "HOME": tmp_path, "TMPDIR": tmp_path, "AWS_EC2_METADATA_DISABLED": "true"}

    def run_isolated(*command, **variables):
        variables = {name: str(value) for name, value in (environment | variables).items()}
        return subprocess.check_output(command, cwd=tmp_path, env=variables, text=True)

    run_isolated("exactsplit", "generate", "--rows=50000", "--features=12", "--output=loans")
    policy = run_isolated("exactsplit", "run", "loans/job.json", "--workers=2", "--threads=1")
    assert policy == cluster.compute_policy(tmp_path / "loans/job.json")

    (program,) = root.glob("lib/*/site-packages/exactsplit/_program/bin/exactsplit")
    run_isolated(program, "run", "loans/job.json", "--threads=1", LD_DEBUG="libs", LD_DEBUG_OUTPUT=tmp_path / "loader")
    log = "".join(path.read_text() for path in tmp_path.glob("loader.*"))
    libraries = {Path(path).resolve() for path in re.findall("calling init: (.+)", log)}
    assert any(path.is_relative_to(root) for path in libraries)
    assert not any(path.is_relative_to(Path(sys.prefix).resolve()) for path in libraries)

    # The test uses no package index, so pandas and pyarrow come from its own interpreter.
    (program.parents[3] / "dependencies.pth").write_text(sysconfig.get_path("purelib"))
    assert run_isolated("python", "-c", PYTHON_JOB).strip() == hashlib.sha256(policy.encode()).hexdigest()
