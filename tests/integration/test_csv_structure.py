"""A CSV file with two readings gives the right one, or a refusal. Files that only resemble one are read."""

import csv
import itertools
import json
import random

import pyarrow.parquet
import pytest
from support.program import run_command
from test_csv_formats import HEADER, ROWS, clean_policy, format_csv, write_csv_job  # noqa: F401

# ruff: noqa: F811

NUMBERED_ROWS = [[index, *row, ""] for index, row in enumerate(ROWS, 1)]


def format_unquoted(rows, delimiter):
    return "".join(delimiter.join(map(str, row)) + "\n" for row in rows)


def write_label_job(directory, text, **input_members):
    (directory / "a.csv").write_text(text)
    job_path = directory / "job.json"
    job = {"input": {"paths": ["a.csv"]} | input_members, "label": {"column": "accepted"}, "min_treatment_rows": 1}
    job_path.write_text(json.dumps(job))
    return job_path


def count_rows(cluster, directory, text, **input_members):
    return json.loads(cluster.compute_policy(write_label_job(directory, text, **input_members)))["row_count"]


@pytest.mark.parametrize("delimiter", [",", ";", "\t"])
@pytest.mark.parametrize(("header", "unnamed_field"), [([*HEADER, "empty"], "first"), (["id", *HEADER], "last")])
def test_row_numbers_or_trailing_delimiter_must_be_stated(
    cluster, clean_policy, tmp_path, delimiter, header, unnamed_field
):
    files = {"a.csv": format_csv([header, *NUMBERED_ROWS], delimiter=delimiter), "b.csv": format_csv([HEADER])}
    assert "input.csv.unnamed_field" in cluster.read_refusal(write_csv_job(tmp_path, files))
    assert cluster.compute_policy(write_csv_job(tmp_path, files, unnamed_field=unnamed_field)) == clean_policy


def test_shuffled_row_numbers_must_be_stated_from_reader_version_6(cluster, clean_policy, tmp_path):
    rows = [[*HEADER, "empty"], *random.Random(0).sample(NUMBERED_ROWS, len(ROWS))]
    files = {"a.tsv": format_csv(rows, delimiter="\t")}
    assert "input.csv.unnamed_field" in cluster.read_refusal(write_csv_job(tmp_path, files))
    assert cluster.compute_policy(write_csv_job(tmp_path, files, unnamed_field="first")) == clean_policy
    text = "age,accepted\n" + "".join(f"{age},1,\n" for age in range(20, 0, -1))
    assert count_rows(cluster, tmp_path, text, reader_version=5) == 20


def test_late_value_in_last_column_proves_row_numbers(cluster, clean_policy, tmp_path):
    rows = [[*HEADER, "sparse"], *NUMBERED_ROWS[:-1], [*NUMBERED_ROWS[-1][:-1], "called"]]
    assert cluster.compute_policy(write_csv_job(tmp_path, {"a.tsv": format_csv(rows, delimiter="\t")})) == clean_policy


@pytest.mark.parametrize("ages", [[25], [25, 40, 41], [0.5 + index for index in range(20)], [*range(20, 0, -1), 20]])
def test_trailing_delimiter_after_other_numbers_is_read(cluster, tmp_path, ages):
    assert count_rows(cluster, tmp_path, "age,accepted\n" + "".join(f"{age},1,\n" for age in ages)) == len(ages)


@pytest.mark.parametrize(
    "header", ["id,home,car,accepted", "id,car,home,accepted", '\ufeff"ID", Home,CAR,other', "id,home,car"]
)
@pytest.mark.parametrize("row_index", [3, 40_000])
def test_refuses_second_header(cluster, tmp_path, header, row_index):
    text = "id,home,car,accepted\n" + "L1,Y,N,1\n" * row_index + header + "\nL2,N,Y,0\n"
    conditions = [{"column": "home", "op": "==", "value": "Y"}]
    message = cluster.read_refusal(write_label_job(tmp_path, text, filter=conditions))
    assert f"row_index={row_index}," in message
    assert "is a second header" in message


@pytest.mark.parametrize(
    "text",
    [
        "0,1,2,accepted\n0,1,2,1\n2,1,0,0\n",
        "web,mail,first,accepted\nmail,web,x,1\nweb,web,web,0\n",
        "a,b,c,d,accepted\na,b,c,d,1\nb,a,d,c,0\n",
    ],
)
def test_values_that_are_column_names_are_rows(cluster, tmp_path, text):
    assert count_rows(cluster, tmp_path, text) == 2


@pytest.mark.parametrize("header", ["accepted,0,1", ",2023,accepted"])
def test_refuses_repeated_header_with_numeric_names(cluster, tmp_path, header):
    text = f"{header}\n1,0,1\n0,1,0\n" * 3
    conditions = [{"column": header.split(",")[1], "op": "==", "value": 1}]
    assert "is a second header" in cluster.read_refusal(write_label_job(tmp_path, text, filter=conditions))


@pytest.mark.parametrize("text", ["accepted,0,1\naccepted,0,1\naccepted,1,1\nno,0,1\n", "accepted\naccepted\nno\nno\n"])
def test_row_may_equal_header_whose_text_is_a_value(cluster, tmp_path, text):
    job_path = write_label_job(tmp_path, text)
    label = {"column": "accepted", "negative": "no", "positive": "accepted"}
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"label": label}))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 3


def test_row_may_differ_from_numeric_header_only_in_case(cluster, tmp_path):
    job_path = write_label_job(tmp_path, "id,0\nUS,1\nID,0\nFR,1\n")
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"label": {"column": "0"}}))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 3


def format_checkbox_table(null_text=""):
    choices = itertools.product(*([name, null_text] for name in ("Email", "SMS", "Phone", "Post")))
    rows = [[f"L{index}", *cells, "yes" if index % 3 else "no"] for index, cells in enumerate(choices)]
    return format_unquoted([["id", "email", "sms", "phone", "post", "accepted"], *rows * 2000], ",")


def write_checkbox_job(directory, text):
    job_path = write_label_job(directory, text)
    label = {"column": "accepted", "negative": "no", "positive": "yes"}
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"label": label}))
    return job_path


@pytest.mark.parametrize("null_text", ["", "NA"])
def test_cells_that_repeat_the_name_of_their_checkbox_column_are_rows(cluster, tmp_path, null_text):
    job_path = write_checkbox_job(tmp_path, format_checkbox_table(null_text))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 32_000


@pytest.mark.parametrize(
    "header", ["id,email,sms,phone,post,accepted", "key,email,sms,phone,post,accepted", "key,sms,email,phone,post,y"]
)
def test_refuses_second_header_among_checkbox_rows(cluster, tmp_path, header):
    message = cluster.read_refusal(write_checkbox_job(tmp_path, f"{format_checkbox_table()}{header}\n"))
    assert "row_index=32000," in message
    assert "is a second header" in message


def format_preference_table(unchecked_text):
    names = ["email", "sms", "phone", "post", "fax"]
    choices = itertools.product(names, *([name, unchecked_text] for name in names), ["yes", "no"])
    rows = [[f"L{index}", *cells] for index, cells in enumerate(choices)]
    return format_unquoted([["id", "preferred", *names, "accepted"], *rows], ",")


@pytest.mark.parametrize("unchecked_text", ["", "No"])
def test_checkboxes_beside_other_values_are_rows(cluster, tmp_path, unchecked_text):
    job_path = write_checkbox_job(tmp_path, format_preference_table(unchecked_text))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 320


@pytest.mark.parametrize(
    "header",
    [
        "id,preferred,email,sms,phone,post,fax,accepted",
        "key,choice,email,sms,phone,post,fax,y",
        "key,choice,email,sms,phone,post,No,accepted",
        ",,email,sms,phone,post,fax,",
    ],
)
def test_refuses_repeated_header_among_checkboxes_beside_other_values(cluster, tmp_path, header):
    text = format_preference_table("No")
    rows = text.partition("\n")[2]
    message = cluster.read_refusal(write_checkbox_job(tmp_path, text + f"{header}\n{rows}" * 3))
    assert "row_index=320," in message
    assert "is a second header" in message


@pytest.mark.parametrize("state_count", [20, 50, 2000])
def test_treatment_and_label_may_be_the_names_of_their_columns(cluster, tmp_path, state_count):
    states = [f"S{index}" for index in range(state_count)]
    rows = itertools.product(states, ["control", "treatment"], ["not accepted", "accepted"])
    text = format_unquoted([["state", "treatment", "accepted"], *rows], ",")
    job_path = write_label_job(tmp_path, text)
    label = {"column": "accepted", "negative": "not accepted", "positive": "accepted"}
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"label": label}))
    assert json.loads(cluster.compute_policy(job_path))["row_count"] == 4 * state_count
    for header in ["state,treatment,accepted", "region,accepted,treatment", "state,treatment,y"]:
        (tmp_path / "a.csv").write_text(f"{text}{header}\n")
        assert "is a second header" in cluster.read_refusal(job_path)


def declare_single_header(job_path):
    job = json.loads(job_path.read_text())
    job_path.write_text(json.dumps(job | {"input": job["input"] | {"csv": {"concatenated": False}}}))
    return job_path


def test_row_whose_label_names_its_column_only_beside_the_treatment(cluster, tmp_path):
    cells = [("control", "no"), ("treatment", "no"), ("treatment", "accepted")]
    rows = [[f"S{index}", *pair] for index in range(50) for pair in cells]
    job_path = write_label_job(tmp_path, format_unquoted([["state", "treatment", "accepted"], *rows], ","))
    label = {"column": "accepted", "negative": "no", "positive": "accepted"}
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"label": label}))
    assert "set input.csv.concatenated to false" in cluster.read_refusal(job_path)
    assert json.loads(cluster.compute_policy(declare_single_header(job_path)))["row_count"] == 150


def format_cumulative_table():
    names = ["email", "sms", "phone", "post"]
    choices = itertools.product(range(len(names) + 1), ["yes", "no"])
    rows = [
        [f"L{index}", *names[:count], *["No"] * (len(names) - count), label]
        for index, (count, label) in enumerate(choices)
    ]
    return format_unquoted([["id", *names, "accepted"], *rows], ",")


def test_refuses_many_distinct_second_headers(cluster, tmp_path):
    text = ""
    for week in range(20):
        text += f"{'key' if week else 'id'},email,sms,phone,post,{'y' if week else 'accepted'},week_{week}\n"
        text += "".join(f"L{week}x{index},No,No,No,No,{'yes' if index % 2 else 'no'},{index}\n" for index in range(20))
    assert "is a second header" in cluster.read_refusal(write_checkbox_job(tmp_path, text))


@pytest.mark.parametrize(("later_text", "min_accepted_count"), [("No", 4), ("Skipped", 0)])
def test_cumulative_checkboxes_of_many_distinct_records_are_rows(cluster, tmp_path, later_text, min_accepted_count):
    names = ["email", "sms", "phone", "post"]
    rows = [["id", *names, "accepted"]]
    for index in range(400):
        checked_count = index % 5
        cells = [*names[:checked_count], "No", *[later_text] * 3][:4]
        rows.append([f"L{index}", *cells, "yes" if index % 3 and checked_count >= min_accepted_count else "no"])
    text = format_unquoted(rows, ",")
    job_path = write_checkbox_job(tmp_path, text)
    assert "set input.csv.concatenated to false" in cluster.read_refusal(job_path)
    assert json.loads(cluster.compute_policy(declare_single_header(job_path)))["row_count"] == 400
    job_path = write_checkbox_job(tmp_path, f"{text}id,email,sms,phone,post,accepted\n")
    assert "is a second header" in cluster.read_refusal(declare_single_header(job_path))
    for header in ["id,email,sms,phone,post,accepted\n", "key,email,sms,phone,post,y\n"]:
        repeated_text = text.replace("\n", "\n" + header * 20, 1)
        assert "is a second header" in cluster.read_refusal(write_checkbox_job(tmp_path, repeated_text))


def test_cumulative_checkboxes_are_rows(cluster, tmp_path):
    assert (
        json.loads(cluster.compute_policy(write_checkbox_job(tmp_path, format_cumulative_table())))["row_count"] == 10
    )


@pytest.mark.parametrize(
    "header",
    [
        "id,email,sms,phone,post,accepted",
        "No,email,sms,phone,No,accepted",
        "key,email,sms,phone,post,y",
        "key,email,sms,post,phone,no",
    ],
)
def test_refuses_second_header_among_cumulative_checkboxes(cluster, tmp_path, header):
    message = cluster.read_refusal(write_checkbox_job(tmp_path, f"{format_cumulative_table()}{header}\n"))
    assert "row_index=10," in message
    assert "is a second header" in message


@pytest.mark.parametrize("delimiter", [",", ";", "\t", "|"])
@pytest.mark.parametrize("column_index", [0, 1, 3])
@pytest.mark.parametrize("distance", [1, 20_000])
def test_refuses_rows_between_stray_quotes(cluster, tmp_path, delimiter, column_index, distance):
    rows = [["id", "income", "accepted"], *([f"L{index}", index % 97, index % 2] for index in range(30_000))]
    for index, row in enumerate(rows):
        row.insert(column_index, {0: "note", 500: '"fresh start', 500 + distance: 'television 55"'}.get(index, "car"))
    text = format_unquoted(rows, delimiter)
    assert "holds whole rows" in cluster.read_refusal(write_label_job(tmp_path, text))
    assert count_rows(cluster, tmp_path, text, csv={"escape": '"'}) == 30_000 - distance
    assert count_rows(cluster, tmp_path, text, reader_version=3) == 30_000 - distance


@pytest.mark.parametrize(
    "addresses",
    [["12 Main St, Apt 4\nAustin, TX"] * 20, ["Suite, 4\n12, Main St", "a\nb", "c\nd"]],
    ids=["equal comma counts", "one coincidence"],
)
@pytest.mark.parametrize("key", [7, "Bob"])
def test_multiline_addresses_are_fields(cluster, tmp_path, addresses, key):
    text = format_csv([["key", "address", "accepted"], *([key, address, 1] for address in addresses)])
    assert count_rows(cluster, tmp_path, text) == len(addresses)


@pytest.mark.parametrize("delimiter", [";", "\t", "|"])
@pytest.mark.parametrize("address", ["1 Main St\nSpringfield, IL", "Bob\n1 Main St, Apt 4\nSpringfield, IL"])
@pytest.mark.parametrize("row_indices", [[40], [10, 40], [59], range(60)])
def test_lines_of_a_quoted_address_do_not_select_the_comma(cluster, tmp_path, delimiter, address, row_indices):
    rows = [[index % 2, address if index in row_indices else "2 High St"] for index in range(60)]
    text = format_csv([["accepted", "address"], *rows], delimiter=delimiter, quoting=csv.QUOTE_ALL)
    assert count_rows(cluster, tmp_path, text) == len(rows)


@pytest.mark.parametrize("size", [300 << 10, 3 << 20])
@pytest.mark.parametrize("line", ["a;b,c|d\te\n", "plain text "])
@pytest.mark.parametrize("layout", ["comma", "semicolon", "row numbers", "trailing delimiter"])
def test_long_fields_in_first_records(cluster, clean_policy, tmp_path, size, line, layout):
    rows = [[row[0], line * (size // len(line)), *row[2:]] for row in ROWS[:2]] + ROWS[2:]
    if layout == "row numbers":
        rows = [[index, *row] for index, row in enumerate(rows, 1)]
    if layout == "trailing delimiter":
        rows = [[*row, ""] for row in rows]
    text = format_csv([HEADER, *rows], delimiter="," if layout == "comma" else ";")
    assert cluster.compute_policy(write_csv_job(tmp_path, {"a.csv": text})) == clean_policy


def apply_policy(cluster, directory, policy, text, *options, exit_code=0):
    (directory / "policy.json").write_text(policy)
    (directory / "batch.csv").write_text(text)
    arguments = ["apply", directory / "policy.json", directory / "batch.csv", "--key=id", "--allow-drift", *options]
    output = directory / f"output{exit_code}"
    process = run_command(*arguments, "--output", output, *cluster.arguments, exit_code=exit_code)
    return process.stderr if exit_code else pyarrow.parquet.read_table(output)["id"].to_pylist()


@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_byte_order_marks_before_appended_rows_are_skipped(cluster, clean_policy, tmp_path, quoting):
    rows = [["id", *HEADER], *([f"L{index}", *row] for index, row in enumerate(ROWS))]
    parts = [format_csv(rows[offset : offset + 500], quoting=quoting) for offset in range(0, len(rows), 500)]
    text = "".join("\ufeff" + part for part in [*parts[:3], "", *parts[3:], ""])
    assert apply_policy(cluster, tmp_path, clean_policy, text) == [row[0] for row in rows[1:]]


def format_batch(row_count, last_key, offset=0.0):
    incomes = [round(abs(float(row[0])), 2) for row in ROWS[:row_count]]
    rows = [[f"L{index}", income, "Austin"] for index, income in enumerate(incomes)]
    return format_csv([["id", "income", "city"], *rows, [last_key, f"{sum(incomes) + offset:.2f}", ""]])


@pytest.mark.parametrize(("row_count", "key"), [(2, "Total"), (12_000, "Grand total"), (30, ""), (12_000, "Summe")])
def test_apply_refuses_totals_row(cluster, clean_policy, tmp_path, row_count, key):
    text = format_batch(row_count, key)
    assert "holds the sums" in apply_policy(cluster, tmp_path, clean_policy, text, exit_code=2)
    if "otal" in key:
        assert len(apply_policy(cluster, tmp_path, clean_policy, text, '--csv={"footer_line_count": 1}')) == row_count


@pytest.mark.parametrize(
    ("amount_format", "later_lines"),
    [('"${:,.2f}"', []), ('"{:,.0f}"', []), ("{}", ["Average,1", "Count,30"]), ("{}", ["% of total,100"])],
)
def test_refuses_formatted_totals_and_totals_before_means(cluster, tmp_path, amount_format, later_lines):
    amounts = range(900, 3900, 100)
    lines = [f"L{amount},{amount_format.format(amount)}" for amount in amounts]
    for total, is_refused in [(sum(amounts), True), (2 * sum(amounts), False)]:
        rows = [*lines, f"Total,{amount_format.format(total)}", *later_lines]
        job_path = write_label_job(tmp_path, "id,amount,accepted\n" + "".join(f"{row},0\n" for row in rows))
        process = run_command("inventory", job_path, *cluster.arguments, exit_code=2 if is_refused else 0)
        assert ("holds the sums" in process.stderr) == is_refused


def test_refuses_totals_row_after_a_row_number(cluster, tmp_path):
    def format_numbered_rows(row_count, last_row):
        lines = [f"{index},L{index},1,0\n" for index in range(row_count)]
        return f",id,amount,accepted\n{''.join(lines)}{row_count},{last_row},0\n"

    assert "holds the sums" in cluster.read_refusal(write_label_job(tmp_path, format_numbered_rows(30, "Total,30")))
    for row_count, last_row in [(30, "Bob,30"), (30, "Total Wine,31"), (3, "Total Wine,3")]:
        assert count_rows(cluster, tmp_path, format_numbered_rows(row_count, last_row)) == row_count + 1


def test_refuses_totals_row_in_an_earlier_block_than_the_last_row(cluster, tmp_path):
    lines = ["a,1,0\n"] * 100 + ["Total,100,0\n"] + [f"{'Mean' * 100_000},1,0\n"] * 3
    assert "holds the sums" in cluster.read_refusal(write_label_job(tmp_path, "id,amount,accepted\n" + "".join(lines)))


@pytest.mark.parametrize(("row_count", "key", "offset"), [(30, "Total Wine", 5000), (3, "Bob", 0), (30, "L30", 0)])
def test_last_row_that_resembles_totals_is_data(cluster, clean_policy, tmp_path, row_count, key, offset):
    assert apply_policy(cluster, tmp_path, clean_policy, format_batch(row_count, key, offset))[-1] == key


@pytest.mark.parametrize(
    "members",
    [
        {"features": ["accepted "]},
        {"label": {"column": " accepted"}, "features": ["accepted"]},
        {"features": ["offer\t"], "categorical": ["offer\t"]},
        {"treatment": {"column": "offer", "values": [0, 1], "strata": " offer"}},
        {"treatment": {"column": "offer", "values": [0, 1], "check_columns": ["accepted "]}},
        {"treatment": {"column": "accepted ", "values": [0, 1]}},
    ],
)
def test_padded_name_does_not_read_the_label_or_treatment(cluster, tmp_path, members):
    job_path = write_label_job(tmp_path, "offer,accepted \n" + "0,0\n0,1\n1,0\n1,1\n" * 100)
    job = json.loads(job_path.read_text()) | {"treatment": {"column": "offer", "values": [0, 1]}} | members
    job_path.write_text(json.dumps(job))
    assert "CSV names lose surrounding spaces" in cluster.read_refusal(job_path)


def write_amount_job(directory, missing_values):
    cells = ["99", "99.000", "-1", "-1.000", "9.999", "9,999", "k.A."]
    text = "amount;accepted\n" + "".join(f"{cell};1\n" * 2**index for index, cell in enumerate(cells))
    options = {"decimal_separator": ",", "thousands_separator": "."}
    job_path = write_label_job(directory, text, csv=options, filter=[{"column": "amount", "op": "!=", "value": 0}])
    job_path.write_text(json.dumps(json.loads(job_path.read_text()) | {"missing_values": {"amount": missing_values}}))
    return job_path


@pytest.mark.parametrize(("numbers", "row_count"), [([99, -1], 1 + 4), ([99000], 2), ([9999], 16), (["9.9990"], 32)])
def test_missing_numbers_match_grouped_cells_by_value(cluster, tmp_path, numbers, row_count):
    policy = json.loads(cluster.compute_policy(write_amount_job(tmp_path, [*numbers, "k.A."])))
    assert policy["filtered_row_count"] == 64 + row_count


def test_refuses_missing_number_with_thousands_point(cluster, tmp_path):
    assert "write 9999 for the integer" in cluster.read_refusal(write_amount_job(tmp_path, ["9.999", "k.A."]))
