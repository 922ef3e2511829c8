"""Payments by another bank's route, and the netting of what they leave."""

import base64
import json
import threading

from record import MEMBERS, iso, now_millis
from .restores import payment_file, run_and_claim
from .story import Abandoned, money, transfer

PAYERS_BANK, PAYEES_BANK, EXCHANGE = 40, 42, 44


class Route:
    """The payees' bank offers a route on a gateway of its own, and the payers' bank has a token for it."""

    def __init__(self, story):
        self.story, (payer_key, self.key, self.payee_key) = story, story.new_keys(3)
        (self.payer,), (self.payee,) = story.open(payer_key, 1_000_000), story.open(self.payee_key, 0, member=PAYEES_BANK)
        self.way_in, = story.open(self.key, 0, member=PAYEES_BANK, issuer=PAYERS_BANK)
        self.way_out, self.private = story.open(self.key, 1_000_000, 500, member=PAYEES_BANK)
        self.owner, self.office = story.office(PAYEES_BANK, self.key[0]), story.office(PAYERS_BANK, payer_key[0])
        story.until_known("route", "add", "--in", self.way_in, "--out", self.way_out, folder=self.owner.folder)
        self.owner.start()
        self.token = self.owner.granary("gateway", "token", "create", "bank", "--may", "route", "--accounts", self.way_out)[1]["token"]

    def join(self, port):
        self.story.write("token", self.token).chmod(0o600)
        self.story.until_known("route", "add", "--in", self.way_in, "--out", self.way_out, "--gateway", f"http://127.0.0.1:{port}",
                               "--token-file", self.story.folder / "token", folder=self.office.folder)


def route(story):
    dice, laid = story.dice, Route(story)
    payer, payee, way_in, way_out, private = laid.payer, laid.payee, laid.way_in, laid.way_out, laid.private
    owner, office, token, route_key, payee_key = laid.owner, laid.office, laid.token, laid.key, laid.payee_key
    laid.join(owner.port)

    def ask_to_sign(*operations, only_signer=None, **more):
        body = story.final("/v1/drafts", {"operations": operations, **more})["draft"]["body"]
        if only_signer:
            true = base64.b64decode(body)
            body = base64.b64encode(true[:28] + b"\1" + bytes.fromhex(only_signer) + true[29 + 32 * true[28]:]).decode()
        return owner.final("/v1/routes/sign", {"key": route_key[1], "bodies": [body]}, token=token)

    first, second = transfer(payer, way_in, 10), transfer(way_out, payee, 10, PAYEES_BANK)
    status, answer = ask_to_sign(first, second)
    story.step("route-signs-only-legs", "the two true legs", status, 200, answer=answer)
    for what, operations in {"the second leg alone": [second], "a larger second leg": [first, {**second, "amount": "11"}],
                             "a third leg": [first, second, second], "another account of the owner": [first, {**second, "from": private}],
                             "a first leg to somebody else": [{**first, "to": story.open(payee_key, 0)[0]}, second]}.items():
        story.step("route-signs-only-legs", what, ask_to_sign(*operations)[0] == 200, False)
    story.step("route-signs-only-legs", "a window in an hour", ask_to_sign(first, second, opens=iso(now_millis() + 3_600_000))[0] == 200, False)
    story.step("route-signs-only-legs", "legs that do not need the payer's key", ask_to_sign(first, second, only_signer=route_key[1])[0] == 200, False)
    plain = {"from": way_out, "to": payee, "amount": "1"}
    story.step("route-signs-only-legs", "a plain transfer with the route's token", owner.final("/v1/transfers", plain, story.ref(), token=token)[0], 403)

    file, refs = payment_file(story, payer, payee, dice.choice([5, 400]))

    def pay(kill_after):
        return run_and_claim(story, "route-pays-both-legs", office, refs, "by a route", "pay", file, "--run", story.name, kill_after=kill_after, entries=4)

    for _ in range(2):
        crash = threading.Timer(dice.uniform(1, 5), owner.stop)
        crash.start()
        pay(dice.uniform(1.5, 6))
        crash.join()
        owner.start()
    story.step("route-pays-both-legs", "the run ends", story.patiently(lambda: None if (code := pay(600)) == 3 else code), 0)


def netting(story):
    """The first bank holds `claim` of the second's money, and the second holds `debt` of the first's."""
    dice, keys = story.dice, story.new_keys(2)
    claim, debt = dice.sample(range(100, 900), 2)
    accounts = [story.open(key, balance, member=bank, issuer=issuer)[0]
                for key, bank, other, held in ((keys[0], PAYERS_BANK, PAYEES_BANK, claim), (keys[1], PAYEES_BANK, PAYERS_BANK, debt))
                for issuer, balance in ((other, held), (bank, 0), (EXCHANGE, 5000))]
    banks = [story.office(bank, key[0]) for bank, key in zip((PAYERS_BANK, PAYEES_BANK), keys)]
    scheme = story.write("scheme.json", json.dumps({"settlement_asset": money(EXCHANGE), "accounts": accounts}))
    drafts = [story.folder / f"netting-{number}.json" for number in range(2)]
    for draft in drafts:
        story.until_known("netting", "draft", scheme, "--out", draft)

    payer, payee = (accounts[2], accounts[5]) if debt > claim else (accounts[5], accounts[2])
    fair = [transfer(accounts[0], accounts[4], claim, PAYEES_BANK), transfer(accounts[3], accounts[1], debt, PAYERS_BANK)]
    for what, operations in {"a larger difference": fair + [transfer(payer, payee, abs(debt - claim) + 1, EXCHANGE)],
                             "the difference the wrong way": fair + [transfer(payee, payer, abs(debt - claim), EXCHANGE)], "no difference": fair}.items():
        altered = story.write("altered.json", json.dumps(story.final("/v1/drafts", {"operations": operations})["draft"]))
        story.step("netting-is-fair", what, story.until_known("netting", "sign", scheme, altered, folder=dice.choice(banks).folder)[0], 1, 2)
    # The exchange drafts by a scheme of its own, in which the difference goes to another account of the bank that is owed.
    stranger, = story.open(story.new_keys(1)[0], 0, member=payee % MEMBERS, issuer=EXCHANGE)
    bent = {"settlement_asset": money(EXCHANGE), "accounts": [stranger if account == payee else account for account in accounts]}
    story.until_known("netting", "draft", story.write("bent-scheme.json", json.dumps(bent)), "--out", story.folder / "bent.json")
    story.step("netting-is-fair", "another scheme's draft", (story.folder / "bent.json").exists()
               and story.until_known("netting", "sign", scheme, story.folder / "bent.json", folder=dice.choice(banks).folder)[0], 1, 2)

    for draft in drafts:
        for bank in banks:
            code, printed = story.until_known("netting", "sign", scheme, draft, folder=bank.folder)
            if code and "closed" in str(printed):
                raise Abandoned
            story.step("netting-is-fair", "a true netting is signed", code, 0, printed=printed)
    outcomes = [story.until_known("trade", "submit", draft)[1].get("outcome") for draft in (drafts[0], drafts[1], drafts[0])]
    if "expired" in outcomes:
        raise Abandoned
    story.step("netting-is-fair", "two drafts of one netting, and the first again", outcomes, ["settled", "refused:insufficient-funds", "settled"])
    story.arrange({"type": "issue", "to": accounts[0], "amount": "1", "asset": money(PAYEES_BANK)})  # This raises the gateway's floor.
    balances = [int(story.final(f"/v1/accounts/{account}")["balance"]) for account in accounts]
    story.step("netting-is-fair", "the balances afterwards", balances, [1, debt, 5000 + claim - debt, 0, claim, 5000 + debt - claim])
