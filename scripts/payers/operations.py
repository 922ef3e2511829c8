"""Issues, holds and trades through the gateway: in bulks if it has them, and otherwise singly. Every amount is one unit."""

import random
import sys
from functools import partial
from typing import Any

from load import MEMBERS, Caller, Load, draw, run_load
from network import Network

ASSET = "CORN@0"
BULK = "/v1/operations/bulk"
HOLDERS = 1000
ISSUER = 0
ONE = {"amount": "1", "asset": "UNIT@0"}
OPENED_AT_ONCE = 25


async def send(caller: Caller, transactions: list[list[dict[str, object]]]) -> Any:
    bodies = [{"operations": operations} for operations in transactions]
    answer = await (caller.call("/v1/operations", bodies[0]) if len(bodies) == 1 else caller.call(BULK, {"transactions": bodies}))
    results = answer.get("results", [answer])
    if [result["outcome"] for result in results] != ["settled"] * len(bodies):
        raise RuntimeError(f"Not all settled: {sorted({result['outcome'] for result in results})}")
    return results


def issuing(holder: int) -> dict[str, object]:
    return {"type": "issue", "asset": ASSET, "to": holder, "amount": "1"}


async def issue(holders: list[int], caller: Caller, dice: random.Random, size: int) -> int:
    drawn = [holders[index] for index, _ in draw(dice, len(holders), size)]
    await send(caller, [[issuing(holder)] for holder in drawn])
    caller.record.promised.moved.update(drawn)
    return size


async def hold(accounts: int, caller: Caller, dice: random.Random, size: int) -> int:
    """Places holds, and then posts them. Payers are drawn evenly, since each member has room for only so many holds."""
    pairs = [dice.sample(range(accounts - 1), 2) for _ in range(size)]
    terms = [{"from": payer, "to": payee, "poster": payee, "releaser": payer, **ONE} for payer, payee in pairs]
    placed = await send(caller, [[{"type": "place-hold", **each}] for each in terms])
    await send(caller, [[{"type": "post-hold", "hold": f"{each['origin']}.{each['id']}.0", **ONE}] for each in placed])
    for payer, payee in pairs:
        caller.record.promised.add(payer, payee)
    return 2 * size


async def trade(accounts: int, holders: list[int], caller: Caller, dice: random.Random, size: int) -> int:
    """A buyer pays a seller, and the issuer delivers in the same transaction."""
    trades = [(payer, payee, holders[payer % len(holders)]) for payer, payee in draw(dice, accounts, size)]
    await send(caller, [[{"type": "transfer", "from": payer, "to": payee, **ONE}, issuing(holder)] for payer, payee, holder in trades])
    for payer, payee, holder in trades:
        caller.record.promised.add(payer, payee)
        caller.record.promised.moved[holder] += 1
    return size


def measure_operations(network: Network, seconds: float) -> None:
    with network.connect() as link:
        call = partial(network.gateway.call, link)
        callers, size = (256, 100) if BULK in call("/openapi.json")["paths"] else (2048, 1)
        call("/v1/operations", {"operations": [{"type": "define-asset", "asset": ASSET, "currency": "corn", "scale": 0, "issuer": ISSUER}]})
        keys = call(f"/v1/accounts/{ISSUER}")["keys"]
        holding = min(callers, MEMBERS * call("/v1/members/0")["hold_limit"] // (2 * size))
        holders = []
        for turn in range(HOLDERS // OPENED_AT_ONCE):
            opening = {"type": "open-account", "member": turn % MEMBERS, "asset": ASSET, "keys": keys}
            holders += call("/v1/operations", {"operations": [opening] * OPENED_AT_ONCE})["accounts"]
    trading = partial(trade, network.accounts, holders)
    for name, each_turn in (("warm-up ", trading), ("issues ", partial(issue, holders)), ("trades ", trading)):
        run_load(network, Load(callers, size, seconds, name), each_turn)
    run_load(network, Load(holding, size, seconds, "holds "), partial(hold, network.accounts))
    with network.connect() as link:
        if any(int(network.gateway.call(link, f"/v1/accounts/{holder}")["balance"]) != network.promised.moved[holder] for holder in holders):
            sys.exit(f"A balance of {ASSET} is wrong.")
