"""Judges what the replicas' callers were told against each other, and against the member's final feed."""

from collections import defaultdict
from collections.abc import Callable
from typing import Any

from .subjects import Json, Payment, Row, Subject

OPEN = ("unknown", "unsent")
FINAL = ("settled", "refused:insufficient-funds", "expired", "cancelled", "paid-elsewhere", "reused")
STATUSES = {"pay": {(200, None), (422, "key-reused"), (422, "cancelled"), (422, "expired"), (422, "refused:insufficient-funds")},
            "look": {(200, None), (404, "not-found")}, "cancel": {(200, None), (409, "key-used")}}


def judge_replicas(events: dict[str, list[Json]], check: Callable[..., None]) -> None:
    judging = ReplicaJudge(events, check)
    for subject in judging.subjects:
        judging.agreement(subject)
        judging.causes(subject)
        judging.repeats(subject)
        if events["story-feed"]:
            judging.truth(subject)
            judging.cancellations(subject)
    if events["story-feed"]:
        judging.feeds(has_ended=bool(events["replicas-ended"]))
    for audit in events["audit"]:
        printed = audit["printed"]
        # The audit also exits with 1 if an executor signed a false root, and audit-agrees judges who may have.
        code = int(any(executor["different"] for executor in printed.get("executors", [])))
        check("no-key-used-twice", printed.get("keys_used_twice") == 0 and printed["payment_keys"] > 0 and audit["code"] == code, audit)


class ReplicaJudge:
    def __init__(self, events: dict[str, list[Json]], check: Callable[..., None]) -> None:
        self.check = check
        self.subjects = [Subject(**{**it["subject"], "variants": [[Payment(*row) for row in variant] for variant in it["subject"]["variants"]]})
                         for it in events["subject"]]
        self.answers: dict[str, list[Json]] = defaultdict(list)
        for answer in events["keyed"]:
            self.answers[answer["subject"]].append({**answer, "rows": [Row(*row) for row in answer["rows"]]})
        self.credits: dict[str, list[Any]] = defaultdict(list)
        for entry in (entry for page in events["story-feed"] for entry in page["entries"] if entry.amount > 0):
            self.credits[entry.ref].append(entry)
        self.paid_by: dict[str, set[str]] = defaultdict(set)

    def final_rows(self, subject: Subject) -> list[tuple[Json, int, Row, list[Payment]]]:
        """Gives each with the payments that it may speak of, since a look-up does not say which variant has won."""
        return [(answer, index, row, [it[index] for number, it in enumerate(subject.variants) if answer["variant"] in (None, number)])
                for answer in self.answers[subject.name] for index, row in enumerate(answer["rows"]) if row.outcome not in OPEN]

    def ran(self, payments: list[Payment]) -> list[Any]:
        return [entry for it in set(payments) for entry in self.credits[it.ref] if (entry.account, entry.amount) == (it.payee, it.amount)]

    def agreement(self, subject: Subject) -> None:
        known: dict[object, Row] = {}
        winners, losers = set(), set()
        for answer, index, row, payments in self.final_rows(subject):
            if row.outcome == "reused":
                losers.add(answer["variant"])
            # An `EndToEndId` that one file has had refused may be paid by another, or cancelled.
            elif subject.kind != "end-to-end" or not row.outcome.startswith("refused"):
                winners |= {answer["variant"]} - {None} if row.outcome not in ("cancelled", "expired") else set()
                first = known.setdefault(place := payments[0] if subject.is_run() else index, row)
                self.check("replicas-agree", all(a is None or b is None or a == b for a, b in zip(first, row)), subject.kind, subject.name, index, first, "and then", row, answer["via"])
                known[place] = Row(first.outcome, first.id or row.id, first.height or row.height, row.position if first.position is None else first.position)
        if not subject.is_run():
            self.check("replicas-agree", len(winners) <= 1 and not winners & losers and len(losers) < len(subject.variants), subject.name, "won:", winners, "lost:", losers)
        heights = [row.height for row in known.values() if row.height]
        for answer in self.answers[subject.name]:
            outcomes, brief = {row.outcome for row in answer["rows"]}, {**answer, "rows": set(answer["rows"][:3])}
            if answer["status"] == 404:
                self.check("look-up-is-true", answer["floor"] <= answer["height"] < min(heights, default=2 ** 63), brief, "was used at", heights[:1])
            if answer["via"] == "command":
                is_true = {0: outcomes == {"settled"}, 1: outcomes - {"settled"} and not outcomes & set(OPEN), 3: True, None: True}.get(answer["status"])
            elif answer.get("spoiled") and answer["retry"] == "look-up":
                is_true = 400 <= answer["status"] < 500
            elif answer["final"]:
                is_whole = answer["status"] == 404 or answer["run"] or outcomes and (answer["action"] == "look" or not outcomes & set(OPEN))
                is_true = (answer["status"], answer["code"]) in STATUSES[answer["action"]] and is_whole
            else:
                is_true = answer["status"] in (0, 202, 429, 503)
            self.check("replica-status-is-true", is_true and outcomes <= {*OPEN, *FINAL}, subject.kind, outcomes, brief)

    def repeats(self, subject: Subject) -> None:
        """Once a request has been told of a settled row, no repeat of it hears that it paid nothing, or that this row has another end."""
        told: dict[tuple[int, int], float] = {}
        tries = [it for it in self.answers[subject.name] if it["action"] == "pay"]
        for answer in tries:
            for index, row in enumerate(answer["rows"]):
                if row.outcome == "settled":
                    told.setdefault((answer["variant"], index), answer["done"])
        for answer in tries:
            if paid := {index for (variant, index), when in told.items() if variant == answer["variant"] and when < answer["sent"]}:
                denied = [row for index, row in enumerate(answer["rows"]) if index in paid and row.outcome not in ("settled", "unknown")]
                says_unpaid = answer.get("retry") in ("corrected", "new-key") or answer["status"] == 2 or answer["status"] == 1 and not answer["rows"]
                self.check("paid-is-never-denied", not says_unpaid and not denied, subject.kind, {**answer, "rows": denied[:3]})

    def causes(self, subject: Subject) -> None:
        """Nothing is cancelled unless somebody has asked for it, and nothing expires before its deadline."""
        for answer, _, row, payments in self.final_rows(subject):
            if row.outcome == "cancelled":
                asked = [it["sent"] for name in (subject.name, *(it.ref for it in payments)) for it in self.answers.get(name, []) if it["action"] == "cancel"]
                self.check("cancelled-never-pays", asked and min(asked) < answer["done"], subject.name, "was cancelled unasked, says", answer["via"])
            elif row.outcome == "expired":
                self.check("deadline-holds", subject.not_after and subject.not_after < answer["done"] * 1000 + 1000, subject.name, subject.not_after, row, answer["done"])

    def truth(self, subject: Subject) -> None:
        for answer, index, row, payments in self.final_rows(subject):
            ran = self.ran(payments)
            if row.outcome == "settled":
                is_true = any(entry.id == row.id and row.height in (None, entry.height) for entry in ran)
                if answer["variant"] is not None:
                    self.paid_by[payments[0].ref].add(subject.name)
            elif row.outcome == "paid-elsewhere":
                is_true = bool(ran)
            else:  # A file's rejection speaks only for that file.
                is_true = not ran or subject.kind == "file" or subject.kind == "end-to-end" and row.outcome != "cancelled"
            self.check("cancelled-never-pays" if row.outcome == "cancelled" else "replicas-pay-once", is_true, subject.kind, subject.name, index, row, answer["via"], "ran as", ran)
        ran = self.ran([it for variant in subject.variants for it in variant])
        for entry in ran if subject.not_after else []:
            self.check("deadline-holds", entry.time <= subject.not_after, subject.name, subject.not_after, entry)
        for run in (answer["run"] for answer in self.answers[subject.name] if answer["run"]):
            self.check("look-up-is-true", run["settled"] == sum(entry.height <= run["height"] for entry in ran), run, "of", len(ran), "that ran")

    def cancellations(self, subject: Subject) -> None:
        ran = self.ran([it for variant in subject.variants for it in variant])
        for answer in self.answers[subject.name]:
            if answer["action"] == "cancel" and answer["final"] and subject.kind != "file":
                settled = answer["run"]["settled"] if answer["run"] else sum(row.outcome == "settled" for row in answer["rows"])
                is_true = settled == len(ran) and (subject.is_run() or answer["status"] != 200 or not ran)
                self.check("cancelled-never-pays", is_true, subject.kind, subject.name, answer["status"], "after", settled, "had run, but", len(ran), "did")

    def feeds(self, has_ended: bool) -> None:
        """A changed row keeps its reference, so a run that pays both its forms is caught here too."""
        for ref in {it.ref for subject in self.subjects for variant in subject.variants for it in variant}:
            runs, payers = len(self.credits[ref]), self.paid_by[ref]
            self.check("replicas-pay-once", runs <= 1 and (len(payers) == runs or not has_ended and not payers), ref, "was paid by", payers, "and ran as", self.credits[ref])
