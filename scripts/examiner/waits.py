"""The bound of docs/bounded-wait.md, with the standard genesis, for each scenario of a campaign and the calm between them.

The record names no leaders, so k is taken to be as many as there were faulty orderers. Nor does it show whether honest
messages kept to the delay bound. So the figures are always given, and are demanded only of a record that is called timely.
"""

import numpy as np

from .transfers import has_quorums

TICK, DELAY = 100_000, 50_000
RECEIPT_DEADLINE = 3 * TICK + 8 * DELAY
RESERVED_PER_SECOND = 1_400
QUEUE_UNITS = 32_768
NEVER = np.iinfo(np.int64).max


def bound_micros(faulty_orderers, members):
    """The bound assumes executors that carry all the reservations, so they run a full queue at least that fast."""
    execution = QUEUE_UNITS * 1_000_000 // (members * RESERVED_PER_SECOND)
    return RECEIPT_DEADLINE + 4 * TICK + (12 + 4 * faulty_orderers) * DELAY + execution


def judge(record, findings):
    if record.scenarios is None:
        findings.figures["wait"] = "not judged, since only a campaign's report says when the nodes were ready again"
        return
    rows, members = record.transfers, record.run.members
    covered = is_covered(record)
    due = rows.due_us[covered]
    waits = np.where(rows.saved_us[covered] < 0, NEVER, rows.saved_us[covered] - due)
    bounds, calm = np.full(len(due), bound_micros(0, members)), np.ones(len(due), bool)
    for scenario in record.scenarios:
        since, until = scenario["start_us"], scenario["recovered_us"]
        faults = [fault for fault in record.run.faults if since <= fault["start_us"] < until]
        orderers = {node for fault in faults for node in fault["nodes"] if node.startswith("ordering:")}
        # A transfer meets the faults if they begin before its time is up. A node is faulty until it is ready again.
        met = (due >= since - bound_micros(0, members)) & (due < until)
        bound = bound_micros(len(orderers), members) if has_quorums(record, faults) else NEVER
        bounds[met], calm[met] = np.maximum(bounds[met], bound), False
    for scenario in record.scenarios:
        its = (due >= scenario["start_us"]) & (due < scenario["recovered_us"])
        findings.figures[f"wait in {scenario['name']}"] = describe(waits[its], bounds[its])
    findings.figures["wait in between"] = describe(waits[calm], bounds[calm])
    promised = bounds < NEVER
    findings.figures["wait wherever it is bounded"] = describe(waits[promised], bounds[promised])
    if record.is_timely:
        findings.demand_all("wait-is-bounded", (waits <= bounds)[promised], "id", rows.id[covered][promised])


def is_covered(record):
    """The first row of each id, if its member is never a fault's target and was within its reservation in that second."""
    rows, members = record.transfers, record.run.members
    member = rows.payer % members
    covered = np.zeros(len(member), bool)
    covered[np.unique(rows.id, return_index=True)[1]] = True
    for fault in record.run.faults:
        role, _, span = fault["target"].partition(":")
        if role == "member":
            ends = [int(end) for end in span.split("-")]
            covered &= (member < ends[0]) | (member > ends[-1])
    second = np.maximum(rows.due_us, 0) // 1_000_000 * members + member
    return covered & (np.bincount(second)[second] <= RESERVED_PER_SECOND)


def describe(waits, bounds):
    if not len(waits):
        return "no transfers"
    ranked = np.quantile(waits, (0.5, 0.99, 1), method="inverted_cdf")
    median, p99, longest = ("never" if wait == NEVER else f"{wait / 1e6:.2f} s" for wait in ranked)
    verdict = f"{(waits > bounds).sum():,} over the bound" if bounds.min() < NEVER else "no bound"
    return f"{len(waits):,} transfers, median {median}, p99 {p99}, longest {longest}, {verdict}"
