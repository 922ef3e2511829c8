"""More payments at once than a gateway serves, or than the ledger carries."""

import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from network import write_key
from stories.accounts import rekey
from stories.story import outcome_of

from .payer import BANK, Payer

HEAVY_MEMBER, LIGHT_MEMBER = 42, 43
CALLERS, BULK_ROWS = 150, 100
SPELL_SECONDS = 20
# P96 promises seconds, and the machine may be crowded.
RECOVERY_SECONDS = 30


def overload(story: Any, nemesis: Any) -> None:
    """The executors run for a tenth of the time, while each of a member's bulks goes to two of its gateways at once."""
    payer, calm = Payer(story, "overload-ends"), threading.Event()
    *replicas, light = map(payer.office, [HEAVY_MEMBER, HEAVY_MEMBER, LIGHT_MEMBER])
    executors = [story.network.processes[node] for node in story.network.committees.of["execution"]]

    def throttle() -> None:
        while not calm.wait(0.1):
            for process in executors:
                process.pause()
            time.sleep(0.9)
            for process in executors:
                process.resume()

    def send(office: Any, refs: list[str]) -> list[list[str]]:
        answer = office.final("/v1/transfers/bulk?wait=5", {"transfers": [payer.row(ref) for ref in refs]}, refs[0])[1]
        return [[result["outcome"], result.get("id")] for result in answer.get("results", [{"outcome": outcome_of(answer)}])]

    def call() -> None:
        while not calm.is_set():
            refs = [story.ref() for _ in range(BULK_ROWS)]
            first, second = pool.map(send, replicas, [refs, refs])
            story.step(payer.check, "a bulk, and whether both gateways agree", [sorted({outcome for outcome, _ in first}), first == second], [["settled"], True])
            story.claim(payer.check, refs, "paid", "a bulk under overload")

    nemesis.log("throttle", executors)
    with ThreadPoolExecutor(3 * CALLERS + 1) as pool:
        tasks = [pool.submit(task) for task in [throttle, *[call] * CALLERS]]
        threading.Timer(SPELL_SECONDS, calm.set).start()
        while not calm.wait(1):
            payer.expect_service(light, "beside another member's overload")
        for task in tasks:
            task.result()
    for office in replicas:
        story.step(payer.check, "a transfer once the backlog has gone", payer.pay(office, RECOVERY_SECONDS), "settled")


def shared_reads(story: Any) -> None:
    """One caller's requests share their reads. Neither a neighbour's mistake nor its haste may harm one, and none may sign with replaced keys."""
    payer, over = Payer(story, "shared-reads-are-right"), threading.Event()
    keys = [payer.key, next(key for key in story.new_keys(2) if key != payer.key)]
    office = story.office(BANK, payer.key[0])
    (office.folder / "keys").mkdir(mode=0o700)
    write_key(office.folder / "keys/other.key", keys[1][0])
    rekeyed = story.open(payer.key, *[10 ** 6] * 8, member=BANK)
    office.start()
    office.final(f"/v1/accounts/{payer.payer}?floor={story.final(f'/v1/accounts/{payer.payer}')['height']}")

    def pay(account: int) -> str:
        ref = story.ref()
        outcome = str(outcome_of(office.final("/v1/transfers", {**payer.row(ref), "from": account}, ref)[1]))
        story.claim(payer.check, [ref], "paid" if outcome == "settled" else "unpaid", outcome)
        return outcome

    def disturb() -> None:
        while not over.wait(0.05):
            ref, account = story.ref(), story.dice.choice([*rekeyed, *rekeyed, 10 ** 12, 2 ** 53 - 1, 2 ** 63 - 1, -1])
            outcome = outcome_of(office.http(f"/v1/transfers?wait={story.dice.choice([0, 1])}", {**payer.row(ref), "from": account}, ref)[1])
            story.claim(payer.check, [ref], "paid" if outcome == "settled" else "unknown" if account in rekeyed else "unpaid", outcome)

    def rekey_and_pay(account: int) -> None:
        outcomes: Counter[str] = Counter()
        while not over.is_set():
            answer = office.final("/v1/operations", {"operations": [rekey(account, keys[1 - outcomes.total() % 2])]}, story.ref())[1]
            outcomes[f"{outcome_of(answer)} {pay(account)}"] += 1
        story.step(payer.check, "a rekey, and a payment straight after it", list(outcomes), ["settled settled"], counts=outcomes)

    threading.Timer(SPELL_SECONDS, over.set).start()
    with ThreadPoolExecutor(40 + len(rekeyed)) as pool:
        for task in [*(pool.submit(disturb) for _ in range(40)), *(pool.submit(rekey_and_pay, account) for account in rekeyed)]:
            task.result()
