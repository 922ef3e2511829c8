"""A whole layer loses its disks at once, under load. No saved transfer may be lost, and the ledger must go on."""

import time
from collections import Counter
from collections.abc import Callable
from typing import Any

import disks

DISASTERS = ("wipe-ordering", "wipe-execution")


class Disasters:
    def __init__(self, nemesis: Any, demand: Callable[[str, Callable[[], bool]], bool]) -> None:
        self.nemesis, self.network, self.recorder, self.dice, self.demand = nemesis, nemesis.network, nemesis.recorder, nemesis.dice, demand
        self.orderers: list[str] = nemesis.committees.of["ordering"]
        self.executors: list[str] = nemesis.committees.of["execution"]
        self.kept_before = self.pieces_kept()

    def pieces_kept(self) -> Counter[str]:
        return Counter({node: int(self.network.metrics_by_label(node, "pieces_total")["kept"]) for node in self.nemesis.committees.of["storage"]})

    def strike(self, name: str) -> None:
        """Every node must be ready, and a payment that is newer than this object must have been saved."""
        self.recorder.say("phase", name=f"disaster {name}")
        self.kill(self.executors)
        if name == "wipe-execution":
            self.recorder.note("disaster", name=name)
            self.wipe(self.executors, has_mark=self.dice.random() < 0.5)
            self.start(self.executors)
            return
        # Meanwhile the orderers finalize blocks that only storage nodes see.
        time.sleep(self.dice.choice([0, 0.5, 3]))
        self.kill(self.orderers)
        # A holder keeps the pieces of blocks that the recovery gives up, and those blocks are newer than that payment.
        self.recorder.note("disaster", name=name, most_given_up=max((self.pieces_kept() - self.kept_before).values(), default=0))
        for executor in self.executors:
            disks.tear_tail(self.nemesis.data(executor) / "db", self.dice)
        self.wipe(self.orderers, has_mark=False)
        self.start(self.executors + self.orderers)
        self.recover()

    def kill(self, nodes: list[str]) -> None:
        self.nemesis.log("SIGKILL", nodes)
        for node in nodes:
            self.network.processes[node].stop()

    def start(self, nodes: list[str]) -> None:
        for node in nodes:
            self.network.processes[node].start()

    def wipe(self, nodes: list[str], has_mark: bool) -> None:
        for node in nodes:
            self.nemesis.set_aside(node)
            for mark in [] if has_mark else self.network.home(node).glob("mark/*"):
                mark.unlink()
            self.recorder.note("disk", node=node, how="wipe", detail="data" if has_mark else "data and mark")

    def recover(self) -> None:
        """The orderers' backups stay, since one from before a recovery is an old disk like any other."""
        network = self.network
        self.demand("wiped orderers start", lambda: all(network.ask_operator_port(node, "/ready")[0] for node in self.orderers))
        code, printed = network.granary("amend", "--recover")
        self.recorder.note("step", check="disaster-loses-nothing", story="recovery", what="amend --recover", got=code, lawful=[0], evidence=str(printed)[:500])
        self.recorder.say("epoch", number=printed.get("epoch"), seats=[])
