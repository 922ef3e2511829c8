"""Callers that keep within their tokens' limits and crowd a gateway, while its operator must still be served."""

import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

from forms import new_id, pain_001
from stories.story import transfer
from .payer import BANK, PATIENCE_SECONDS, Payer, expect_alive, token

MEMBER = 41
# One caller may have 512 reads in progress.
LOOKUPS_AT_ONCE = 480
LOOKUPS = 9600
# A statement has at most 25,000 entries, and XML spells this reference at its longest.
STATEMENT_ENTRIES = 24_000
LONG_REFERENCE = "€" + "&" * 137
# The gateway keeps 4,096 connections.
CONNECTIONS = 4500
MIB = 1 << 20
# Each body is the largest that its route takes, and together they are 208 MiB.
STALLED_BODIES = (("transfers/bulk", 8, 4 * MIB), ("drafts/sign", 16, MIB), ("drafts", 32, MIB), ("transactions", 128, 64 << 10), ("routes/sign", 60, 2 * MIB))


def crowded_lookups(story):
    """The payments go through another gateway, so their outcomes are not in this one's cache. A payee is always in that position."""
    payer = Payer(story, "others-are-served")
    office = payer.office(MEMBER)
    reader = token(office, "customer", "--accounts", payer.payee)
    paid = [story.operate(transfer(payer.payer, payer.payee, 1, BANK)) for _ in range(3)]

    def look_up(when):
        shown = paid.pop()
        answer = office.http(f"/v1/transactions/{shown['origin']}/{shown['id']}/{shown['body_hash']}?wait={PATIENCE_SECONDS}")[1]
        story.step(payer.check, f"a look-up {when} another caller's {LOOKUPS}", answer.get("outcome"), "settled", answer=answer)

    def ask_for_nothing(_):
        return office.http(f"/v1/transactions/{payer.payee}/{new_id(story.dice)}/{'ab' * 32}?wait=1", token=reader)[0]

    look_up("before")
    with ThreadPoolExecutor(LOOKUPS_AT_ONCE) as pool:
        statuses = pool.map(ask_for_nothing, range(LOOKUPS))
        for _ in range(LOOKUPS - 2 * LOOKUPS_AT_ONCE):
            next(statuses)
        look_up("near the end of")
    look_up("after")
    expect_alive(story, office, "after the look-ups")


def stall(sockets, office, head, body=b""):
    """Sends so much of a request, and then neither sends nor reads."""
    link = sockets.enter_context(socket.socket())
    with suppress(OSError):
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
        link.settimeout(10)
        link.connect(("127.0.0.1", office.port))
        link.sendall(head.encode() + body)
    return link


def status_so_far(link):
    """A request that the gateway still holds has none."""
    link.setblocking(False)
    try:
        return link.recv(12, socket.MSG_PEEK)[9:].decode() or "closed"
    except BlockingIOError:
        return "held"
    except OSError:
        return "closed"


def head_of(request, bearer, more=""):
    return f"{request} HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {bearer}\r\n{more}\r\n"


def crowded_memory(story):
    """Two callers fill the places for statements, pages, streams and large bodies, all at once."""
    payer = Payer(story, "others-are-served")
    office, cursor = payer.office(MEMBER), story.final(f"/v1/members/{BANK}")["entries"]
    for _ in range(STATEMENT_ENTRIES // 8000):
        office.final("/v1/transfers/bulk?wait=30", {"transfers": [payer.row(LONG_REFERENCE)] * 8000}, story.ref())
    bearers = [token(office, name, "--may", "sign", "--unlimited") for name in ("first", "second")]
    long_attribute = pain_001(story.ref(), {story.ref(): [["transfer", payer.payer, payer.payee, 1]]}).replace(
        "<Document ", f'<Document xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:schemaLocation="{"a " * 7 * MIB}" ')
    statement = f"/v1/accounts/{payer.payee}/statement?format=camt.053&wait=120"
    story.step(payer.check, "one long statement alone", office.http(statement, timeout=150)[0], 200)

    def stall_all(sockets, bearer):
        bodies = []
        for way, count, size in STALLED_BODIES:
            for _ in range(count):
                more = f"Idempotency-Key: {story.ref()}\r\n" * (way == "transfers/bulk") + f"Content-Type: application/json\r\nContent-Length: {size}\r\n"
                bodies.append((stall(sockets, office, head_of(f"POST /v1/{way}", bearer, more), b" " * (size - 1)), size))
        for way, count in (("entries", 32), ("feed", 64)):
            for _ in range(count):
                stall(sockets, office, head_of(f"GET /v1/members/{BANK}/{way}?cursor={cursor}", bearer))
        return bodies

    with ExitStack() as sockets, ThreadPoolExecutor(12) as pool:
        fates = Counter()
        for link, size in sum(pool.map(lambda bearer: stall_all(sockets, bearer), bearers), []):
            fates[status_so_far(link)] += size / MIB
        calls = [pool.submit(office.http, statement, token=bearer, timeout=150) for bearer in bearers for _ in range(4)]
        calls += [pool.submit(office.http, "/v1/payment-files", long_attribute, token=bearers[0]) for _ in range(2)]
        time.sleep(3)
        served = [payer.read(office), payer.pay(office)]
        statuses = Counter(call.result()[0] for call in calls)
    # The bodies may have left no memory for a statement. So now statements come first, and nobody reads them.
    with ExitStack() as sockets, ThreadPoolExecutor(2) as pool:
        time.sleep(2)
        unread = [stall(sockets, office, head_of(f"GET {statement}", bearer)) for bearer in bearers for _ in range(4)]
        story.patiently(lambda: "held" not in map(status_so_far, unread) or None)
        statuses.update(int(status) for status in map(status_so_far, unread) if status.isdigit())
        list(pool.map(lambda bearer: stall_all(sockets, bearer), bearers))
    story.step(payer.check, "answers to stalled bodies, other than that the gateway is busy", sorted(fates.keys() - {"held", "429", "closed"}), [], mib=fates)
    story.step(payer.check, "whether the gateway held most of the stalled bodies", fates["held"] > fates.total() / 2, True, mib=fates)
    story.step(payer.check, "no fault of the gateway's in a crowd", statuses[500], 0, statuses=statuses)
    if expect_alive(story, office, "after statements beside stalled bodies and streams"):
        # Two tokens together may use up the limits, so only their end must bring service back.
        story.recorder.note("crowd", story=story.name, served=served, statuses=statuses)
        story.step(payer.check, "a transfer after the crowd has gone", payer.pay_within(office, PATIENCE_SECONDS), "settled")


def hostile_connections(story):
    """A stranger opens more connections than the gateway keeps. Each says nothing, stops halfway, or sends noise."""
    payer = Payer(story, "others-are-served")
    office = payer.office(MEMBER)
    beginnings = ["", "GET /v1/errors HTTP/1.1\r\nHost: localhost\r\nX-Long: " + "a" * 7000, "\0\1\2" * 500,
                  "POST /v1/transfers HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\nffff\r\n{"]
    with ExitStack() as sockets:
        for _ in range(CONNECTIONS):
            stall(sockets, office, story.dice.choice(beginnings))
        payer.expect_service(office, f"beside {CONNECTIONS} connections of a stranger")
    payer.expect_service(office, "after they have all hung up")
    expect_alive(story, office, "after a stranger's connections")
