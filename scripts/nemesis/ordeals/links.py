"""Links that are slow, narrow or unread, and executors that are slow to one member alone."""

import itertools
import math
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import switchboard
from .payer import BANK, PATIENCE_SECONDS, Payer, expect_alive

MEMBER = 43
# Each is a little less than a client that has adapted to the one before will wait.
LAGS_SECONDS = (0.9, 2.4, 6.5, 9.5)
# One caller may have 512 reads in progress.
READS_AT_ONCE = 480
# The honest executors are so much further away that the first one always wins.
HEAD_START_SECONDS = 0.1
NARROW_BYTES_A_SECOND = 250_000
BACKLOG = 8000
# An id's window is five minutes.
SLOW_PATIENCE_SECONDS = 240


def executors_in_the_order_of(member, committees):
    size = committees.size
    step = next(step for step in itertools.count(committees.faults + 1 + member // size) if math.gcd(step, size) == 1)
    return [committees.of["execution"][(member + index * step) % size] for index in range(size)]


def dawdling_executors(story):
    """The executor that the member asks first answers only once an honest one is asked, and then ever later. The next ones are cut off from it.

    It takes three in all, so with seven executors more than a third are away from it. Enough to answer are still left.
    """
    payer, board, committees = Payer(story, "reads-are-not-starved"), story.network.switchboard, story.network.committees
    office = payer.office(MEMBER, "starved-office")
    inward, away = [(node, "starved-office") for node in executors_in_the_order_of(MEMBER, committees)], 3 if committees.faults > 1 else 1
    (first, *silent), honest = inward[:away], inward[away:]
    board.set(silent, switchboard.HELD)
    with ThreadPoolExecutor(READS_AT_ONCE) as pool:
        board.set([first], switchboard.IN_AMBUSH)
        board.delay(honest, HEAD_START_SECONDS)
        for _ in range(2):
            statuses = pool.map(lambda account: office.http(f"/v1/accounts/{account}?wait={PATIENCE_SECONDS}")[0], range(READS_AT_ONCE))
            payer.expect_answers(list(statuses), "while the first executor sits on them")
        board.set([first], switchboard.OPEN)
        board.delay(honest, 0)
        for lag in (*LAGS_SECONDS, LAGS_SECONDS[-1]):
            board.delay([first], lag)
            payer.expect_answers(list(pool.map(payer.read, [office] * 256)), f"while the first executor is {lag} s late")
    payer.expect_service(office, "beside dawdling executors")
    board.delay([first], 0)
    board.set(silent, switchboard.OPEN)


def narrow_link(story):
    """A member on 2 Mbit/s always has a backlog, and reads once a second."""
    payer, board, is_over = Payer(story, "reads-are-not-starved"), story.network.switchboard, threading.Event()
    office = payer.office(MEMBER, "narrow-office")

    def keep_a_backlog():
        while not is_over.is_set():
            body, key = {"transfers": [payer.row("backlog")] * (BACKLOG // 4)}, story.ref()
            while office.http("/v1/transfers/bulk?wait=10", body, key)[0] != 200 and not is_over.wait(0.2):
                pass

    board.narrow("narrow-office", NARROW_BYTES_A_SECOND)
    with ThreadPoolExecutor(48) as pool:
        senders, reads = [pool.submit(keep_a_backlog) for _ in range(4)], []
        for _ in range(45):
            reads.append(pool.submit(payer.read, office))
            time.sleep(1)
        payer.expect_answers([read.result() for read in reads], "behind a backlog on a narrow link")
        is_over.set()
        for sender in senders:
            sender.result()
    board.narrow("narrow-office", 0)
    expect_alive(story, office, "after a backlog on a narrow link")


def deaf_member(story):
    """A member asks for pages and reads nothing, and then hangs up on every node at once, five times over."""
    payer, board = Payer(story, "others-are-served"), story.network.switchboard
    deaf, other = payer.office(MEMBER, "deaf-office"), payer.office(42)
    inward = [(node, "deaf-office") for node in story.network.nodes]
    with ThreadPoolExecutor(32) as pool:
        for _ in range(5):
            board.set(inward, switchboard.HELD)
            list(pool.map(lambda page: deaf.http(f"/v1/members/{BANK}/entries?cursor={page * 100}&wait=3"), range(32)))
            payer.expect_service(other, "beside a member that does not read")
            board.set(inward, switchboard.BROKEN)
            time.sleep(0.5)
            board.set(inward, switchboard.OPEN)
            story.step(payer.check, "that member's own read afterwards", payer.read(deaf), 200)


def stranger_at_a_node(story, nemesis):
    """Short storms may bring none."""
    nemesis.calm.clear()
    nemesis.intrude(story.dice)
    nemesis.calm.set()


def slow_network(story, nemesis):
    """Every message takes between two and four seconds. It needs `--cuts`."""
    if not story.network.has_cuts:
        return
    payer, board, seconds = Payer(story, "slow-messages-are-saved"), story.network.switchboard, round(story.dice.uniform(2.1, 3.8), 1)
    office, directions = payer.office(MEMBER), list(itertools.permutations([*story.network.nodes, "clients"], 2))
    nemesis.log("slow links", ["all"], seconds=seconds)
    board.delay(directions, seconds)
    time.sleep(20)
    story.step(payer.check, f"a transfer while every message takes {seconds} s", payer.pay_within(office, SLOW_PATIENCE_SECONDS), "settled")
    board.delay(directions, 0)
    story.step(payer.check, "a transfer once the links are fast again", payer.pay_within(office, SLOW_PATIENCE_SECONDS), "settled")
