import os
import re
import subprocess
import sys

from support.program import PROGRAM, REPOSITORY, read_json, run_command

INTERPRETERS = {"sh": ["bash", "-euo", "pipefail", "-c"], "python": [sys.executable, "-c"]}


def test_tutorial_commands_succeed_and_print_the_quoted_output(tmp_path):
    blocks = re.findall(r"^```(\w+)\n(.*?)^```$", (REPOSITORY / "docs/tutorial.md").read_text(), re.M | re.S)
    variables = {"PATH": f"{PROGRAM.parent}:{os.environ['PATH']}", "PYTHONPATH": str(REPOSITORY / "python")}
    environment = os.environ | variables | {"no_proxy": "127.0.0.1"}
    output = ""
    try:
        for language, content in blocks:
            if language == "text":
                assert content in output
            else:
                output += subprocess.check_output(
                    [*INTERPRETERS[language], content], cwd=tmp_path, env=environment, text=True
                )
    finally:
        print(output)
        if (tmp_path / "cluster").exists():
            run_command("cluster", "down", "--directory", tmp_path / "cluster")
    assert "# TYPE exactsplit_" in output
    assert (tmp_path / "report.html").exists()
    evaluation = read_json("evaluate", tmp_path / "policy.json", tmp_path / "loans.parquet", "--filter=holdout == 1")
    assert evaluation["training_overlap"] == "none"
    assert not any(cutoff["violations"] for cutoff in evaluation["cutoffs"])
    assert {cutoff["name"] for cutoff in evaluation["cutoffs"] if cutoff["row_count"] > 0} == {"mail", "approve"}
