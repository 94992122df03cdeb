"""Samples a machine's CPU, disk and network counters for bench/time_table.py, until it is terminated.

Times are milliseconds. Needs only the standard library.

    python bench/machine_monitor.py --pid-file worker.pid --disk vda --interface eth0 --output $(hostname).csv &
"""

import argparse
import csv
import os
import time
from contextlib import suppress
from pathlib import Path

SECTOR_BYTES = 512
TICK_MILLISECONDS = 1000 // os.sysconf("SC_CLK_TCK")
MACHINE_TIMES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_machine_times() -> dict[str, int]:
    with Path("/proc/stat").open() as file:
        fields = file.readline().split()[1:]
    return {name: int(field) * TICK_MILLISECONDS for name, field in zip(MACHINE_TIMES, fields, strict=False)}


def read_process_times(process_id: int) -> dict[str, int]:
    with suppress(OSError):
        fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
        return {
            "worker_user": int(fields[11]) * TICK_MILLISECONDS,
            "worker_system": int(fields[12]) * TICK_MILLISECONDS,
        }
    return {"worker_user": 0, "worker_system": 0}


def read_io_counters(disk: str, interface: str) -> dict[str, int]:
    fields = Path("/sys/block", disk, "stat").read_text().split()
    sent_bytes = int(Path("/sys/class/net", interface, "statistics/tx_bytes").read_text())
    return {"disk_read_mb": int(fields[2]) * SECTOR_BYTES // 10**6, "sent_mb": sent_bytes // 10**6}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--pid-file", type=Path, required=True, help="has the worker's process id, which may change")
    parser.add_argument("--disk", required=True, help="a name in /sys/block")
    parser.add_argument("--interface", required=True, help="a name in /sys/class/net")
    parser.add_argument("--output", type=Path, required=True, help="each row has the increases since the previous one")
    parser.add_argument("--interval-seconds", type=float, default=0.25)
    arguments = parser.parse_args()
    previous: dict[str, int] = {}
    with arguments.output.open("w", buffering=1) as file:
        writer = csv.writer(file, lineterminator="\n")
        while True:
            counters = (
                {"time": time.time_ns() // 10**6}
                | read_machine_times()
                | read_process_times(int(arguments.pid_file.read_text() or 0))
                | read_io_counters(arguments.disk, arguments.interface)
            )
            if not previous:
                writer.writerow(counters)
            writer.writerow(max(0, value - previous.get(name, 0)) for name, value in counters.items())
            previous = counters
            time.sleep(arguments.interval_seconds)


if __name__ == "__main__":
    main()
