"""Prints where a run's time went, from what a probe saw and from the benchmark's own files."""
import csv
import math
import re
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from datetime import datetime
from pathlib import Path
from statistics import mean
from typing import Any

from measuring.drill_plan import LAYERS
from measuring.probe import KINDS, Interval, Probe

STEP_SECONDS = 12
YOUNG_SECONDS = 24

Measure = Callable[[Interval], dict[tuple[int, str], float]]


def print_table(title: str, columns: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    table = [["", *columns], *([f"{cell:.1f}" if isinstance(cell, float) else str(cell) for cell in row] for row in rows)]
    if len(table) > 1:
        widths = [max(map(len, column)) for column in zip(*table)]
        print(f"\n{title}")
        for name, *cells in table:
            print(name.ljust(widths[0]), *(cell.rjust(width) for cell, width in zip(cells, widths[1:])), sep="  ")


def spread(by_node: dict[str, float], digits: int = 0) -> str:
    """The value that half of the nodes are within, that of 90%, and the last one's with its number."""
    nodes = sorted(by_node, key=lambda node: by_node[node])
    values = "/".join(f"{by_node[nodes[math.ceil(part * len(nodes)) - 1]]:.{digits}f}" for part in (0.5, 0.9, 1)) if nodes else ""
    return f"{values}#{nodes[-1].partition('-')[2]}" if nodes else "-"


def bucket_of(counts: Counter[str], part: float) -> str:
    """The histogram's bound, in milliseconds, within which that part passed."""
    return f"{1000 * min(float(bound) for bound, count in counts.items() if bound != 'sum' and count >= part * counts['+Inf']):.0f}"


class TimeReport:
    def __init__(self, probe: Probe) -> None:
        self.probe = probe
        self.seconds = sum(interval.seconds for interval in probe.intervals)

    def by_node(self, measure: Measure, layer: str, kind: str = "") -> dict[str, float]:
        """In cores, over the whole period."""
        cores: dict[str, float] = defaultdict(float)
        for interval in self.probe.intervals:
            for (pid, its_kind), seconds in measure(interval).items():
                name = self.probe.processes[pid].name
                if name.startswith(layer) and its_kind.startswith(kind):
                    cores[name] += seconds / self.seconds
        return cores

    def print_cores(self, summary: dict[str, Any]) -> None:
        ticks = sum((interval.machine for interval in self.probe.intervals), Counter[str]())
        print("\nThe machine, %:", ", ".join(f"{state} {100 * count / ticks.total():.0f}" for state, count in ticks.most_common(6)))
        kinds = [*KINDS, "other", ""]
        rows = [
            [
                layer,
                *(float(sum(self.by_node(lambda it: it.running, layer, kind).values())) for kind in kinds),
                float(sum(self.by_node(lambda it: it.in_kernel, layer).values())),
                float(sum(self.by_node(lambda it: it.queued, layer).values())),
                round(summary["sent_bytes"][layer] / summary["measured_seconds"] / 1e6),
                round(summary["counters"][layer].get("disk.written_bytes", 0) / summary["measured_seconds"] / 1e6),
            ]
            for layer in (*LAYERS, "client")
        ]
        print_table("Cores by thread; threads queued for a core; MB/s", [*kinds[:-1], "all", "kernel", "queued", "sent", "written"], rows)

    def print_loops(self) -> None:
        measures: list[Measure] = [lambda it: it.running, lambda it: it.in_kernel, lambda it: it.queued]
        rows = [[layer, *(spread({node: 100 * cores for node, cores in self.by_node(measure, layer, "loop").items()}) for measure in measures)] for layer in LAYERS]
        print_table("A node's loop, % of the time: half/90%/last#node", ["running", "kernel", "queued"], rows)

    def print_stages(self, summary: dict[str, Any]) -> None:
        totals: dict[str, Counter[str]] = defaultdict(Counter)
        means: dict[str, dict[str, float]] = defaultdict(dict)
        for process in self.probe.processes.values():
            for stage, counts in process.stages.items():
                if counts["+Inf"]:
                    name = f"{process.name.partition('-')[0]}.{stage}"
                    totals[name] += counts
                    means[name][process.name] = counts["sum"] / counts["+Inf"]
        rows = [
            [name, round(stage["mean_ms"]), *((bucket_of(totals[name], 0.5), bucket_of(totals[name], 0.99)) if name in totals else "--"), spread(means[name])]
            for name, stage in summary["stages"].items()
        ]
        print_table("Stages, ms", ["mean", "p50<=", "p99<=", "nodes' means"], rows)

    def print_starts(self, out: Path) -> None:
        """Of the nodes that started during the load. A node's log says when it listened, and when it was ready."""
        logs = "\n".join(log.read_text(errors="replace") for log in sorted((out / "logs").iterdir()) if log.is_file())
        listening: dict[str, float] = {}
        ready: dict[str, float] = {}
        young: dict[str, dict[str, float]] = defaultdict(lambda: defaultdict(float))
        for pid, process in self.probe.processes.items():
            life = re.search(rf"(\S+) INFO (\S+) is listening.* as process {pid}\b(?s:(.*?))(?: is listening|\Z)", logs)
            if life and process.started > self.probe.zero:
                listening[process.name] = datetime.fromisoformat(life[1]).timestamp() - process.started
                first = re.search(rf"(\S+) INFO {life[2]} is ready", life[3])
                ready[process.name] = datetime.fromisoformat(first[1]).timestamp() - process.started if first else math.inf
                end_s = process.started - self.probe.zero + YOUNG_SECONDS
                for interval in self.probe.intervals:
                    if interval.at_s < end_s <= self.probe.intervals[-1].at_s and process.started - self.probe.zero > self.probe.intervals[0].at_s:
                        for kind in KINDS:
                            young[process.name][kind] += interval.running.get((pid, kind), 0)

        def of(layer: str, by_node: dict[str, Any]) -> dict[str, Any]:
            return {node: value for node, value in by_node.items() if node.startswith(layer)}

        rows = [
            [layer, spread(of(layer, listening)), spread(of(layer, ready)), *(mean(it[kind] for it in of(layer, young).values()) for kind in KINDS)]
            for layer in LAYERS
            if of(layer, young)
        ]
        print_table(f"Seconds from a start; CPU seconds in the first {YOUNG_SECONDS}", ["listening", "ready", *KINDS], rows)

    def print_timeline(self, out: Path) -> None:
        with (out / "timeline.csv").open(newline="") as file:
            seconds = list(csv.DictReader(file))
        rows: list[list[object]] = []
        for start in range(0, self.probe.load_seconds, STEP_SECONDS):
            step = [row for row in seconds if start <= float(row["second"]) < start + STEP_SECONDS and row["p50_ms"]]
            intervals = [interval for interval in self.probe.intervals if start <= interval.at_s < start + STEP_SECONDS]
            if step and intervals:
                ticks = sum((interval.machine for interval in intervals), Counter[str]())
                saved = mean(float(row["saved_per_second"]) for row in step) / 1000
                waits = (f"{max(float(row[column]) for row in step) / 1000:.1f}" for column in ("p50_ms", "max_ms"))
                rows.append([start, saved, *waits, round(100 * (ticks["idle"] + ticks["iowait"]) / ticks.total())])
        print_table("By second", ["k/s", "worst p50, s", "longest", "idle %"], rows)


def print_time_report(probe: Probe, summary: dict[str, Any], out: Path) -> None:
    report = TimeReport(probe)
    report.print_cores(summary)
    report.print_loops()
    report.print_stages(summary)
    report.print_starts(out)
    report.print_timeline(out)
