#!/usr/bin/env python3
"""Prints, as Markdown, where the recorded hosts spent the time of each phase."""
import argparse
import csv
import math
import statistics
from collections import Counter
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from columns import COUNTER_NAMES, HISTOGRAM_BOUNDS_MILLIS

Row = dict[str, int]

# A host has finished when it has this share of its count, because background work never ends.
FINISHED_SHARE = 0.98


@dataclass(frozen=True)
class Phase:
    name: str
    start_millis: int
    end_millis: int
    work_column: str

    @staticmethod
    def parse_line(line: str) -> "Phase":
        name, start_millis, end_millis, work_column = line.strip().split(",")
        return Phase(name, int(start_millis), int(end_millis), work_column)


def read_rows(file: Path) -> list[Row]:
    """Omits a last row that was incomplete when the file was copied."""
    lines = file.read_text().split("\n")[:-1]
    return [{name: int(value) for name, value in row.items()} for row in csv.DictReader(lines)]


def select_rows(rows: Sequence[Row], start_millis: float, end_millis: float) -> list[Row]:
    """Returns the rows whose interval has its middle between the two times."""
    return [
        row
        for previous, row in zip(rows, rows[1:])
        if start_millis <= (previous["epoch_millis"] + row["epoch_millis"]) / 2 < end_millis
    ]


def sum_rows(rows: Sequence[Row]) -> Counter[str]:
    totals: Counter[str] = Counter()
    for row in rows:
        interval_millis = (row["busy"] + row["idle"] + row["steal"]) // row["cores"]
        totals.update(row, rows=1, wall=interval_millis, loop_wall=interval_millis * row["loops"])
    return totals


def find_finish_millis(rows: Sequence[Row], work_column: str) -> int | None:
    """Returns None for a host that did none of the work."""
    values = [row[work_column] for row in rows]
    if not any(values):
        return None
    if work_column == "ready":
        return rows[values.index(max(values))]["epoch_millis"]
    threshold = FINISHED_SHARE * sum(values)
    return next(row["epoch_millis"] for index, row in enumerate(rows) if sum(values[: index + 1]) >= threshold)


def get_percentile(sorted_values: Sequence[int], percentile: float) -> int:
    return sorted_values[math.ceil(len(sorted_values) * percentile / 100) - 1]


def format_share(part: float, whole: float) -> str:
    return f"{100 * part / whole:.0f}%" if whole else "-"


def format_histogram(totals: Counter[str], name: str) -> str:
    """Returns the upper bounds of the buckets that hold the p50 and the p99."""
    count = totals[f"{name}_inf"]
    if not count:
        return "-"
    return "; ".join(
        next(f"≤{bound:g}" for bound in HISTOGRAM_BOUNDS_MILLIS if totals[f"{name}_{bound:g}"] >= share * count)
        for share in (0.5, 0.99)
    )


def describe_time_use(totals: Counter[str]) -> dict[str, str]:
    capacity = totals["busy"] + totals["idle"] + totals["steal"]
    jvm_millis = totals["compiler"] + totals["collector"]
    running_millis = totals["loop_user"] + totals["loop_system"]
    return {
        "CPU: loops, user": format_share(totals["loop_user"], capacity),
        "CPU: loops, kernel": format_share(totals["loop_system"], capacity),
        "CPU: disk threads": format_share(totals["disk"], capacity),
        "CPU: compiler and collector": format_share(jvm_millis, capacity),
        "CPU: other threads": format_share(totals["process"] - running_millis - totals["disk"] - jvm_millis, capacity),
        "CPU: other processes": format_share(totals["busy"] - totals["process"], capacity),
        "CPU: stolen": format_share(totals["steal"], capacity),
        "CPU: idle": format_share(totals["idle"], capacity),
        "Disk busy": format_share(totals["disk_busy"], totals["wall"]),
        "A loop runs": format_share(running_millis, totals["loop_wall"]),
        "A loop waits for a core": format_share(totals["loop_queued"], totals["loop_wall"]),
        "A host's busiest loop does either": format_share(totals["busiest_loop"], totals["wall"]),
    }


def describe_hosts(totals_by_host: Sequence[Counter[str]], work_column: str) -> str:
    def format_median(column: str, divisor: str) -> str:
        return f"{statistics.median(totals[column] / max(1, totals[divisor]) for totals in totals_by_host):.2f}"

    return (
        f"work {statistics.median(totals[work_column] for totals in totals_by_host):,.0f},"
        f" cores {format_median('busy', 'wall')}, stolen {format_median('steal', 'wall')},"
        f" probe {float(format_median('probe_micros', 'rows')):.0f} µs,"
        f" shards {format_median('shard_leaders', 'rows')}"
    )


def describe_phase(phase: Phase, hosts: Sequence[Sequence[Row]]) -> dict[str, str]:
    """Without a work column, the last hosts are those with the most appends above the p99 of all."""
    rows_by_host = [select_rows(rows, phase.start_millis, phase.end_millis) for rows in hosts]
    totals_by_host = [sum_rows(rows) for rows in rows_by_host]
    totals = sum(totals_by_host, Counter())
    cells = {"Duration, s": f"{(phase.end_millis - phase.start_millis) / 1000:.1f}"}
    finish_times = [find_finish_millis(rows, phase.work_column) if phase.work_column else None for rows in rows_by_host]
    ranks = sorted(filter(None, finish_times))
    if ranks:
        cells["Hosts done at 50%; 90%; all, s"] = "; ".join(
            f"{(get_percentile(ranks, percentile) - phase.start_millis) / 1000:.0f}" for percentile in (50, 90, 100)
        )
        end_millis = get_percentile(ranks, 90)
        cells |= describe_time_use(sum_rows([row for rows in hosts for row in select_rows(rows, phase.start_millis, end_millis)]))
        order = [time or 0 for time in finish_times]
    else:
        cells |= describe_time_use(totals)
        bound = format_histogram(totals, "append").rpartition("≤")[2]
        previous_bounds = [value for value in HISTOGRAM_BOUNDS_MILLIS if bound != "-" and value < float(bound)]
        column = f"append_{max(previous_bounds, default=0):g}"
        order = [host["append_inf"] - host[column] for host in totals_by_host]
    sorted_totals = [totals_by_host[index] for index in sorted(range(len(hosts)), key=order.__getitem__)]
    last_count = math.ceil(len(hosts) / 10)
    work_column = phase.work_column or "appended_records"
    return cells | {
        "Append at its leader, p50; p99, ms": format_histogram(totals, "append"),
        "Synced write, p50; p99, ms": format_histogram(totals, "storage_commit"),
        "Median of all hosts": describe_hosts(sorted_totals, work_column),
        "Median of the last tenth": describe_hosts(sorted_totals[-last_count:], work_column),
        **{
            name: f"{totals[name]:,}"
            for name in ["process", "sent_packets", "resent_packets", "disk_writes", "disk_written_kib", *COUNTER_NAMES]
        },
    }


def format_table(phases: Sequence[Phase], hosts: Sequence[Sequence[Row]]) -> str:
    columns = [describe_phase(phase, hosts) for phase in phases]
    labels = max(columns, key=len)
    lines = [["", *(phase.name for phase in phases)], ["---"] * (len(phases) + 1)]
    lines += [[label, *(column.get(label, "-") for column in columns)] for label in labels]
    return "\n".join(f"| {' | '.join(line)} |" for line in lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("phases", type=Path, help="lines of NAME,START_EPOCH_MILLIS,END_EPOCH_MILLIS,[WORK_COLUMN]")
    parser.add_argument("recordings", type=Path, nargs="+", help="the files of record.py, of hosts with one role")
    options = parser.parse_args()
    phases = [Phase.parse_line(line) for line in options.phases.read_text().splitlines() if line.strip()]
    print(format_table(phases, [read_rows(file) for file in options.recordings]))


if __name__ == "__main__":
    main()
