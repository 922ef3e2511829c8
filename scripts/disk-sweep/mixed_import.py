"""An import in which a transaction is refused, while the others settle, cannot be recorded, or get no answer."""

import os
import signal
import subprocess
import time

from folders import BANK, MEMBERS, NEVER, Office
from payments import import_of

ROWS_IN_A_TRANSACTION, ROWS_IN_A_LOT = 16, 512


def pause_next(office, child):
    """Lets the command take one more step, and waits until it has reached the next."""
    step = office.disk.steps() + 1
    office.disk.pause_from(step)
    while office.disk.steps() < step:
        assert child.poll() is None, "the import has ended too soon"
        time.sleep(0.01)


def signal_executors(ledger, how):
    for node in ledger.status["nodes"]:
        if node["layer"] == "execution":
            os.kill(node["pid"], how)


def refuse_one(ledger, others):
    office, serials = Office(ledger), [next(ledger.serials) for _ in range(ROWS_IN_A_LOT + 1)]
    accounts, log = [serial * MEMBERS + BANK for serial in serials], office.home / "log"
    office.disk.pause_from(1)
    with open(log, "w") as file:
        child = office.start(*import_of(office, serials), "--timeout", 20, stdout=file, stderr=subprocess.STDOUT)
    while "Still to import" not in log.read_text():
        pause_next(office, child)
    # The import begins with its highest serial, so this refuses a transaction of the first lot.
    ledger.open(0, serial=serials[-1])
    while not ledger.balance([accounts[-1 - 2 * ROWS_IN_A_TRANSACTION]]):
        pause_next(office, child)
    try:
        if others == "get no answer":
            time.sleep(5)
            signal_executors(ledger, signal.SIGSTOP)
        office.disk.fail(1 if others == "cannot be recorded" else NEVER)
        code = child.wait()
    finally:
        signal_executors(ledger, signal.SIGCONT)
    office.disk.fail()
    same = office.run(*import_of(office, serials))
    corrected = office.run(*import_of(office, serials[:-1]))
    ledger.balance([])
    balances = [ledger.sum_of([account]) for account in accounts]
    print(f"One is refused and the others {others}: exit {code}, again {same.returncode}, without the bad row {corrected.returncode}.", flush=True)
    assert (code, same.returncode, corrected.returncode) == (3, 3, 0), (log.read_text(), same.stdout, corrected.stdout)
    assert balances == [1] * ROWS_IN_A_LOT + [0], balances


def check(ledger):
    """This pauses the executors, so nothing else may use the network."""
    for others in ("settle", "cannot be recorded", "get no answer"):
        refuse_one(ledger, others)
