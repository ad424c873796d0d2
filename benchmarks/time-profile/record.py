#!/usr/bin/env python3
"""Records the time use of one Linux host and of its brokers, until it is terminated.

Each CSV row has the increases since the previous row. Times are in milliseconds.
"""
import argparse
import csv
import http.client
import json
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator, Mapping
from os import cpu_count, sysconf
from pathlib import Path

from columns import COLUMNS, COUNTER_NAMES, GAUGE_NAMES, HISTOGRAM_BOUNDS_MILLIS, HISTOGRAM_NAMES

TICK_MILLIS = 1000 / sysconf("SC_CLK_TCK")
SCRAPE_TIMEOUT_SECONDS = 5
THREAD_CLASS_PATTERNS = {
    "loop": re.compile(r"control-|data-"),
    "disk": re.compile(r"seglog-(log|cleaner|read|prefetch|maintena)|raft-journal|disk-probe"),
    "compiler": re.compile(r"C[12] Compiler"),
    "collector": re.compile(r"VM Thread|GC Thread|G1 "),
}
SAMPLE_PATTERN = re.compile(
    r'^seglog_(%s)(?:_total|_duration_seconds_bucket\{.*le="(.*)"\})? (\S+)$'
    % "|".join([*COUNTER_NAMES, *GAUGE_NAMES, *HISTOGRAM_NAMES]),
    re.MULTILINE,
)


def subtract_counters(current: Mapping[str, float], previous: Mapping[str, float]) -> dict[str, float]:
    return {name: max(0, value - previous.get(name, 0)) for name, value in current.items()}


def read_host_counters() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:9]
    user, nice, system, idle, io_wait, irq, soft_irq, steal = (int(value) * TICK_MILLIS for value in ticks)
    disks = [
        [int(value) for value in (device / "stat").read_text().split()]
        for device in Path("/sys/block").iterdir()
        if (device / "device").exists()
    ]
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values))
    return {
        "busy": user + nice + system + irq + soft_irq,
        "idle": idle + io_wait,
        "steal": steal,
        "disk_busy": sum(disk[9] for disk in disks),
        "disk_writes": sum(disk[4] for disk in disks),
        "disk_written_kib": sum(disk[6] for disk in disks) / 2,
        "sent_packets": int(tcp["OutSegs"]),
        "resent_packets": int(tcp["RetransSegs"]),
    }


def read_task(directory: Path) -> tuple[str, float, float]:
    """Returns the name, the user time and the system time of a process or a thread."""
    head, _, tail = (directory / "stat").read_text().rpartition(")")
    fields = tail.split()
    return head.partition("(")[2], int(fields[11]) * TICK_MILLIS, int(fields[12]) * TICK_MILLIS


def measure_processor_millis() -> float:
    """Returns the CPU time of a fixed calculation, which is greater on a slower host."""
    start_seconds = time.thread_time()
    sum(value * value for value in range(20_000))
    return (time.thread_time() - start_seconds) * 1000


class ProcessSampler:
    """The CPU time of one process, by thread class."""

    def __init__(self, pid: int) -> None:
        self.directory = Path(f"/proc/{pid}")
        self.totals_by_task: dict[str, dict[str, float]] = {}
        self.ignored_thread_ids: set[str] = set()

    def read_increases(self) -> Iterator[dict[str, float]]:
        """Yields the increases of the process and of each classified thread."""
        try:
            yield self.update_totals("process", {"process": sum(read_task(self.directory)[1:])})
            threads = list((self.directory / "task").iterdir())
        except OSError:
            return  # The process has exited.
        for thread in threads:
            try:
                if thread.name not in self.ignored_thread_ids:
                    yield self.update_totals(thread.name, self.read_thread(thread))
            except OSError:
                continue  # The thread has exited.

    def read_thread(self, thread: Path) -> dict[str, float]:
        name, user_millis, system_millis = read_task(thread)
        thread_class = next((key for key, pattern in THREAD_CLASS_PATTERNS.items() if pattern.match(name)), None)
        if thread_class == "loop":
            queued_nanos = int((thread / "schedstat").read_text().split()[1])
            return {"loop_user": user_millis, "loop_system": system_millis, "loop_queued": queued_nanos / 1e6}
        if thread_class:
            return {thread_class: user_millis + system_millis}
        if thread.name in self.totals_by_task:  # A new thread has its parent's name at first.
            self.ignored_thread_ids.add(thread.name)
        return {}

    def update_totals(self, task: str, totals: dict[str, float]) -> dict[str, float]:
        increases = subtract_counters(totals, self.totals_by_task.get(task, {}))
        self.totals_by_task[task] = totals
        return increases


class MetricScraper:
    """Reads one broker's metrics on its own thread, so that a paused broker delays no row."""

    def __init__(self, address: str, interval_seconds: float) -> None:
        self.totals: Mapping[str, float] = {}
        self.reported_totals: Mapping[str, float] = {}
        threading.Thread(target=self.scrape_forever, args=(address, interval_seconds), daemon=True).start()

    def scrape_forever(self, address: str, interval_seconds: float) -> None:
        connection = http.client.HTTPConnection(address, timeout=SCRAPE_TIMEOUT_SECONDS)
        while True:
            # The answer should arrive shortly before the next row.
            time.sleep(interval_seconds - (time.time() + interval_seconds / 4) % interval_seconds)
            try:
                connection.request("GET", "/metrics")
                self.totals = parse_metrics(connection.getresponse().read().decode())
            except (OSError, http.client.HTTPException):
                connection.close()

    def read_increases(self) -> dict[str, float]:
        previous, self.reported_totals = self.reported_totals, self.totals
        gauges = {name: self.reported_totals.get(name, 0) for name in GAUGE_NAMES}
        return subtract_counters(self.reported_totals, previous) | gauges


def parse_metrics(text: str) -> dict[str, float]:
    values: dict[str, float] = {}
    for name, bound, value in SAMPLE_PATTERN.findall(text):
        if bound:
            bound_millis = float(bound) * 1000
            if bound_millis not in HISTOGRAM_BOUNDS_MILLIS:
                continue
            name = f"{name}_{bound_millis:g}"
        values[name] = values.get(name, 0) + float(value)
    return values


def list_brokers(cluster_directory: Path) -> dict[int, str]:
    """Returns the HTTP address of each pid. The result is empty until the launcher has saved its state."""
    try:
        brokers = json.loads((cluster_directory / "cluster.json").read_text())["brokers"]
    except FileNotFoundError:
        return {}
    return {broker["pid"]: broker["http_address"] for broker in brokers}


def record_rows(options: argparse.Namespace) -> None:
    writer = csv.DictWriter(options.output, COLUMNS, restval=0, lineterminator="\n")
    writer.writeheader()
    samplers: dict[int, ProcessSampler] = {pid: ProcessSampler(pid) for pid in options.pid}
    scrapers: dict[int, MetricScraper] = {}
    host_totals = read_host_counters()
    while True:
        time.sleep(options.interval - time.time() % options.interval)
        for pid, address in (list_brokers(options.dir) if options.dir else {}).items():
            if pid not in samplers:
                samplers[pid] = ProcessSampler(pid)
                scrapers[pid] = MetricScraper(address, options.interval)
        previous_totals, host_totals = host_totals, read_host_counters()
        row: Counter[str] = Counter(subtract_counters(host_totals, previous_totals))
        row.update(
            epoch_millis=int(time.time() * 1000), cores=cpu_count(), probe_micros=int(measure_processor_millis() * 1000)
        )
        for pid, sampler in samplers.items():
            for increases in sampler.read_increases():
                row.update(increases)
                if "loop_user" in increases:
                    row["loops"] += 1
                    row["busiest_loop"] = max(row["busiest_loop"], round(sum(increases.values())))
            if pid in scrapers and sampler.directory.exists():
                row.update(scrapers[pid].read_increases())
        writer.writerow({name: round(value) for name, value in row.items()})
        options.output.flush()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=argparse.FileType("w"), help="the CSV file")
    parser.add_argument("--dir", type=Path, help="this host's cluster directory, which need not exist yet")
    parser.add_argument("--pid", type=int, action="append", default=[], help="a load generator on this host")
    parser.add_argument("--interval", type=int, choices=range(1, 11), default=1, help="seconds per row")
    return parser.parse_args()


if __name__ == "__main__":
    record_rows(parse_options())
