"""Two holders are wiped in turn. Once they are ready, they alone must give an audit every batch, and so must the other two."""

from contextlib import closing
from pathlib import Path
from random import Random
from typing import Any

import disks

from .local import Local

CHECK = "packs-are-whole"
LEAST_PACKS = 3


def drill(checkout: Path, out: Path, recorder: Any, dice: Random) -> None:
    with closing(Local(checkout, out, recorder, CHECK, "--volume-blocks 16")) as local:
        network, payers = local.network, local.payers
        holders = dice.sample(network.committees.of["storage"], 4)

        def have_packs() -> bool:
            return all(len(disks.closed_files(network.home(node) / "data").get("packs", [])) >= LEAST_PACKS for node in holders)

        with payers.paying(CHECK):
            for node in holders[:2]:
                payers.expect_ready(f"before {node} is wiped")
                payers.within_patience("every holder has packs", have_packs)
                local.stop([node])
                local.wipe(node)
                local.start([node])
        payers.expect_ready("after both wipes")
        for away in (holders[2:], holders[:2]):
            local.stop(away)
            code, printed = network.granary("audit")
            payers.step(f"an audit from genesis without {away}", [code, printed.get("ok"), printed.get("partial")], [0, True, False], printed=printed)
            local.start(away)
        payers.expect_whole_ledger()
