import shutil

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
def remove_blocks(tmp_path):
    """Blocks outlive their workers, and those of all tests would take about 30 GB."""
    yield
    for directory in tmp_path.glob("*/exactsplit-blocks-*"):
        shutil.rmtree(directory, ignore_errors=True)


@pytest.fixture(scope="session")
def cluster(tmp_path_factory, home_directory):
    """Five workers that many tests share. A test that stops or pauses workers starts its own Cluster."""
    with Cluster(tmp_path_factory.mktemp("cluster"), 5) as shared_cluster:
        yield shared_cluster
