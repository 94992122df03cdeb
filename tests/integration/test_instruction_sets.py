"""The whole program gives the reference implementation's policy with the kernels of older CPUs."""

import subprocess

import numpy as np
import pytest
from deployment import Deployment
from random_jobs import LAYOUTS, convert_to_format_2, create_random_filter, create_random_job, create_random_table
from support.amounts import create_logged_job, create_logged_table
from support.jobs import write_job
from support.reference import run_reference

# Highway's target bits. A build has either HWY_SCALAR or HWY_EMU128.
TARGET_MASKS = {"scalar": 3 << 61, "sse2": 1 << 14}
# No setting selects a target, so a preloaded library replaces hwy::SupportedTargets(), and records that it was called.
LIBRARY_SOURCE = """
#include <sys/stat.h>
long _ZN3hwy16SupportedTargetsEv(void) {{ mkdir("{marker_path}", 0700); return {mask}L; }}
"""
TREATMENTS = ["offer 0", "offer 1", "offer 2"]


@pytest.fixture(scope="module")
def expected_policies(tmp_path_factory):
    """Returns the reference's policy for each job path."""
    directory, policies = tmp_path_factory.mktemp("jobs"), {}
    for seed, criterion in enumerate(["euclidean", "kl", "gini", "auto"]):
        random = np.random.default_rng(seed)
        table = create_random_table(random, 6000, TREATMENTS)
        job = convert_to_format_2(random, create_random_job(random, criterion, TREATMENTS))
        if seed % 2:
            job["input"] = {"filter": create_random_filter(random)}
        job_path = LAYOUTS[seed](random, directory / criterion, job, table)
        policies[job_path] = run_reference(write_job(directory / f"{criterion}_original", job, [table]))
    job_path = write_job(directory / "amounts", create_logged_job(), [create_logged_table()])
    return policies | {job_path: run_reference(job_path)}


@pytest.mark.parametrize("target", TARGET_MASKS)
def test_policy_equals_reference_on_target(tmp_path, expected_policies, target):
    library_path, marker_path = tmp_path / "target.so", tmp_path / "called"
    source = LIBRARY_SOURCE.format(marker_path=marker_path, mask=TARGET_MASKS[target])
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, "-x", "c", "-"], input=source, text=True, check=True)
    with Deployment(tmp_path) as deployment:
        worker, _ = (deployment.start_worker(launcher=["env", f"LD_PRELOAD={library_path}"]) for _ in range(2))
        for job_path, expected_policy in expected_policies.items():
            policy = deployment.read_output("run", job_path, "--cluster", worker.address, "--workers", 2)
            assert policy == expected_policy, job_path
    assert marker_path.exists()
