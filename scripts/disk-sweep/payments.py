"""Every way to pay. Each function arranges accounts of its own, and gives a payment that can be tried again and again."""

import json
import re
import uuid
from dataclasses import dataclass
from typing import Callable

from folders import BANK, MEMBERS, OTHER_BANK, money, request
from forms import pain_001, pain_002

# A sum of these shows how often each was paid.
AMOUNTS = (1, 10, 100)
TOTAL = sum(AMOUNTS)


@dataclass
class Payment:
    """`attempt` gives what it was told (paid, unsent, unpaid or unknown) and the words. Once paid, the `watched` accounts hold `after` in all."""

    attempt: Callable
    watched: list
    before: int = 0
    after: int = TOTAL


def command(office, *words):
    retry = []

    def attempt():
        done = office.run(*words, *retry)
        if words[0] not in ("pay", "trade") and (named := re.search(r"Sending transaction (\S+)", done.stdout)):
            retry[:] = "--id", named[1]
        return {0: "paid", 1: "unpaid", 2: "unsent"}.get(done.returncode, "unknown"), f"exit {done.returncode}: {done.stdout}"

    return attempt


def post(office, path, body):
    key = str(uuid.uuid4()) if path.startswith(("/v1/transfers", "/v1/operations")) else None

    def attempt():
        status, answer = request(office.port, office.token, path, body, key)
        if isinstance(answer, str):
            outcomes = {result.outcome for result in pain_002(answer)}
        else:
            outcomes = {it["outcome"] for it in answer.get("results", [])} or {answer.get("retry") or answer["outcome"]}
        told = {{"settled": "paid", "corrected": "unsent", "same": "unknown", "unknown": "unknown"}.get(it, "unpaid") for it in outcomes}
        worst = next((it for it in ("unpaid", "unsent", "unknown") if it in told), "paid" if told else "unpaid")
        return worst, f"{status} {answer.get('code', '') if isinstance(answer, dict) else ''}: {str(answer)[:400]}"

    return attempt


def parties(office, routed=False):
    bank = OTHER_BANK if routed else BANK
    return office.ledger.open(1000), office.ledger.open(0, member=bank, issuer=bank, keys_of=BANK)


def leg(payer, payee, amount=TOTAL):
    return {"from": payer, "to": payee, "amount": str(amount), "asset": money()}


def options(fields):
    return [word for name, value in fields.items() for word in (f"--{name}", value)]


def receipt(office):
    return "--receipt", office.folder / "receipt.json"


def hold_terms(payer, payee, amount=TOTAL):
    return leg(payer, payee, amount) | {"poster": payee, "releaser": payee}


def placed_hold(office, payer, payee):
    placed = office.ledger.arrange({"type": "place-hold", **hold_terms(payer, payee, 500)})
    return f"{placed['origin']}.{placed['id']}.0"


def trade_terms(payer, payee):
    return [{"type": "transfer", **leg(payer, payee, TOTAL + 5)}, {"type": "transfer", **leg(payee, payer, 5)}]


def signed_trade(office, payer, payee):
    draft = office.ledger.final("/v1/drafts", {"operations": trade_terms(payer, payee)})["draft"]
    return office.ledger.final("/v1/drafts/sign", {"draft": draft})


def bank_file(payer, payee):
    return pain_001(uuid.uuid4().hex, {uuid.uuid4().hex: [["transfer", payer, payee, amount]] for amount in AMOUNTS})


def import_of(office, serials):
    return "account", "import", office.write("serial,asset,balance\n" + "".join(f"{serial},{money()},1\n" for serial in serials), "csv")


def transfer(office, routed=False):
    payer, payee = parties(office, routed)
    return Payment(command(office, "transfer", *options(leg(payer, payee)), *receipt(office)), [payee])


def hold_place(office):
    payer, payee = parties(office)
    return Payment(command(office, "hold", "place", *options(hold_terms(payer, payee)), *receipt(office)), [payer], 1000, 1000 - TOTAL)


def hold_post(office):
    payer, payee = parties(office)
    return Payment(command(office, "hold", "post", placed_hold(office, payer, payee), "--amount", TOTAL, *receipt(office)), [payee])


def hold_release(office):
    payer, payee = parties(office)
    return Payment(command(office, "hold", "release", placed_hold(office, payer, payee), *receipt(office)), [payer], 500, 1000)


def asset_issue(office):
    holder = office.ledger.open(0)
    return Payment(command(office, "asset", "issue", money(), "--to", holder, "--amount", TOTAL, *receipt(office)), [holder])


def asset_redeem(office):
    holder = office.ledger.open(1000)
    return Payment(command(office, "asset", "redeem", money(), "--from", holder, "--amount", TOTAL, *receipt(office)), [holder], 1000, 1000 - TOTAL)


def trade_submit(office):
    payer, payee = parties(office)
    draft = office.write(json.dumps(signed_trade(office, payer, payee)["draft"]), "json")
    return Payment(command(office, "trade", "submit", draft, *receipt(office)), [payee])


def pay_csv(office, routed=False):
    payer, payee = parties(office, routed)
    file = office.write("from,to,amount,asset\n" + "".join(f"{payer},{payee},{amount},{money()}\n" for amount in AMOUNTS), "csv")
    return Payment(command(office, "pay", file, "--report", office.folder / "report.csv"), [payee])


def pay_xml(office, routed=False):
    payer, payee = parties(office, routed)
    return Payment(command(office, "pay", office.write(bank_file(payer, payee), "xml"), "--report", office.folder / "report.xml"), [payee])


def account_import(office):
    """Seventeen rows need two transactions."""
    serials = [next(office.ledger.serials) for _ in range(17)]
    return Payment(command(office, *import_of(office, serials)), [serial * MEMBERS + BANK for serial in serials], after=len(serials))


def gateway_transfer(office, routed=False):
    payer, payee = parties(office, routed)
    return Payment(post(office, "/v1/transfers", leg(payer, payee)), [payee])


def gateway_bulk(office, routed=False):
    payer, payee = parties(office, routed)
    return Payment(post(office, "/v1/transfers/bulk", {"transfers": [leg(payer, payee, amount) for amount in AMOUNTS]}), [payee])


def gateway_trade(office):
    payer, payee = parties(office)
    return Payment(post(office, "/v1/operations", {"operations": trade_terms(payer, payee)}), [payee])


def gateway_hold(office):
    payer, payee = parties(office)
    operations = [{"type": "post-hold", "hold": placed_hold(office, payer, payee), "amount": "1", "asset": money()},
                  {"type": "place-hold", **hold_terms(payer, payee)}]
    return Payment(post(office, "/v1/operations", {"operations": operations}), [payer, payee], 500, 501 - TOTAL)


def gateway_signed(office):
    payer, payee = parties(office)
    return Payment(post(office, "/v1/transactions", {"transaction": signed_trade(office, payer, payee)["transaction"]}), [payee])


def gateway_file(office, routed=False):
    payer, payee = parties(office, routed)
    return Payment(post(office, "/v1/payment-files", bank_file(payer, payee)), [payee])


WAYS = {way.__name__: way for way in (account_import, gateway_bulk, gateway_trade, gateway_hold, gateway_signed, gateway_file, gateway_transfer, pay_csv, pay_xml,
                                      transfer, hold_place, hold_post, hold_release, asset_issue, asset_redeem, trade_submit)}
WAYS |= {f"{way.__name__}_routed": lambda office, way=way: way(office, routed=True) for way in (transfer, gateway_transfer, gateway_bulk, gateway_file, pay_csv, pay_xml)}
