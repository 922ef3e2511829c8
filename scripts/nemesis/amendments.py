"""Amendments in the midst of storms: nodes are replaced and expelled, and the capacity changes.

`granary amend` starts and stops nodes itself, so the nemesis takes over each process that the command has started. Mostly the command is killed
half way. The nodes must then go on alone, while newcomers and leavers are killed and paused. A layer whose seats are changing loses no further disk.
"""

import json
import os
import select
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from random import Random
from typing import Any

from record import LAYERS

PATIENCE_SECONDS = 240
ENACTED = "amendment-is-enacted"
# The last is more than genesis has, so the executors are restarted with larger heaps.
CAPACITIES = (20_000, 40_000, 60_000, 72_000)
Status = dict[str, Any]


class Stuck(Exception):
    """An amendment has not ended in time, which the record already says."""


def by_seat(reports: list[Status]) -> dict[str, Status]:
    return {f"{report['layer']}:{report['index']}": report for report in reports}


def keys_in(status: Status) -> dict[str, str]:
    return {seat: report["key"] for seat, report in by_seat(status["nodes"]).items() if seat not in status["vacant"]}


class Amendments:
    def __init__(self, nemesis: Any, callers: Any) -> None:
        self.nemesis, self.callers, self.network, self.recorder = nemesis, callers, nemesis.network, nemesis.recorder
        self.turn, self.greatest_capacity = threading.Lock(), CAPACITIES[-2]
        self.kinds: list[Callable[[Random], None]] = []
        # One honest founder stays, since the stories' folders begin with nothing but genesis.
        self.anchor: str = nemesis.dice.choice([node for node in nemesis.nodes if not any(node in liars for liars in nemesis.liars.values())])

    def amend(self, dice: Random) -> None:
        """Every kind comes once before any comes again. After one that is stuck, none comes."""
        if self.turn.acquire(blocking=False):
            self.kinds = self.kinds or dice.sample([self.replace_some, self.replace_layer, self.expel, self.change_capacity], 4)
            self.kinds.pop()(dice)
            self.turn.release()

    def replace_some(self, dice: Random) -> None:
        seats = dice.sample([node for node in self.nemesis.nodes if node != self.anchor], dice.randint(1, 4))
        with self.holding(seats):
            self.enact(dice, "--replace", seats)

    def replace_layer(self, dice: Random) -> None:
        seats = dice.choice([nodes for nodes in self.nemesis.committees.of.values() if self.anchor not in nodes])
        with self.holding(seats):
            self.enact(dice, "--replace", seats)

    def expel(self, dice: Random) -> None:
        """A vacant seat is a fault, so a layer that has no room for one loses a node that is faulty already."""
        nemesis, faults = self.nemesis, self.nemesis.committees.faults
        layer = dice.choice([layer for layer in LAYERS if self.anchor not in nemesis.committees.of[layer]])
        with nemesis.lock:
            nemesis.changing = {layer}
            faulty = nemesis.faulty(layer)
        seats = [dice.choice(faulty[:faults] if len(faulty) >= faults else nemesis.committees.of[layer])]
        with self.holding(seats):
            self.enact(dice, "--expel", seats)
            before, others = self.status(), [node for node in nemesis.committees.of[layer] if node not in seats]
            code, printed = self.network.granary("amend", "--expel", ",".join(dice.sample(others, faults)))
            self.step("one more is expelled than the layer survives", [code, keys_in(self.status())], [[it, keys_in(before)] for it in (1, 3)], printed)
            self.enact(dice, "--replace", seats)

    def change_capacity(self, dice: Random) -> None:
        capacity = dice.choice(CAPACITIES)
        restarted = self.nemesis.committees.of["execution"] * (capacity > self.greatest_capacity)
        self.greatest_capacity = max(self.greatest_capacity, capacity)
        with self.holding(restarted):
            before = self.status()
            self.nemesis.log("amend --capacity", [capacity])
            self.command(["--capacity", capacity], before, lambda: False)
            for seat in restarted:
                self.network.processes[seat].disown()
                self.network.processes[seat] = self.take_over(seat, self.network.home(seat))
            self.await_epoch(dice, before, [], [])

    @contextmanager
    def holding(self, seats: list[str]) -> Iterator[None]:
        """No other fault strikes these seats meanwhile."""
        nemesis, wanted = self.nemesis, set(seats)
        while wanted:
            with nemesis.lock:
                nemesis.changing = {seat.split(":")[0] for seat in seats}
                free = wanted - nemesis.claimed
                nemesis.claimed |= free
            wanted -= free
            time.sleep(0.05)
        self.recorder.note("changing", nodes=seats)
        yield
        self.recorder.note("changing", nodes=[])
        with nemesis.lock:
            nemesis.changing = set()
            nemesis.claimed -= set(seats)

    def enact(self, dice: Random, option: str, seats: list[str]) -> None:
        network, before, is_interrupted = self.network, self.status(), dice.random() < 0.7
        earlier = set(network.folder.glob("nodes/*"))

        def new_homes() -> dict[str, Path]:
            homes = set(network.folder.glob("nodes/*")) - earlier
            return {home.stem.replace("-", ":"): home for home in homes if (home / "pid").exists() and (home / "pid").stat().st_size}

        def is_half_way() -> bool:
            if option == "--replace":
                return len(new_homes()) == len(seats)
            return bool((network.metric(dice.choice(network.nodes), "epoch") or 0) > before["epoch"])

        self.nemesis.log(f"amend {option}" + ", killed" * is_interrupted, seats)
        leavers = [network.processes[seat] for seat in seats if seat not in before["vacant"]]
        has_ended = self.command([option, ",".join(seats)], before, lambda: is_interrupted and is_half_way())
        newcomers = [self.take_over(seat, home) for seat, home in new_homes().items()]
        running = [leaver for leaver in leavers if not leaver.disown()]
        network.guests = newcomers + running
        after = self.await_epoch(dice, before, seats, [] if has_ended else network.guests)
        for newcomer in newcomers:
            network.seat(newcomer, by_seat(after["nodes"])[newcomer.name]["address"])
        with self.nemesis.lock:
            self.nemesis.write_plan()
        self.retire(running, after["epoch"])
        self.demand("newcomers are ready", lambda: all(network.seconds_ready(it.name) >= 0 for it in newcomers))
        network.guests = []
        for seat in seats:
            self.nemesis.copies[seat] = []
            self.nemesis.lost.pop(seat, None)
            self.recorder.note("process", name=seat, state="up" if newcomers else "down")

    def command(self, words: list[object], before: Status, is_to_be_killed: Callable[[], bool]) -> bool:
        """Says whether it ran to its end. If it reached no node it has changed nothing, and is run again."""
        while True:
            child = subprocess.Popen(self.network.command("amend", *words, "--json"), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                     stderr=subprocess.PIPE, text=True, start_new_session=True)
            while child.poll() is None and not is_to_be_killed():
                time.sleep(0.05)
            child.kill()
            printed, errors = child.communicate()
            if child.returncode < 0:
                return False
            shown = json.loads(printed or "{}")
            if "no node answers" not in shown.get("error", ""):
                self.step(f"amend {words}", [child.returncode, shown.get("epoch")], [[code, before["epoch"] + 1] for code in (0, 3)], [shown, errors[-300:]])
                return True

    def take_over(self, seat: str, home: Path) -> Any:
        """Kills the process that the command started in this folder, and starts the same as a child."""
        process = self.network.process_like(home, seat)
        handle = os.pidfd_open(int((home / "pid").read_text().split()[0]))
        signal.pidfd_send_signal(handle, signal.SIGKILL)
        select.select([handle], [], [])
        os.close(handle)
        if home != self.network.home(seat):
            self.recorder.note("disk", node=seat, how="newcomer", detail="")
        process.start()
        return process

    def await_epoch(self, dice: Random, before: Status, seats: list[str], harassed: list[Any]) -> Status:
        def has_begun() -> bool:
            if harassed and not self.nemesis.calm.wait(dice.uniform(0, 8)):
                victim = dice.choice(harassed)
                dice.choice([victim.stop, victim.pause])()
                time.sleep(dice.uniform(0, 2))
                victim.resume()
                victim.start()
            return bool(self.status()["epoch"] > before["epoch"])

        self.demand("the next epoch begins", has_begun)
        after, since = self.status(), time.time()
        self.recorder.say("epoch", number=after["epoch"], seats=seats)
        changed = [seat for seat in self.network.nodes if keys_in(before).get(seat) != keys_in(after).get(seat)]
        self.step("the epoch and the seats that changed", [after["epoch"], sorted(changed)], [[before["epoch"] + 1, sorted(seats)]], "")
        self.demand("progress in the new epoch", lambda: bool(self.callers.newest_saved > since))
        return after

    def retire(self, leavers: list[Any], epoch: int) -> None:
        """Leavers are stopped once they have retired, and the ledger has gone on by some blocks, none of which they may get."""
        if not leavers:
            return
        committees, sealed = self.nemesis.committees, self.sealed_height()

        def have_retired() -> bool:
            complete = [it["layer"] for it in self.status()["nodes"] if it["epoch"] == epoch and it["complete"]]
            return all(complete.count(layer) >= committees.quorum[layer] for layer in self.nemesis.changing)

        self.demand("leavers retire", have_retired)
        self.demand("progress without the leavers", lambda: self.sealed_height() > sealed + 20)
        for seat, report in by_seat(self.status()["leavers"]).items():
            self.recorder.note("bound", check="leaver-gets-no-blocks", story=seat, what="its height", measured=report["height"], most=sealed, evidence="")
        for leaver in leavers:
            leaver.stop(signal.SIGTERM)

    def sealed_height(self) -> int:
        """It is at least that of every payment that the callers have seen saved."""
        shown: Status = {}

        def is_read() -> bool:
            status, answer = self.callers.http(f"/v1/accounts/0?wait=5&floor={self.callers.command_height}")
            shown.update(answer)
            return bool(status == 200)

        self.demand("a read in the new epoch", is_read)
        return int(shown["height"])

    def demand(self, what: str, condition: Callable[[], bool]) -> None:
        """The time counts from the end of the storm."""
        start = time.monotonic()
        while not (met := condition()) and time.monotonic() < start + PATIENCE_SECONDS:
            time.sleep(1)
            start = start if self.nemesis.calm.is_set() else time.monotonic()
        self.recorder.say("demand", what=what, met=met, seconds=round(time.monotonic() - start), says={} if met else self.status())
        if not met:
            raise Stuck(what)

    def status(self) -> Status:
        return dict(self.network.granary("status")[1])

    def step(self, what: str, got: object, lawful: list[list[Any]], evidence: object) -> None:
        self.recorder.note("step", check=ENACTED, story="amendment", what=what, got=got, lawful=lawful, evidence=str(evidence)[:500])

    def finish(self) -> None:
        """Every node is in the last epoch. A receipt of each epoch verifies in a folder that has only genesis, but not without its last handover."""
        status, folder = self.status(), self.network.out / "verifier"
        self.step("the nodes' epochs", sorted({it["epoch"] for it in status["nodes"]}, key=str), [[status["epoch"]]], "")
        folder.mkdir()
        (folder / "genesis.json").write_text((self.network.folder / "genesis.json").read_text())
        for epoch, receipt in {len(it["proof"].get("handovers", [])): it for it in self.callers.receipts}.items():
            cut = {**receipt, "proof": {**receipt["proof"], "handovers": receipt["proof"].get("handovers", [])[:-1]}}
            for what, file, lawful in [("a true receipt", receipt, [0])] + [("one without its last handover", cut, [1])] * bool(epoch):
                (folder / "receipt.json").write_text(json.dumps(file))
                code, printed = self.network.granary("verify", folder / "receipt.json", "--genesis", folder / "genesis.json", folder=folder)
                self.recorder.note("step", check="receipts-outlive-epochs", story=f"epoch {epoch}", what=what, got=code, lawful=lawful, evidence=str(printed)[:500])
