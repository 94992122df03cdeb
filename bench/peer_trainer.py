"""Grows one tree with LightGBM or XGBoost on a job's Parquet files, and prints a Sample as JSON. peers.py runs it."""

import argparse
import json
import multiprocessing
import resource
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet
from measurement import Sample, get_core_count, run_command

BIN_COUNT = 4096
DEPTH = 6
FIRST_PORT = 12400
TREE_REPEATS = 3
LIGHTGBM_PARAMETERS = {
    "objective": "binary",
    "max_bin": BIN_COUNT,
    "max_depth": DEPTH,
    "num_leaves": 2**DEPTH,
    "min_data_in_leaf": 100,
    "force_col_wise": True,
    "verbosity": -1,
}


@contextmanager
def time_phase(sample: Sample, name: str) -> Iterator[None]:
    """Add the block's time to `sample`, and update its peak memory."""
    start_time, start_cpu_seconds = time.monotonic(), time.process_time()
    yield
    sample.phase_seconds[name] = time.monotonic() - start_time
    sample.seconds += sample.phase_seconds[name]
    sample.cpu_seconds += time.process_time() - start_cpu_seconds
    sample.peak_memory_bytes = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss * 1024


def read_rows(job_path: Path, rank: int = 0, process_count: int = 1) -> tuple[pa.Table, np.ndarray]:
    """Return the features and labels of one process's share of the files."""
    job = json.loads(job_path.read_text())
    files = sorted((job_path.parent / "data").iterdir())[rank::process_count]
    label = job["label"]["column"]
    table = pyarrow.parquet.read_table(files, columns=[*job["features"], label], pre_buffer=False)
    pa.default_memory_pool().release_unused()
    return table.drop_columns(label), table[label].to_numpy()


def train_lightgbm(job: Path, parameters: dict[str, Any], rank: int = 0, process_count: int = 1) -> Sample:
    """Time reading, binning and the first tree. The phase "fastest tree" is not part of the total."""
    import lightgbm  # Each library loads only in the process that measures it.

    sample = Sample(0, 0, {}, 0)
    parameters = LIGHTGBM_PARAMETERS | parameters
    with time_phase(sample, "read"):
        features, labels = read_rows(job, rank, process_count)
    with time_phase(sample, "bin"):
        booster = lightgbm.Booster(parameters, lightgbm.Dataset(features, labels, params=parameters))
    with time_phase(sample, "tree"):
        booster.update()
    sample.leaf_count = booster.dump_model()["tree_info"][0]["num_leaves"]
    repetitions = Sample(0, 0, {"first": sample.phase_seconds["tree"]}, 0)
    for index in range(TREE_REPEATS - 1):
        booster.rollback_one_iter()
        with time_phase(repetitions, str(index)):
            booster.update()
    sample.phase_seconds["fastest tree"] = min(repetitions.phase_seconds.values())
    return sample


def train_lightgbm_data_parallel(job: Path, parameters: dict[str, Any], process_count: int) -> Sample:
    """Return the sample of the slowest of `process_count` one-thread processes. Needs its own network namespace."""
    run_command("ip", "link", "set", "lo", "up")
    ports = range(FIRST_PORT, FIRST_PORT + process_count)
    machines = ",".join(f"127.0.0.1:{port}" for port in ports)
    parameters = parameters | {"tree_learner": "data", "num_threads": 1, "pre_partition": True}
    parameters |= {"machines": machines, "num_machines": process_count}
    tasks = [(job, parameters | {"local_listen_port": port}, rank, process_count) for rank, port in enumerate(ports)]
    with multiprocessing.get_context("spawn").Pool(process_count) as pool:
        return max(pool.starmap(train_lightgbm, tasks, chunksize=1), key=lambda sample: sample.seconds)


def train_xgboost(job: Path, parameters: dict[str, Any]) -> Sample:
    import xgboost

    sample = Sample(0, 0, {}, 0)
    parameters = {"objective": "binary:logistic", "max_bin": BIN_COUNT, "max_depth": DEPTH} | parameters
    with time_phase(sample, "read"):
        features, labels = read_rows(job)
    with time_phase(sample, "bin"):
        matrix = xgboost.QuantileDMatrix(features, labels, max_bin=BIN_COUNT, nthread=get_core_count())
    with time_phase(sample, "tree"):
        booster = xgboost.train(parameters | {"nthread": get_core_count()}, matrix, num_boost_round=1)
    sample.leaf_count = booster.get_dump()[0].count("leaf=")
    return sample


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("library", choices=["lightgbm", "lightgbm-data-parallel", "xgboost"])
    parser.add_argument("job", type=Path)
    parser.add_argument("--parameters", type=json.loads, default={}, help="JSON object of further library parameters")
    arguments = parser.parse_args()
    if arguments.library == "xgboost":
        sample = train_xgboost(arguments.job, arguments.parameters)
    elif arguments.library == "lightgbm":
        sample = train_lightgbm(arguments.job, {"num_threads": get_core_count()} | arguments.parameters)
    else:
        sample = train_lightgbm_data_parallel(arguments.job, arguments.parameters, get_core_count())
    print(json.dumps(asdict(sample)))


if __name__ == "__main__":
    main()
