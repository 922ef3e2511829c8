"""The member's gateways and folders, and what befalls them. These faults overlap the nodes' storms."""

import os
import random
import re
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import disks
from faults import CLOCK_ERRORS_SECONDS
from network import FAKETIME, faked_clock, write_clock
from node_checks import BUGS

MEMBER = 42
COUNT = 3


def copy_over(source: Path, target: Path) -> None:
    """The source may be in use, so the copy can be of no one moment, and can lack files."""
    shutil.rmtree(target, ignore_errors=True)
    with suppress(shutil.Error, FileNotFoundError):
        shutil.copytree(source, target)


class Fleet:
    def __init__(self, story: Any, seed: str) -> None:
        self.story, self.is_calm = story, threading.Event()
        self.gateways: list[Any] = [story.office(MEMBER, seed) for _ in range(COUNT)]
        self.folders: list[Any] = [story.office(MEMBER, seed) for _ in range(COUNT)]
        # It has the member's key, but none that can spend.
        self.keyless = story.office(MEMBER, story.network.seed("account", -1))
        self.with_wrong_clocks = [self.gateways[0], self.folders[0], self.keyless] if FAKETIME else []
        for office in self.with_wrong_clocks:
            write_clock(clock := office.folder.with_suffix(".clock"), 0)
            office.environment = os.environ | faked_clock(clock)
        for gateway in [*self.gateways, self.keyless]:
            (gateway.folder / "gateway").mkdir(mode=0o700)
            shutil.copy(story.network.folder / "gateway/token", gateway.folder / "gateway")
        with ThreadPoolExecutor(COUNT + 1) as pool:
            list(pool.map(self.start, [*self.gateways, self.keyless]))

    def start(self, gateway: Any) -> None:
        self.story.step("gateway-starts-rightly", "a replica's start", gateway.start(), "listening", log=gateway.last_words())

    def log(self, what: str, office: Any, **more: object) -> None:
        self.story.recorder.note("fault", what=f"replica: {what}", targets=[office.folder.name], **more)

    def harm(self, office: Any, siblings: list[Any], cache: str, dice: random.Random) -> None:
        """Nothing runs in the office meanwhile. Its backup is of any age."""
        folder: Path = office.folder
        backup, sibling = folder.with_suffix(".backup"), dice.choice([it for it in siblings if it is not office]).folder
        if not backup.exists() or dice.random() < 0.2:
            copy_over(folder, backup)
        how = dice.choice(["nothing", "deleted cache", "restored cache", "restored folder", "cloned cache", "cloned folder", "damaged cache"])
        self.log(how, office)
        if how == "deleted cache":
            shutil.rmtree(folder / cache, ignore_errors=True)
        elif how == "damaged cache":
            disks.damage(folder / cache, dice)
        elif how == "restored folder":
            copy_over(backup, folder)
        elif how == "cloned folder":
            # The sibling may be in the middle of its own harm, so the keys and the token come from the backup.
            copy_over(backup, folder)
            with suppress(shutil.Error, FileNotFoundError):
                shutil.rmtree(folder / cache, ignore_errors=True)
                shutil.copytree(sibling, folder, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*.key", "token*", "genesis.json", "accounts.bin"))
        elif how != "nothing":
            copy_over((backup if how == "restored cache" else sibling) / cache, folder / cache)

    def strike(self, gateway: Any, dice: random.Random) -> None:
        if self.is_calm.wait(dice.uniform(3, 40)):
            return
        self.expect_alive(gateway)
        how = dice.choices(["SIGKILL", "SIGTERM", "SIGSTOP", "cache deleted under it"], [6, 1, 3, 1])[0]
        self.log(how, gateway)
        if how == "SIGSTOP":
            gateway.child.send_signal(signal.SIGSTOP)
            self.is_calm.wait(dice.choices([dice.uniform(0.5, 10), dice.uniform(20, 45)], [4, 1])[0])
            gateway.child.send_signal(signal.SIGCONT)
        elif how == "cache deleted under it":
            shutil.rmtree(gateway.folder / "gateway/keys", ignore_errors=True)
        else:
            gateway.stop(signal.Signals[how])
            self.harm(gateway, self.gateways, "gateway/keys", dice)
            self.start(gateway)

    def skew_clock(self, office: Any, dice: random.Random) -> None:
        clock, seconds = office.folder.with_suffix(".clock"), dice.choice(CLOCK_ERRORS_SECONDS) * dice.choice([1, -1])
        self.log("wrong clock", office, seconds=seconds)
        write_clock(clock, seconds)
        self.is_calm.wait(dice.uniform(2, 20))
        write_clock(clock, 0)

    def expect_alive(self, gateway: Any) -> None:
        self.story.step("gateway-survives", "a replica's exit code", gateway.child.poll(), None, log=gateway.last_words())

    def close(self) -> None:
        for gateway in [*self.gateways, self.keyless]:
            self.expect_alive(gateway)
            gateway.stop()
            bugs = re.findall(f".*(?:{BUGS}).*", gateway.log.read_text(errors="replace"))
            self.story.step("clean-logs", f"the faults in {gateway.log.name}", bugs[:3], [])
