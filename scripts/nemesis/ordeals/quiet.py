"""What can be measured only while nobody else pays: the orderers' bytes, the wait for a first try, and pieces that are never ordered."""

import os
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from record import BALLAST_MEMBERS
from .lanes import disperser_of
from .links import executors_in_the_order_of
from .payer import Payer

MEMBER = 44
TRANSFERS = 8000
PADDING = {"reference": "r" * 140, "memo": "m" * 200}
KINDS_WITH_TRANSACTIONS = {"Submit", "Store", "Forwarded", "Pieces"}
# The gateway gives up on a look at the chain after so long.
LONGEST_LOOK_SECONDS = 20
# From docs/bounded-wait.md, with the standard tick and delay bound.
DELAY_BOUND_SECONDS = 0.05
WAIT_SECONDS = 1.7 + 0.52
SECONDS_FOR_A_FAULTY_LEADER = 0.2
# With less of the machine idle than this, messages are not handled within the delay bound.
LEAST_IDLE_SHARE = 0.25


def small_certificates(story, _):
    """The same transfers are paid bare, and then padded. Storage must feel the padding, and no orderer may."""
    payer, network, check = Payer(story, "orderers-see-no-data"), story.network, "orderers-see-no-data"
    office, nodes = payer.office(MEMBER), network.committees.of["ordering"] + network.committees.of["storage"]

    def bytes_by_kind():
        return {node: network.metrics_by_label(node, "received_bytes_total") + network.metrics_by_label(node, "sent_bytes_total") for node in nodes}

    def bytes_for(row):
        before = bytes_by_kind()
        results = office.final("/v1/transfers/bulk?wait=30", {"transfers": [row] * TRANSFERS}, story.ref())[1]["results"]
        story.step(check, "the outcomes of a bulk", sorted({it["outcome"] for it in results}), ["settled"])
        return {node: kinds - before[node] for node, kinds in bytes_by_kind().items()}

    # The console's look at an old block fetches up to a megabyte of the chain, which would feign growth or hide it.
    story.callers.spares_old_blocks.set()
    try:
        time.sleep(LONGEST_LOOK_SECONDS)
        bare, padded = bytes_for(payer.row("")), bytes_for(payer.row("") | PADDING)
    finally:
        story.callers.spares_old_blocks.clear()
    padding, growth = TRANSFERS * len("".join(PADDING.values())), {node: padded[node].total() - bare[node].total() for node in nodes}
    story.step(check, "storage carries the padding", sum(growth[node] for node in network.committees.of["storage"]) > padding, True, growth=growth)
    for node in network.committees.of["ordering"]:
        kinds = bare[node] + padded[node]
        story.step(check, f"whether {node} counts bytes, and its kinds with transactions", [bool(kinds), sorted(kinds.keys() & KINDS_WITH_TRANSACTIONS)], [True, []])
        # The smallest piece of a batch is a quarter of it.
        story.bound(check, f"more bytes at {node}, for {padding} of padding", growth[node], padding / 8, bare=dict(bare[node]), padded=dict(padded[node]))


def processor_ticks() -> Counter[str]:
    ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
    return Counter(idle=ticks[3], all=sum(ticks))


def seconds_to_sync(path):
    began = time.monotonic()
    with open(path, "a") as file:
        print(file=file, flush=True)
        os.fdatasync(file.fileno())
    return time.monotonic() - began


def bounded_wait(story, nemesis):
    """A member pays five times a second while a third of each layer falls silent, with its disperser and its executor among them.

    The bound assumes timely messages, so a wait beyond it is judged only if the machine had idle processors and quick syncs.
    """
    payer, committees, calls, syncs = Payer(story, "wait-is-bounded"), story.network.committees, [], []
    office, faults = payer.office(MEMBER), committees.faults
    holders = [disperser_of(MEMBER, story.network), *story.dice.sample(committees.of["storage"], committees.size)]
    silent = [*story.dice.sample(committees.of["ordering"], faults), *list(filter(None, dict.fromkeys(holders)))[:faults],
              *executors_in_the_order_of(MEMBER, committees)[:faults]]

    def timed_payment():
        began = time.monotonic()
        return payer.pay(office), round(time.monotonic() - began, 3)

    with ThreadPoolExecutor(64) as pool:
        def pay_for(seconds):
            for _ in range(5 * seconds):
                calls.append(pool.submit(timed_payment))
                syncs.append(seconds_to_sync(story.folder / "probe"))
                time.sleep(0.2)

        list(pool.map(payer.pay, [office] * 256))  # The gateway's code is compiled.
        before = processor_ticks()
        pay_for(3)
        nemesis.log("SIGSTOP", silent)
        with nemesis.keeping_away(dict.fromkeys(silent, "pause")):
            pay_for(10)
            outcomes, waits = zip(*(call.result() for call in calls))
    spent, most = processor_ticks() - before, round(WAIT_SECONDS + faults * SECONDS_FOR_A_FAULTY_LEADER, 2)
    machine = {"idle_share": round(spent["idle"] / max(1, spent["all"]), 2), "slowest_sync": round(max(syncs), 3)}
    story.step(payer.check, "the outcomes of first tries", sorted(set(outcomes)), ["settled"])
    if max(waits) <= most or machine["idle_share"] >= LEAST_IDLE_SHARE and max(syncs) <= DELAY_BOUND_SECONDS:
        story.bound(payer.check, f"seconds for the slowest of {len(waits)} first tries", max(waits), most, **machine, waits=waits)
    else:
        story.recorder.say("not judged", check=payer.check, slowest=max(waits), machine=machine)


def unordered_pieces(story, nemesis):
    """A member gives each holder batches that no other has, which the final inspection must not find. It needs `--liars`."""
    if not nemesis.liars["member"]:
        return
    network = story.network

    def kept():
        return Counter({node: network.metrics_by_label(node, "pieces_total")["kept"] for node in network.committees.of["storage"]})

    def ordered():
        return network.metrics_by_label("ordering:0", "ordered_batches_total").total()

    kept_before, ordered_before = kept(), ordered()
    with nemesis.keeping_away(dict.fromkeys((f"member:{member}" for member in BALLAST_MEMBERS), "disperser-flood/scatter")):
        time.sleep(4)
    more, batches = kept() - kept_before, ordered() - ordered_before
    story.step("unordered-pieces-go", "holders have kept pieces that are not ordered", max(more.values(), default=0) > batches, True, kept=more, ordered=batches)
