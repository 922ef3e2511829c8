"""Every node of one layer lies at once. That may cost time, but the other layers must let no money move wrongly, and must not wait for an uncertified batch."""

import time
from types import SimpleNamespace

from faults import Nemesis
from network import Network
from ordeals.lanes import disperser_of
from record import MEMBERS
from .payers import Payers

MEMBER = 7
LYING_SECONDS = 8


def drill(checkout, out, recorder, dice):
    out.mkdir()
    network = Network(SimpleNamespace(checkout=checkout, out=out, size=4, clocks=False, cuts=False, sql=False, liars=True, up=""), recorder)
    try:
        betray(network, Nemesis(network, recorder, dice.random(), True, []), Payers(network, MEMBER + MEMBERS, MEMBER + 2 * MEMBERS, MEMBER))
    finally:
        network.close()


def betray(network, nemesis, payers):
    def lie_together(layer, lie, others=()):
        lies = dict.fromkeys(network.committees.of[layer], lie) | dict(others)
        with nemesis.keeping_away(lies):
            time.sleep(LYING_SECONDS)
        when, since = f"after all of {layer} told {sorted(set(lies.values()))}", time.time()
        if layer == "ordering":
            payers.within_patience(f"a new payment is saved, or a fork is noticed, {when}", lambda: payers.newest_saved > since or has_forked())
            # A payment may be saved on one branch before any node has seen the other. No node gets past a fork without its alarm.
            saved = max(heights())
            payers.within_patience(f"every node goes on, or a fork is noticed, {when}", lambda: has_forked() or min(heights()) > saved)
            if has_forked():
                recover_from_fork()
        payers.expect_progress(when)

    def heights() -> list[int]:
        return [node.get("height") or 0 for node in network.granary("status")[1]["nodes"]]

    def has_forked() -> bool:
        return any(network.metrics_by_label(node, "alarms_total")["fork"] for node in network.nodes)

    def recover_from_fork() -> None:
        """Orderers that all lie can finalize two branches, which may halt the ledger (P84)."""
        payers.within_patience("the fork leaves evidence", lambda: "fork" in [it["kind"] for it in network.granary("evidence")[1]["evidence"]])
        payers.step("amend --recover", network.granary("amend", "--recover")[0], 0)

    def executors_that_count(count):
        return sum(count(node) > 0 for node in network.committees.of["execution"])

    payers.check = "one-layer-moves-no-money"
    payers.expect_ready("at first")
    with payers.paying("one-layer-moves-no-money"):
        # A node that cuts void batches also spoils its acknowledgements, so none would be certified if all did.
        lie_together("storage", "corrupt/bad-pieces", {disperser_of(MEMBER, network): "disperser-bad-encoding/signature"})
        payers.step("a quorum of executors found void batches", executors_that_count(lambda node: network.metric(node, "void_batches_total")) > 1, True)
        lie_together("ordering", "uncertified/no-signatures")
        payers.step("a quorum of executors skipped an uncertified batch",
                    executors_that_count(lambda node: network.metrics_by_label(node, "alarms_total")["uncertified-batch"]) > 1, True)
    payers.expect_whole_ledger()
