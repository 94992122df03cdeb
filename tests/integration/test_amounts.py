"""Amounts, weights and propensities: rounding, refusals, and the commands that use their policies."""

import json
from decimal import Decimal

import duckdb
import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from deployment import Deployment
from exactsplit import apply_policy, run_local_job
from support.amounts import OUTCOME, create_logged_job, create_logged_table
from support.jobs import replace_values, write_job
from support.program import PROGRAM, run_command
from support.reference import run_reference, run_reference_process

TABLE = create_logged_table(6000)
LABEL_MEMBERS = {"outcome": None, "label": {"column": "accepted"}}
CUTOFF = create_logged_job()["cutoffs"][0]


def compute_root_sums(cluster, directory, members, **tables):
    job_path = write_job(directory, members, **tables)
    policy = cluster.compute_policy(job_path)
    assert policy == run_reference(job_path)
    return list(map(int, json.loads(policy)["nodes"][0]["sums"][0]))


@pytest.mark.parametrize(
    ("text", "expected"),
    [("1.005", 100), ("1.015", 102), ("-1.015", -102), ("0.005", 0), ("2.675", 268), ("351843720888.31", 2**45 - 1)],
)
def test_amount_rounds_its_decimal_half_to_even_in_every_type(cluster, tmp_path, text, expected):
    for index, cell in enumerate([text, float(text), Decimal(text)]):
        table = pa.table({"profit": [cell]})
        sums = compute_root_sums(cluster, tmp_path / str(index), {"outcome": OUTCOME}, tables=[table])
        assert sums == [1, 1, expected, expected, expected**2]
    assert compute_root_sums(cluster, tmp_path / "csv", {"outcome": OUTCOME}, csv_tables=[table])[2] == expected


@pytest.mark.parametrize(
    ("weight", "expected"), [(103 / 512, 52), (105 / 512, 52), (0.00391, 1), (65535.998, 2**24 - 1)]
)
def test_weight_rounds_half_to_even(cluster, tmp_path, weight, expected):
    table = pa.table({"profit": [-0.01], "weight": [weight]})
    sums = compute_root_sums(cluster, tmp_path, {"outcome": OUTCOME, "weight_column": "weight"}, tables=[table])
    assert sums == [expected, expected**2, -expected, -(expected**2), expected**2]


@pytest.mark.parametrize(
    ("column", "text", "description"),
    [
        ("profit", "", "missing"),
        ("profit", "-inf", "-Infinity"),
        ("profit", "2e9", "2000000000"),
        ("propensity", "0", "0"),
        ("propensity", "1.01", "1.01"),
        ("propensity", "1e-9", "1e-9"),
        ("propensity", "5e-324", "5e-324"),
        ("propensity", "NA", "missing"),
        ("weight", "-1", "-1"),
        ("weight", "0.0001", "0.0001"),
        ("weight", "inf", "Infinity"),
    ],
)
def test_invalid_cell_is_refused_unless_its_row_is_filtered(cluster, tmp_path, column, text, description):
    table = replace_values(TABLE, column, {4007: text, 5000: text}).append_column("id", [np.arange(len(TABLE))])
    job = create_logged_job(weight_column="weight", tree=None, cutoffs=None)
    job_path = write_job(tmp_path, job, [table[:4000], table[4000:]])
    message = cluster.read_refusal(job_path)
    assert "in 2 rows" in message and "part1.parquet at row_index=7" in message
    assert f'"{column}" is {description}' in message
    assert run_reference_process(job_path).returncode == 2
    job_path = write_job(tmp_path, job | {"input": {"filter": [{"column": "id", "op": "<", "value": 4007}]}})
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize(
    ("members", "path"),
    [
        ({"format": 1}, "$.outcome"),
        ({"label": {"column": "accepted"}}, "$.outcome"),
        ({"payoffs": {}}, "$.outcome"),
        ({"outcome": {"column": "profit"}}, "$.outcome"),
        ({"outcome": OUTCOME | {"resolution": 0}}, "$.outcome.resolution"),
        (LABEL_MEMBERS, "$.treatment.costs"),
        ({"treatment": {"costs": {"c": 1}}}, "$.treatment.costs"),
        ({"treatment": {"check_columns": ["profit"]}}, "$.treatment.check_columns"),
        ({"treatment": {"propensity_column": "x"}}, "$.treatment.propensity_column"),
        ({"weight_column": "propensity"}, "$.weight_column"),
        ({"weight_column": "profit"}, "$.weight_column"),
        ({"features": ["profit", "channel"]}, "$.features[0]"),
        ({"fingerprint_version": 1}, "$.fingerprint_version"),
        *(
            ({"tree": {"criterion": name}}, "$.tree.criterion")
            for name in ("gini", "kl", "chi_squared", "delta_delta_p")
        ),
        ({"cutoffs": [CUTOFF | {"objective": "ks"}]}, "$.cutoffs[0].objective"),
        ({"cutoffs": [CUTOFF | {"max_positive_rate": 0.5}]}, "$.cutoffs[0]"),
    ],
)
def test_setting_without_meaning_is_refused(tmp_path, members, path):
    process = run_command("run", write_job(tmp_path, create_logged_job(**members)), exit_code=2)
    assert f"invalid job at {path}" in process.stderr


@pytest.mark.parametrize("tree", [None, {"max_depth": 1}])
@pytest.mark.parametrize(
    ("propensity_column", "expected_text"),
    [("share", 'contradict the propensities in column "share"'), (None, 'depends on column "z"')],
)
def test_wrong_or_absent_propensities_are_refused(cluster, tmp_path, tree, propensity_column, expected_text):
    # No amount is 0, so the rows with an amount cannot show the confounding.
    shares = TABLE["offer"].to_pandas().map(TABLE["offer"].to_pandas().value_counts(normalize=True))
    table = create_logged_table(6000, share=shares, profit=TABLE["profit"].to_numpy() + 1e4)
    job = create_logged_job({"propensity_column": propensity_column}, tree=tree, features=["z", "channel"])
    job_path = write_job(tmp_path, job, [table])
    message = cluster.read_refusal(job_path)
    assert expected_text in message and 'column "z"' in message
    assert run_reference_process(job_path).returncode == 2


def test_true_propensities_of_rare_treatment_pass_in_many_small_groups(cluster, tmp_path):
    random = np.random.default_rng(0)
    is_treated = random.random(200_000) < 0.01
    columns = {"offer": is_treated, "p": np.where(is_treated, 0.01, 0.99), "zip": random.integers(0, 1000, 200_000)}
    treatment = {"column": "offer", "values": [False, True], "propensity_column": "p"}
    job = {"outcome": OUTCOME, "treatment": treatment, "features": ["zip"], "categorical": ["zip"], "tree": {}}
    job_path = write_job(tmp_path, job, [pa.table(columns | {"profit": random.normal(size=200_000)})])
    assert len(json.loads(cluster.compute_policy(job_path))["nodes"]) == 1


def write_segment_job(directory, segment_probabilities, segment_row_count, **members):
    """By chance, no row of the segment has the last treatment. All treatments are equally probable elsewhere."""
    random, treatment_count = np.random.default_rng(0), len(segment_probabilities)
    is_segment = np.arange(60_000) < segment_row_count
    offers = random.integers(0, treatment_count - is_segment)
    propensities = np.where(is_segment, np.array(segment_probabilities)[offers], 1 / treatment_count)
    columns = {"offer": offers, "p": propensities, "segment": is_segment.astype(int), "weight": np.full(60_000, 2)}
    treatment = {"column": "offer", "values": list(range(treatment_count)), "propensity_column": "p"}
    job = {"outcome": OUTCOME, "treatment": treatment, "features": ["segment"], "categorical": ["segment"], "tree": {}}
    return write_job(directory, job | members, [pa.table(columns | {"profit": random.normal(size=60_000)})])


@pytest.mark.parametrize("members", [{}, {"weight_column": "weight"}])
@pytest.mark.parametrize(
    ("probabilities", "row_count"), [((0.99, 0.01), 300), ((0.998, 0.002), 1000), ((0.497, 0.497, 0.006), 500)]
)
def test_true_propensities_pass_in_group_without_its_rare_treatment(
    cluster, tmp_path, probabilities, row_count, members
):
    job_path = write_segment_job(tmp_path, probabilities, row_count, **members)
    assert cluster.compute_policy(job_path) == run_reference(job_path)


@pytest.mark.parametrize("probabilities", [(0.5, 0.5), (0.9, 0.1), (1, 0), (0.5, 0.5, 0)])
def test_group_without_probable_or_impossible_treatment_is_refused(cluster, tmp_path, probabilities):
    job_path = write_segment_job(tmp_path, probabilities, 1000)
    assert "contradict the propensities" in cluster.read_refusal(job_path)
    assert run_reference_process(job_path).returncode == 2


def test_large_weighted_group_without_treatment_is_refused(cluster, tmp_path):
    job_path = write_segment_job(tmp_path, (1, 0), 50_000, weight_column="weight")
    assert "contradict the propensities" in cluster.read_refusal(job_path)
    assert run_reference_process(job_path).returncode == 2


@pytest.fixture(scope="module")
def policy_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("logged")
    run_command("run", write_job(directory, create_logged_job(), [TABLE]), "--output", directory / "policy.json")
    run_command("export", directory / "policy.json", "--bundle", "--output", directory / "policy.bundle")
    return directory / "policy.json"


def test_show_prints_weighted_mean_payoffs(policy_path):
    threshold = float(json.loads(policy_path.read_text())["nodes"][0]["split"]["threshold"])
    rows = TABLE.to_pandas().query(f"x > {threshold} and offer == 'a'")
    mean_payoff = np.average(rows.profit, weights=np.round(256 / rows.propensity)) - 15
    text = run_command("show", policy_path).stdout
    assert f"rows, mean payoff {mean_payoff:.6g}, control mean payoff" in text
    assert "Propensity propensity" in text and "positive" not in text


@pytest.mark.parametrize("value", ["1", "-5", str(2**127 - 1), "1.5"])
@pytest.mark.parametrize("index", range(5))
def test_policy_with_edited_sums_is_refused(policy_path, tmp_path, index, value):
    policy = json.loads(policy_path.read_text())
    policy["nodes"][1]["sums"][0][index] = value
    (tmp_path / "edited.json").write_text(json.dumps(policy))
    assert "invalid policy" in run_command("show", tmp_path / "edited.json", exit_code=2).stderr


def test_sql_and_apply_need_only_the_features(policy_path, tmp_path):
    features = TABLE.select(["x", "z", "channel"]).append_column("id", [np.arange(len(TABLE))])
    pyarrow.parquet.write_table(features, tmp_path / "rows.parquet")
    options = ["--input", tmp_path / "rows.parquet", "--key", "id"]
    run_command("apply", policy_path, *options, "--output", tmp_path / "decisions")
    decisions = pyarrow.parquet.read_table(tmp_path / "decisions").sort_by("id").to_pandas()
    assert (decisions.treatment == "a").equals(features.to_pandas().x > 0)
    query = run_command("export", policy_path, "--sql", "--input", tmp_path / "rows.parquet").stdout
    rows = duckdb.sql(f"SELECT treatment FROM ({query.rstrip().removesuffix(';')}) ORDER BY id").fetchall()
    assert [treatment for (treatment,) in rows] == decisions.treatment.tolist()


def test_apply_compares_drift_with_weighted_training_rows(tmp_path):
    population = create_logged_table(100_000).to_pandas()
    is_thinned = population.x <= 0
    sample = population.assign(weight=np.where(is_thinned, 25.0, 1.0))[~is_thinned | (population.index % 25 == 0)]
    job_path = write_job(tmp_path, create_logged_job(weight_column="weight"), [pa.Table.from_pandas(sample)])
    run_command("run", job_path, "--output", tmp_path / "policy.json")
    for name, rows in [("population", population), ("sample", sample)]:
        rows.to_parquet(tmp_path / f"{name}.parquet")
    apply = ["apply", tmp_path / "policy.json", "--key", "x", "--json", "--input"]
    summary = json.loads(run_command(*apply, tmp_path / "population.parquet", "--output", tmp_path / "first").stdout)
    assert [entry["psi"] < 0.01 for entry in summary["stability"]] == [True, True]
    process = run_command(*apply, tmp_path / "sample.parquet", "--output", tmp_path / "second", exit_code=2)
    assert "severe drift" in process.stderr


@pytest.mark.parametrize("column", ["profit", "propensity"])
def test_verify_finds_two_rows_that_exchange_a_cell(policy_path, tmp_path, column):
    bundle_path = policy_path.with_suffix(".bundle")
    write_job(tmp_path / "same", {}, csv_tables=[TABLE.sort_by("z")])
    assert run_command("verify", bundle_path, "--input", tmp_path / "same/data").stdout.startswith("verified")
    rows = TABLE.to_pandas()
    # These exchanges change no class and no sum of the root.
    peers = rows[(rows.offer == "a") & ((rows.profit != 0) & (rows.z > 0) if column == "profit" else rows.profit == 0)]
    indices = [peers[column].idxmin(), peers[column].idxmax()]
    rows.loc[indices, column] = rows.loc[indices[::-1], column].to_numpy()
    write_job(tmp_path / "changed", {}, [pa.Table.from_pandas(rows)])
    process = run_command("verify", bundle_path, "--input", tmp_path / "changed/data", exit_code=4)
    assert "the data fingerprint is" in process.stderr


def test_python_trains_on_a_data_frame(policy_path):
    policy = run_local_job(create_logged_job(), TABLE.to_pandas(), program=PROGRAM).policy
    assert policy.content == policy_path.read_bytes()
    leaves = policy.leaves
    assert "positive_rate" not in leaves
    for value in leaves[leaves.is_assigned].mean_payoff:
        assert f"mean payoff {value:.6g}" in run_command("show", policy_path).stdout
    assert set(apply_policy(policy, TABLE.to_pandas(), program=PROGRAM).treatment) == {"control", "a"}


def test_holders_get_amounts_of_files_that_they_cannot_read(tmp_path):
    random = np.random.default_rng(0)
    noise = {f"n{index}": random.normal(size=280_000).astype(np.float32) for index in range(24)}
    table = create_logged_table(280_000, **noise)
    job = create_logged_job(features=["x", "z", "channel", *noise], weight_column="weight")
    # This cutoff also needs the sampling weights.
    job["cutoffs"].append(CUTOFF | {"name": "bounded", "scope": "leaf", "max_selected_fraction": 0.3})
    job_path = write_job(
        tmp_path, job, [table[first_row : first_row + 70_000] for first_row in range(0, 280_000, 70_000)]
    )
    expected = run_command("run", job_path, "--threads", 2).stdout.encode()
    with Deployment(tmp_path) as deployment:
        for path in sorted(tmp_path.glob("data/*")):
            (tmp_path / path.stem / "data").mkdir(parents=True)
            path.rename(tmp_path / path.stem / "data" / path.name)
            worker = deployment.start_worker(
                "--data-directory", tmp_path / path.stem, "--cache-directory", tmp_path / path.stem
            )
        job["input"] = {"paths": ["local://data"], "expected_row_count": 280_000}
        job["input"]["inventory"] = worker.request_document("/v1/inventories", {"job": job})["digest"]
        api_path = worker.submit_job(job, worker_count=4, parameters={"row_group_width": 4})
        assert worker.wait_for_result(api_path) == expected
        report = worker.request_document(api_path + "/report")
        assert report["epochs"] == 1, report["plans"][-1]["phase"]
        assert report["block_bytes_sent"] > 0
