"""What a bank relies on: its say over its asset, its tokens' daily limits, drafts that last, returns, and lists. Rival requests race through two gateways."""

import shutil
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

from record import MEMBERS, iso

from .story import MONEY, NUMBERS, SERIALS, outcome_of

Json = dict[str, Any]
ISSUER, HOLDING_MEMBER = 40, 41
ASSET = f"{MONEY}@{ISSUER}"
DAY_SECONDS = 86_400


def race(story: Any, calls: Sequence[Callable[[], Any]], seconds: float = 2) -> list[Any]:
    def later(call: Callable[[], Any], delay: float) -> Any:
        time.sleep(delay)
        return call()

    with ThreadPoolExecutor(len(calls)) as pool:
        return list(pool.map(later, calls, [story.dice.choice([0, story.dice.uniform(0, seconds)]) for _ in calls]))


def result_of(answer: Json) -> Json:
    return dict(answer.get("result", answer))


def in_ledger_order(answers: Sequence[tuple[Any, Json]]) -> list[tuple[Any, Json]]:
    """Leaves out those that never ran."""
    ran = [(what, result_of(answer)) for what, answer in answers if "position" in result_of(answer)]
    return sorted(ran, key=lambda pair: (pair[1]["height"], pair[1]["position"]))


def told(answer: Json) -> str:
    return "paid" if outcome_of(answer) == "settled" else "unpaid"


def pages(story: Any, path: str, between: Callable[[], object] = lambda: None) -> Iterator[Json]:
    page = story.final(path)
    yield page
    while page["more"]:
        between()
        yield (page := story.final(f"{path}&cursor={page['next_cursor']}"))


def new_currency(story: Any, **more: list[str]) -> tuple[str, int]:
    """Gives its name, and the height at which it was defined."""
    asset = f"C{next(NUMBERS)}@{ISSUER}"
    answer = story.operate({"type": "define-asset", "asset": asset, "issuer": ISSUER, "scale": 0, "currency": "crown", **more})
    return asset, answer["height"]


def opening(member: int, asset: str, key: tuple[str, str]) -> Json:
    return {"type": "open-account", "account": next(SERIALS) * MEMBERS + member, "asset": asset, "keys": [key[1]]}


def issuers_say(story: Any) -> None:
    """Payments race with the issuer's freezes and withdrawals of consent. Each must get the verdict of its place."""
    check, (key,), (asset, _) = "issuer-decides", story.new_keys(1), new_currency(story, powers=["consent", "freeze"])
    office, openings = story.office(HOLDING_MEMBER, key[0]), [opening(HOLDING_MEMBER, asset, key) for _ in range(2)]
    holder, other = (it["account"] for it in openings)
    office.start()

    def open_alone() -> Any:
        return story.patiently(lambda: {"expired": None}.get(it := outcome_of(office.final("/v1/operations", {"operations": openings}, story.ref())[1]), it))

    story.step(check, "an opening by a gateway without the issuer's key", open_alone(), "missing-signer")
    story.arrange({"type": "set-member-consent", "asset": asset, "member": HOLDING_MEMBER, "consent": "withdrawn"})
    story.step(check, "an opening without consent", outcome_of(story.operate(*openings)), "refused:no-consent")
    story.arrange({"type": "set-member-consent", "asset": asset, "member": HOLDING_MEMBER, "consent": "given"})
    story.step(check, "an opening with consent", open_alone(), "settled")
    story.arrange(*({"type": "issue", "to": account, "amount": "1000", "asset": asset} for account in (holder, other)))
    moves: dict[tuple[str, bool], Json] = {}
    for flag in (True, False):
        consent = "withdrawn" if flag else "given"
        moves["frozen", flag] = {"type": "set-issuer-freeze", "asset": asset, "account": holder, "frozen": flag}
        moves["account", flag] = {"type": "set-account-consent", "asset": asset, "account": holder, "consent": consent}
        moves["member", flag] = {"type": "set-member-consent", "asset": asset, "member": HOLDING_MEMBER, "consent": consent}
        moves["paid", flag] = {"type": "transfer", "from": other if flag else holder, "to": holder if flag else other, "amount": "1", "asset": asset}
    drawn = [(move, story.ref()) for move in story.dice.choices(list(moves), [6 if what == "paid" else 1 if flag else 2 for what, flag in moves], k=24)]
    answers = race(story, [partial(story.final, "/v1/operations", {"operations": [moves[move]], "reference": ref}, ref) for move, ref in drawn])
    stops = {"frozen": False, "account": False, "member": False}
    for ((what, flag), ref), result in in_ledger_order(list(zip(drawn, answers, strict=True))):
        lawful = "settled"
        if what != "paid":
            stops[what] = flag
        elif stops["frozen"]:
            lawful = "refused:frozen-by-issuer"
        elif stops["member"] or (stops["account"] and flag):
            lawful = "refused:no-consent"
        story.step(check, f"{what}: {flag}, under {stops}", result["outcome"], lawful)
        if what == "paid":
            story.claim(check, [ref], told(result), result["outcome"])


def daily_limit(story: Any) -> None:
    """One token pays through two replicas. One is killed and restored to before the first payment, and every request is repeated at the other."""
    check, limit, (key,), day = "daily-limit-holds", 100, story.new_keys(1), time.time() // DAY_SECONDS
    (payer, payee), offices = story.open(key, 1_000_000, 0), [story.office(ISSUER, key[0]) for _ in range(2)]
    token = offices[0].granary("gateway", "token", "create", story.ref(), "--may", "pay", "--daily", f"{ASSET}={limit}", "--zone", "UTC")[1]["token"]
    backup = shutil.copytree(offices[0].folder / "gateway", story.folder / "backup")
    shutil.copytree(backup, offices[1].folder / "gateway")
    orders = [(story.ref(), story.dice.randint(1, 25)) for _ in range(20)]

    def pay(side: int, ref: str, amount: int) -> Any:
        return offices[side % 2].final("/v1/transfers", {"from": payer, "to": payee, "amount": str(amount), "reference": ref}, ref, token=token)[1]

    for office in offices:
        office.start()
    first = race(story, [partial(pay, index, *order) for index, order in enumerate(orders[:8])])
    offices[0].stop()
    shutil.rmtree(offices[0].folder / "gateway")
    shutil.copytree(backup, offices[0].folder / "gateway")
    offices[0].start()
    answers = race(story, [partial(pay, index + 1, *order) for index, order in enumerate(orders)])
    story.step(check, "retries at the other replica", list(map(outcome_of, answers[:8])), list(map(outcome_of, first)))
    story.step(check, "answers without a place", [outcome_of(it) for it in answers if "position" not in result_of(it)], [])
    spent = 0
    for (ref, amount), result in in_ledger_order(list(zip(orders, answers, strict=True))):
        story.claim(check, [ref], told(result), result["outcome"])
        if time.time() // DAY_SECONDS == day:
            story.step(check, f"{amount} after {spent} of {limit}", result["outcome"], "settled" if spent + amount <= limit else "refused:over-limit")
        spent += amount * (result["outcome"] == "settled")


def long_draft(story: Any) -> None:
    """Two gateways submit one draft, perhaps while it is called off. Sometimes they do so again under the ids of a later window."""
    check, (key,), ref = "long-draft-runs-once", story.new_keys(1), story.ref()
    (payer, payee), office = story.open(key, 1000, 0), story.office(ISSUER, key[0])
    terms = {"operations": [{"type": "transfer", "from": payer, "to": payee, "amount": "7", "asset": ASSET}], "reference": ref}
    draft = story.final("/v1/drafts", terms | {"deadline": iso(int(1000 * time.time()) + 8 * 3_600_000)})["draft"]
    office.start()
    signed = {"draft": office.final("/v1/drafts/sign", {"draft": draft})[1]["draft"]}

    def at_both(path: str) -> list[Callable[[], Any]]:
        return [partial(story.final, path, signed), lambda: office.final(path, signed)[1]]

    cancelling = at_both("/v1/drafts/cancel")[:story.dice.randint(0, 2)]
    answers = race(story, cancelling + 2 * at_both("/v1/drafts/submit"), 0.3)
    story.callers.no_more.wait(story.dice.choice([0, 0, 300]))
    answers += race(story, at_both("/v1/drafts/submit") + at_both("/v1/drafts/outcome"))
    cancellations, others = answers[:len(cancelling)], answers[len(cancelling):]
    story.step(check, "its outcomes, and the cancellations'", [sorted(set(map(outcome_of, it))) for it in (others, cancellations)],
               [["settled"], ["draft-settled"] * bool(cancelling)], [["cancelled"], ["cancelled"]], answers=[outcome_of(it) for it in answers])
    story.step(check, "its places", len({(it["height"], it["position"]) for it in others if told(it) == "paid"}), 0, 1)
    story.claim(check, [ref], told(others[0]), outcome_of(others[0]))


def returns(story: Any) -> None:
    """Returns that add up to three times the payment race through two gateways."""
    check, whole, (key,), paid = "returns-are-bounded", 100, story.new_keys(1), story.ref()
    (payer, payee), office = story.open(key, 1000, 1000), story.office(ISSUER, key[0])
    height = story.operate({"type": "transfer", "from": payer, "to": payee, "amount": str(whole), "asset": ASSET}, reference=paid)["height"]

    def entries(account: int, floor: int) -> list[Json]:
        return list(story.final(f"/v1/accounts/{account}/statement?floor={floor}")["entries"])

    [original] = [it for it in entries(payee, height) if it["reference"] == paid]
    amounts = [story.dice.randint(1, 50) for _ in range(12)]

    def give_back(side: int, amount: int) -> Any:
        body = {"operations": [{"type": "return", "from": payee, "sequence": original["sequence"], "amount": str(amount), "asset": ASSET}]}
        return office.final("/v1/operations", body, story.ref())[1] if side % 2 else story.final("/v1/operations", body, story.ref())

    office.start()
    answers = race(story, [partial(give_back, *pair) for pair in enumerate(amounts)])
    returned: list[int] = []
    for amount, result in in_ledger_order(list(zip(amounts, answers, strict=True))):
        settled, height = result["outcome"] == "settled", result["height"]
        story.step(check, f"whether {amount} settles after {returned}", settled, sum(returned) + amount <= whole, outcome=result["outcome"])
        returned += [amount] * settled
    unplaced = [(amount, outcome_of(it)) for amount, it in zip(amounts, answers, strict=True) if "position" not in result_of(it)]
    story.step(check, "returns that fit, and were turned away", [it for it in unplaced if sum(returned) + it[0] <= whole], [])
    link = f"{original['origin']}.{original['id']}.{original['step']}"
    for account, sign in ((payer, 1), (payee, -1)):
        found = [[int(it["amount"]), it["reference"]] for it in entries(account, height) if it["kind"] == "return"]
        story.step(check, "the returns in a statement", found, [[sign * amount, link] for amount in returned])


def lists(story: Any) -> None:
    """Lists are read in pages of three, while accounts are opened between the pages."""
    check, (key,), (asset, since) = "lists-are-complete", story.new_keys(1), new_currency(story)
    made: list[list[object]] = []

    def open_some(count: int) -> list[int]:
        openings = [opening(story.dice.randrange(ISSUER, MEMBERS), asset, key) for _ in range(count)]
        story.arrange(*openings)
        made.extend([it["account"], "open", 0] for it in openings)
        return [it["account"] for it in openings]

    payer, *payees = accounts = open_some(8)
    story.arrange({"type": "issue", "to": payer, "amount": "500", "asset": asset})
    placed = story.operate(*({"type": "place-hold", "from": payer, "to": payee, "amount": "3", "asset": asset, "poster": payer, "releaser": payee} for payee in payees))
    released, *active = (f"{placed['origin']}.{placed['id']}.{step}" for step in range(len(payees)))
    story.arrange({"type": "release-hold", "hold": released})
    made += [[payer, "issue", 500], *[[payer, "hold", -3]] * len(payees), [payer, "release", 3]]
    holds = [it["id"] for page in pages(story, f"/v1/accounts/{payer}/holds?limit=3") for it in page["holds"]]
    story.step(check, "an account's holds", sorted(holds), sorted(active))
    # A new account has a higher number than any before it, so a later page must have it.
    holders = [it["number"] for page in pages(story, f"/v1/assets/{asset}/holders?limit=3", lambda: accounts.extend(open_some(1))) for it in page["accounts"]]
    story.step(check, "an asset's holders", holders, accounts)
    listed = [it for page in pages(story, f"/v1/members/{payer % MEMBERS}/accounts?limit=50") for it in page["accounts"]]
    story.step(check, "a member's accounts", [it["number"] for it in listed if it["asset"] == asset], [it for it in accounts if it % MEMBERS == payer % MEMBERS])
    fed: list[list[object]] = []
    page: Json = {"more": True, "next_cursor": since}
    while page["more"]:
        page = story.final(f"/v1/assets/{asset}/entries?cursor={page['next_cursor']}")
        fed += [[it["account"], it["kind"], int(it["amount"])] for it in page["entries"] if it["account"] == payer or it["kind"] == "open"]
    story.step(check, "the asset's feed", fed, made)
