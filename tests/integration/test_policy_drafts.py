"""`init --from` keeps a policy's tree, `show` and `report` explain it, and an edited policy is refused."""

import json

import exactsplit
import numpy as np
import pytest
from saved_policies import save_policy
from support.jobs import create_job, create_table, write_job
from support.program import run_command

TREE = {"criterion": "euclidean", "max_depth": 3, "min_leaf_rows": 100, "runner_up_count": 2}
MARKUP_NAME = "<b>y</b>"


def write_training_job(directory, seed=0, **members):
    table = create_table(6000, seed, **{MARKUP_NAME: np.arange(6000) % 7})
    job = create_job(features=["x", "channel", MARKUP_NAME], max_bins=50, tree=TREE) | members
    return write_job(directory, job, [table])


@pytest.fixture(scope="module")
def policy_path(cluster, tmp_path_factory):
    return save_policy(cluster, write_training_job(tmp_path_factory.mktemp("training")))[0]


def run_draft(cluster, directory, *arguments):
    """Returns the drafted job, and the path and the content of its policy."""
    run_command("init", *arguments, "--output", directory / "draft.json", *cluster.arguments)
    return json.loads((directory / "draft.json").read_text()), *save_policy(cluster, directory / "draft.json")


def list_rules(policy):
    keys = ["feature", "threshold", "category", "missing"]
    return [(node["id"], node["split"] and [node["split"].get(key) for key in keys]) for node in policy["nodes"]]


@pytest.mark.parametrize("other_filter", [None, [], [{"column": "x", "op": "<", "value": 2}]])
def test_draft_keeps_filter_unless_other_job_has_one(cluster, tmp_path, other_filter):
    conditions = [{"column": "x", "op": ">", "value": -1}]
    path, _ = save_policy(cluster, write_training_job(tmp_path / "training", input={"filter": conditions}))
    members = {} if other_filter is None else {"input": {"filter": other_filter}}
    other_path = write_training_job(tmp_path / "other", 1, **members)
    job = json.loads(run_command("init", "--from", path, "--job", other_path, *cluster.arguments).stdout)
    assert job["input"]["filter"] == (conditions if other_filter is None else other_filter)


def test_init_requests_runner_ups(cluster, policy_path, tmp_path):
    arguments = ["--label", "accepted", "--treatment", "offer", "--control", "control"]
    job, _, policy = run_draft(cluster, tmp_path, policy_path.parent / "data", *arguments)
    assert job["tree"]["runner_up_count"] == 3
    assert len(policy["nodes"][0]["runner_ups"]) == 2


@pytest.mark.parametrize(
    ("members", "regrown_nodes", "expected_nodes"),
    [
        ({}, [], list(range(1, 16))),
        ({}, ["2", "7"], [1, 3, 6, 12, 13]),
        ({"tree": TREE | {"runner_up_count": 0}}, ["1"], []),
        ({"format": 1, "tree": {"max_depth": 1}}, [], [1, 2, 3]),
        (
            {"treatment": create_job()["treatment"] | {"strata": "channel"}, "tree": TREE | {"max_depth": 1}},
            ["mail/1", "web/3"],
            [1, 2, 3, 1, 2],
        ),
    ],
)
def test_draft_reproduces_the_tree(cluster, tmp_path, members, regrown_nodes, expected_nodes):
    path, policy = save_policy(cluster, write_training_job(tmp_path / "training", **members))
    options = [text for node in regrown_nodes for text in ("--regrow", node)]
    job, _, steered_policy = run_draft(cluster, tmp_path, "--from", path, *options)
    node_ids = {node["id"] for node in policy["nodes"]}
    assert [entry["node"] for entry in job["tree"]["fixed_splits"]] == [
        node_id for node_id in expected_nodes if node_id in node_ids
    ]
    assert steered_policy["manifest"] == policy["manifest"] == job["manifest"]
    assert list_rules(steered_policy) == list_rules(policy)
    assert [node["counts"] for node in steered_policy["nodes"]] == [node["counts"] for node in policy["nodes"]]


def test_draft_from_bundle_keeps_the_tree_on_other_rows_and_verifies(cluster, policy_path, tmp_path):
    """The commands without the cluster's arguments use stores that have never seen the policy."""
    run_command("export", policy_path, "--bundle", "--output", tmp_path / "old.bundle", *cluster.arguments)
    write_training_job(tmp_path, seed=1)
    store, draft_path, new_path = ["--store", tmp_path / "store"], tmp_path / "draft.json", tmp_path / "new.json"
    assert "cannot find a job" in run_command("init", "--from", policy_path, *store, exit_code=2).stderr
    run_command("init", tmp_path / "data", "--from", tmp_path / "old.bundle", "--output", draft_path, *store)
    job = json.loads(draft_path.read_text())
    job["tree"]["min_leaf_rows"] = 50
    draft_path.write_text(json.dumps(job))
    run_command("run", draft_path, "--output", new_path, *store)
    old_policy, new_policy = json.loads(policy_path.read_text()), json.loads(new_path.read_text())
    assert list_rules(new_policy) == list_rules(old_policy)
    assert new_policy["nodes"][0]["counts"] != old_policy["nodes"][0]["counts"]
    run_command("export", new_path, "--bundle", "--output", tmp_path / "new.bundle", *store)
    assert "verified" in run_command("verify", tmp_path / "new.bundle", "--store", tmp_path / "other").stdout


@pytest.mark.parametrize(
    ("options", "message"),
    [(["--regrow", "64"], "the policy has no such node"), (["--label", "accepted"], "--from keeps the columns")],
)
def test_refuses_invalid_options(cluster, policy_path, options, message):
    assert message in run_command("init", "--from", policy_path, *options, *cluster.arguments, exit_code=2).stderr


def test_show_report_and_python_give_runner_ups_with_gaps(cluster, policy_path, tmp_path):
    _, path, policy = run_draft(cluster, tmp_path, "--from", policy_path, "--regrow", "2")
    root, regrown_node = policy["nodes"][:2]
    gain = float(regrown_node["split"]["gain"])
    gap = float(regrown_node["runner_ups"][0]["gain"]) - gain
    gap_text = f"{gap:+.4g} ({100 * gap / gain:+.1f}%)"
    text = run_command("show", path).stdout
    assert "all rows: node 1 [fixed]\n" in text and ": node 2\n" in text
    rows = [line.split() for line in text.partition("\nRunner-ups\n")[2].splitlines()[3:]]
    assert [row[:2] for row in rows[:5]] == [["1", "fixed"], ["1", "1"], ["1", "2"], ["2", "winner"], ["2", "2"]]
    assert " ".join(rows[4][4:6]) == gap_text
    page = run_command("report", path, policy_path.parent / "data", *cluster.arguments).stdout
    assert gap_text in page and "1 [fixed]" in page and MARKUP_NAME not in page
    tables = exactsplit.load_policy(path)
    assert tables.nodes["fixed"].tolist()[:2] == [True, False]
    assert tables.runner_ups[["node", "feature", "gap"]].to_numpy()[[0, 2]].tolist() == [
        [1, root["split"]["feature"], 0],
        [2, regrown_node["runner_ups"][0]["feature"], gap],
    ]


def swap_treatment(policy):
    policy["nodes"][-1]["treatment"] = "b" if policy["nodes"][-1]["treatment"] == "a" else "a"


@pytest.mark.parametrize(
    ("edit_policy", "message"),
    [
        (lambda policy: policy["nodes"][0].update(split=policy["nodes"][0]["runner_ups"][0]), "node 1: its gain is"),
        (swap_treatment, "but its counts give"),
        (lambda policy: policy["nodes"][1].update(counts=[[0, 0]] * 3), "node 1: its counts are not the sum"),
        (lambda policy: policy["nodes"][0].update(counts=[[0, 0]] * 3), "no rows of the control"),
        (lambda policy: policy.update(row_count=5), "row_count: it is 5"),
        (lambda policy: policy["settings"]["tree"].update(min_leaf_rows=5000), "a child has fewer rows"),
        (lambda policy: policy["cutoffs"][0].update(treatment="b"), 'cutoff "mail" of node 1: its value or treatment'),
        (lambda policy: policy["cutoffs"][0].update(status="empty"), "its status is empty"),
        (lambda policy: policy["settings"]["cutoffs"][0].update(max_selected_fraction="1/100"), "its constraints"),
        (lambda policy: policy["nodes"][0]["split"].update(threshold="0.25"), "node 1: threshold 0.25 is no edge"),
        (lambda policy: policy["cutoffs"][0].update(threshold="0.25"), "of node 1: threshold 0.25 is no edge"),
    ],
)
def test_refuses_edited_policy(cluster, policy_path, tmp_path, edit_policy, message):
    policy, path, data_path = json.loads(policy_path.read_text()), tmp_path / "edited.json", policy_path.parent / "data"
    edit_policy(policy)
    path.write_text(json.dumps(policy))
    commands = [
        ["evaluate", path, data_path, *cluster.arguments],
        ["apply", path, data_path, "--key", "x", "--output", tmp_path / "decisions", *cluster.arguments],
        ["diff", path, policy_path, data_path, *cluster.arguments],
        ["export", path, "--sql", "--table=input", *cluster.arguments],
    ]
    for command in commands if "no edge" in message else [*commands, ["show", path]]:
        error = run_command(*command, exit_code=2).stderr
        assert message in error and "init --from" in error


def test_export_checks_thresholds_in_the_default_store(tmp_path):
    policy = json.loads(run_command("run", write_training_job(tmp_path)).stdout)
    policy["nodes"][0]["split"]["threshold"] = "0.25"
    (tmp_path / "edited.json").write_text(json.dumps(policy))
    assert "is no edge" in run_command("export", tmp_path / "edited.json", "--sql", "--table=input", exit_code=2).stderr
