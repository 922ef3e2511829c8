"""Watches a benchmark's processes from outside, through Linux's /proc and the nodes' /metrics, from its fifth second to the end of its load."""
import os
import re
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple, Self
from urllib.request import ProxyHandler, build_opener

SAMPLE_SECONDS = 2
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
MACHINE_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")

# By the start of a thread's name. The JVM's first thread, "java", only starts the node.
KINDS = {
    "loop": ("node-", "client-"),
    "work": ("worker-", "background-", "handshake-", "ForkJoin"),
    "disk": ("disk", "rocksdb"),
    "compile": ("C1 ", "C2 "),
    "collect": ("G1 ", "GC ", "VM Thread"),
    "start": ("java",),
}

# For each stage, how many passed within each bound, and under "sum" their milliseconds.
Stages = dict[str, Counter[str]]


class ThreadTime(NamedTuple):
    """In seconds. A queued thread could run, and has no core."""

    running: float = 0
    in_kernel: float = 0
    queued: float = 0


@dataclass
class Process:
    name: str
    started: float
    threads: dict[str, ThreadTime] = field(default_factory=dict)
    stages: Stages = field(default_factory=dict)


@dataclass
class Interval:
    """What happened between two samples. The counters hold seconds by process id and kind of thread."""

    at_s: float
    seconds: float
    machine: Counter[str]
    running: dict[tuple[int, str], float] = field(default_factory=lambda: defaultdict(float))
    in_kernel: dict[tuple[int, str], float] = field(default_factory=lambda: defaultdict(float))
    queued: dict[tuple[int, str], float] = field(default_factory=lambda: defaultdict(float))


def read(path: str) -> str:
    with open(path, "rb", buffering=0) as file:
        return file.read().decode(errors="replace")


def kind_of(thread_name: str) -> str:
    return next((kind for kind, names in KINDS.items() if thread_name.startswith(names)), "other")


def machine_ticks() -> Counter[str]:
    return Counter(dict(zip(MACHINE_STATES, map(int, read("/proc/stat").split(maxsplit=9)[1:9]))))


class Probe:
    """What a process does between its last sample and its death is lost."""

    def __init__(self, network: Path, load_seconds: int, is_on: bool) -> None:
        self.network = network
        self.load_seconds = load_seconds
        self.is_on = is_on
        self.zero = 0.0
        self.processes: dict[int, Process] = {}
        self.intervals: list[Interval] = []
        self.folders: dict[int, Path] = {}
        self.ended = threading.Event()
        self.watcher = ThreadPoolExecutor(1)
        self.tasks: list[Future[None]] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.ended.set()
        for task in self.tasks:
            task.result()

    def on_progress(self, line: str) -> None:
        if self.is_on and not self.tasks and line.startswith("warming up"):
            self.tasks.append(self.watcher.submit(self.rehearse))
        elif self.is_on and not self.zero and (news := re.match(r"(\d+) s: .* answered", line)):
            self.zero = time.time() - int(news[1])
            self.tasks.append(self.watcher.submit(self.watch))

    def rehearse(self) -> None:
        """A node's first page loads classes, which the measured period should not pay for."""
        self.sample(Interval(0, 0, Counter()))
        for pid in self.folders:
            self.scrape(pid)

    def watch(self) -> None:
        then, ticks = time.time(), machine_ticks()
        self.sample(Interval(0, 0, Counter()))
        with ThreadPoolExecutor(8) as scrapers:
            firsts = {pid: scrapers.submit(self.scrape, pid) for pid in self.folders}
            while then + SAMPLE_SECONDS < self.zero + self.load_seconds and not self.ended.wait(then + SAMPLE_SECONDS - time.time()):
                interval = Interval(then - self.zero, 0, Counter())
                now, later = time.time(), machine_ticks()
                self.sample(interval)
                interval.seconds, interval.machine = now - then, later - ticks
                self.intervals.append(interval)
                then, ticks = now, later
            for pid, stages in zip(self.folders, scrapers.map(self.scrape, self.folders)):
                before = firsts[pid].result() if pid in firsts else {}
                self.processes[pid].stages = {name: counts - before.get(name, Counter()) for name, counts in stages.items()}

    def sample(self, interval: Interval) -> None:
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            with suppress(FileNotFoundError, ProcessLookupError):
                if pid in self.processes or self.admit(pid):
                    self.sample_threads(pid, interval)

    def admit(self, pid: int) -> bool:
        words = read(f"/proc/{pid}/cmdline").rstrip("\0").split("\0")
        if not words[0].endswith("/java") or not any(word.startswith(str(self.network)) for word in words):
            return False
        is_node = words[-1].endswith("/node.toml")
        if is_node:
            self.folders[pid] = Path(words[-1]).parent
        age = time.clock_gettime(time.CLOCK_BOOTTIME) - int(read(f"/proc/{pid}/stat").rpartition(")")[2].split()[19]) / TICKS_PER_SECOND
        self.processes[pid] = Process(self.folders[pid].name if is_node else "client", time.time() - age)
        return True

    def sample_threads(self, pid: int, interval: Interval) -> None:
        threads = self.processes[pid].threads
        for thread in os.listdir(f"/proc/{pid}/task"):
            with suppress(FileNotFoundError, ProcessLookupError):
                name, _, fields = read(f"/proc/{pid}/task/{thread}/stat").partition("(")[2].rpartition(")")
                running_ns, queued_ns, _ = map(int, read(f"/proc/{pid}/task/{thread}/schedstat").split())
                now = ThreadTime(running_ns / 1e9, int(fields.split()[12]) / TICKS_PER_SECOND, queued_ns / 1e9)
                before, threads[thread] = threads.get(thread, ThreadTime()), now
                key = pid, kind_of(name)
                interval.running[key] += now.running - before.running
                interval.in_kernel[key] += now.in_kernel - before.in_kernel
                interval.queued[key] += now.queued - before.queued

    def scrape(self, pid: int) -> Stages:
        """A node that is dead, or not yet listening, has no stages."""
        stages: Stages = defaultdict(Counter)
        with suppress(OSError):
            if address := re.search(rf"operator on (127\S+), as process {pid}\b", read(f"{self.folders[pid]}/log")):
                os.kill(pid, 0)
                page = build_opener(ProxyHandler({})).open(f"http://{address[1]}/metrics", timeout=5).read().decode()
                for line in re.finditer(r'granary_stage_duration_seconds_(?:bucket|sum)\{stage="(\w+)"(?:,le="(.+)")?\} (\S+)', page):
                    stages[line[1]][line[2] or "sum"] = round(float(line[3]) * (1 if line[2] else 1000))
        return stages
