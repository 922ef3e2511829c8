"""The promises of docs/gateway.md, against what callers.py recorded, and the falsifications that try these checks."""

from bisect import bisect_right
from collections import Counter, defaultdict

import numpy as np

from .findings import Findings
from .transfers import highest_before


def finals(record, *kinds):
    return [event for event in record if event["kind"] in kinds and event.get("final", True)]


def entries_of(record, kind):
    return [entry for event in finals(record, kind) for entry in event["answer"]["entries"]]


def outcomes(event):
    answer = event["answer"]
    return answer.get("results") or [answer.get("result", answer)]


def examine(record):
    findings, feed = Findings(), entries_of(record, "page")
    judge_payments(record, feed, findings)
    judge_reads(record, feed, findings)
    streamed = entries_of(record, "stream")
    findings.demand("stream-no-gap-or-repeat", len(streamed) == len(feed), f"{len(streamed)} of {len(feed)} entries")
    for at, (shown, true) in enumerate(zip(streamed, feed)):
        findings.demand("stream-no-gap-or-repeat", shown == true and shown["sequence"] == at, at)
    findings.figures["tries to pay, by status (0: cut off)"] = dict(Counter(e["status"] for e in record if e["kind"] == "pay"))
    findings.figures["kills of the gateway"] = sum(event.get("what") == "SIGKILL gateway" for event in record)
    return findings


def judge_payments(record, feed, findings):
    first, due = {}, Counter()
    for event in finals(record, "pay"):
        results = [tuple(map(result.get, ("id", "body_hash", "outcome", "height", "position"))) for result in outcomes(event)]
        if event["key"] in first:
            findings.demand("key-has-one-outcome", first[event["key"]] == results, event["key"])
            continue
        first[event["key"]] = results
        asked = event["body"].get("transfers", [event["body"]])
        proven = len(results) == len(asked) and all(result[2] in ("settled", "refused:insufficient-funds") for result in results)
        findings.demand("every-key-ends", proven, event["key"])
        for transfer, (uuid, _, outcome, height, _) in zip(asked, results):
            if outcome == "settled":
                due[uuid, height, transfer["from"], transfer["to"], -int(transfer["amount"])] += 1
                due[uuid, height, transfer["to"], transfer["from"], int(transfer["amount"])] += 1
    for key in {event["key"] for event in record if event["kind"] == "pay"} - first.keys():
        findings.demand("every-key-ends", False, key)
    began = max(event["answer"]["height"] for event in finals(record, "opening"))
    made = Counter((e["id"], e["height"], e["account"], e["counterparty"], int(e["amount"])) for e in feed if e["height"] > began)
    for entry in due | made:
        findings.demand("paid-exactly-once", due[entry] == made[entry] == 1, entry)
    for event in finals(record, "reuse"):
        findings.demand("key-not-reusable", event["answer"].get("code") == "key-reused", event["key"])


def judge_reads(record, feed, findings):
    heights, balances = defaultdict(list), defaultdict(list)
    for event in finals(record, "opening"):
        heights[event["answer"]["number"]].append(event["answer"]["height"])
        balances[event["answer"]["number"]].append(int(event["answer"]["balance"]))
    for entry in feed:
        if entry["account"] in heights and entry["height"] > heights[entry["account"]][0]:
            heights[entry["account"]].append(entry["height"])
            balances[entry["account"]].append(balances[entry["account"]][-1] + int(entry["amount"]))
    reads = finals(record, "read", "closing")
    for answer in (read["answer"] for read in reads):
        true = balances[answer["number"]][bisect_right(heights[answer["number"]], answer["height"]) - 1]
        findings.demand("read-is-true", int(answer["balance"]) == true, answer)

    shown = [(e["done"], result.get("height", 0)) for e in record if e.get("status", 200) and "answer" in e for result in outcomes(e)]
    sent = np.array([read["sent"] for read in reads])
    floor = highest_before(*map(np.array, zip(*shown)), sent)
    findings.demand_all("read-reflects-shown", np.array([read["answer"]["height"] for read in reads]) >= floor, "sent at", sent)


def settled(record):
    return [event for event in finals(record, "pay") if event["answer"].get("outcome") == "settled"]


def a_retry_is_signed_anew(record):
    seen = set()
    next(event for event in settled(record) if event["key"] in seen or seen.add(event["key"]))["answer"]["id"] = "another"


def a_key_is_never_answered(record):
    record.append({"kind": "pay", "key": "lost", "status": 0, "final": False})


def a_payment_runs_again_under_another_id(record):
    page = finals(record, "page")[-2]["answer"]["entries"]
    page.append({**page[-1], "id": "another"})


def a_key_is_taken_for_another_payment(record):
    finals(record, "reuse")[0]["answer"] = settled(record)[0]["answer"]


def a_read_is_one_unit_off(record):
    answer = finals(record, "read")[-1]["answer"]
    answer["balance"] = int(answer["balance"]) + 1


def a_late_read_gets_an_early_answer(record):
    finals(record, "read")[-1]["answer"] = finals(record, "opening")[0]["answer"]


def the_stream_repeats_an_event(record):
    record.append(finals(record, "stream")[-1])


FORGERIES = [
    ("key-has-one-outcome", a_retry_is_signed_anew),
    ("every-key-ends", a_key_is_never_answered),
    ("paid-exactly-once", a_payment_runs_again_under_another_id),
    ("key-not-reusable", a_key_is_taken_for_another_payment),
    ("read-is-true", a_read_is_one_unit_off),
    ("read-reflects-shown", a_late_read_gets_an_early_answer),
    ("stream-no-gap-or-repeat", the_stream_repeats_an_event),
]
