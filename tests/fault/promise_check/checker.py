"""Checks a history against each promise. Each check_* function yields one message for each violation."""

import functools
import json
from collections import Counter, defaultdict
from dataclasses import dataclass

from promise_check.history import FINAL_STATES, get_state, is_acknowledgment

DEFAULT_FINGERPRINT_VERSION = 2

RESULT_STATUSES = {"succeeded": 200, "refused": 400, "cancelled": 500, "failed": 500}
EXPECTED_STATUSES = {"submit": {200, 201}, "submit_conflict": {400}, "result": set(RESULT_STATUSES.values())}
PLAN_REASONS = ("joined", "drains", "is slow")


@dataclass(frozen=True)
class Violation:
    promise: str
    request_id: str
    message: str


class JobHistory:
    """The events of one request id."""

    def __init__(self, events, texts):
        self.events = events
        self.expected = events[0]
        self.is_apply = self.expected["submission"].get("kind") == "apply"
        self.responses = sorted((event for event in events if event["type"] == "response"), key=lambda e: e["time"])
        self.final_responses = [response for response in self.responses if get_state(response) in FINAL_STATES]
        self.results = {event["digest"]: texts[event["digest"]] for event in self.responses if "digest" in event}

    def list_documents(self, state):
        return [response["document"] for response in self.responses if get_state(response) == state]

    def list_reports(self):
        responses = (response for response in self.responses if response["operation"] == "report")
        return [response["document"] for response in responses if response["status"] == 200]

    def list_operations(self, event_type):
        return [event["operation"] for event in self.events if event["type"] == event_type]

    def list_responses_after(self, predicate):
        """Returns the responses to requests that began after the first response that satisfies `predicate`."""
        first = next(filter(predicate, self.responses), None)
        return [response for response in self.responses if first and response["start_time"] > first["time"]]


def parse_policy(text):
    """Returns None unless `text` is a whole policy."""
    try:
        policy = json.loads(text)
    except ValueError:
        return None
    return policy if text.endswith("\n") and {"nodes", "cutoffs", "row_count"} <= policy.keys() else None


def is_unfinished(response):
    document = response.get("document", {})
    return get_state(response) not in {None, *FINAL_STATES} or "has not finished" in document.get("error", "")


def check_exact_result(job):
    digests = {*job.results, *(document["result_digest"] for document in job.list_documents("succeeded"))}
    # The result of `apply` depends on the plan, and check_apply_output compares it with _SUCCESS.
    expected = min(digests, default=None) if job.is_apply else job.expected["policy_digest"]
    for digest in digests - {expected}:
        yield f"result digest={digest}, expected {expected}"


def check_row_count(job):
    row_counts = {document["details"].get("row_count") for document in job.list_documents("succeeded")}
    for policy in filter(None, map(parse_policy, job.results.values())):
        roots = [node for node in policy["nodes"] if node["id"] == 1]  # One for each stratum.
        leaves = [node for node in policy["nodes"] if node["split"] is None]
        row_counts.add(policy["row_count"])
        for nodes in (roots, leaves):
            row_counts.add(sum(sum(counts) for node in nodes for counts in node["counts"]))
    expected = job.expected["submission"]["job"]["input"]["expected_row_count"]
    for row_count in row_counts - {expected}:
        yield f"row_count={row_count}, expected {expected}"


def check_whole_result(job):
    for digest, text in job.results.items():
        if not job.is_apply and parse_policy(text) is None:
            yield f"the result with digest={digest} is not a whole policy"


def check_outcome_cause(job):
    allowed_states = {"succeeded" if job.expected["policy_digest"] or job.is_apply else "refused"}
    if "cancel" in job.list_operations("request"):
        allowed_states.add("cancelled")
    faulty_file = job.expected.get("faulty_file")
    for response in job.final_responses:
        if faulty_file and get_state(response) == "refused" and faulty_file in response["document"]["error"]:
            continue
        if get_state(response) not in allowed_states:
            yield f"expected a state in {sorted(allowed_states)}: {response['document']}"


def check_apply_output(job):
    for response in job.final_responses if job.is_apply else []:
        status, output = response["document"], response["output"]
        if output["success_digest"] != status.get("result_digest"):
            yield f"state={status['state']}, but _SUCCESS has digest={output['success_digest']}"
        elif output["success_digest"] and output["file_count"] != status["details"]["file_count"]:
            yield f"the output has file_count={output['file_count']}, expected {status['details']['file_count']}"


def check_durability(job):
    for response in job.list_responses_after(is_acknowledgment):
        if response["status"] == 404:
            yield f"an acknowledged job is unknown: {response}"
    for response in job.list_responses_after(lambda event: get_state(event) in FINAL_STATES or "digest" in event):
        if is_unfinished(response):
            yield f"an acknowledged outcome is absent: {response}"


def check_single_outcome(job):
    keys = ("state", "result_digest", "error", "completion_time_ms")
    outcomes = {tuple(map(response["document"].get, keys)) for response in job.final_responses}
    result_statuses = {response["status"] for response in job.responses if response["operation"] == "result"}
    result_statuses &= EXPECTED_STATUSES["result"]
    if len(outcomes) > 1 or len(result_statuses | {RESULT_STATUSES[state] for state, *_ in outcomes}) > 1:
        yield f"expected one outcome, found outcomes={outcomes} and result_statuses={result_statuses}"
    for response in job.responses:
        if response["operation"] == "cancel" and is_unfinished(response):
            yield f"a cancellation reported no outcome: {response}"


def check_unknown_values(job):
    for document in job.list_documents("refused"):
        for value, row_count in (job.expected["unknown_values"] or {}).items():
            if f'"{value}": row_count={row_count},' not in document["error"]:
                yield f"the refusal lacks value={value!r} with row_count={row_count}: {document['error']}"


def check_idempotency(job):
    job_ids = {response["document"]["id"] for response in job.responses if get_state(response)}
    if len(job_ids) > 1:
        yield f"one request id has job_ids={sorted(job_ids)}"


def check_http_status(job):
    for response in job.responses:
        expected = {None, 503, *EXPECTED_STATUSES.get(response["operation"], {200})}
        if response["status"] not in expected or "malformed_body" in response.get("document", {}):
            yield f"unexpected response: {response}"


def check_termination(job):
    for operation in job.list_operations("timeout"):
        yield f"operation={operation} timed out; last response: {job.responses[-1]}"
    if any(map(is_acknowledgment, job.responses)) and not job.final_responses:
        yield f"an acknowledged job has no outcome; last response: {job.responses[-1]}"


JOB_CHECKS = {
    "exact_result": check_exact_result,
    "row_count": check_row_count,
    "whole_result": check_whole_result,
    "outcome_cause": check_outcome_cause,
    "apply_output": check_apply_output,
    "durability": check_durability,
    "single_outcome": check_single_outcome,
    "unknown_values": check_unknown_values,
    "idempotency": check_idempotency,
    "http_status": check_http_status,
    "termination": check_termination,
}


def check_fingerprints(jobs):
    """Jobs with one expected policy read the same rows, in different layouts."""
    fingerprints = defaultdict(set)
    for job in jobs:
        if job.is_apply:
            continue
        digest = job.expected["policy_digest"]
        if expected_fingerprint := job.expected.get("fingerprint"):
            fingerprints[digest, DEFAULT_FINGERPRINT_VERSION].add(expected_fingerprint)
        for document in job.list_documents("succeeded"):
            # Release 0.5.0 names no version. It computes the first, as does a job that cites its inventory.
            version = document["details"].get("fingerprint_version", 1)
            fingerprints[digest, version].add(document["details"].get("data_fingerprint"))
    for (digest, _), values in fingerprints.items():
        if len(values) > 1 or None in values:
            yield f"the rows of policy_digest={digest} have fingerprints={values}"


def check_progress(job, max_stall_seconds):
    """Repeated work is no progress. A job that is queued for its first plan need not advance."""
    max_position, progress_time = None, None
    for response in job.responses:
        if not (progress := response.get("document", {}).get("progress")):
            continue
        position = (progress["step_index"], progress["finished_tile_count"])
        if progress["epoch"] > 0 and (max_position is None or position > max_position):
            max_position, progress_time = position, response["time"]
        elif max_position and response["start_time"] - progress_time > max_stall_seconds:
            yield f"no progress beyond step and tile {max_position} for over {max_stall_seconds} s: {progress}"


def check_audit(events):
    if not events or events[-1]["type"] != "audit" or events[-1]["job_count"] == 0:
        yield "expected the history to end with an audit of at least one job"


def group_jobs(events):
    texts = {event["digest"]: event["text"] for event in events if event["type"] == "text"}
    events_by_request_id = defaultdict(list)
    for event in events:
        if event.get("request_id"):
            events_by_request_id[event["request_id"]].append(event)
    return {request_id: JobHistory(job_events, texts) for request_id, job_events in events_by_request_id.items()}


def find_violations(events):
    """Returns each job's first violation of each promise, and the violations that concern the whole history."""
    jobs = group_jobs(events)
    checks = dict(JOB_CHECKS)
    if bounds := [event["max_stall_seconds"] for event in events if event["type"] == "bound"]:
        checks["progress"] = functools.partial(check_progress, max_stall_seconds=max(bounds))
    violations = [
        Violation(promise, request_id, f"case={job.expected['case']}: {message}")
        for request_id, job in jobs.items()
        for promise, check in checks.items()
        if (message := next(check(job), None))
    ]
    violations += [Violation("fingerprint", "", message) for message in check_fingerprints(jobs.values())]
    return violations + [Violation("audit", "", message) for message in check_audit(events)]


def summarize_reports(jobs):
    """Counts the jobs that used each mechanism. A report covers only what its job's last root observed."""
    job_counts = Counter()
    for job in filter(JobHistory.list_reports, jobs):
        if not (report := job.list_reports()[0]):  # A cancellation completed a committed `apply` job.
            continue
        parameters = job.expected["submission"].get("parameters", {})
        job_counts["grids"] += parameters.get("row_group_width", 1) > 1 and report["worker_count"] > 1
        job_counts["changed_files"] += job.expected["case"].startswith("revision_")
        for keyword in PLAN_REASONS:
            job_counts[keyword] += any(keyword in plan["reason"] for plan in report["plans"] if plan["epoch"] > 1)
        job_counts["new_epoch"] += report["epochs"] > 1
        job_counts["stolen_tasks"] += any(worker["stolen_task_seconds"] > 0 for worker in report["workers"])
        has_guess = any(phase["name"] == "guess" for phase in report["phases"])
        job_counts["guess"] += has_guess
        job_counts["repaired_guess"] += has_guess and report["passes"] > 1
    return job_counts


def summarize_history(events):
    finished_jobs = [job for job in group_jobs(events).values() if job.final_responses]
    responses = [event for event in events if event["type"] == "response"]
    durations = [job.final_responses[0]["time"] - job.expected["time"] for job in finished_jobs]
    recovered_request_ids = {
        event["request_id"] for event in responses if event.get("document", {}).get("progress", {}).get("epoch", 0) > 1
    }
    return {
        "finished_job_count": len(finished_jobs),
        "states": Counter(get_state(job.final_responses[0]) for job in finished_jobs),
        "observed_recovery_count": len(recovered_request_ids),
        "succeeded_jobs_with": summarize_reports(finished_jobs),
        "max_job_seconds": round(max(durations, default=0), 1),
        "responses": Counter(str(response["status"] or "connection_error") for response in responses),
    }
