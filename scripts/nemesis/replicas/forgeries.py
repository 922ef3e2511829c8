"""At least one forgery for each way in which the replicas' record can be wrong."""

from collections.abc import Callable
from typing import Any

from .subjects import Json

Events = dict[str, list[Json]]
Forger = Callable[[Events], Events | None]
NO_ID = "00000000-0000-7000-8000-000000000000"


def subjects_of(events: Events, kind: str) -> dict[str, Json]:
    return {it["subject"]["name"]: it["subject"] for it in events["subject"] if it["subject"]["kind"] == kind}


def paying_answer(events: Events, kind: str, outcome: str = "settled") -> Json | None:
    subjects = subjects_of(events, kind)
    return next((it for it in events["keyed"] if it["subject"] in subjects and it["final"] and it["rows"] and it["rows"][0][0] == outcome
                 and (it["action"] == "pay" or kind == "end-to-end")), None)


def also_told(kind: str, forge: Callable[[Json], Json]) -> Forger:
    """Adds a changed copy of an answer that says `settled`."""

    def apply(events: Events) -> Events | None:
        answer = paying_answer(events, kind)
        return {"keyed": [*events["keyed"], answer | forge(answer)]} if answer else None

    return apply


def also_ran(kind: str, outcome: str) -> Forger:
    """Adds an entry for a payment of which that outcome was told."""

    def apply(events: Events) -> Events | None:
        if not (answer := paying_answer(events, kind, outcome)):
            return None
        ref, _, payee, amount = subjects_of(events, kind)[answer["subject"]]["variants"][answer["variant"] or 0][0]
        entry = events["story-feed"][0]["entries"][0]._replace(ref=ref, account=payee, amount=amount, id=NO_ID)
        return {"story-feed": [*events["story-feed"], {"entries": [entry]}]}

    return apply


def every(kind: str, forge: Callable[[Json], Json]) -> Forger:
    return lambda events: {kind: [it | forge(it) for it in events[kind]]} if events[kind] else None


def deadlines(not_after: int) -> Forger:
    return every("subject", lambda it: {"subject": it["subject"] | {"not_after": not_after}})


def rows(*row: Any) -> Json:
    return {"rows": [[*row, None, None, None][:4]]}


def nobody_cancels(events: Events) -> Events | None:
    return {"keyed": [it for it in events["keyed"] if it["action"] != "cancel"]} if paying_answer(events, "transfer", "cancelled") else None


def paid_by_two_files(events: Events) -> Events | None:
    if not (answer := paying_answer(events, "file")):
        return None
    twin = subjects_of(events, "file")[answer["subject"]] | {"name": "twin"}
    return {"subject": [*events["subject"], {"subject": twin}], "keyed": [*events["keyed"], answer | {"subject": "twin"}]}


def cancelled_before_it_paid(_: Json) -> Json:
    return {"action": "cancel", "via": "forged", "status": 200, "rows": [], "run": {"settled": 0, "height": 2 ** 62}}


def denied(kind: str, **fields: Any) -> Forger:
    return also_told(kind, lambda it: {"sent": it["done"] + 1, "done": it["done"] + 2, "rows": []} | fields)


PAYING = ("transfer", "bulk", "file", "run", "unnamed run")
FORGERIES: list[tuple[str, str, Forger]] = [
    *(("replicas-pay-once", f"a payment of a {kind} runs twice", also_ran(kind, "settled")) for kind in PAYING),
    *(("replicas-agree", f"a replica names another transaction for a {kind}", also_told(kind, lambda _: rows("settled", NO_ID))) for kind in (*PAYING, "end-to-end")),
    *(("cancelled-never-pays", f"a cancelled {kind} pays", also_ran(kind, "cancelled")) for kind in ("transfer", "bulk", "end-to-end")),
    ("replicas-pay-once", "the rival of a key's request pays too", also_ran("transfer", "reused")),
    ("replicas-pay-once", "a payment that the ledger refused runs", also_ran("bulk", "refused:insufficient-funds")),
    ("replicas-pay-once", "two files have paid one payment", paid_by_two_files),
    ("replicas-pay-once", "a settled payment is in no feed", every("story-feed", lambda it: {"entries": it["entries"][:1]})),
    ("replicas-agree", "the request that paid is told that its key is another's", also_told("transfer", lambda _: rows("reused"))),
    ("cancelled-never-pays", "a run pays after its cancellation", also_told("run", cancelled_before_it_paid)),
    ("cancelled-never-pays", "a key is cancelled unasked", nobody_cancels),
    ("deadline-holds", "payments run after their deadline", deadlines(1)),
    ("deadline-holds", "a key expires before its deadline", also_told("transfer", lambda _: rows("expired") | {"done": 0})),
    ("look-up-is-true", "a paid key is unused", also_told("transfer", lambda it: {"action": "look", "status": 404, "rows": [], "height": it["rows"][0][2]})),
    ("look-up-is-true", "a run counts too few rows", also_told("run", cancelled_before_it_paid)),
    ("replica-status-is-true", "a replica has a fault", also_told("transfer", lambda _: {"status": 500, "final": False})),
    ("replica-status-is-true", "pay ends with 0 and a row is unknown", also_told("run", lambda _: rows("unknown") | {"status": 0})),
    *(("paid-is-never-denied", f"a paid key is told {advice}", denied("transfer", retry=advice)) for advice in ("corrected", "new-key")),
    *(("paid-is-never-denied", f"a paid run exits with {code}", denied("run", status=code)) for code in (1, 2)),
    ("paid-is-never-denied", "a paid row is called unsent", denied("run", **rows("unsent"))),
    ("paid-is-never-denied", "a paid file is rejected", denied("file", **rows("AG01"))),
    ("no-key-used-twice", "audit finds a key used twice", every("audit", lambda it: {"printed": it["printed"] | {"keys_used_twice": 1}})),
]
