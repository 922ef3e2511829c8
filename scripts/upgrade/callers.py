"""Pays through a member's gateways until SIGTERM, and then checks every answer.

Each argument is HOST:PORT=TOKEN_FILE. By then the ledger must run the new version.
REFUSED_BY_THE_NEW_VERSION in the environment is an amount that only the old version pays, if there is one.
"""

import http.client
import itertools
import json
import os
import signal
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CALLERS = 32
MAX_AMOUNT = 13
REFUSED_AMOUNT = int(os.environ.get("REFUSED_BY_THE_NEW_VERSION", "0"))
PAYER, PAYEE = 0, 4
PATIENCE_SECONDS = 150

gateways = [argument.split("=") for argument in sys.argv[1:]]
stopping = threading.Event()


@dataclass(frozen=True)
class Order:
    key: str
    payer: int
    payee: int
    amount: int


@dataclass(frozen=True)
class Result:
    outcome: str
    height: int
    position: int


def ask(first: int, path: str, key: str = "", body: str | None = None) -> Any:
    """Asks each gateway in turn, as a load balancer would, until one gives a final answer."""
    deadline = time.monotonic() + PATIENCE_SECONDS
    for turn in itertools.count(first):
        address, token_file = gateways[turn % len(gateways)]
        headers = {"Authorization": f"Bearer {Path(token_file).read_text().strip()}"}
        if body:
            headers |= {"Idempotency-Key": key, "Content-Type": "application/json"}
        connection = http.client.HTTPConnection(address, timeout=PATIENCE_SECONDS)
        try:
            connection.request("POST" if body else "GET", path, body, headers)
            response = connection.getresponse()
            if response.status < 500 and response.status not in (202, 429):
                return json.load(response)
            problem = f"status {response.status}"
        except (OSError, http.client.HTTPException) as error:
            problem = str(error)
        finally:
            connection.close()
        if time.monotonic() > deadline:
            break
        time.sleep(0.05)
    raise TimeoutError(f"no gateway answered {path} {key}: {problem}")


def pay(first: int, order: Order) -> Result:
    body = json.dumps(
        {"from": order.payer, "to": order.payee, "amount": str(order.amount)}
    )
    answer = ask(first, "/v1/transfers", order.key, body)
    result = answer.get("result", answer)
    if "height" not in result:
        raise ValueError(f"{order} got {answer}")
    return Result(result["outcome"], result["height"], result["position"])


def call(caller: int) -> list[tuple[Order, Result, float]]:
    """A caller pays back only what it has paid, so funds never run short."""
    record: list[tuple[Order, Result, float]] = []
    lent = 0
    while not stopping.is_set():
        amount = 1 + (caller + len(record)) % MAX_AMOUNT
        payer, payee = (PAYEE, PAYER) if amount <= lent else (PAYER, PAYEE)
        order = Order(f"{caller}-{len(record)}", payer, payee, amount)
        began = time.monotonic()
        result = pay(caller, order)
        record.append((order, result, time.monotonic() - began))
        lent += moved(order, result)
    return record


def moved(order: Order, result: Result) -> int:
    if result.outcome != "settled":
        return 0
    return order.amount if order.payee == PAYEE else -order.amount


def balance(floor: int) -> int:
    return int(ask(0, f"/v1/accounts/{PAYEE}?floor={floor}")["balance"])


def main() -> None:
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    opening_balance = balance(0)
    with ThreadPoolExecutor(CALLERS) as pool:
        record = [row for own in pool.map(call, range(CALLERS)) for row in own]
        sample = record[:: 1 + len(record) // 500]
        repeats = list(
            pool.map(pay, range(len(sample)), [order for order, _, _ in sample])
        )
    # A handover begins with its opening block's view and height.
    boundary = int(ask(0, "/v1/handovers")["handovers"][0][16:32], 16)

    problems = [
        f"{order} had {result}, and then {again}"
        for (order, result, _), again in zip(sample, repeats, strict=True)
        if again != result
    ]
    for order, result, _ in record:
        refused = order.amount == REFUSED_AMOUNT and result.height > boundary
        if result.outcome != ("refused:bad-amount" if refused else "settled"):
            problems.append(
                f"{order} had {result}, and the new version began at {boundary}"
            )
    sides = {
        result.height > boundary
        for order, result, _ in record
        if order.amount == MAX_AMOUNT
    }
    if sides != {False, True}:
        problems.append("the load did not pay its largest amount under both versions")
    expected = opening_balance + sum(
        moved(order, result) for order, result, _ in record
    )
    found = balance(max(result.height for _, result, _ in record))
    if found != expected:
        problems.append(
            f"account {PAYEE} has {found}, but the answers add up to {expected}"
        )
    if problems:
        sys.exit("\n".join(problems[:20]))
    longest = max(seconds for _, _, seconds in record)
    print(
        f"{len(record)} payments were answered rightly. The longest took {longest:.1f} s."
    )


main()
