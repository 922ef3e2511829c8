"""Callers that each wait for an answer before they pay again. They are spread over processes, so that they are not the limit."""

import asyncio
import json
import math
import random
import sys
import time
import uuid
from collections.abc import Awaitable, Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from network import PATIENCE_SECONDS, Gateway, Network, Promises, Transfer, digest, is_final, request_for

MEMBERS = 45
PROCESSES = 8
SCATTERING_PRIME = 2_147_483_647
TICK_SECONDS = 0.1


@dataclass(frozen=True)
class Load:
    callers: int
    size: int
    seconds: float
    name: str = ""


@dataclass
class Record:
    """What the callers of one process saw."""

    promised: Promises = field(default_factory=Promises)
    waits: list[float] = field(default_factory=list)
    done: int = 0
    repeats: int = 0
    ended: float = 0
    cpu_seconds: float = 0


def draw(dice: random.Random, accounts: int, count: int) -> list[Transfer]:
    """Payers follow Zipf's law, and the busy ones are scattered over the register. The last account is left out."""
    among = accounts - 1
    payers = (int(among ** dice.random()) * SCATTERING_PRIME % among for _ in range(count))
    return [(payer, (payer + dice.randrange(1, among)) % among) for payer in payers]


async def read_answer(reader: asyncio.StreamReader) -> tuple[int, Any, bool]:
    """Returns the status, the JSON, and whether the connection stays open."""
    head = (await reader.readuntil(b"\r\n\r\n")).lower()
    body = b""
    if b"content-length: " in head:
        body = await reader.readexactly(int(head.split(b"content-length: ")[1].split()[0]))
    else:
        while size := int(await reader.readuntil(b"\r\n"), 16):
            body += (await reader.readexactly(size + 2))[:-2]
        await reader.readexactly(2)
    return int(head.split()[1]), json.loads(body), b"connection: close" not in head


class Caller:
    def __init__(self, gateway: Gateway, record: Record) -> None:
        self.gateway = gateway
        self.record = record
        self.link: tuple[asyncio.StreamReader, asyncio.StreamWriter] | None = None

    async def call(self, path: str, content: object = None) -> Any:
        """Repeats the very same request until its answer is final."""
        body = json.dumps(content) if content else ""
        head = f"{path} HTTP/1.1\r\nHost: {self.gateway.address}\r\nAuthorization: Bearer {self.gateway.token}\r\n"
        request = f"POST {head}Idempotency-Key: {uuid.uuid4()}\r\nContent-Length: {len(body)}\r\n\r\n{body}" if body else f"GET {head}\r\n"
        sent = time.monotonic()
        while (answer := await self.try_once(request.encode())) is None:
            self.record.repeats += 1
            await asyncio.sleep(0.02)
        self.record.waits.append(time.monotonic() - sent)
        return answer

    async def try_once(self, request: bytes) -> Any:
        stays_open = False
        try:
            host, port = self.gateway.address.split(":")
            reader, writer = self.link = self.link or await asyncio.open_connection(host, port)
            writer.write(request)
            status, answer, stays_open = await read_answer(reader)
            return answer if is_final(status, answer) else None
        except (ConnectionError, EOFError):
            return None
        finally:
            if not stays_open:
                self.hang_up()

    def hang_up(self) -> None:
        if self.link:
            self.link[1].close()
        self.link = None


# What a caller does again and again. It returns how many payments or reads that was.
Turn = Callable[[Caller, random.Random, int], Awaitable[int]]


async def pay(accounts: int, caller: Caller, dice: random.Random, size: int) -> int:
    transfers = draw(dice, accounts, size)
    caller.record.promised.add_reply(transfers, await caller.call(*request_for(transfers)))
    return size


async def read(first: int, expected: list[int], caller: Caller, dice: random.Random, _: int) -> int:
    """Nothing may pay these accounts meanwhile."""
    index = draw(dice, len(expected), 1)[0][0] if len(expected) > 1 else 0
    answer = await caller.call(f"/v1/accounts/{first + index}")
    if int(answer["balance"]) != expected[index]:
        raise RuntimeError(f"The balance is wrong: {answer}")
    return 1


def run_callers(gateway: Gateway, turn: Turn, load: Load, until: float, callers: int) -> Record:
    record, dice = Record(), random.Random()

    async def keep_calling() -> None:
        caller = Caller(gateway, record)
        while time.monotonic() < until:
            done = await turn(caller, dice, load.size)
            record.done += done
            if load.callers == 1:
                # Otherwise it would fall in step with the ticks, and its wait would be no usual caller's.
                await asyncio.sleep(dice.uniform(0, TICK_SECONDS))
        caller.hang_up()

    async def run() -> None:
        await asyncio.wait_for(asyncio.gather(*(keep_calling() for _ in range(callers))), load.seconds + 2 * PATIENCE_SECONDS)

    cpu_before = time.process_time()
    asyncio.run(run())
    record.ended, record.cpu_seconds = time.monotonic(), time.process_time() - cpu_before
    return record


def percentiles(waits: list[float]) -> str:
    p50, p99 = (1000 * sorted(waits)[math.ceil(share * len(waits)) - 1] for share in (0.5, 0.99))
    return f"p50 {p50:.0f}, p99 {p99:.0f} ms"


def run_load(network: Network, load: Load, turn: Turn | None = None, beside: Callable[[], None] = lambda: None) -> None:
    """The time runs from before the first connection until the last answer. The usual turn is a payment."""
    shares = [len(range(first, load.callers, PROCESSES)) for first in range(min(PROCESSES, load.callers))]
    began, cpu_before, threads_before = time.monotonic(), network.gateway.cpu_seconds(), network.gateway.thread_nanos()
    with ProcessPoolExecutor(len(shares)) as pool:
        running = pool.map(partial(run_callers, network.gateway, turn or partial(pay, network.accounts), load, began + load.seconds), shares)
        beside()
        records = list(running)
    cpu = network.gateway.cpu_seconds() - cpu_before
    for record in records:
        network.promised.merge(record.promised)
    seconds = max(record.ended for record in records) - began
    done = sum(record.done for record in records)
    busiest = (network.gateway.thread_nanos() - threads_before).most_common(1)[0]
    print(
        f"{load.name}{load.callers}x{load.size}: {done / seconds:,.0f}/s, {percentiles([wait for record in records for wait in record.waits])}, "
        f"{sum(record.repeats for record in records)} repeats, {1e6 * cpu / done:.0f} µs, {busiest[0][1]} {busiest[1] / 1e9 / seconds:.0%}, "
        f"callers {max(record.cpu_seconds for record in records) / seconds:.0%}",
        flush=True,
    )


def run_reads(network: Network, callers: int, seconds: float, name: str = "reads ") -> None:
    expected = [network.expected(account) for account in range(len(network.noted))]
    run_load(network, Load(callers, 1, seconds, name), partial(read, 0, expected))


def run_reads_in_burst(network: Network, burst: Load) -> None:
    """The readers ask for the last account, which the burst leaves alone."""
    last = network.accounts - 1
    with network.connect() as link:
        balance = int(network.gateway.call(link, f"/v1/accounts/{last}")["balance"])
    run_load(network, burst, beside=lambda: run_load(network, Load(8, 1, burst.seconds, "reads in a burst "), partial(read, last, [balance])))


def feed_lengths(network: Network) -> list[int]:
    with network.connect() as link:
        return [network.gateway.call(link, f"/v1/members/{member}")["entries"] for member in range(MEMBERS)]


def read_feed(gateway: Gateway, member: int, cursor: int) -> tuple[int, int]:
    """Returns how many entries follow the cursor, and the sum of their digests."""
    count, total, more = 0, 0, True
    with gateway.connect() as link:
        while more:
            page = gateway.call(link, f"/v1/members/{member}/entries?cursor={cursor + count}")
            total += sum(digest(each["account"], each["counterparty"], each["amount"], each["id"], each["height"]) for each in page["entries"])
            count, more = count + len(page["entries"]), page["more"]
    return count, total


def check_feeds(network: Network, cursors: list[int]) -> None:
    """Each answer must have made exactly two entries, with its accounts, amount, id and height, and nothing else any."""
    began = time.monotonic()
    with ProcessPoolExecutor(PROCESSES) as pool:
        counts, totals = zip(*pool.map(partial(read_feed, network.gateway), range(MEMBERS), cursors), strict=True)
    if sum(totals) != network.promised.entries:
        sys.exit(f"The feeds' {sum(counts):,} entries are not those that the answers promised.")
    print(f"All {sum(counts):,} entries are right. The feeds gave {sum(counts) / (time.monotonic() - began):,.0f} a second.", flush=True)
