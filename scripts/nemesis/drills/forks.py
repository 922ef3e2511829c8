"""All orderers go back to snapshots of their machines, and grow a rival branch below saved payments. The members then recover."""

import shutil
from contextlib import closing
from pathlib import Path
from random import Random
from typing import Any

from .local import Local

CHECK = "fork-undoes-nothing"
CONTESTED, FIRST_PAYEE, RIVAL_PAYEE = 500, 501, 502
SAVED_ON_THE_FIRST_BRANCH = 200


def drill(checkout: Path, out: Path, recorder: Any, dice: Random) -> None:
    with closing(Local(checkout, out, recorder, CHECK)) as local:
        network, payers = local.network, local.payers
        orderers, executors = network.committees.of["ordering"], network.committees.of["execution"]
        # These two sleep through the first branch, so they see the rival first.
        sleepers = [dice.choice(executors), dice.choice(network.committees.of["storage"])]
        witnesses = [node for node in executors if node not in sleepers]
        with payers.paying(CHECK):
            local.stop(orderers + sleepers)
            copy_machines(network, "", "snapshot-")
            local.start(orderers)
            saved = len(payers.paid)
            payers.within_patience("payments are saved on the first branch", lambda: len(payers.paid) > saved + SAVED_ON_THE_FIRST_BRANCH)
            first = empty_the_account(local, FIRST_PAYEE)
            payers.step("the first spending of an account", first["outcome"], "settled")

            local.stop(orderers + witnesses)
            copy_machines(network, "snapshot-", "")
            # A restored machine has lost what its memory held. These are the notes of this network's orderers alone.
            for note in Path("/dev/shm").glob(f"granary-vote-mark-{network.genesis['network']}-[0-9]-*"):
                note.unlink()
            local.start(orderers + sleepers)

            def has_outgrown_the_first() -> bool:
                payers.http("/v1/transfers?wait=1", whole_balance_to(RIVAL_PAYEE), **{"Idempotency-Key": f"to-{RIVAL_PAYEE}"})
                return all((it.get("height") or 0) > first["height"] + 10 for it in local.must("status", codes=(0, 1, 3))["nodes"] if it["layer"] == "ordering")

            payers.within_patience("the rival branch outgrows the first", has_outgrown_the_first)
            local.start(witnesses)
            payers.within_patience("an executor raises the alarm", lambda: any(network.metrics_by_label(node, "alarms_total")["fork"] for node in executors))
            payers.within_patience("there is evidence of the fork", lambda: "'fork'" in str(network.granary("evidence")[1]))
            convicted = local.must("status", codes=(0, 1, 3))["convicted"]
            payers.step("convicted nodes that are no orderers", [node for node in convicted if node not in orderers], [])

            local.stop(orderers)
            for node in orderers:
                local.wipe(node)
            local.start(orderers)
            payers.within_patience("wiped orderers start", lambda: all(network.ask_operator_port(node, "/ready")[0] for node in orderers))
            local.must("amend", "--recover")
            payers.expect_progress("after the recovery")
            payers.expect_ready("after the recovery")
            again = empty_the_account(local, FIRST_PAYEE)
            payers.step("the first spending's place", [again["height"], again["position"]], [first["height"], first["position"]])
            rival = empty_the_account(local, RIVAL_PAYEE)
            payers.step("the second spending", rival["outcome"], "refused:insufficient-funds")
        payers.expect_whole_ledger()


def whole_balance_to(payee: int) -> dict[str, object]:
    return {"from": CONTESTED, "to": payee, "amount": "1000000"}


def empty_the_account(local: Local, payee: int) -> Any:
    return local.final("/v1/transfers", whole_balance_to(payee), f"to-{payee}")


def copy_machines(network: Any, source: str, target: str) -> None:
    for home in map(network.home, network.committees.of["ordering"]):
        for part in ("data", "mark"):
            shutil.rmtree(home / (target + part), ignore_errors=True)
            shutil.copytree(home / (source + part), home / (target + part))
