"""Prints where a job's time went, as Markdown tables, from its trace and its machines' counters.

A member has finished a step when its last counting task ends. Its threads' time is divided as in the trace, and its
machine's CPU time as bench/machine_monitor.py sampled it. Both cover each step until 90% of the members have finished.

    python bench/time_table.py trace.json --monitor-directory monitors
"""

import argparse
import csv
import json
import statistics
from collections import Counter, defaultdict
from dataclasses import dataclass, field
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

COUNTING_ACTIVITIES = ("count", "stolen", "input_wait")
THREAD_COLUMNS = {
    "Count": ("count", "stolen"),
    "Merge, score": ("prepare", "merge", "finalize"),
    "Input wait": ("input_wait",),
    "Credit wait": ("credit_wait",),
    "Peer wait": ("peer_wait", "thread_wait"),
}
CPU_COLUMNS = ("Worker", "Its kernel", "Network, other", "Host", "Idle on disk", "Idle")
LAST_MEMBER_COUNT = 5


class Span(NamedTuple):
    begin: float
    end: float
    amounts: dict[str, float]  # They accrue evenly.


class Step(NamedTuple):
    name: str
    begin: float
    end: float
    finish_times: dict[str, float]  # By member.

    def get_finish_time(self, fraction: float) -> float:
        times = sorted(self.finish_times.values()) or [self.end]
        return times[min(len(times) - 1, int(fraction * len(times)))]


@dataclass
class Member:
    steps: dict[tuple[int, int, str], Span] = field(default_factory=dict)
    activities: list[Span] = field(default_factory=list)
    samples: list[Span] = field(default_factory=list)


def sum_amounts(spans: list[Span], begin: float, end: float) -> dict[str, float]:
    totals: dict[str, float] = defaultdict(float)
    for span in spans:
        if span.begin < end and begin < span.end:
            share = (min(end, span.end) - max(begin, span.begin)) / (span.end - span.begin)
            for name, amount in span.amounts.items():
                totals[name] += share * amount
    return totals


def read_samples(path: Path, origin_time: float, duration: float) -> list[Span]:
    samples = []
    end = -origin_time
    with path.open() as file:
        for text_row in csv.DictReader(file):
            row = {name: int(text) for name, text in text_row.items()}
            begin, end = end, end + row["time"] / 1000
            busy = sum(row[name] for name in ("user", "nice", "system", "irq", "softirq"))
            worker = (row["worker_user"], row["worker_system"])
            times = (*worker, busy - sum(worker), row["steal"], row["iowait"], row["idle"])
            if end > 0 and begin < duration:
                amounts = dict(zip(CPU_COLUMNS, times, strict=True)) | row
                samples.append(Span(begin, end, {name: float(amount) for name, amount in amounts.items()}))
    return samples


def read_members(trace_path: Path, monitor_directory: Path | None) -> dict[str, Member]:
    trace = json.loads(trace_path.read_text())
    events = trace["traceEvents"]
    addresses = {event["pid"]: event["args"]["name"] for event in events if event["name"] == "process_name"}
    members: dict[str, Member] = defaultdict(Member)
    for event in events:
        if event["ph"] != "X":
            continue
        member, arguments = members[addresses[event["pid"]]], event.get("args", {})
        span = Span(event["ts"] / 1e6, (event["ts"] + event["dur"]) / 1e6, {event["name"]: event["dur"] / 1e6})
        if "step_index" in arguments:
            member.steps[arguments["step_index"], arguments["epoch"], event["name"]] = span
        else:
            member.activities.append(span)
    if monitor_directory:
        duration = max(span.end for member in members.values() for span in member.steps.values())
        origin_time = trace["otherData"]["submission_time_ms"] / 1000
        for address, member in members.items():
            for path in monitor_directory.rglob(f"{address.rpartition(':')[0]}.csv"):
                member.samples = read_samples(path, origin_time, duration)
    return members


def list_steps(members: dict[str, Member]) -> list[Step]:
    steps = []
    for key in {key for member in members.values() for key in member.steps}:
        spans = {address: member.steps[key] for address, member in members.items() if key in member.steps}
        finish_times = {}
        for address, step in spans.items():
            tasks = (span for span in members[address].activities if step.begin <= span.begin < step.end)
            ends = [span.end for span in tasks if any(name in span.amounts for name in COUNTING_ACTIVITIES)]
            if ends:
                finish_times[address] = min(step.end, max(ends))
        begins, ends = [span.begin for span in spans.values()], [span.end for span in spans.values()]
        steps.append(Step(key[2], statistics.median(begins), statistics.median(ends), finish_times))
    return sorted(steps, key=lambda step: step.begin)


def print_table(header: list[str], rows: list[list[str]]) -> None:
    print(*(f"| {' | '.join(row)} |" for row in [header, ["---"] * len(header), *rows]), "", sep="\n")


def format_shares(amounts: list[float]) -> list[str]:
    return [f"{amount / sum(amounts):.0%}" if sum(amounts) else "" for amount in amounts]


def format_phase(name: str, steps: list[Step], members: dict[str, Member]) -> list[str]:
    totals: Counter[str] = Counter()
    for step in steps:
        end = step.get_finish_time(0.9)
        for member in members.values():
            totals.update(sum_amounts(member.activities + member.samples, step.begin, end))
    finish_seconds = [
        sum(max(0, step.get_finish_time(share) - step.begin) for step in steps) for share in (0.5, 0.9, 1)
    ]
    return [
        name if len(steps) == 1 else f"{name} ({len(steps)} steps)",
        *(f"{seconds:.1f}" for seconds in [sum(step.end - step.begin for step in steps), *finish_seconds]),
        *format_shares([sum(totals[name] for name in names) for names in THREAD_COLUMNS.values()]),
        *format_shares([totals[name] for name in CPU_COLUMNS]),
    ]


def print_last_members(step: Step, members: dict[str, Member]) -> None:
    """Compare the members that finished `step` last with the median one, each over its own time in the step."""
    columns = {"Count s": "count", "Stolen s": "stolen", "Input wait s": "input_wait", "Credit wait s": "credit_wait"}
    columns |= {"Disk MB": "disk_read_mb", "Sent MB": "sent_mb", "Host ms": "steal", "Idle on disk ms": "iowait"}
    figures = {}
    for address, finish_time in step.finish_times.items():
        totals = sum_amounts(members[address].activities + members[address].samples, step.begin, finish_time)
        figures[address] = [finish_time - step.begin, *(totals[name] for name in columns.values())]
    rows = sorted(figures.items(), key=lambda item: item[1])[-LAST_MEMBER_COUNT:]
    rows.insert(0, ("Medians", [statistics.median(values) for values in zip(*figures.values(), strict=True)]))
    print_table([step.name, "Finish", *columns], [[name, *(f"{x:.1f}" for x in values)] for name, values in rows])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("trace", type=Path)
    parser.add_argument("--monitor-directory", type=Path, help="has a file HOST.csv for each worker, at any depth")
    arguments = parser.parse_args()
    members = read_members(arguments.trace, arguments.monitor_directory)
    steps = list_steps(members)
    print(f"{len(members)} members, with steps from {steps[0].begin:.1f} to {steps[-1].end:.1f} s\n")
    phases = groupby(steps, key=lambda step: step.name)
    rows = [format_phase(name, list(phase_steps), members) for name, phase_steps in phases]
    print_table(["Phase", "Seconds", "Half", "90%", "Last", *THREAD_COLUMNS, *CPU_COLUMNS], rows)
    print_last_members(
        max(steps, key=lambda step: step.get_finish_time(1) - step.begin if step.finish_times else 0), members
    )


if __name__ == "__main__":
    main()
