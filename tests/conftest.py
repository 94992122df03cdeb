import os
from contextlib import suppress
from pathlib import Path

import pytest

pytest.register_assert_rewrite("support")

from support.program import Cluster  # noqa: E402


@pytest.fixture(scope="session", autouse=True)
def home_directory(tmp_path_factory):
    """Keeps the default credentials and store out of the user's home directory."""
    directory = tmp_path_factory.mktemp("home")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("EXACTSPLIT_HOME", str(directory))
        patch.delenv("EXACTSPLIT_CREDENTIALS", raising=False)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("OPENBLAS_NUM_THREADS", "1")
        yield directory


@pytest.fixture(autouse=True)
def remove_large_files(tmp_path):
    """The input and the blocks of all tests would take about 70 GB. Logs stay."""
    yield
    for directory, _, names in os.walk(tmp_path):
        for path in (Path(directory, name) for name in names if not name.endswith(".log")):
            with suppress(OSError):
                if path.lstat().st_size >= 2**17:
                    path.unlink()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, home_directory):
    """Five workers that many tests share. A test that stops or pauses workers starts its own Cluster."""
    with Cluster(tmp_path_factory.mktemp("cluster"), 5) as shared_cluster:
        yield shared_cluster
