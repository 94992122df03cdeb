import pytest
from support.jobs import create_job
from support.table_histories import compute_flat_policy, create_feature_job, write_table_job


@pytest.fixture
def check_rows(cluster, tmp_path):
    def check(uri, rows, selector=None, job=None):
        job = job or create_feature_job(rows.schema)
        policy = cluster.compute_policy(write_table_job(tmp_path, job, uri, selector), 2)
        assert policy == compute_flat_policy(cluster, tmp_path, job, rows)

    return check


@pytest.fixture
def read_refusal(cluster, tmp_path):
    return lambda uri, selector=None: cluster.read_refusal(write_table_job(tmp_path, create_job(), uri, selector))
