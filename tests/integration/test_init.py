import datetime
import json
import os
import pty

import numpy as np
import pyarrow as pa
import pytest
from support.jobs import create_table, replace_values, write_job
from support.program import run_command, start_command

ROW_COUNT = 1200
COLUMNS = ["--label", "accepted", "--treatment", "offer"]


@pytest.fixture
def run_init(cluster, tmp_path):
    def run_with_options(*options, exit_code=0):
        return run_command("init", "data", *options, *cluster.arguments, cwd=tmp_path, exit_code=exit_code)

    return run_with_options


@pytest.mark.parametrize("file_argument", ["tables", "csv_tables"])
def test_drafts_runnable_job_and_names_skipped_columns(cluster, tmp_path, run_init, file_argument):
    random = np.random.default_rng(1)
    usable = {
        "income": random.integers(10**6, 10**8, ROW_COUNT),
        "paid": random.integers(0, 900, ROW_COUNT),
        "rare_flag": np.arange(ROW_COUNT) == ROW_COUNT - 1,
        "region_id": random.integers(0, 9, ROW_COUNT),
        'say "hi"': random.choice(["NA", "EU"], ROW_COUNT),
    }
    unusable = {
        "serial": random.permutation(ROW_COUNT),
        "customerId": random.integers(0, 10**6, ROW_COUNT),
        "hash": random.integers(0, 2**62, ROW_COUNT),
        "reference": [f"loan-{index}" for index in range(ROW_COUNT)],
        "constant": [7] * ROW_COUNT,
        "absent": pa.nulls(ROW_COUNT, pa.float64()),
        "mistyped": ["0.5x", *random.random(ROW_COUNT - 1).astype(str)],
        "partial": random.random(ROW_COUNT),
    }
    table = create_table(**usable, **unusable)
    write_job(tmp_path, {}, **{file_argument: [table[:700], table[700:].drop_columns("partial")]})

    summary = run_init(*COLUMNS, "--control", "control", "--output", "draft.json").stderr

    job = json.loads((tmp_path / "draft.json").read_text())
    assert job["input"] == {"paths": ["data"]}
    assert job["treatment"]["values"] == ["control", "a", "b"]
    assert job["features"] == sorted(["x", "channel", *usable])
    assert job["categorical"] == ["channel", "region_id", 'say "hi"']
    assert [name for name in unusable if f"skipped {name}: " not in summary] == []
    assert "mistyped: 1 of its 1200 values are not numbers" in summary
    assert f'"b": {table["offer"].to_pylist().count("b")} rows' in summary
    assert json.loads(cluster.compute_policy(tmp_path / "draft.json"))["row_count"] == ROW_COUNT


def test_applies_overrides_and_filter_without_treatment(tmp_path, run_init):
    index = np.arange(ROW_COUNT)
    write_job(tmp_path, {}, [create_table(zip=index % 50, holdout=index % 2, day=[datetime.date.min] * ROW_COUNT)])
    process = run_init("--label", "accepted", "--exclude", "offer", "--categorical", "zip", "--filter", "holdout == 0")
    job = json.loads(process.stdout)
    assert job["input"]["filter"] == [{"column": "holdout", "op": "==", "value": 0}]
    assert (job["features"], job["categorical"]) == (["channel", "x", "zip"], ["channel", "zip"])
    assert "skipped day: its type is unsupported" in process.stderr


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (COLUMNS, 'pass --control with one of ["a", "b", "control"]'),
        ([*COLUMNS, "--control", "none"], "pass --control with one of"),
        (["--label", "answer"], 'pass --positive with one of ["no", "yes"]'),
        (["--label", "channel"], "has 3 distinct values, expected 2"),
        (["--label", "Accepted"], 'column "Accepted" is missing'),
        (["--label", "incomplete"], "is missing in 1 rows"),
        (["--label", "accepted", "--treatment", "x"], "at least 100 distinct values, expected 2 to 64"),
        (["--label", "accepted", "--exclude", "y"], 'no column "y"'),
        (["--label", "accepted", "--filter", "x > 99"], "removes all 1200 rows"),
        (["--label", "accepted", "--filter", "x > 0 and x < 1"], "repeat --filter"),
        (["--label", "accepted", "--output", "job.json"], "it exists"),
    ],
)
def test_refuses_instead_of_guessing(tmp_path, run_init, options, message):
    table = create_table(answer=["yes", "no"] * 600, incomplete=[0, 1] * 600)
    write_job(tmp_path, {}, [replace_values(table, "incomplete", {5: None})])
    process = run_init(*options, exit_code=2)
    assert message in process.stderr
    assert process.stdout == ""


def test_prompts_for_positive_label_and_control_on_terminal(cluster, tmp_path):
    write_job(tmp_path, {}, [create_table(accepted=["yes", "no"] * 600)])
    controller, terminal = pty.openpty()
    with os.fdopen(controller, "wb", buffering=0) as keyboard, os.fdopen(terminal):
        process = start_command(
            "init", tmp_path / "data", *COLUMNS, *cluster.arguments, stdin=terminal, stderr=terminal
        )
        keyboard.write(b"yes\nunknown\nb\n")
        job = json.loads(process.communicate(timeout=120)[0])
    assert job["label"] == {"column": "accepted", "negative": "no", "positive": "yes"}
    assert job["treatment"]["values"] == ["b", "a", "control"]
