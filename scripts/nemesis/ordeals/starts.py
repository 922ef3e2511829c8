"""A payer pays within 10 s of its start, on an empty cache and on an old one, with all the replicas' keys to read."""

import shutil
import time
from collections.abc import Callable
from typing import Any

from replicas.fleet import MEMBER

from .quiet import LEAST_IDLE_SHARE, processor_ticks

CHECK = "pays-soon-after-start"
START_SECONDS = 10


def prompt_start(story: Any, _: object) -> None:
    """A slower start is judged only if the machine had idle processors."""
    key, = story.new_keys(1)
    (payer, payee), office, backup = story.open(key, 1000, 0, member=MEMBER), story.office(MEMBER, key[0]), story.folder / "backup"

    def by_gateway(ref: str) -> object:
        office.start()
        outcome = office.final("/v1/transfers", {"from": payer, "to": payee, "amount": "1", "reference": ref}, ref)[1].get("outcome")
        office.stop()
        return outcome == "settled"

    def by_command(ref: str) -> object:
        file = story.write(f"{ref}.csv", f"from,to,amount,asset,reference\n{payer},{payee},1,SIDE@{MEMBER},{ref}\n")
        return office.granary("pay", file, "--run", ref)[0] == 0

    def measure(pay: Callable[[str], object], what: str) -> None:
        ref, before, began = story.ref(), processor_ticks(), time.monotonic()
        story.step(CHECK, f"whether {what} pays", pay(ref), True)
        seconds, spent = round(time.monotonic() - began, 2), processor_ticks() - before
        story.claim(CHECK, [ref], "paid", what)
        idle_share = round(spent["idle"] / max(1, spent["all"]), 2)
        if seconds <= START_SECONDS or idle_share >= LEAST_IDLE_SHARE:
            story.bound(CHECK, f"seconds until {what} has paid", seconds, START_SECONDS, idle_share=idle_share)
        else:
            story.recorder.say("not judged", check=CHECK, what=what, seconds=seconds, idle_share=idle_share)

    for folder in ("new", "used", "restored"):
        if folder == "used":
            shutil.copytree(office.folder, backup)
        elif folder == "restored":
            shutil.rmtree(office.folder)
            backup.rename(office.folder)
        measure(by_gateway, f"a gateway in a {folder} folder")
        measure(by_command, f"pay in a {folder} folder")
