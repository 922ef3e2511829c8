"""A network's first day: killed first starts, lost machines, a failing HSM, a gateway's wrong clock, and the console in a browser."""

import html
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import disks
from record import LAYERS
from .cooperative import PIN, Cooperative
from .payers import PATIENCE_SECONDS, Payers

PAYER, PAYEE = 0, 4
HSM_FAULTS = ("stalled", "unplugged", "restarted", "locked", "corrupting")
# An id that is dated ahead waits for its time, so nobody waits for what is signed under the longest step forward.
CLOCK_STEPS_SECONDS = (20, -20, -400, -200_000, 45)
FAR_AHEAD_SECONDS = 200_000


def drill(checkout, out, recorder, dice):
    network = Cooperative(checkout, out, recorder)
    payers = Payers(network, PAYER, PAYEE, member=0)
    try:
        for part in (first_starts, lost_machines, failing_hsm, wrong_clock, console):
            part(network, payers, dice)
        payers.check = "nothing-breaks"
        payers.expect_whole_ledger()
        payers.step("who is convicted", network.must("evidence")["evidence"], [])
        logs = "".join(process.log.read_text(errors="replace") for process in network.processes.values())
        payers.step("stack traces, blame and the PIN in the logs", re.findall(rf"^\tat .*|.* misbehaved.*|{PIN}", logs, re.M)[:3], [])
    finally:
        network.close()


def changes_in(folder):
    with suppress(OSError):
        return [(file, file.stat().st_size) for file in disks.files_under(folder)]


def kill_while_it_writes(process, folder, dice):
    """Starts it three times, and kills it each time a moment after it first changes the folder."""
    for _ in range(3):
        before, end = changes_in(folder), time.time() + PATIENCE_SECONDS
        process.start()
        while changes_in(folder) == before and process.child.poll() is None and time.time() < end:
            time.sleep(0.005)
        time.sleep(dice.choice([0, 0.03, 0.3]) * dice.random())
        process.stop()


def first_starts(network, payers, dice):
    payers.check, gateway = "first-start-is-safe", network.processes["gateway"]
    with ThreadPoolExecutor(3) as pool:
        list(pool.map(lambda node: kill_while_it_writes(network.processes[node], network.home(node) / "data", dice), network.nodes))
    for node in network.nodes:
        network.processes[node].start()
    payers.expect_ready("after its first three starts were killed")
    payers.step("nodes that believe that they lost a disk", [node for node in network.nodes if network.metric(node, "disk_losses_total")], [])
    kill_while_it_writes(gateway, network.folder / "gateway", dice)
    gateway.start()
    payers.within_patience("the gateway answers after its first three starts were killed", lambda: "retry" not in payers.http("/v1/accounts/0"))
    network.token = (network.folder / "gateway/token").read_text().strip()
    with payers.paying("first-start-is-safe"):
        pass


def lost_machines(network, payers, dice):
    """Each mended node must then make up its layer's quorum."""

    def must_serve(mended, how):
        for node in mended:
            network.processes[node].start()
        payers.expect_ready(f"after {how}")
        others = [network.processes[other] for node in mended for layer in [node.split(":")[0]]
                  for other in dice.sample([it for it in network.committees.of[layer] if it != node], network.committees.size - network.committees.quorum[layer])]
        for process in others:
            process.pause()
        payers.expect_progress(f"by bare quorums after {how}")
        for process in others:
            process.resume()
        payers.expect_ready("after the pause")

    with payers.paying("operators-mend-nodes"):
        lost = [dice.choice(network.committees.of[layer]) for layer in LAYERS]
        for node in lost:
            network.processes[node].stop()
            network.make_folder("replace", node)
        must_serve(lost, f"'node replace' of {lost}")

        node = dice.choice(network.committees.of["ordering"])
        process, home, copy = network.processes[node], network.home(node), network.out / "copy"
        process.pause()
        shutil.copytree(home, copy)
        process.resume()
        time.sleep(5)
        view = network.metric(node, "view")
        process.stop()
        shutil.rmtree(home)
        copy.rename(home)
        fence = ("node", "fence", node, "--config", home / "node.toml")
        for seconds in sorted(dice.uniform(0.3, 1.5) for _ in range(3)):
            network.granary(*fence, kill_after=seconds)
        network.must(*fence)
        must_serve([node], f"'node fence' of {node}, which was killed and run again")
        payers.step("its fence covers the views that it forgot", network.metric(node, "fence_view") >= view, True, view=view)


def failing_hsm(network, payers, dice):
    """The gateway is also killed while the HSM has its signatures."""
    gateway = network.processes["gateway"]
    with payers.paying("failing-hsm-costs-time"):
        for fault in dice.sample(HSM_FAULTS, len(HSM_FAULTS)):
            (network.hsm / fault).touch()
            time.sleep(7 if fault == "stalled" else 2)
            payers.step(f"a read while the HSM is {fault}", "balance" in payers.http(f"/v1/accounts/{PAYEE}"), True)
            if fault in ("stalled", "corrupting"):
                gateway.stop()
            (network.hsm / fault).unlink(missing_ok=True)
            gateway.start()
            payers.expect_progress(f"after the HSM was {fault}")
        payers.step("callers were told of the HSM", payers.answers["signer-unavailable"] > 0, True)


def wrong_clock(network, payers, dice):
    """The storms step only the nodes' clocks. The gateway is restarted under half of its wrong ones."""
    gateway = network.processes["gateway"]
    with payers.paying("wrong-clock-costs-time"):
        for seconds in CLOCK_STEPS_SECONDS:
            network.set_clock("gateway", seconds)
            time.sleep(4)
            if is_restarted := dice.random() < 0.5:
                gateway.stop()
                gateway.start()
                time.sleep(8)
            network.set_clock("gateway", 0)
            time.sleep(2)
            payers.expect_progress(f"after its clock was {seconds:+d} s wrong{', and it was restarted' * is_restarted}")
    network.set_clock("gateway", FAR_AHEAD_SECONDS)
    time.sleep(2)
    payers.try_once()
    gateway.stop()
    gateway.start()
    time.sleep(15)
    payers.try_once()
    network.set_clock("gateway", 0)
    time.sleep(2)
    with payers.paying("wrong-clock-costs-time"):
        payers.expect_progress("after it was asked to pay, and was restarted, with its clock days ahead")
        gateway.stop()
        gateway.start()
        payers.expect_progress("after one more restart")


def page_in_browser(network, path):
    command = ["chromium", "--headless", "--no-sandbox", "--disable-gpu", "--no-proxy-server", f"--user-data-dir={network.out / 'browser'}",
               "--timeout=10000", "--virtual-time-budget=5000", "--dump-dom", f"{network.url}/#/{path}"]
    page = subprocess.run(command, capture_output=True, text=True, timeout=120).stdout
    return " ".join(html.unescape(re.sub("<[^>]*>", " ", page)).split())


def console(network, payers, dice):
    payers.check = "console-is-true"
    if not shutil.which("chromium"):
        return
    page = page_in_browser(network, f"accounts/{PAYEE}")
    shown = re.search(r"Can spend ([\d,]+)", page)
    payers.step("the payee's balance in a browser", shown and int(shown[1].replace(",", "")), len(payers.paid), page=page)
    victim = network.processes[dice.choice(network.committees.of["storage"])]
    victim.stop()
    payers.within_patience("a browser shows that node as down, and nobody as lying",
                           lambda: "Of 12 nodes: 1 down." in (page := page_in_browser(network, "")) and f"{victim.name}" in page)
    victim.start()
    payers.expect_ready("at the end")
