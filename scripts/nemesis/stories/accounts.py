"""Accounts that are imported, rekeyed and closed, and what receipts say of them."""

import base64
import csv
import json
import uuid

from forms import pain_001
from network import write_key
from record import MEMBERS
from .story import SERIALS, Abandoned, money, outcome_of, transfer


def imported(story):
    dice, office = story.dice, story.office(40, story.network.seed("account", 40))

    def file_of(name, last_row):
        rows = [(next(SERIALS), dice.randint(1, 999)) for _ in range(dice.choice([20, 600]))]
        text = "serial,asset,balance\n" + "".join(f"{serial},SIDE,{balance}\n" for serial, balance in rows) + last_row
        return story.write(name, text), [[serial * MEMBERS + 40, balance] for serial, balance in rows]

    def run(file, balances, kill_after=600, is_bad=False):
        code, printed = office.granary("account", "import", file, "--timeout", 15, kill_after=kill_after)
        story.recorder.note("import", check="imported-once", story=story.name, code=code, printed=printed, balances=balances, is_bad=is_bad)
        if code == 3 and printed.get("retry") == "after-correction" and "bad row" in printed["error"]:
            return "bad row"
        return None if code in (3, None) else code

    bad = file_of("bad.csv", f"{next(SERIALS)},{dice.choice(['SIDE,1.5', 'NONE,1', 'SIDE,-1'])}\n")
    story.step("imported-once", "a file with a bad row", story.patiently(lambda: run(*bad, is_bad=True)), "bad row")
    good = file_of("good.csv", "")
    for _ in range(3):
        run(*good, kill_after=dice.uniform(1, 4))
    for what in ("after kills", "after it has finished"):
        story.step("imported-once", what, story.patiently(lambda: run(*good)), 0)


def rekey(account: int, key: tuple[str, str]) -> dict[str, object]:
    return {"type": "rekey", "account": account, "keys": [key[1]]}


def wrong_keys(story):
    old, new = story.new_keys(2)
    (payer, payee), stale, fresh = story.open(old, 1000, 0), story.ref(), story.ref()
    signed = {"transaction": story.signed(transfer(payer, payee, 500), reference=stale)}
    shared_id = str(uuid.UUID(bytes=base64.b64decode(signed["transaction"])[4:20]))
    story.arrange(rekey(payer, new))
    first = story.final("/v1/transactions", signed)
    story.step("only-its-keys-spend", "signed with the old key", outcome_of(first), "refused:wrong-key", "expired")
    story.claim("only-its-keys-spend", [stale], "unpaid", outcome_of(first))

    body = {"from": payer, "to": payee, "amount": "500", "reference": fresh, "id": shared_id}
    paid = story.final("/v1/transfers", body, f"id:{shared_id}/first")
    story.step("only-its-keys-spend", "the owner uses the id that a stranger tried", outcome_of(paid), "settled", "expired")
    if outcome_of(paid) != "settled":
        raise Abandoned
    story.claim("only-its-keys-spend", [fresh], "paid", "the owner's payment")
    again = story.final("/v1/transfers", {**body, "memo": "again"}, f"id:{shared_id}/again")
    story.step("conflict-invites-no-retry", "the paid id with another memo", [outcome_of(again), again.get("retry") == "new-key"], ["refused:conflict", False])

    story.arrange(rekey(payer, old))
    story.step("only-its-keys-spend", "the refused body once its key is right again", outcome_of(story.final("/v1/transactions", signed)), outcome_of(first))
    if "receipt" in first.get("result", {}):
        code, shown = story.granary("verify", story.write("stranger.json", json.dumps(first["result"]["receipt"])), "--genesis", story.network.folder / "genesis.json")
        story.step("receipt-does-not-mislead", "a stranger's body under a settled id is shown as that payment's refusal",
                   code == 0 and not {"body_hash", "caution"} <= shown.keys(), False, shown=shown)


def rekeyed_bulk(story):
    """More payers than the gateway reads the keys of for one request, which are rekeyed through another gateway."""
    old, new = story.new_keys(2)
    office = story.office(40, old[0])
    (office.folder / "keys").mkdir(mode=0o700)
    write_key(office.folder / "keys/new.key", new[0])
    office.start()
    payee, *payers = story.open(old, 0, *[10] * 300)
    for what in ("before", "after"):
        bulk = {"transfers": [{"from": payer, "to": payee, "amount": "1"} for payer in payers]}
        answer = office.final("/v1/transfers/bulk", bulk, story.ref())[1]
        outcomes = {result["outcome"] for result in answer.get("results", [])} or {outcome_of(answer)}
        story.step("bulk-has-present-keys", f"a large bulk {what} a rekey", sorted(outcomes - {"settled", "expired"}), [])
        if what == "before":
            story.arrange(*(rekey(payer, new) for payer in payers))
            office.final(f"/v1/accounts/{payee}?floor={story.final(f'/v1/accounts/{payee}')['height']}")


def closed_lender(story):
    """Whatever is closed, and in whichever order, the holders of all the keys together can end a hold."""
    debtor_key, lender_key = story.new_keys(2)
    (debtor,), (payee, lender) = story.open(debtor_key, 1000), story.open(lender_key, 0, 0, member=41, issuer=40)
    payee = story.dice.choice([payee, lender])
    lien = {**transfer(debtor, payee, 700), "type": "place-hold", "poster": lender, "releaser": lender}
    close = {"type": "set-status", "account": lender, "status": "closed"}
    order = story.dice.choice(["placed first", "closed first", "both at once"])
    transactions = {"placed first": [[lien], [close]], "closed first": [[close], [lien]], "both at once": [[lien, close]]}[order]
    answers = [(operations, story.operate(*operations)) for operations in transactions]
    tried = [outcome_of(answer) for _, answer in answers]
    for operations, answer in answers:
        if lien in operations and outcome_of(answer) == "settled":
            hold = f"{answer['origin']}.{answer['id']}.0"
            for ending in ({"type": "release-hold", "hold": hold}, {"type": "post-hold", "hold": hold, "amount": "700", "asset": money(40)}):
                tried.append(outcome_of(story.operate(ending)))
    story.step("hold-can-end", order, story.final(f"/v1/accounts/{debtor}")["held"], "0", tried=tried)


def receipts(story):
    key, other = story.new_keys(2)
    (payer,), (payee,), genesis = story.open(key, 1_000_000), story.open(other, 0), story.network.folder / "genesis.json"

    def verify(name, file):
        return story.granary("verify", story.write(name, file if isinstance(file, str) else json.dumps(file)), "--genesis", genesis)

    reference = story.dice.choice(["granary-payment-1", '"format": "granary-payment-1"', "granary-statement-1"])
    round_trip = story.operate(transfer(payer, payee, 987_654), transfer(payee, payer, 876_543), reference=reference)
    story.step("files-verify", f"a true receipt with the reference {reference}", verify("payer.json", round_trip["receipt"])[0], 0)
    hostile = "=1+1;@x,\"y\" \u202e"
    story.operate(transfer(payer, payee, 1), reference=hostile)
    entries = story.final(f"/v1/accounts/{payee}/statement")["entries"]
    story.step("reference-is-exact", "in JSON", [entry["reference"] for entry in entries[-2:]], [reference, hostile])
    table = story.final(f"/v1/accounts/{payee}/statement?format=csv")
    story.step("reference-is-exact", "in CSV", any("'=1+1;'@x,\"y\" \u202e" in row for row in csv.reader(table.splitlines())), True)
    story.step("files-verify", "a true statement as CSV", verify("true.csv", table)[0], 0)
    story.step("files-verify", "a statement that lacks the debit", verify("short.csv", "".join(line for line in table.splitlines(True) if ",-876543," not in line))[0], 1)

    credit = next(entry for entry in entries if entry["amount"] == "987654")
    file = story.final(f"/v1/accounts/{payee}/receipts/{credit['sequence']}")
    code, shown = verify("payee.json", file)
    story.step("files-verify", "a true payee's receipt", code, 0, shown=shown)
    story.step("receipt-does-not-mislead", "a payee's receipt shows the debit beside the credit", "876543" in json.dumps(shown), True, shown=shown)
    story.step("files-verify", "a payee's receipt with another amount", verify("altered.json", json.dumps(file).replace('"987654"', '"987655"'))[0], 1)


def refusals(story):
    """Reasons that the random callers never meet, and bank files that must be rejected whole."""
    key, = story.new_keys(1)
    (payer, payee, full), (foreign,) = story.open(key, 1000, 0, 2 ** 63 - 1), story.open(key, 0, member=41)
    for what, operation, lawful in [("into a full account", transfer(payer, full, 1), ["refused:overflow"]),
                                    ("issuing into a full account", {"type": "issue", "to": full, "amount": "1", "asset": money(40)}, ["refused:overflow"]),
                                    ("into another asset", transfer(payer, foreign, 1), ["refused:wrong-asset", "wrong-asset"])]:
        ref = story.ref()
        story.step("refused-whole", what, outcome_of(story.operate(transfer(payer, payee, 1), operation, reference=ref)), *lawful)
        story.claim("refused-whole", [ref], "unpaid", what)
    used = story.ref()
    for what, name, spoil, lawful in [("a true file", used, ("", ""), None), ("a used MsgId", used, ("", ""), "DU01"),
                                      ("a wrong count", story.ref(), ("<NbOfTxs>1<", "<NbOfTxs>2<"), "AM18"),
                                      ("a wrong sum", story.ref(), ("</NbOfTxs>", "</NbOfTxs><CtrlSum>4</CtrlSum>"), "AM10")]:
        ref = story.ref()
        report = story.final("/v1/payment-files", pain_001(name, {ref: [["transfer", payer, payee, 3]]}).replace(*spoil))
        if lawful:
            story.step("refused-whole", what, f"<Cd>{lawful}</Cd>" in report, True, report=report)
            story.claim("refused-whole", [ref], "unpaid", what)


def drafts(story):
    """A draft is shown with genesis alone, runs once, and is not renewed while it may run or after it has."""
    key, = story.new_keys(1)
    (payer, payee), office, ref = story.open(key, 900_000, 0), story.office(40, key[0]), story.ref()
    terms, draft, genesis = story.write("terms.json", json.dumps([transfer(payer, payee, 654_321)])), story.folder / "draft.json", office.folder / "genesis.json"
    story.until_known("trade", "draft", terms, "--out", draft, "--reference", ref)
    words = json.dumps(office.granary("trade", "show", draft, "--genesis", genesis)[1]).replace(",", "")
    story.step("draft-runs-once", "its words", [str(part) for part in ("654321", payer, payee) if str(part) not in words], [], words=words)
    office.granary("trade", "sign", draft, "--yes")
    story.step("draft-runs-once", "renewing it while it may run", office.granary("trade", "renew", draft, "--timeout", 5)[0] == 0, False)
    outcomes = [story.until_known("trade", "submit", draft, folder=folder)[1].get("outcome") for folder in (office.folder, None)]
    story.step("draft-runs-once", "submitting it from two folders", outcomes, ["settled"] * 2, ["expired"] * 2)
    if outcomes[0] == "settled":
        story.step("draft-runs-once", "renewing it after it has run", office.granary("trade", "renew", draft)[0] == 0, False)
        story.claim("draft-runs-once", [ref], "paid", outcomes)
