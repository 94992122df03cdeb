"""Chromium prints the whole report on A4 paper, even with many treatments and long names."""

import os
import re
import shutil
import subprocess

import numpy as np
import pyarrow as pa
import pytest
from saved_policies import list_leaves, save_policy
from support.jobs import write_job
from support.program import run_command

TREATMENTS = [f"offer{index:02}_".ljust(80, "x") for index in range(10)]
FEATURE = "feature_".ljust(80, "x")
CUTOFF = 'the "spring" mail \U0001f469\u200d\U0001f4bb'


def write_long_name_job(directory):
    random = np.random.default_rng(5)
    feature, score = random.random((2, 40_000))
    offer = random.integers(0, len(TREATMENTS), len(feature))
    label = random.binomial(1, 0.1 + 0.8 * (offer == 1 + (feature * 9).astype(int)))
    cutoff = {"name": CUTOFF, "score": "score", "select": "above", "objective": "uplift", "scope": "leaf"}
    job = {
        "label": {"column": "outcome", "negative": "declined", "positive": "accepted"},
        "treatment": {"column": "offer", "values": TREATMENTS},
        "payoffs": {name: {"negative": -0.6, "positive": 250} for name in TREATMENTS},
        "features": [FEATURE],
        "tree": {"criterion": "euclidean", "max_depth": 4, "min_leaf_rows": 2000},
        "cutoffs": [cutoff | {"max_selected_fraction": 0.3}],
    }
    texts = {"offer": np.array(TREATMENTS)[offer], "outcome": np.where(label, "accepted", "declined")}
    return write_job(directory, job, [pa.table({FEATURE: feature, "score": score} | texts)])


def run_browser(path, *extra_options):
    browser = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert browser, "expected chromium on PATH, or its path in $CHROMIUM"
    options = ["--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
    options += ["--disable-component-update", "--disable-sync", *extra_options]
    options.append(f"--user-data-dir={path.with_name('profile')}")
    if os.geteuid() == 0:
        options.append("--no-sandbox")
    return subprocess.run([browser, *options, path], check=True, capture_output=True, text=True).stdout


def print_page(path):
    """Returns the path of the PDF."""
    run_browser(path, "--no-pdf-header-footer", f"--print-to-pdf={path.with_suffix('.pdf')}")
    return path.with_suffix(".pdf")


@pytest.fixture(scope="module")
def report(cluster, tmp_path_factory):
    """The path of the page, and its policy."""
    directory = tmp_path_factory.mktemp("report")
    policy_path, policy = save_policy(cluster, write_long_name_job(directory))
    options = ["--group", "offer", "--output", directory / "report.html", *cluster.arguments]
    run_command("report", policy_path, directory / "data", *options)
    return directory / "report.html", policy


def test_pdf_has_every_setting_leaf_treatment_and_cutoff_table(report):
    path, policy = report
    layout = subprocess.check_output(["pdftotext", "-raw", "-bbox", print_page(path), "-"], text=True)
    assert set(re.findall(r'<page width="(59)\d\.\d+" height="(84)\d\.', layout)) == {("59", "84")}
    words = re.findall(r'yMin="(.*?)" xMax="(.*?)" yMax="(.*?)">(.*?)<', layout)
    assert max(float(right) for _, right, _, _ in words) < 563, "text reaches into the margin of 12 mm"
    title_height = next(float(bottom) - float(top) for top, _, bottom, word in words if word == "report:")
    assert title_height > 12.5, "the page was scaled down to fit its widest element"

    text = "".join(word for *_, word in words)
    leaves = list_leaves(policy)
    for expected in ["Verdict", str(path.parent), "acceptedispositive", f"columnoffer;{TREATMENTS[0]}isthecontrol"]:
        assert expected in text
    assert text.count("250ifpositive,else-0.6") == len(TREATMENTS)
    for leaf in leaves:
        counts = np.array(leaf["counts"])[[TREATMENTS.index(leaf["treatment"]), 0]]
        assert "{:.2%}{:.2%}".format(*counts[:, 1] / counts.sum(axis=1)) in text
        assert f"Leaf{leaf['id']}offer" in text
    uplift_text = text[text.index("Upliftbyleaf") : text.index("Maximizes")]
    assert len(re.findall(r"\d,-?\d", uplift_text)) == len(leaves) * (len(TREATMENTS) - 1)
    assert len(re.findall(r"100\.00%[-\d.%]+violated(?=Leaf|\d+/|$)", text)) == len(leaves) > 4


@pytest.mark.parametrize("medium", ["screen", "print"])
def test_no_cell_is_clipped(report, medium):
    page = re.sub("<meta http-equiv.*>", "", report[0].read_text())  # The page's own policy forbids scripts.
    if medium == "print":
        page = page.replace("@media print {", "@media all { body { width: 186mm }")
    script = """
        const cells = [...document.querySelectorAll("td, th, li, dd, h3")];
        const clipped = cells.filter(cell => cell.scrollWidth > cell.clientWidth + 1 ||
            cell.scrollHeight > cell.clientHeight + 1 ||
            cell.getBoundingClientRect().right > document.body.getBoundingClientRect().right + 1);
        document.title = `${clipped.length} of ${cells.length}: ${clipped[0]?.textContent}`;"""
    path = report[0].with_name(f"{medium}.html")
    path.write_text(page.replace("</body>", f"<script>{script}</script></body>"))
    title = re.search("<title>(.*)</title>", run_browser(path, "--window-size=1024,768", "--dump-dom"))[1]
    assert re.match(r"0 of \d{3}", title), title


def test_page_shows_names_verbatim_caps_and_neighbors_of_each_threshold(report):
    path, policy = report
    page = path.read_text()
    assert CUTOFF.replace('"', "&#34;") in page
    charts = page[page.index('<h2 id="cutoff-0">') :]
    assert charts.count('<path class="limit" d="M90.0 0v') == charts.count(">25%</text>") == 2 * len(policy["cutoffs"])
    row = r"><td>[^<]*</td><td>\d+</td><td>([\d.]+)%.*\n"
    neighbors = re.findall(f'<tr{row}<tr class="policy"{row}<tr{row}', page)
    assert len(neighbors) == len(policy["cutoffs"])
    assert all(float(after) - float(before) < 4 for before, _, after in neighbors)
