"""The drill's parts, the options that play them, and its target. See docs/campaign.md."""
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

LAYERS = ("ordering", "storage", "execution")
SIZES = {"small": (4, 4, 4), "full": (31, 60, 13)}
SITES = 4
RATE = 15_000
BURST_RATE = 40_000
RESTART_TURNS = 12
BURST_SECONDS = 10
MOST_LATE_PER_MILLION = 99


class Fault(NamedTuple):
    at_ms: int
    action: str
    nodes: list[str]
    duration_ms: int


class Part(NamedTuple):
    seconds: int
    faults: list[Fault]
    burst_at_s: int | None = None


def parts_for(size: str) -> dict[str, Part]:
    nodes = [f"{layer}:{index}" for layer, count in zip(LAYERS, SIZES[size]) for index in range(count)]
    # The first member has a node in each layer, and its storage node disperses for the busiest account.
    member = [f"{layer}:0" for layer in LAYERS]
    # The simulator deals the nodes out to sites in the same way. This one has the most executors, and that disperser.
    site = nodes[nodes.index("execution:0") % SITES :: SITES]
    return {
        "restart": Part(78, [Fault(1000 + 6000 * turn, "kill", nodes[5 * turn % RESTART_TURNS :: RESTART_TURNS], 0) for turn in range(RESTART_TURNS)]),
        "slow": Part(14, [Fault(at_ms, "pause", member, 350) for at_ms in range(1000, 13000, 400)], burst_at_s=2),
        # A site that loses power closes no connection, so its nodes first fall silent.
        "site": Part(35, [Fault(6000, "pause", site, 14500), Fault(20000, "kill", site, 1000)], burst_at_s=1),
        "wipe": Part(25, [Fault(1000, "wipe", member, 0)]),
        # The load must outlast the newcomers' catching up, or the handover would happen on an idle ledger.
        "replace": Part(70, [Fault(1000, "replace", member, 0)]),
    }


def starts_of(parts: Iterable[Part]) -> list[int]:
    """The second at which each part begins, and then the one at which the last ends."""
    starts = [0]
    for part in parts:
        starts.append(starts[-1] + part.seconds)
    return starts


def write_faults(file: Path, parts: list[Part]) -> None:
    rows = [
        f"{1000 * start + fault.at_ms},{fault.action},{node},{fault.duration_ms}\n"
        for start, part in zip(starts_of(parts), parts)
        for fault in part.faults
        for node in fault.nodes
    ]
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_text("at_ms,action,target,duration_ms\n" + "".join(rows))


def meets_target(figures: dict[str, Any]) -> bool:
    return bool(figures["transfers"] > 0 and figures["late_per_million"] <= MOST_LATE_PER_MILLION and figures["over_5_s"] == 0)


class Drill:
    """Some of the parts, in their usual order."""

    def __init__(self, size: str, only: list[str]) -> None:
        self.size = size
        self.parts = {name: part for name, part in parts_for(size).items() if name in only}
        self.starts = starts_of(self.parts.values())

    def faults_options(self, out: Path) -> list[object]:
        """Writes the faults file. The benchmark and the simulator both take these options, and the load's."""
        write_faults(out / "drill.csv", list(self.parts.values()))
        return ["--size", self.size, "--links", "40:1000", "--faults", out / "drill.csv"]

    def load_options(self, burst_rate: int) -> list[object]:
        words: list[object] = ["--popularity", "zipf", "--duration", self.starts[-1]]
        for start, part in zip(self.starts, self.parts.values()):
            if part.burst_at_s is not None:
                words += ["--burst", f"{start + part.burst_at_s}:{BURST_SECONDS}:{burst_rate}"]
        return words

    def print_parts(self, figures: dict[str, Any]) -> None:
        print(f"{'Part':8} {'From, s':>8} {'Late':>10} {'Longest, ms':>12}")
        for name, start, end in zip(self.parts, self.starts, self.starts[1:]):
            waits = figures["max_ms_each_second"][start:end]
            longest = "never saved" if None in waits else f"{max(waits, default=0):,}"
            print(f"{name:8} {start:8} {sum(figures['late_each_second'][start:end]):10,} {longest:>12}")


PARTS = list(parts_for("small"))
