import datetime
import json

import numpy as np
import pyarrow as pa
import pyarrow.parquet
import pytest
from pyarrow.compute import field
from support.jobs import create_job, create_table, replace_values, write_job
from support.reference import run_reference

ROW_COUNT = 6000


def create_filtered_job(*conditions):
    return create_job(
        input={
            "filter": [{"column": column, "op": operator, "value": value} for column, operator, value in conditions],
            "expected_row_count": ROW_COUNT,
        },
        max_bins=100,
    )


@pytest.mark.parametrize(
    ("conditions", "expression"),
    [
        ([("channel", "!=", "web")], field("channel") != "web"),
        ([("holdout", "==", False)], ~field("holdout")),
        ([("grade", "!=", 2)], field("grade") != 2),
        (
            [("x", ">", -1), ("x", "<=", 1.5), ("channel", "<", "n")],
            (field("x") > -1) & (field("x") <= 1.5) & (field("channel") < "n"),
        ),
        ([("row", ">=", 5000)], field("row") >= 5000),
        ([("row", ">=", 0)], field("row") >= 0),
    ],
    ids=["text", "boolean", "missing values", "conjunction", "empty shards", "all rows"],
)
def test_filter_equals_removing_rows_from_input(cluster, tmp_path, conditions, expression):
    rows = np.arange(ROW_COUNT)
    table = create_table(ROW_COUNT, row=rows, holdout=rows % 4 == 0, grade=pa.array(rows % 3, mask=rows % 7 == 0))
    expected = json.loads(
        cluster.compute_policy(write_job(tmp_path / "subset", create_job(max_bins=100), [table.filter(expression)]))
    )
    job_path = write_job(tmp_path, create_filtered_job(*conditions), [table[:4000]], [table[4000:]])
    policy_text = cluster.compute_policy(job_path)
    assert policy_text == run_reference(job_path)
    policy = json.loads(policy_text)
    assert policy.pop("filtered_row_count") == ROW_COUNT - expected["row_count"]
    assert len(policy["settings"].pop("filter")) == len(conditions)
    assert policy == expected


def test_jobs_with_different_filters_do_not_share_cached_rows(cluster, tmp_path):
    table = create_table(ROW_COUNT, x=np.arange(ROW_COUNT) % 5, fold=np.arange(ROW_COUNT) % 2)
    write_job(tmp_path, {}, [table])
    for fold in (0, 1):
        policy = json.loads(cluster.compute_policy(write_job(tmp_path, create_filtered_job(("fold", "==", fold)))))
        subset_path = write_job(tmp_path / f"fold{fold}", create_job(), [table.filter(field("fold") == fold)])
        assert policy["nodes"] == json.loads(cluster.compute_policy(subset_path))["nodes"]


def test_filter_removes_rows_with_undeclared_treatment(cluster, tmp_path):
    table = replace_values(create_table(ROW_COUNT), "offer", {5: "pilot", 4000: "pilot"})
    policy = cluster.compute_policy(write_job(tmp_path, create_filtered_job(("offer", "!=", "pilot")), [table]))
    assert json.loads(policy)["filtered_row_count"] == 2


@pytest.mark.parametrize(
    ("condition", "expected_text"),
    [(("x", ">", 100), "filter"), (("income", ">", 0), "income"), (("channel", ">", 0), "channel")],
)
def test_refuses_filter_that_cannot_apply(cluster, tmp_path, condition, expected_text):
    assert expected_text in cluster.read_refusal(
        write_job(tmp_path, create_filtered_job(condition), [create_table(ROW_COUNT)])
    )


DAYS = [datetime.datetime(2022, 12, 31), datetime.datetime(2023, 7, 1), datetime.datetime(2024, 1, 2), None] * 1500


def write_date_job(directory, notation, operator, value):
    table = create_table(ROW_COUNT, day=[day and day.strftime(notation) for day in DAYS])
    return write_job(directory, create_filtered_job(("day", operator, value)), csv_tables=[table])


@pytest.mark.parametrize(
    ("operator", "value", "day_count"),
    [(">=", "2023-07-01", 2), ("<=", "2023-07-01", 2), ("!=", "2023-07-01", 2), ("<", "2023-06-30T23:00:00+02:00", 1)],
)
def test_filters_dates_and_timestamps_of_each_type(cluster, tmp_path, operator, value, day_count):
    types = [
        pa.date32(),
        pa.timestamp("ms"),
        pa.timestamp("us", "UTC"),
        pa.timestamp("ns"),
        pa.date32(),
        pa.timestamp("ms"),
    ]
    tables = [create_table(1000, seed, day=pa.array(DAYS[:1000]).cast(day_type)) for seed, day_type in enumerate(types)]
    job_path = write_job(tmp_path, create_filtered_job(("day", operator, value)), tables[:4], tables[4:5])
    pyarrow.parquet.write_table(tables[5], tmp_path / "data/int96.parquet", use_deprecated_int96_timestamps=True)
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 1500 * day_count


@pytest.mark.parametrize(
    ("notation", "operator", "value", "day_count"),
    [
        ("%Y/%m/%d", ">=", "2023/07/01", 2),
        ("%Y-%m-%d", ">=", "2023-07", 2),
        ("%Y-%m-%d %H:%M:%S", "<", "2023-07-01", 1),
        ("%m/%d/%Y", "==", "07/01/2023", 1),
        ("%b-%Y", "!=", "Jul-2023", 2),
        ("%YQ1", ">=", "2023Q3", 1),
    ],
)
def test_filters_date_text_whose_byte_order_is_chronological(cluster, tmp_path, notation, operator, value, day_count):
    policy = cluster.compute_policy(write_date_job(tmp_path, notation, operator, value))
    assert json.loads(policy)["row_count"] == 1500 * day_count


@pytest.mark.parametrize(
    ("notation", "operator", "value"),
    [
        ("%m/%d/%Y", ">=", "07/01/2023"),
        ("%-m/%-d/%Y", ">=", "2023-07-01"),
        ("%d.%m.%Y", "!=", "2023-07-01"),
        ("%-m/%-d/%Y", "!=", "07/01/2023"),
        ("%Y/%m/%d", "<", "2023-08-01"),
        ("%Y%m%d", "<", "2023-08-01"),
        ("%b-%Y", ">=", "Jul-2023"),
        ("%A, %B %d, %Y", ">=", "Saturday, July 01, 2023"),
        ("%a %b %d %H:%M:%S %Y", ">=", "Sat Jul 01 00:00:00 2023"),
        ("%b. %d, %Y", ">=", "Jul. 1st, 2023"),
        ("%d. %m. %Y", ">=", "01. 07. 2023"),
        ("%d-%b-%y %I.%M.%S %p", ">=", "01-Jul-23 12.00.00 AM"),
        ("%m/%y", ">=", "07/23"),
        ("Q1 %Y", ">=", "Q3 2023"),
        ("%Y-%m", ">=", "2023-Q3"),
        ("%Y-%m-%d", ">=", "'2023-07-01'"),
        ("%Y-%m-%d %H:%M:%S", "<=", "2023-07-01"),
    ],
)
def test_refuses_date_text_whose_byte_order_is_not_chronological(cluster, tmp_path, notation, operator, value):
    message = cluster.read_refusal(write_date_job(tmp_path, notation, operator, value))
    assert f'cannot be compared with the filter\'s date "{value}"' in message


def test_reader_version_1_compares_any_date_text_as_bytes(cluster, tmp_path):
    job = json.loads(write_date_job(tmp_path, "%m/%d/%Y", ">", "12/01/2022").read_text())
    job["input"]["reader_version"] = 1
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job)))["row_count"] == 1500


@pytest.mark.parametrize("notation", ["{}%", "${}.50", "{},5", "{},000", "{} months", "2023m{}", "2023年{}月1日"])
def test_refuses_ordering_of_numbers_in_text(cluster, tmp_path, notation):
    job = create_filtered_job(("term", ">=", notation.format(9)))
    table = create_table(ROW_COUNT, term=[notation.format(number) for number in (3, 9, 12)] * 2000)
    assert "would be compared in byte order" in cluster.read_refusal(write_job(tmp_path, job, [table]))
    job["input"]["reader_version"] = 1
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job)))["row_count"] == 2000


@pytest.mark.parametrize("operand", ["1_000", "1k", "-1 M"])
def test_refuses_ordering_of_numbers_by_other_notation(cluster, tmp_path, operand):
    job = create_filtered_job(("amount", ">", operand))
    table = create_table(ROW_COUNT, amount=[5, 700, 1500] * 2000)
    assert "give the filter a JSON number" in cluster.read_refusal(write_job(tmp_path, job, [table]))
    job["input"]["reader_version"] = 5
    assert json.loads(cluster.compute_policy(write_job(tmp_path, job)))["row_count"] >= 4000


@pytest.mark.parametrize("codes", [("G03", "G09", "G12"), ("A10", "B2", "C1"), ("E11.65", "E11.9", "E12.1")])
def test_orders_codes_as_bytes(cluster, tmp_path, codes):
    job = create_filtered_job(("code", ">=", codes[1]))
    job_path = write_job(tmp_path, job, [create_table(ROW_COUNT, code=list(codes) * 2000)])
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 4000


@pytest.mark.parametrize("operator", ["==", "!="])
def test_refuses_code_that_lost_its_leading_zeros(cluster, tmp_path, operator):
    table = create_table(ROW_COUNT, zip=[2134, 10001] * 3000)
    job_path = write_job(tmp_path, create_filtered_job(("zip", operator, "02134")), [table])
    assert "only in leading zeros" in cluster.read_refusal(job_path)
