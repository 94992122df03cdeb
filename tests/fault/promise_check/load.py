"""The clients' behavior: concurrent submitters and readers, and the audit that follows them."""

import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

from promise_check.client import Job, is_final
from promise_check.history import get_state, is_acknowledgment, read_events

READ_INTERVAL = 0.03
RECENT_JOB_COUNT = 6
AUDIT_THREAD_COUNT = 16


class LoadGenerator(contextlib.AbstractContextManager):
    """Runs client threads. Leaving the context stops them, and does not wait for their jobs."""

    def __init__(self, client, seed=0):
        self.client = client
        self.random = random.Random(seed)
        self.jobs = []
        self.final_responses = []
        self.stop_event = threading.Event()
        self.success_event = threading.Event()
        self.executor = ThreadPoolExecutor(max_workers=256)
        self.futures = []

    def __exit__(self, *_):
        self.stop_threads()

    def stop_threads(self):
        self.stop_event.set()
        self.executor.shutdown()
        for future in self.futures:
            future.result()

    def start_threads(self, thread_count, action, *arguments):
        def repeat_action(generator):
            while not self.stop_event.is_set():
                with contextlib.suppress(TimeoutError):  # The history has the event.
                    action(generator, *arguments)

        for _ in range(thread_count):
            self.futures.append(self.executor.submit(repeat_action, random.Random(self.random.random())))

    def start_readers(self, thread_count):
        self.start_threads(thread_count, self.read_job)

    def start_submitters(self, thread_count, cases, max_worker_count):
        pinned_cases = [self.client.pin_inventory(case) if case.is_local() else case for case in cases]
        self.start_threads(thread_count, self.run_job, pinned_cases, max_worker_count)

    def start_changing_submitter(self, changing_input, max_worker_count):
        self.start_threads(1, self.run_job_on_next_revision, changing_input, max_worker_count)

    def run_job_on_next_revision(self, generator, changing_input, max_worker_count):
        case = changing_input.write_next_revision(generator)
        response = self.run_job(
            generator, [self.client.pin_inventory(case) if case.is_local() else case], max_worker_count
        )
        changing_input.has_manifest |= get_state(response) == "succeeded"

    def read_job(self, generator):
        if self.jobs:
            job = generator.choice(self.jobs[-RECENT_JOB_COUNT:] if generator.random() < 0.8 else self.jobs)
            self.client.send_request(generator.choice(["status", "result"]), job)
        self.stop_event.wait(READ_INTERVAL)

    def run_job(self, generator, cases, max_worker_count):
        """Returns the last response with the job's status, or {} if the submission is refused."""
        job = self.client.create_job(
            generator.choice(cases), generator.randint(0, max_worker_count), reuses_histograms=len(self.jobs) % 4 == 0
        )
        self.client.submit_job(job)
        if not job.job_id:
            return {}
        self.jobs.append(job)
        self.send_optional_request(generator, job)
        response = self.client.retry_request(
            "wait", job, is_complete=lambda response: is_final(response) or self.stop_event.is_set()
        )
        if is_final(response):
            self.final_responses.append(response)
            if get_state(response) == "succeeded":
                self.success_event.set()
            self.client.send_request("result", job)
        return response

    def send_optional_request(self, generator, job):
        weights = [10, 5, 50, 35] if job.submission.get("kind") == "apply" else [10, 5, 10, 75]
        match generator.choices(["submit", "submit_conflict", "cancel", None], weights=weights)[0]:
            case "submit":
                self.client.send_request("submit", job, job.submission)
            case "submit_conflict":
                other_job = job.submission["job"] | {"max_bins": 17}
                self.client.send_request("submit_conflict", job, job.submission | {"job": other_job})
            case "cancel":
                self.stop_event.wait(generator.expovariate(10))
                self.client.send_request("cancel", job)


def audit_jobs(client):
    """Waits for every acknowledged job in the client's history, and reads its result and report. Submits nothing."""

    def audit_job(request_id, job_id):
        with contextlib.suppress(TimeoutError):  # The history has the event.
            job = Job(request_id, job_id)
            if get_state(client.wait_for_outcome(job)) == "succeeded":
                client.retry_request("report", job)
            client.retry_request("result", job)

    with client.history.lock:
        events = read_events(client.history.path)
    for event in events:
        if event.get("submission", {}).get("kind") == "apply":
            client.output_paths[event["request_id"]] = event["submission"]["parameters"]["output"]
    acknowledgments = filter(is_acknowledgment, events)
    job_ids = {event["request_id"]: event["document"]["id"] for event in acknowledgments}
    with ThreadPoolExecutor(AUDIT_THREAD_COUNT) as executor:
        list(executor.map(audit_job, job_ids.keys(), job_ids.values()))
    client.history.append_event("audit", job_count=len(job_ids))
