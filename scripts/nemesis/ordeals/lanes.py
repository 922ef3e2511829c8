"""Faults that take a member's clients off their disperser, after which they must find their way back, and a member that floods."""

import itertools
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from record import BALLAST_MEMBERS
from .payer import Payer

MEMBER = 43
PROCESSES = 16
TRANSFERS_A_SECOND = 80
SPELL_SECONDS = 30
RECOVERY_SECONDS = 180


def disperser_of(member, network):
    index = network.genesis["capacity"]["dispersers"][member]
    return f"storage:{index}" if index is not None and index >= 0 else None


def crowded_lane(story, nemesis):
    """Sixteen gateways of one member keep sending while its disperser restarts."""
    if not (disperser := disperser_of(MEMBER, story.network)):
        return
    payer = Payer(story, "crowded-lane-recovers")
    with ThreadPoolExecutor(4) as pool:
        offices = list(pool.map(payer.office, [MEMBER] * PROCESSES))
        list(pool.map(payer.pay, offices))
    turns = itertools.cycle(offices)

    with ThreadPoolExecutor(12 * TRANSFERS_A_SECOND) as pool:
        def send_for(seconds):
            began, calls = time.time(), []
            for number in range(seconds * TRANSFERS_A_SECOND):
                time.sleep(max(0, began + number / TRANSFERS_A_SECOND - time.time()))
                calls.append(pool.submit(payer.pay, next(turns), 10))
            return calls

        def unsaved(calls):
            return Counter(outcome for call in calls if (outcome := call.result()) != "settled")

        before = send_for(10)
        nemesis.log("restart of a crowded disperser", [disperser])
        with nemesis.keeping_away({disperser: "kill"}):
            send_for(1)
        # The load never pauses, so a spell is judged during the next one.
        deadline, last = time.time() + RECOVERY_SECONDS, None
        while True:
            began, spell = time.time(), send_for(SPELL_SECONDS)
            if last and (not (late := unsaved(last[1])) or last[0] > deadline):
                break
            last = began, spell
    story.bound(payer.check, f"not saved within 10 s, of the last {len(last[1])} after the restart", late.total(), 0, outcomes=late,
                before_the_restart=unsaved(before), spell_began=round(last[0] - deadline + RECOVERY_SECONDS))


def partly_suspended_lane(story, nemesis):
    """A member's void batch suspends its lane. Some holders restart and a third are down, so too few say why. It needs `--liars`."""
    member, network = BALLAST_MEMBERS[0], story.network
    if not nemesis.liars["member"] or not (disperser := disperser_of(member, network)):
        return
    payer, faults = Payer(story, "suspended-lane-is-left"), network.committees.faults
    office, others = payer.office(member), [node for node in network.committees.of["storage"] if node != disperser]
    with nemesis.keeping_away({f"member:{member}": "disperser-bad-encoding"}):
        time.sleep(5)
    time.sleep(10)
    restarted, down = others[:network.committees.size - 2 * faults], others[-faults:]
    nemesis.log("restart of holders that had suspended a lane", restarted)
    with nemesis.keeping_away(dict.fromkeys(restarted, "kill")):
        pass
    story.patiently(lambda: all(network.seconds_ready(node) >= 0 for node in restarted) or None)
    with nemesis.keeping_away(dict.fromkeys(down, "kill")):
        with nemesis.keeping_away({disperser: "pause"}):
            payer.pay(office, wait=2)
        time.sleep(5)
        story.step(payer.check, "a transfer beside a healthy disperser", payer.pay_within(office, 120), "settled")


def heavy_frames(story, nemesis):
    """A lying member sends every node frames of 4 MiB, while another member pays. It needs `--liars`."""
    if not nemesis.liars["member"]:
        return
    payer, network, health = Payer(story, "others-are-served"), story.network, []
    office = payer.office(MEMBER)
    nemesis.log("heavy frames", [f"member:{BALLAST_MEMBERS[-1]}"])
    with subprocess.Popen(network.java("HeavyMember", BALLAST_MEMBERS[-1], SPELL_SECONDS), stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as flooder:
        while flooder.poll() is None:
            payer.expect_service(office, "beside a member's heavy frames")
            health += [(node, words) for node in network.nodes if "main loop" in (words := network.ask_operator_port(node, "/health")[1])]
            time.sleep(1)
        sent, errors = flooder.communicate()
    if flooder.returncode or not int(sent):
        raise ValueError(f"no heavy frame was sent: {errors[-500:]}")
    story.step(payer.check, f"nodes whose main loop was stuck under {int(sent)} heavy frames", health, [])
    # One such reply stops a main loop for less than `/health` allows. A node counts a message by its kind once it has decoded it.
    counted = {node: network.metrics_by_label(node, "received_bytes_total") for node in network.nodes}
    story.step(payer.check, "nodes that count no bytes, or have decoded a member's reply", [node for node, kinds in counted.items() if not kinds or kinds["Found"]], [])
