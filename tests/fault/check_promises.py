#!/usr/bin/env python3
"""Checks a running cluster against docs/guarantees.md while faults are injected from outside.

Run `prepare` once, `record` any number of times, `audit` after the last fault, and `check`. All but `prepare` need only
the standard library. Keep the history on one machine, in a directory that the faults do not affect.
"""

import argparse
import json
import os
import sys
import time
from pathlib import Path

from promise_check.checker import find_violations, summarize_history
from promise_check.client import RecordingClient
from promise_check.history import HistoryWriter, read_events
from promise_check.load import LoadGenerator, audit_jobs
from promise_check.workload import load_cases


def run_preparation(options):
    tests_directory = Path(__file__).resolve().parents[1]
    sys.path += [str(tests_directory), str(tests_directory / "integration")]
    from promise_check.preparation import prepare_workload  # Imports NumPy and pyarrow.

    prepare_workload(options.directory, options.long_rows)


def create_client(options):
    history = HistoryWriter(options.history)
    return RecordingClient(options.cluster.split(","), options.credentials, history, options.timeout)


def run_recording(options):
    client = create_client(options)
    cases = load_cases(options.workload, is_local=not options.shared_mount)
    selected_cases = [cases[name] for name in options.cases or cases]
    with LoadGenerator(client, options.seed) as load:
        load.start_submitters(options.submitters, selected_cases, options.max_workers or len(client.addresses))
        load.start_readers(options.readers)
        time.sleep(options.seconds)
        if options.exit_on_result:
            load.success_event.clear()
            has_result = load.success_event.wait(options.timeout)
            with client.history.lock:
                os._exit(0 if has_result else 1)  # Does not wait for the requests in progress.


def run_audit(options):
    audit_jobs(create_client(options))


def run_check(options):
    events = read_events(options.history)
    violations = find_violations(events)
    for violation in violations:
        print(f"{violation.promise}: request_id={violation.request_id} {violation.message}")
    print(json.dumps(summarize_history(events) | {"violation_count": len(violations)}))
    sys.exit(1 if violations else 0)


def parse_arguments():
    client = argparse.ArgumentParser(add_help=False)
    client.add_argument("--cluster", required=True, help="HOST:PORT[,...]. All but loopback addresses use mutual TLS")
    client.add_argument("--credentials", type=Path, required=True)
    client.add_argument("--history", type=Path, required=True, help="file to append to")
    client.add_argument("--timeout", type=float, default=300, help="seconds after which an operation counts as a hang")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)

    prepare = commands.add_parser("prepare", help="write input files, jobs and expected results")
    prepare.add_argument("directory", type=Path)
    prepare.add_argument("--long-rows", type=int, default=50_000_000, help="row count of the case synthetic_long")
    prepare.set_defaults(action=run_preparation)

    record = commands.add_parser("record", parents=[client], help="submit, cancel and read jobs")
    record.add_argument("--workload", type=Path, required=True, help="a copy of each worker's --data-directory")
    record.add_argument("--shared-mount", action="store_true", help="cite the workload by path instead of local://")
    record.add_argument("--seconds", type=float, required=True)
    record.add_argument("--exit-on-result", action="store_true", help="after --seconds, exit at the next saved result")
    record.add_argument("--cases", nargs="+", help="names in the workload's cases.json. Default: all")
    record.add_argument("--submitters", type=int, default=4)
    record.add_argument("--readers", type=int, default=4)
    record.add_argument("--max-workers", type=int, help="greatest worker_count of a job. Default: that of --cluster")
    record.add_argument("--seed", type=int, default=0)
    record.set_defaults(action=run_recording)

    audit = commands.add_parser("audit", parents=[client], help="read every acknowledged job and result again")
    audit.set_defaults(action=run_audit)

    check = commands.add_parser("check", help="print the violations and a summary; exit with 1 on a violation")
    check.add_argument("history", type=Path)
    check.set_defaults(action=run_check)
    return parser.parse_args()


if __name__ == "__main__":
    arguments = parse_arguments()
    arguments.action(arguments)
