#!/usr/bin/env python3
"""Checks a running cluster against docs/guarantees.md while faults are injected from outside.

Run `prepare` once, `record` any number of times, `audit` after the last fault, and `check`. All but `prepare` need only
the standard library, and curl to change files on S3.
Keep the history on one machine, in a directory that the faults do not affect.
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
from promise_check.revisions import ChangingInput
from promise_check.workload import create_apply_cases, create_grid_cases, load_cases

REVISION_DIRECTORY_NAME = "revisions"


def run_preparation(options):
    tests_directory = Path(__file__).resolve().parents[1]
    sys.path += [str(tests_directory), str(tests_directory / "integration")]
    # These import NumPy and pyarrow.
    from promise_check.preparation import prepare_workload
    from promise_check.revision_preparation import prepare_revisions

    prepare_workload(options.directory, options.long_rows)
    if options.revisions:
        prepare_revisions(options.directory / REVISION_DIRECTORY_NAME, has_separate_stripes=True)


def create_client(options):
    history = HistoryWriter(options.history)
    return RecordingClient(options.cluster.split(","), options.credentials, history, options.timeout)


def run_recording(options):
    client = create_client(options)
    if options.max_stall:
        client.history.append_event("bound", max_stall_seconds=options.max_stall)
    cases = load_cases(options.workload, is_local=not options.shared_mount)
    cases = {name: cases[name] for name in options.cases or cases}
    apply_cases = create_apply_cases(cases, options.apply_outputs) if options.apply_outputs else {}
    if options.grids:
        cases |= create_grid_cases(cases)
    cases |= apply_cases
    max_worker_count = options.max_workers or len(client.addresses)
    with LoadGenerator(client, options.seed) as load:
        load.start_submitters(options.submitters, cases.values(), max_worker_count)
        for parent in options.changing_inputs:
            changing_input = ChangingInput(options.workload / REVISION_DIRECTORY_NAME, parent)
            load.start_changing_submitter(changing_input, max_worker_count)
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
    prepare.add_argument("--revisions", action="store_true", help="also write the files for --changing-inputs")
    prepare.set_defaults(action=run_preparation)

    record = commands.add_parser("record", parents=[client], help="submit, cancel and read jobs")
    record.add_argument("--workload", type=Path, required=True, help="a copy of each worker's --data-directory")
    record.add_argument("--shared-mount", action="store_true", help="cite the workload by path instead of local://")
    record.add_argument("--seconds", type=float, required=True)
    record.add_argument("--exit-on-result", action="store_true", help="after --seconds, exit at the next saved result")
    record.add_argument("--cases", nargs="+", help="names in the workload's cases.json. Default: all")
    record.add_argument(
        "--grids", action="store_true", help="also submit each case with several values of row_group_width"
    )
    record.add_argument(
        "--changing-inputs",
        nargs="+",
        default=[],
        help="shared directories or s3:// prefixes. One more submitter for each changes files there between its jobs",
    )
    record.add_argument("--apply-outputs", type=Path, help="shared directory. Also submit and cancel `apply` jobs")
    record.add_argument("--max-stall", type=float, help="seconds within which each job must advance during the faults")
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
