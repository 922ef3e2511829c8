"""Charters admit, rekey and remove members and an observer, while callers pay and nodes are killed."""

import shutil
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from random import Random
from typing import Any

from network import write_key
from record import ASSET, MEMBERS

from .local import MEMBER, Local

CHECK = "members-change-safely"
WATCHED_ACCOUNTS = range(MEMBERS - 2, 2 * MEMBERS + 3)
PAYER, PAYEE = MEMBER + 3 * MEMBERS, MEMBER + 4 * MEMBERS


def drill(checkout: Path, out: Path, recorder: Any, dice: Random) -> None:
    with closing(Local(checkout, out, recorder, CHECK)) as local:
        network, payers = local.network, local.payers
        auditor, thief = out / "auditor", out / "thief"
        observer = local.must("charter", "apply", network.folder / "genesis.json", "--observer", folder=auditor)["key"]
        thief.mkdir(mode=0o700)
        for name in ("genesis.json", "accounts.bin"):
            shutil.copy(network.folder / name, thief)
        write_key(thief / "member.key", network.seed("client", MEMBER))
        for folder in (auditor, thief):
            write_key(folder / "accounts.key", network.seed("account", PAYER))

        def amend(*words: str) -> None:
            with killing(local, dice):
                local.must("amend", *words, codes=(0, 3))
            # The command restarts a gateway whose keys have changed.
            network.processes["gateway"].disown()
            payers.expect_progress(f"after {words[0]}")

        def reads(folder: Path, seconds: int) -> bool:
            return bool(network.granary("balance", PAYER, "--timeout", seconds, folder=folder)[0] == 0)

        def expect_no_payment(folder: Path) -> None:
            code, printed = network.granary("transfer", "--from", PAYER, "--to", PAYEE, "--amount", 1, "--reference", folder.name, "--timeout", 10, folder=folder)
            payers.step(f"the {folder.name}'s transfer", code, 2, 3, printed=printed)
            recorder.note("claim", check=CHECK, story="", refs=[folder.name], told="unpaid", what=code, sent=None, legs=2)

        def owners() -> list[int]:
            return [local.final(f"/v1/accounts/{number}")["member"] for number in WATCHED_ACCOUNTS]

        with payers.paying(CHECK):
            places, owners_before = local.some_places(), owners()
            payers.step("whether the member's key and the stranger's read", [reads(thief, 120), reads(auditor, 5)], [True, False])
            amend("--admit", "Orchard", "--observer", f"Auditor={observer}")
            [opened] = local.must("account", "open", "--member", "Orchard", "--asset", ASSET, "--timeout", 120)["accounts"]
            payers.step("the new account's member", local.final(f"/v1/accounts/{opened}")["member"], MEMBERS)
            payers.step("whether the observer reads", reads(auditor, 120), True)
            expect_no_payment(auditor)

            amend("--rekey-member", "0", "--rekey-member", str(MEMBER))
            payers.step("whether the replaced key reads", reads(thief, 10), False)
            expect_no_payment(thief)
            local.expect_same_places(places, "with new client keys")

            amend("--remove", "Orchard", "--remove", "Auditor")
            payers.step("whether the removed observer reads", reads(auditor, 10), False)
            payers.step("the accounts' members", owners(), owners_before)
            payers.expect_ready("at the end")
        payers.expect_whole_ledger()


@contextmanager
def killing(local: Local, dice: Random) -> Iterator[None]:
    """Three nodes are killed, one after another. The command looks for the executors' own processes, so those are spared."""
    enough = threading.Event()

    def kill() -> None:
        for node in dice.sample(local.network.committees.of["ordering"] + local.network.committees.of["storage"], 3):
            if not enough.wait(dice.uniform(0.5, 3)):
                local.stop([node])
                local.start([node])

    killer = threading.Thread(target=kill, daemon=True)
    killer.start()
    try:
        yield
    finally:
        enough.set()
        killer.join()
