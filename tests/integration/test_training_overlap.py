"""`diff` recognizes a policy's training rows by their totals and by their files, and takes no new rows for them."""

import json
import shutil

import numpy as np
import pyarrow as pa
import pytest
from deployment import Deployment
from exactsplit import compare_policies, run_local_job
from holdout_rows import TRANSFORMATIONS, create_rows, transform_job
from support.jobs import write_job
from support.program import PROGRAM, read_json
from test_gc import ALL_KINDS, run_gc
from users import create_user

FEATURES = [f"x{index}" for index in range(10)]
JOB = {"label": {"column": "accepted"}, "treatment": {"column": "offer", "values": ["0", "1"]}, "features": FEATURES}
OVERFITTED_TREE = {"max_depth": 6, "criterion": "payoff", "min_z_score": 0}


def create_table(row_count, uplift=0, seed=0):
    features = np.random.default_rng([seed, 1]).normal(size=(len(FEATURES), row_count)).round(3)
    rows = create_rows(uplift=uplift, seed=seed, row_count=row_count)
    return pa.table(rows.assign(**dict(zip(FEATURES, features, strict=True))))


def compare_on_rows(cluster, directory, job, training_tables, table, new_tree):
    paths = []
    for name, tree, training_table in zip(("old", "new"), ({"max_depth": 0}, new_tree), training_tables, strict=True):
        paths.append(directory / f"{name}.json")
        paths[-1].write_text(
            cluster.compute_policy(write_job(directory / name, job | {"tree": tree}, [training_table]))
        )
    data_path = write_job(directory / "compared", {}, [table]).with_name("data")
    return read_json("diff", *paths, data_path, "--value", *cluster.arguments)


def compare_on_window(cluster, directory, transformation, first_row):
    job, table = JOB, create_table(80_000)
    if transformation:
        job, table = transform_job(job, table, transformation)
    return compare_on_rows(cluster, directory, job, [table[:40_000]] * 2, table[first_row:][:40_000], OVERFITTED_TREE)


@pytest.mark.parametrize("transformation", [None, *TRANSFORMATIONS])
@pytest.mark.parametrize(
    ("first_row", "overlap"),
    [(0, "identical_counts"), (1, "similar_counts"), (4000, "similar_counts"), (40_000, "unknown")],
)
def test_rolling_window_does_not_promote_overfitted_policy(cluster, tmp_path, transformation, first_row, overlap):
    result = compare_on_window(cluster, tmp_path, transformation, first_row)
    assert result["training_overlap"] == overlap
    assert overlap == "unknown" or (result["value_difference"]["lower"] > 0 and not result["is_improvement"])


@pytest.mark.xfail(strict=True, reason="A policy's totals do not reveal that half of the rows are its training rows")
def test_copy_of_half_of_the_training_rows_does_not_promote_overfitted_policy(cluster, tmp_path):
    assert not compare_on_window(cluster, tmp_path, None, 20_000)["is_improvement"]


@pytest.mark.parametrize("transformation", ["amount", "shifted amount", "weighted amount"])
def test_new_amounts_with_the_training_row_counts_promote(cluster, tmp_path, transformation):
    tables = []
    for seed, uplift in enumerate([-0.2, 0.2, 0.2]):
        rows = create_table(9000, uplift, seed).to_pandas().groupby("offer").head(4000)
        job, table = transform_job(JOB, pa.Table.from_pandas(rows, preserve_index=False), transformation)
        tables.append(table)
    result = compare_on_rows(cluster, tmp_path, job, tables[:2], tables[2], {"max_depth": 0})
    assert (result["training_overlap"], result["is_improvement"]) == ("unknown", True)


def test_python_client_warns_of_improvement_on_unverified_rows():
    options = {"program": PROGRAM, "options": ["--threads=2"]}
    old, new = (
        run_local_job(JOB | {"tree": {"max_depth": 0}}, create_table(4000, uplift).to_pandas(), **options).policy
        for uplift in (-0.2, 0.2)
    )
    with pytest.warns(match="not verified as a holdout"):
        assert compare_policies(old, new, create_table(4000, 0.2, 1).to_pandas(), value=True, **options).is_improvement


@pytest.mark.parametrize("has_entry_of_earlier_release", [False, True])
def test_file_overlap_depends_on_neither_reruns_nor_tokens_nor_gc(tmp_path, has_entry_of_earlier_release):
    root, table = tmp_path / "loans", create_table(9000, 0.2)
    job_path = write_job(root, JOB | {"tree": {"max_depth": 0}}, [table[:3000], table[3000:6000]])
    write_job(root / "holdout", {}, [table[6000:]])
    shutil.copytree(root / "data", root / "archive")
    with Deployment(tmp_path) as deployment:
        worker = deployment.start_worker()
        alice, bob = (create_user(deployment, worker, name, "analyst", [root]) for name in ("alice", "bob"))

        def list_overlaps(user):
            outputs = [
                user.run_command("evaluate", root / "policy.json", root / path, "--json").stdout
                for path in ("data/part0.parquet", "holdout/data")
            ]
            return [json.loads(output)["training_overlap"] for output in outputs]

        alice.run_command("run", job_path, "--output", root / "policy.json")
        if has_entry_of_earlier_release:
            (entry_path,) = tmp_path.glob("store/outcomes/objects/policies/*/*,*")
            entry_path.unlink()
            entry_path.write_bytes(b"exactsplit-object 1 2d06800538d394c2\n")
        alice.run_command("export", root / "policy.json", "--bundle", "--output", root / "policy.bundle")
        bob.run_command("verify", root / "policy.bundle", "--input", root / "archive")
        assert list_overlaps(alice) == list_overlaps(bob) == ["shared_files", "unknown"]
        run_gc(deployment, worker, kinds=ALL_KINDS)
        bob.run_command("verify", root / "policy.bundle", "--input", root / "archive")
        if has_entry_of_earlier_release:
            assert list_overlaps(alice) == ["hidden_files"] * 2
            alice.run_command("run", job_path)
        assert list_overlaps(alice) == list_overlaps(bob) == ["shared_files", "unknown"]
