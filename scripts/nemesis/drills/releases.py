"""Callers pay on while every process is killed and comes back in another release: from 0.2.0 or 0.4.0 to this one, or from this one to the next."""

import json
import subprocess
import time
from collections.abc import Callable
from contextlib import closing
from pathlib import Path
from random import Random
from typing import Any, NamedTuple

from .local import Local

TOO_OLD = 65
MIXED = "releases-can-be-mixed"


class Upgrade(NamedTuple):
    """Two releases, and a request under a given key whose answer changes once the version is active."""

    old: Path
    new: Path
    version: int
    attempt: Callable[[Local, str], Any]
    before: str
    after: str


def with_one_stop(checkout: Path, out: Path, recorder: Any, dice: Random, last: Path) -> None:
    check = "old-ledger-goes-on"
    with closing(Local(last, out, recorder, check)) as local:
        network, payers = local.network, local.payers
        with payers.paying(check):
            places = local.some_places()
            local.must("transfer", "--from", 500, "--to", 501, "--amount", 1, "--receipt", out / "old.json", "--timeout", 120)
            time.sleep(dice.uniform(0, 3))
            local.stop(network.processes)
            network.checkout = checkout
            # The first upgrade is killed half way, with all that it has started.
            network.granary("up", kill_after=dice.uniform(3, 12))
            network.granary("down")
            network.url = local.must("up")["gateway"]
            payers.expect_progress("after the upgrade")
            local.expect_same_places(places, "with the upgrade")
            payers.step("a receipt of the last release", network.granary("verify", out / "old.json", "--genesis", network.folder / "genesis.json")[0], 0)
            code, printed = exit_of(last, "balance", 500, "--timeout", 10, "--dir", network.folder)
            payers.step("a read by the last release", code, 2, 3, printed=printed)
        payers.expect_whole_ledger()
        network.granary("down")
        for node in (dice.choice(nodes) for nodes in network.committees.of.values()):
            code, printed = exit_of(last, "node", "run", "--config", network.home(node) / "node.toml")
            payers.step(f"the last release on {node}, and then its inspection", [code, network.granary("inspect", node)[0]], [TOO_OLD, 0], printed=printed)


def from_version_two(checkout: Path, out: Path, recorder: Any, dice: Random, old: Path) -> None:
    def define_with_powers(local: Local, key: str) -> Any:
        definition = {"type": "define-asset", "asset": f"{key.upper()}@7", "issuer": 7, "scale": 0, "currency": "crown", "powers": ["freeze"]}
        answer = local.final("/v1/operations", {"operations": [definition]}, key)
        return answer.get("outcome", answer.get("code"))

    with closing(Local(old, out, recorder, MIXED)) as local:
        upgrade_in_turn(local, dice, Upgrade(old, checkout, 3, define_with_powers, "inactive-version", "settled"))


def to_the_next(checkout: Path, out: Path, recorder: Any, dice: Random) -> None:
    def pay_thirteen(local: Local, key: str) -> Any:
        return local.final("/v1/transfers", {"from": 500, "to": 501, "amount": "13"}, key)["outcome"]

    with closing(Local(checkout, out, recorder, MIXED)) as local:
        subprocess.run([checkout / "scripts/upgrade/next-release", out / "next"], check=True, capture_output=True)
        upgrade_in_turn(local, dice, Upgrade(checkout, out / "next/bin", 5, pay_thirteen, "settled", "refused:bad-amount"))


def upgrade_in_turn(local: Local, dice: Random, upgrade: Upgrade) -> None:
    network, payers = local.network, local.payers
    network.checkout = upgrade.new

    def restart(name: str, release: Path) -> None:
        local.stop([name])
        words = ["gateway", "run", "--dir", network.folder, "--listen", network.url.removeprefix("http://")] if name == "gateway" else [
            "node", "run", "--config", network.home(name) / "node.toml"]
        network.processes[name].command = [str(word) for word in (release / "granary", *words)]
        local.start([name])

    def epochs() -> set[float]:
        return {network.metric(node, "epoch") for node in network.nodes}

    with payers.paying(MIXED):
        places, (straggler, *others) = local.some_places(), dice.sample(network.nodes, len(network.nodes))
        for name in [straggler, *others, "gateway"]:
            restart(name, upgrade.new)
            time.sleep(dice.uniform(0, 3))
        payers.expect_ready("in the next release")
        restart(straggler, upgrade.old)
        payers.expect_ready("after one has gone back")
        code, printed = network.granary("amend", "--protocol-version", upgrade.version, kill_after=20)
        payers.step("the epochs while one node lacks the version, and its rule", [sorted(epochs()), upgrade.attempt(local, "before")], [[0], upgrade.before],
                    code=code, printed=printed)
        restart(straggler, upgrade.new)
        payers.within_patience("the version is activated", lambda: epochs() == {1})
        payers.expect_progress("in the new version")
        payers.step("the new rule, and a retry from before it", [upgrade.attempt(local, key) for key in ("after", "before")], [upgrade.after, "settled"])
        local.expect_same_places(places, "with the version")

        local.stop([straggler])
        for words, expected in ((["node", "run", "--config", network.home(straggler) / "node.toml"], TOO_OLD), (["balance", 500, "--dir", network.folder], 2)):
            code, printed = exit_of(upgrade.old, *words)
            payers.step(f"'{words[0]}' of the old release", [code, "this release is too old" in printed], [expected, True], printed=printed)
        local.start([straggler])
        payers.expect_ready("at the end")
    payers.expect_whole_ledger()


def exit_of(release: Path, *words: object) -> tuple[int, str]:
    done = subprocess.run([str(word) for word in (release / "granary", *words)], capture_output=True, text=True, timeout=240, check=False)
    return done.returncode, json.dumps((done.stdout + done.stderr)[-400:])
