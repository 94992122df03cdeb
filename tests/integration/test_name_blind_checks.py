"""`evaluate`, `report` and `diff` refuse repeated customers and ramp-ups in columns that the job does not name."""

import json
import os
import uuid

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from exactsplit import RefusedError, compare_policies, evaluate_policy, run_local_job
from holdout_rows import JOB, ROW_COUNT, create_evaluator, create_rows
from support.jobs import write_job
from support.program import PROGRAM, read_json, run_command

SEED_COUNT = int(os.environ.get("EXACTSPLIT_SEED_COUNT", 2))


@pytest.fixture
def evaluate_rows(cluster, tmp_path):
    return create_evaluator(cluster, tmp_path)


def create_panel(month_count, name="customer_id"):
    customers = create_rows(row_count=ROW_COUNT // month_count)
    rows = pd.concat([customers.assign(month=month) for month in range(month_count)])
    return rows.assign(**{name: rows.index}).reset_index(drop=True)


def convert_to_uuids(numbers):
    return pa.array([int(number).to_bytes(16, "big") for number in numbers], pa.uuid())


@pytest.mark.parametrize("command", ["evaluate", "report", "diff"])
@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
@pytest.mark.parametrize("name", ["customer_id", "kunde"])
def test_refuses_repeated_customers(evaluate_rows, command, file_argument, name):
    rows = create_panel(6, name)
    settings = {"command": command, "file_argument": file_argument}
    assert f'"{name}" has about 6.0 rows for each value' in evaluate_rows(rows, exit_code=2, **settings)
    for option in ("--independent-rows", "--filter=month == 1"):
        evaluate_rows(rows, option, **settings)


@pytest.mark.parametrize("function", ["evaluate", "compare"])
def test_python_client_checks_all_columns_in_any_row_order(function):
    options = {"program": PROGRAM, "options": ["--threads=2"]}
    policy = run_local_job(JOB, create_rows(seed=1), **options).policy
    options["options"] += ["--filter=holdout == 1"]

    def count_rows(rows):
        rows = rows.assign(tags=[[1]] * len(rows), delay=pd.Timedelta(days=1), phase=1j)
        if function == "evaluate":
            return evaluate_policy(policy, rows, **options).document["row_count"]
        return compare_policies(policy, policy, rows, value=True, **options).document["row_count"]

    with pytest.raises(RefusedError, match='"customer_id" has about 6.0 rows for each value'):
        count_rows(create_panel(6))
    rows = create_rows(uplift=0.2)
    spend = np.random.default_rng(2).normal(size=ROW_COUNT) + rows.accepted + rows.offer
    rows = rows.assign(spend=spend).sort_values("spend")
    with pytest.raises(RefusedError, match='depends on column "spend"'):
        count_rows(rows)
    options["options"] += ["--exclude=spend"]
    assert count_rows(rows) == rows.holdout.sum()


@pytest.mark.parametrize("defect", ["empty file", "repeated directory"])
def test_ignores_unused_column_that_cannot_be_read(cluster, tmp_path, defect):
    rows = create_rows()
    job_path = write_job(tmp_path, JOB)
    directory = tmp_path / ("data" if defect == "empty file" else "data/year=2020/year=2020")
    directory.mkdir(parents=True, exist_ok=True)
    rows.assign(channel="web").to_csv(directory / "rows.csv", index=False)
    if defect == "empty file":
        rows[:0].to_csv(directory / "empty.csv", index=False)
    (tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = [tmp_path / "policy.json", tmp_path / "data", "--filter=holdout == 1", "--json", *cluster.arguments]
    assert json.loads(run_command("evaluate", *arguments).stdout)["row_count"] == rows.holdout.sum()


def test_reads_wide_csv_file_a_bounded_number_of_times(cluster, tmp_path):
    """The repeated customers are in the third group of fields, behind a repeated name."""
    rows = create_panel(6)
    other_columns = pd.DataFrame(np.ones((len(rows), 150), int), columns=["twice", *range(148), "twice"])
    job_path = write_job(tmp_path, JOB)
    pd.concat([other_columns, rows], axis=1).to_csv(tmp_path / "data/rows.csv", index=False)
    (tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = [tmp_path / "policy.json", tmp_path / "data", "--filter=holdout == 1", *cluster.arguments]
    assert '"customer_id" has about 6.0 rows' in run_command("evaluate", *arguments, exit_code=2).stderr
    run_command("evaluate", *arguments, "--independent-rows")
    job_id = read_json("list", *cluster.arguments)["jobs"][0]["id"]
    run_command("result", job_id, "--report", tmp_path / "report.json", *cluster.arguments)
    bytes_read = json.loads((tmp_path / "report.json").read_text())["input_bytes_read"]
    assert bytes_read < 10 * (tmp_path / "data/rows.csv").stat().st_size


@pytest.mark.parametrize("name", ["phone", "product_holder_id"])
def test_refuses_repeated_identifiers_with_digit_groups(evaluate_rows, name):
    rows = create_panel(6, name)
    rows[name] = (624_000_000 + 997 * rows[name]).map("{:,}".format).str.replace(",", " ")
    assert f'"{name}" has about' in evaluate_rows(rows, exit_code=2)


def test_refuses_repeated_uuids(evaluate_rows, cluster, tmp_path):
    rows = create_panel(6)
    table = pa.table(rows.drop(columns="customer_id")).append_column("customer_id", convert_to_uuids(rows.customer_id))
    assert '"customer_id" has about 6.0' in evaluate_rows(table, exit_code=2)
    options = ["--label=accepted", "--treatment=offer", "--control=0", *cluster.arguments]
    assert '"customer_id" has about 6.0' in run_command("init", tmp_path / "data", *options, exit_code=2).stderr


@pytest.mark.parametrize(
    ("first_id", "data_type", "file_argument"),
    [
        (4 * 10**17, pa.int64(), "csv_tables"),
        (4 * 10**17, pa.int64(), "tables"),
        (-4 * 10**17, pa.int64(), "tables"),
        (10**19, pa.uint64(), "tables"),
        (10**24, pa.decimal128(38), "tables"),
        (10**24, pa.decimal128(38), "csv_tables"),
    ],
)
def test_distinguishes_identifiers_that_float64_rounds(
    evaluate_rows, cluster, tmp_path, first_id, data_type, file_argument
):
    options = ["--label=accepted", "--treatment=offer", "--control=0", *cluster.arguments]
    for month_count, exit_code in [(6, 2), (1, 0)]:
        rows = create_panel(month_count)
        identifiers = pa.array([first_id + index for index in rows.pop("customer_id")], data_type)
        table = pa.table(rows).append_column("customer_id", identifiers)
        messages = [evaluate_rows(table, exit_code=exit_code, file_argument=file_argument)]
        messages.append(run_command("init", tmp_path / "data", *options, exit_code=exit_code).stderr)
        assert exit_code == 0 or all('"customer_id" has about 6.0' in message for message in messages)


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_accepts_unique_identifiers_that_the_file_rounded(evaluate_rows, cluster, tmp_path, file_argument):
    evaluate_rows(create_rows().assign(customer_id=4e17 + np.arange(ROW_COUNT)), file_argument=file_argument)
    run_command("init", tmp_path / "data", "--label=accepted", "--treatment=offer", "--control=0", *cluster.arguments)


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
@pytest.mark.parametrize("name", ["client_id", "user_pseudo_id"])
def test_refuses_repeated_identifiers_with_a_point(evaluate_rows, name, file_argument):
    for month_count, exit_code in [(6, 2), (1, 0)]:
        rows = create_panel(month_count, name)
        rows[name] = [f"{100_000_000 + 611_953 * index}.{1_700_000_000 + 977 * index}" for index in rows[name]]
        message = evaluate_rows(rows, exit_code=exit_code, file_argument=file_argument)
        assert exit_code == 0 or f'"{name}" has about 6.0' in message


def convert_to_arrow_series(values):
    return pd.Series(values, dtype=pd.ArrowDtype(values.type))


IDENTIFIER_CONVERSIONS = {
    "uuid": list,
    "categorical uuid": pd.Categorical,
    "uuid or text": lambda values: [str(value) if value.int % 2 else value for value in values],
    "bytes": lambda values: [value.bytes for value in values],
    "bytearray": lambda values: [bytearray(value.bytes) for value in values],
    "fixed size": lambda values: convert_to_arrow_series(pa.array([value.bytes for value in values], pa.binary(16))),
    "dictionary": lambda values: convert_to_arrow_series(pa.array(map(str, values)).dictionary_encode()),
}


def evaluate_frame(rows):
    policy = run_local_job(JOB, create_rows(seed=1), program=PROGRAM, options=["--threads=2"]).policy
    return evaluate_policy(policy, rows, program=PROGRAM, options=["--threads=2", "--no-filter"])


@pytest.mark.parametrize("kind", IDENTIFIER_CONVERSIONS)
def test_python_client_checks_identifiers_of_any_type(kind):
    def create_frame(month_count):
        rows = create_panel(month_count)
        values = [uuid.uuid5(uuid.NAMESPACE_OID, str(index)) for index in rows.customer_id]
        return rows.assign(customer_id=IDENTIFIER_CONVERSIONS[kind](values))

    evaluate_frame(create_frame(1))
    with pytest.raises(RefusedError, match='"customer_id" has about 6.0'):
        evaluate_frame(create_frame(6))


def test_refuses_customers_on_both_sides_of_the_holdout(evaluate_rows):
    rows = create_panel(2)
    rows["holdout"] = rows.month
    assert "both evaluated rows and training rows" in evaluate_rows(rows, exit_code=2)
    evaluate_rows(rows.assign(offer=np.random.default_rng(1).permutation(rows.offer)))


@pytest.mark.parametrize("column", ["offer", "accepted"])
def test_accepts_repeated_customers_whose_intervals_are_right(evaluate_rows, column):
    rows = create_panel(6)
    evaluate_rows(rows.assign(**{column: np.random.default_rng(1).permutation(rows[column])}))


ROW_INDICES = np.arange(ROW_COUNT)
ORDER_COLUMNS = {
    "loan_id": 5_000_000 + 3 * ROW_INDICES,
    "nummer": ROW_INDICES,
    "application_no": 100_000 + 7 * ROW_INDICES,
    "row_number": ROW_INDICES,
    "token": 4 * 10**18 + ROW_INDICES,
    "Unnamed: 0": ROW_INDICES,
    "reference": [f"L-{index:06}" for index in ROW_INDICES],
    "date": pd.Timestamp("2026-01-01") + pd.to_timedelta(ROW_INDICES // 100, "D"),
    "sent_at": pd.Timestamp("2026-01-01") + pd.to_timedelta(ROW_INDICES, "min"),
    "wave": ROW_INDICES // 3000,
}


@pytest.mark.parametrize("shares", [(0.2, 0.8), (0, 0.5), (0.5, 0.3)])
@pytest.mark.parametrize("name", ORDER_COLUMNS)
def test_refuses_ramp_up(evaluate_rows, name, shares):
    is_late = ROW_INDICES >= ROW_COUNT // 2
    rows = create_rows(np.where(is_late, shares[1], shares[0]), np.where(is_late, 0.5, 0.2))
    rows = rows.assign(**{name: ORDER_COLUMNS[name]}).sample(frac=1, random_state=0)
    file_argument = "csv_tables" if shares[0] == 0 else "tables"
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2, file_argument=file_argument)
    evaluate_rows(rows, "--exclude", name, file_argument=file_argument)


DATES = pd.Series(ORDER_COLUMNS["date"])
PLACEHOLDERS = [
    ("%Y-%m-%d", "9999-12-31"),
    ("%Y-%m-%d", "1900-01-01"),
    ("%Y-%m-%d", "1970-01-01"),
    ("%Y-%m-%d", "0000-00-00"),
    ("%Y%m%d", "99991231"),
    ("%m/%d/%Y", "12/31/9999"),
]


def create_ramp_up():
    return create_rows(0.1 + 0.8 * ROW_INDICES / ROW_COUNT, 0.1 + 0.4 * ROW_INDICES / ROW_COUNT)


def test_python_client_checks_dates_of_mixed_types():
    dates = [date.date() if index % 2 else date.to_pydatetime() for index, date in enumerate(DATES)]
    with pytest.raises(RefusedError, match='depends on column "date"'):
        evaluate_frame(create_ramp_up().assign(date=pd.Series(dates, dtype=object)))


def test_refuses_experiment_in_wave_0_before_full_rollout(evaluate_rows):
    rows = create_rows()
    waves = ROW_INDICES * 2 // ROW_COUNT
    is_seasonal = (waves == 1) & (np.random.default_rng(1).random(ROW_COUNT) < 0.3)
    rows = rows.assign(wave=waves, offer=rows.offer.where(waves == 0, 1), accepted=rows.accepted.where(~is_seasonal, 1))
    assert 'depends on column "wave"' in evaluate_rows(rows, exit_code=2)
    evaluate_rows(rows, "--exclude", "wave")


@pytest.mark.parametrize("template", ["{}-A", "{:06}/2024"])
def test_refuses_ramp_up_along_serial_number_with_suffix(evaluate_rows, template):
    rows = create_ramp_up().assign(application_id=[template.format(1001 + index) for index in ROW_INDICES])
    assert 'depends on column "application_id"' in evaluate_rows(rows, exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(application_id=rows.application_id))


@pytest.mark.parametrize("name", ["applicationid", "application_code"])
def test_refuses_ramp_up_along_hyphenated_serial_number_under_any_name(evaluate_rows, name):
    column = {name: [f"{100_001 + index}-A" for index in ROW_INDICES]}
    assert f'depends on column "{name}"' in evaluate_rows(create_ramp_up().assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


@pytest.mark.parametrize("name", ["application_id", "antrag"])
@pytest.mark.parametrize("suffix", ["-01", "-001", "-A1", "-2024", "/24", "-AUTO", "-NY-A", " B", "-0{}"])
def test_refuses_ramp_up_along_the_number_that_varies(evaluate_rows, name, suffix):
    column = {name: [f"{100_001 + index}{suffix.format(index % 3)}" for index in ROW_INDICES]}
    assert f'depends on column "{name}"' in evaluate_rows(create_ramp_up().assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


@pytest.mark.parametrize(("template", "increment"), [("{}-A", 7), ("L-{}-A", 100), ("{:08}-A", 100), ("L{}", 100)])
def test_refuses_ramp_up_along_text_with_gaps_under_any_name(evaluate_rows, template, increment):
    rows = create_ramp_up().assign(antrag=[template.format(100_001 + increment * index) for index in ROW_INDICES])
    assert 'depends on column "antrag"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize(("increment", "suffixes"), [(997, "J"), (1, "ABCDEFGHJKLMNPQRSTUVWXYZ")])
def test_refuses_ramp_up_along_number_with_wide_gaps_or_many_suffixes(evaluate_rows, increment, suffixes):
    letters = np.random.default_rng(1).choice(list(suffixes), ROW_COUNT)
    column = {"antrag": [f"{100_001 + increment * index} {letter}" for index, letter in enumerate(letters)]}
    assert 'depends on column "antrag"' in evaluate_rows(create_ramp_up().assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


UNLISTED_PLACEHOLDER_CASES = pytest.mark.parametrize(
    ("date_format", "placeholder"),
    [
        *(("%Y-%m-%d", text) for text in ["2049-12-01", "2262-04-01", "1677-09-01", "1969-12-31", "not yet"]),
        ("%Y-%m", "9999-12"),
        ("%Y-%m", "1900-01"),
        ("%Y%m", "999912"),
        ("%Y%m%d", "20991201"),
        ("%Y%m%d", "0"),
        ("%Y/%m/%d", "9999/12/31"),
        ("%d.%m.%Y", "31.12.4712"),
        ("%b %Y", "Dec 9999"),
        ("%s", "253402214400"),
    ],
)


@UNLISTED_PLACEHOLDER_CASES
def test_refuses_ramp_up_beside_distant_value_in_any_notation(evaluate_rows, date_format, placeholder):
    is_reachable = np.random.default_rng(1).random(ROW_COUNT) < 0.7
    rows = create_ramp_up().assign(contact_month=DATES.dt.strftime(date_format).where(is_reachable, placeholder))
    assert 'depends on column "contact_month"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize(
    "values",
    [
        ["2025-01-01", "2026-03-01", "2026-03-02", "2026-03-03"],
        [20251201, 20260301, 20260302, 20260303],
        ["2025-01", "2026-03", "2026-04", "2026-05"],
        ["pilot", "W1", "W2", "W3"],
        ["B-1001", "B-2001", "B-2002", "B-2003"],
        [1, 60, 61, 62],
        ["pilot", "2026-01", "2026-02", "2026-03"],
        ["2010-01-01", "2026-03-01", "2026-03-02", "2026-03-03"],
        ["4711-1", "4730-1", "4730-2", "4730-3"],
        [100_001, 200_001, 200_002, 200_003],
        [1001, 2001, 2002, 2003],
        [900, 1, 2, 3],
    ],
    ids=str,
)
@pytest.mark.parametrize("late_share", [0.9, 1])
def test_refuses_pilot_with_one_value_before_rollout(evaluate_rows, values, late_share):
    is_late = ROW_INDICES >= ROW_COUNT // 2
    rows = create_rows(np.where(is_late, late_share, 0.5), np.where(is_late, 0.5, 0.2))
    rows["period"] = np.array(values)[is_late * (1 + ROW_INDICES % 3)]
    assert 'depends on column "period"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("late_share", [0.9, 1])
@pytest.mark.parametrize("placeholder", ["1900-01-01", "-"])
def test_refuses_pilot_whose_date_is_a_placeholder(evaluate_rows, placeholder, late_share):
    values = [placeholder, "2026-03-01", "2026-03-02", "2026-03-03"]
    test_refuses_pilot_with_one_value_before_rollout(evaluate_rows, values, late_share)


@pytest.mark.parametrize(
    "template", ["{number}-{letter}", "{letter}{number}/2024", "{branch}/{number}/2024", "C{customer}-{batch:03}"]
)
def test_refuses_ramp_up_along_trailing_number_with_varied_affixes(evaluate_rows, template):
    customers = 100_000 + np.random.default_rng(1).permutation(ROW_COUNT)
    texts = [
        template.format(
            number=100_001 + index,
            letter=chr(65 + index % 26),
            branch=300 + index % 26,
            customer=customer,
            batch=index // 1000,
        )
        for index, customer in enumerate(customers)
    ]
    assert 'depends on column "application"' in evaluate_rows(create_ramp_up().assign(application=texts), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(application=texts))


def test_refuses_ramp_up_along_categorical_serial_number(evaluate_rows):
    """The first file has 1,000 rows, but its dictionary page has all 200,000 categories."""
    progress = np.linspace(0, 1, 200_000)
    rows = create_rows(0.1 + 0.8 * progress, 0.1 + 0.4 * progress, row_count=len(progress))
    rows["application"] = pd.Categorical(f"APP-{index:08}" for index in rows.index)
    assert 'depends on column "application"' in evaluate_rows(rows, exit_code=2)


TIME_FORMATS = pytest.mark.parametrize(
    "time_format",
    [
        "%Y/%m/%d %H:%M",
        "%Y-%m-%d %H:%M:%S UTC",
        "%-m/%-d/%Y %-I:%M %p",
        "%d.%m.%Y %H:%M",
        "%m/%d/%y %H:%M",
        "%d/%m/%y %H:%M",
        "%y/%m/%d %H:%M",
        "%d%^b%Y:%H:%M:%S",
        "%a, %B %-d, %Y %H:%M",
        "%a %b %d %H:%M:%S %Y",
    ],
)


def create_times(day_count):
    return pd.Series(DATES[0] + pd.to_timedelta(ROW_INDICES * day_count * 86400 // ROW_COUNT, "s"))


@TIME_FORMATS
@pytest.mark.parametrize("day_count", [1, 60, 900])
def test_refuses_ramp_up_along_times_that_are_not_iso_8601(evaluate_rows, time_format, day_count):
    times = create_times(day_count).dt.strftime(time_format)
    assert 'depends on column "contact_date"' in evaluate_rows(create_ramp_up().assign(contact_date=times), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(contact_date=times))


@pytest.mark.parametrize("time_format", ["%Y-%m-%d", "%Y-%m-%d %H:%M", "%d.%m.%Y"])
@pytest.mark.parametrize("name", ["date", "offer_date"])
def test_refuses_allocation_that_alternates_between_days(evaluate_rows, time_format, name):
    times = create_times(320)
    is_odd = (times - times[0]).dt.days % 2
    column = {name: times.dt.strftime(time_format)}
    rows = create_rows(0.3 + 0.4 * is_odd, 0.2 + 0.3 * is_odd)
    assert f'depends on column "{name}"' in evaluate_rows(rows.assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


@TIME_FORMATS
@pytest.mark.parametrize("day_count", [1, 60, 900])
def test_refuses_ramp_up_along_checked_times_that_are_not_iso_8601(evaluate_rows, monkeypatch, time_format, day_count):
    monkeypatch.setitem(JOB["treatment"], "check_columns", ["zeitpunkt"])
    rows = create_rows(0.25 + 0.5 * ROW_INDICES / ROW_COUNT, 0.15 + 0.3 * ROW_INDICES / ROW_COUNT)
    rows["zeitpunkt"] = create_times(day_count).dt.strftime(time_format)
    assert "treatment assignment depends on" in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize(("name", "template"), [("", "{}"), ("antrag", "{}00-A")])
def test_refuses_ramp_up_along_ambiguous_column(evaluate_rows, name, template):
    rows = create_ramp_up().assign(**{name: [template.format(1001 + index) for index in ROW_INDICES]})
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2, file_argument="csv_tables")
    evaluate_rows(rows, "--exclude", name, file_argument="csv_tables")


@pytest.mark.parametrize(
    "time_format",
    [
        "%Y%m%d %H:%M:%S",
        "%Y%m%dT%H%M%S",
        "%Y%m%dT%H%M%SZ",
        "%Y%m%dT%H%M%S+0100",
        "%Y%m%d_%H%M",
        "%Y%m%d%H%M%SZ",
        "%Y%m%d-%H:%M:%S.000",  # FIX
        "%Y-%m-%d-%H.%M.%S.%f",  # Db2
        "%Y-%m-%d_%H-%M-%S",
        "%Y:%m:%d %H:%M:%S",  # Exif
        "%Y-%m-%d %H:%M:%S Asia/Novosibirsk",
        "%d-%^b-%y %I.%M.%S.%f %p",  # Oracle
        "%d%^b%y:%H:%M:%S",  # SAS
        "%a, %d %b %Y %H:%M:%S +0100",  # RFC 2822
        "[%d/%b/%Y:%H:%M:%S +0000]",  # Apache
        "%b %e %Y %l:%M%p",  # SQL Server
        "%a %b %e %H:%M:%S %Y",  # asctime
        "%a %b %d %H:%M:%S %Y PST",  # PostgreSQL
        "%a %b %d %Y %H:%M:%S GMT+0100 (Central European Standard Time)",  # JavaScript
        "%B %-d, %Y at %-I:%M %p",
        "%Y\u5e74%-m\u6708%-d\u65e5 %H:%M",  # Excel in Chinese or Japanese
        "%b %d, %Y %H:%M (branch 1042 north)",
        "%d %b %Y %H:%M:%S 0100 CET",
        "%m/%d/%Y %H%M",
        "%d-%m-%Y_%H-%M-%S",
        "%Y%m%d %H",
        "%-m/%-d/%Y %-I %p",
        "%Y. %-m. %-d. %Hh%M",
        "%Y%m%d%H%M%S",
        "%y%m%d %H:%M:%S",
        "%d%m%Y %H:%M",
    ],
)
@pytest.mark.parametrize(("name", "day_count"), [("contact_date", 900), ("time", 60), ("sent_at", 1)])
def test_refuses_ramp_up_along_times_in_any_export_notation(evaluate_rows, time_format, name, day_count):
    column = {name: create_times(day_count).dt.strftime(time_format)}
    assert f'depends on column "{name}"' in evaluate_rows(create_ramp_up().assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


def test_refuses_ramp_up_along_iso_weeks(evaluate_rows):
    test_refuses_ramp_up_along_times_in_any_export_notation(evaluate_rows, "%G-W%V-%u", "created_at", 900)


@pytest.mark.parametrize("name", ["signup_date", "time"])
@pytest.mark.parametrize(
    ("time_format", "placeholder"),
    [
        ("%Y%m%d %H:%M:%S", "00000000 00:00:00"),
        ("%Y:%m:%d %H:%M:%S", "0000:00:00 00:00:00"),
        ("%Y%m%dT%H%M%S", "not yet"),
    ],
)
def test_refuses_ramp_up_beside_invalid_timestamps(evaluate_rows, name, time_format, placeholder):
    times = create_times(120).dt.strftime(time_format)
    rows = create_ramp_up().assign(**{name: times.where(ROW_INDICES % 4 > 0, placeholder)})
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
@pytest.mark.parametrize("time_format", ["%Y%m%d", "%Y%m%d%H%M%S"])
def test_refuses_weekend_allocation_along_numeric_dates(evaluate_rows, time_format, file_argument):
    times = create_times(120)
    is_weekend = times.dt.dayofweek >= 5
    column = {"contact_date": times.dt.strftime(time_format).astype(int)}
    rows = create_rows(0.3 + 0.5 * is_weekend, 0.2 + 0.3 * is_weekend).assign(**column)
    assert 'depends on column "contact_date"' in evaluate_rows(rows, exit_code=2, file_argument=file_argument)
    evaluate_rows(create_rows(uplift=0.2).assign(**column), file_argument=file_argument)


def test_refuses_weekend_allocation_along_numeric_times_of_assignment(evaluate_rows):
    times = create_times(400)
    is_weekend = times.dt.dayofweek >= 5
    column = {"created_at": times.dt.strftime("%Y%m%d%H%M").astype(int)}
    rows = create_rows(0.3 + 0.5 * is_weekend, 0.2 + 0.3 * is_weekend).assign(**column)
    assert 'depends on column "created_at"' in evaluate_rows(rows, exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


def test_refuses_ramp_up_along_checked_compact_times(evaluate_rows, monkeypatch):
    column = {"zeitpunkt": create_times(900).dt.strftime("%Y%m%dT%H%M%S")}
    monkeypatch.setitem(JOB["treatment"], "check_columns", ["zeitpunkt"])
    evaluate_rows(create_rows(uplift=0.2).assign(**column))
    rows = create_rows(0.25 + 0.5 * ROW_INDICES / ROW_COUNT, 0.15 + 0.3 * ROW_INDICES / ROW_COUNT)
    assert "treatment assignment depends on" in evaluate_rows(rows.assign(**column), exit_code=2)


@pytest.mark.parametrize("name", ["batch", "antrag"])
def test_refuses_ramp_up_along_daily_serial_number_that_resembles_a_time(evaluate_rows, name):
    numbers = ROW_INDICES % 50
    texts = [f"{DATES[0] + pd.Timedelta(days=index // 50):%Y%m%d}-{index % 50:04}" for index in ROW_INDICES]
    rows = create_rows(0.1 + 0.016 * numbers, 0.1 + 0.008 * numbers).assign(**{name: texts})
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**{name: texts}))


PERIOD_COLUMNS = {
    "date": DATES,
    "experiment_date": DATES,
    "birth_date": DATES,
    "age": 18 + ROW_INDICES // 200,
    "quarter": 1 + ROW_INDICES // 2400,
    "loan_id": ROW_INDICES,
    "application_no": ORDER_COLUMNS["reference"],
    "contact_date": DATES,
    "nummer": ROW_INDICES,
}


def check_allocation_change(evaluate_rows, name, early_fraction, shares):
    is_late = early_fraction * ROW_COUNT <= ROW_INDICES
    rows = create_rows(np.where(is_late, shares[1], shares[0]), np.where(is_late, 0.5, 0.2))
    assert f'depends on column "{name}"' in evaluate_rows(rows.assign(**{name: PERIOD_COLUMNS[name]}), exit_code=2)


@pytest.mark.parametrize("name", PERIOD_COLUMNS)
def test_refuses_control_period_before_short_experiment(evaluate_rows, name):
    check_allocation_change(evaluate_rows, name, 0.8, (0, 0.5))
    evaluate_rows(create_rows(0.1, 0.1 + 0.4 * ROW_INDICES / ROW_COUNT, 0.3).assign(**{name: PERIOD_COLUMNS[name]}))


def test_refuses_control_period_whose_date_is_a_placeholder_number(evaluate_rows):
    is_late = ROW_INDICES >= ROW_COUNT // 2
    evaluate_rows(create_rows(is_late * 1.0, 0.2 + 0.2 * is_late).assign(date=np.where(is_late, 1, -1)), exit_code=2)


@pytest.mark.parametrize("name", PERIOD_COLUMNS)
def test_refuses_switch_from_control_to_treatment(evaluate_rows, name):
    check_allocation_change(evaluate_rows, name, 0.6, (0, 1))


@pytest.mark.parametrize("name", PERIOD_COLUMNS)
def test_refuses_short_pilot_before_full_rollout(evaluate_rows, name):
    check_allocation_change(evaluate_rows, name, 0.2, (0.5, 1))


@pytest.mark.parametrize("digit_count", [1, 2, 3])
def test_refuses_ramp_up_along_batch_number_after_customer_number(evaluate_rows, digit_count):
    customers = 100_000 + np.random.default_rng(1).permutation(ROW_COUNT)
    texts = [f"C{customer}-{1 + index // 1000:0{digit_count}}" for index, customer in enumerate(customers)]
    rows = create_ramp_up().assign(application_id=texts)
    assert 'depends on column "application_id"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("name", ["antrag", "application_id"])
@pytest.mark.parametrize(("suffixes", "increment"), [("J", 100), ("ABCDEFGHJKLMNPQRSTUVWXY", 1)])
def test_refuses_ramp_up_along_serial_number_whose_suffix_may_be_a_unit(evaluate_rows, name, suffixes, increment):
    texts = [f"{100_001 + increment * index} {suffixes[index % len(suffixes)]}" for index in ROW_INDICES]
    rows = create_ramp_up().assign(**{name: texts})
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize(("date_format", "placeholder"), PLACEHOLDERS)
def test_refuses_ramp_up_with_unrelated_placeholders(evaluate_rows, date_format, placeholder):
    rows = create_ramp_up().assign(date=DATES.dt.strftime(date_format).where(ROW_INDICES % 10 > 0, placeholder))
    assert 'depends on column "date"' in evaluate_rows(rows, exit_code=2)


def test_refuses_ramp_up_with_returning_customers(evaluate_rows):
    rows = create_ramp_up().assign(customer_id=ROW_INDICES)
    returning_rows = rows[rows.holdout == 1][::150]
    rows = pd.concat([rows, returning_rows.assign(offer=1 - returning_rows.offer)])
    assert 'depends on column "customer_id"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("return_interval", [15, 3])
@pytest.mark.parametrize(("template", "increment"), [("{}", 1), ("{}", 4), ("{}", 1000), ("C-{:06}", 1)])
def test_refuses_ramp_up_whose_customers_often_return_with_the_other_treatment(
    evaluate_rows, template, increment, return_interval
):
    rows = create_ramp_up().assign(customer_id=[template.format(increment * index) for index in ROW_INDICES])
    returning_rows = rows[::return_interval]
    rows = pd.concat([rows, returning_rows.assign(offer=1 - returning_rows.offer)])
    assert 'depends on column "customer_id"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("name", ["kunde", "application_no"])
def test_refuses_ramp_up_with_returning_customers_under_any_name(evaluate_rows, name):
    rows = create_ramp_up().assign(**{name: ROW_INDICES})
    rows = pd.concat([rows, rows[::15].assign(offer=1 - rows.offer)])
    assert f'depends on column "{name}"' in evaluate_rows(rows, exit_code=2)


def test_refuses_full_rollout_in_which_control_customers_return(evaluate_rows):
    is_late = ROW_INDICES >= ROW_COUNT // 2
    rows = create_rows(np.where(is_late, 1, 0.5), np.where(is_late, 0.5, 0.2)).assign(customer_id=ROW_INDICES)
    rows = pd.concat([rows, rows[rows.offer == 0][::8].assign(offer=1)])
    assert 'depends on column "customer_id"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("column", ["accepted", "offer", "customer_id"])
def test_ignores_invalid_utf8_in_filtered_row(cluster, tmp_path, column):
    rows = create_rows().assign(customer_id=ROW_INDICES).astype(str)
    rows.loc[5, [column, "holdout"]] = ["ung\u00fcltig", "2"]
    job_path = write_job(tmp_path, JOB)
    rows.to_csv(tmp_path / "data/rows.csv", index=False, encoding="latin-1")
    (tmp_path / "policy.json").write_text(cluster.compute_policy(job_path))
    arguments = [tmp_path / "data", "--filter=holdout == 1", *cluster.arguments]
    evaluation = read_json("evaluate", tmp_path / "policy.json", *arguments, "--json")
    assert evaluation["row_count"] == (rows.holdout == "1").sum()
    run_command("init", *arguments, "--label=accepted", "--treatment=offer", "--control=0")


@pytest.mark.parametrize("placeholder", ["1900-01-01", "1970-01-01"])
def test_refuses_ramp_up_that_begins_with_placeholders(evaluate_rows, placeholder):
    dates = DATES.dt.strftime("%Y-%m-%d").where(ROW_INDICES > ROW_COUNT // 5, placeholder)
    assert 'depends on column "date"' in evaluate_rows(create_ramp_up().assign(date=dates), exit_code=2)


@pytest.mark.parametrize("year", [1404, 2100, 2568])
def test_refuses_ramp_up_in_distant_year(evaluate_rows, year):
    rows = create_ramp_up().assign(date=DATES.dt.strftime(f"{year}-%m-%d"))
    assert 'depends on column "date"' in evaluate_rows(rows, exit_code=2)


SORT_KEYS = [[], ["offer"], ["accepted"], ["offer", "accepted"], ["accepted", "offer"], ["amount"]]
SORT_KEYS += [[f"segment{count}", key] for count in (3, 12, 50, 400) for key in ("offer", "accepted")]


@pytest.mark.parametrize("seed", range(SEED_COUNT))
@pytest.mark.parametrize("sort_keys", SORT_KEYS, ids=str)
def test_accepts_randomized_rows_in_any_order_with_outcome_columns(evaluate_rows, sort_keys, seed):
    random = np.random.default_rng([seed, 1])
    row_count = [12_000, 60_000, 1500][seed % 3]
    segments = random.integers(0, 1200, row_count)
    rows = create_rows([0.5, 0.9][seed % 2], 0.1 + segments / 4000, 0.3, seed, row_count)
    rows = rows.assign(**{f"segment{count}": segments * count // 1200 for count in (3, 12, 50, 400)})
    dates = pd.Timestamp("2026-01-01") + pd.to_timedelta(random.integers(0, 90, row_count), "D")
    creatives = rows.offer * random.integers(1, 60, row_count)
    rows = rows.assign(
        date=dates,
        amount=rows.accepted * random.integers(100, 5000, row_count),
        branch_id=segments,
        creative_id=creatives,
        cohort=rows.offer,
        send_date=dates.where(rows.offer == 1, pd.Timestamp("1900-01-01")),
        application_date=(dates - pd.to_timedelta(30 * rows.offer.to_numpy(), "D")).where(rows.accepted == 1),
        last_login_date=dates + pd.to_timedelta(30 * (rows.accepted + rows.offer).to_numpy(), "D"),
    )
    rows = rows.assign(loan_id=range(row_count), reference=[f"L{index:06}" for index in range(row_count)])
    after_columns = ["amount", "creative_id", "cohort", "send_date", "application_date", "last_login_date"]
    evaluate_rows(rows.sort_values(sort_keys, kind="stable"), after_columns=after_columns)


@pytest.mark.parametrize("base", [16, 36])
def test_refuses_ramp_up_along_identifier_in_any_base(evaluate_rows, base):
    column = {"loan_id": [np.base_repr(10**9 + 37 * index, base) for index in ROW_INDICES]}
    assert 'depends on column "loan_id"' in evaluate_rows(create_ramp_up().assign(**column), exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column))


def test_refuses_allocation_by_hour_of_stored_timestamps(evaluate_rows):
    times = create_times(700)
    is_night = times.dt.hour < 10
    rows = create_rows(0.3 + 0.4 * is_night, 0.2 + 0.3 * is_night)
    assert 'depends on column "zeit"' in evaluate_rows(rows.assign(zeit=times), exit_code=2)


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_refuses_allocation_by_weekday_with_few_rows_a_day(evaluate_rows, file_argument):
    times = create_times(4000)
    is_weekend = times.dt.dayofweek >= 5
    rows = create_rows(0.3 + 0.3 * is_weekend, 0.2 + 0.3 * is_weekend).assign(zeit=times)
    assert 'depends on column "zeit"' in evaluate_rows(rows, exit_code=2, file_argument=file_argument)


def test_refuses_allocation_by_weekday_of_declared_date(evaluate_rows):
    times = create_times(4000)
    is_weekend = times.dt.dayofweek >= 5
    column = {"zeit": times.dt.strftime("%d.%m.%Y")}
    rows = create_rows(0.3 + 0.3 * is_weekend, 0.2 + 0.3 * is_weekend).assign(**column)
    assert 'depends on column "zeit"' in evaluate_rows(rows, "--type=zeit=%d.%m.%Y", exit_code=2)
    evaluate_rows(create_rows(uplift=0.2).assign(**column), "--type=zeit=%d.%m.%Y")


def test_refuses_allocation_by_last_digit_of_identifier(evaluate_rows):
    is_even = ROW_INDICES % 2 == 0
    rows = create_rows(0.3 + 0.4 * is_even, 0.2 + 0.3 * is_even).assign(konto=7_000_000 + ROW_INDICES)
    assert 'depends on column "konto"' in evaluate_rows(rows, exit_code=2)


@pytest.mark.parametrize("stratum_count", [2, 100])
def test_checks_bytes_within_each_stratum(evaluate_rows, stratum_count):
    """With 100 strata, the byte positions need several tiles. Half of the rows are in the last stratum."""
    indices = np.arange(60_000)
    strata = np.where(indices % 2, stratum_count - 1, indices // 2 % (stratum_count - 1))
    columns = {"tier": strata, "code": [f"application-{index // 600:02x}-{index % 600:03x}" for index in indices]}
    is_last = strata == stratum_count - 1
    rows = create_rows(0.4 + 0.3 * is_last, 0.2 + 0.3 * is_last, 0.1, row_count=len(indices))
    evaluate_rows(rows.assign(**columns), strata="tier")
    progress = is_last * indices / len(indices)
    rows = create_rows(0.4 + 0.2 * progress, 0.2 + 0.4 * progress, row_count=len(indices))
    message = evaluate_rows(rows.assign(**columns), strata="tier", exit_code=2)
    assert f'stratum "{stratum_count - 1}": treatment assignment depends on column "code"' in message


@pytest.mark.parametrize("name", ["offer_code", "amount", "created_at", "x1"])
def test_refuses_repeated_customers_under_any_name(evaluate_rows, name):
    assert f'"{name}" has about 6.0 rows' in evaluate_rows(create_panel(6, name), exit_code=2)


def test_refuses_repeated_customers_of_whom_some_change_their_offer(evaluate_rows):
    rows = create_panel(6, "kunde")
    random = np.random.default_rng(1)
    rows["offer"] = np.where(random.random(ROW_COUNT) < 0.25, random.permutation(rows.offer), rows.offer)
    assert '"kunde"' in evaluate_rows(rows, exit_code=2)


def test_accepts_codes_within_strata_of_different_allocations(evaluate_rows):
    codes = np.random.default_rng(1).integers(0, 400, ROW_COUNT)
    is_main = codes >= 40
    rows = create_rows(np.where(is_main, 0.9, 0.5), 0.1 + 0.002 * codes)
    evaluate_rows(rows.assign(zip=codes, tier=is_main.astype(int)), strata="tier")


def test_refuses_ramp_up_despite_independent_rows_option(evaluate_rows):
    rows = create_panel(6)
    is_late = rows.customer_id >= 1000
    rows = rows.assign(offer=is_late * 1, accepted=rows.accepted.mask(is_late & (rows.customer_id % 3 == 0), 1))
    assert 'depends on column "customer_id"' in evaluate_rows(rows, "--independent-rows", exit_code=2)
