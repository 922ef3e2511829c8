"""The promises of docs/ledger.md. What settled must have been allowed, and must add up to the final register.

Whether each refusal gave the right reason is left to `granary check`. Here a refusal must only have changed nothing.
"""

from collections import Counter, defaultdict
from types import SimpleNamespace as Fields

import numpy as np

from . import layouts
from .layouts import CLOSE, EXPIRY, FREEZE, HOLD, ISSUE, OPEN, POST, REDEEM, REKEY, RELEASE, THAW, TRANSFER
from .record import column

FRESH_MILLIS = 30_000
AHEAD_MILLIS = 1_000


def judge(record, findings):
    judge_outcomes(record, findings)
    judge_clock(record, findings)
    made = entries_by_body(record)
    replay = Replay(record, findings)
    for trade in record.settled_trades():
        due = replay.run(trade)
        if record.feeds:
            findings.demand("all-or-nothing", sorted(due) == sorted(made.pop(trade.body.hash, [])), trade.body.hash.hex())
    for trade in record.trades:
        if record.feeds and trade.outcome != "settled":
            findings.demand("refusal-changes-nothing", trade.body.hash not in made, trade.body.hash.hex())
    findings.demand("all-or-nothing", not made, "entries of a transaction that nobody saw settle")
    judge_expiries(record, replay, findings)
    judge_register(record, replay, findings)


def side_entries(record):
    feeds = [feed[feed["account"] >= record.run.accounts] for feed in record.feeds.values()]
    return np.concatenate(feeds, dtype=layouts.ENTRY) if feeds else np.zeros(0, layouts.ENTRY)


def entries_by_body(record):
    made, entries = defaultdict(list), side_entries(record)
    fields = ["body", "height", "position", "step", "kind", "account", "change", "held_change", "reference"]
    for body, *entry in entries[entries["kind"] != EXPIRY][fields].tolist():
        made[body].append(tuple(entry))
    return made


def judge_outcomes(record, findings):
    outcomes, users = {}, {}
    for trade in record.sent_trades:
        if trade.outcome != "unknown":
            answer, body = (trade.outcome, trade.height, trade.position), trade.body
            findings.demand("trade-one-outcome", outcomes.setdefault(body.hash, answer) == answer, body.hash.hex())
            if trade.outcome not in ("expired", "invalid", "refused:conflict", "refused:wrong-key", "refused:unknown-origin"):
                findings.demand("id-runs-once", users.setdefault((body.origin, body.id), body.hash) == body.hash, body.id.hex())
    for body in {trade.body.hash for trade in record.sent_trades}:
        findings.demand("has-outcome", body in outcomes, body.hex())
    findings.figures["trades, and settled"] = len(outcomes), len(record.settled_trades())


def block_times(record):
    """Every height whose time some answer gave, in order, with that time."""
    answers = record.trades + record.side_reads()
    pairs = [np.c_[column(answers, "height"), column(answers, "time_ms")]]
    for feed in record.feeds.values():
        changes = np.r_[True, (np.diff(feed["height"]) != 0) | (np.diff(feed["time"]) != 0)]
        pairs.append(np.c_[feed["height"][changes], feed["time"][changes]])
    return np.unique(np.concatenate(pairs), axis=0).T


def judge_clock(record, findings):
    # The record does not say when time 0 was. Most ids are made from the sender's clock just before they are sent.
    sent = [trade for trade in record.sent_trades if trade.outcome == "unknown"] or record.sent_trades
    zero_ms = np.median([int.from_bytes(trade.body.id[:6], "big") - trade.sent_us // 1000 for trade in sent])
    heights, times = block_times(record)
    findings.demand_all("time-goes-forward", (np.diff(heights) > 0) & (np.diff(times) >= 0), "height", heights)
    for answer in record.trades + record.side_reads():
        now = zero_ms + answer.done_us // 1000
        findings.demand("time-not-ahead", answer.time_ms <= now + AHEAD_MILLIS, answer.height)
    for read in record.side_reads():
        asked = zero_ms + read.sent_us // 1000
        findings.demand("read-is-fresh", read.time_ms >= asked - FRESH_MILLIS, f"seal {read.height}")
    for feed in record.feeds.values():
        age = feed["time"] - (feed["id_high"] >> 16).astype(np.int64)
        inside = (age >= -record.side.id_skew_ms) & (age <= record.run.id_window_ms)
        findings.demand_all("runs-in-its-window", inside | (feed["kind"] == EXPIRY), "entry", feed["sequence"])


class Replay:
    """Follows the settled trades, and gives the entries that each must have made."""

    def __init__(self, record, findings):
        self.findings, self.members = findings, record.run.members
        self.member_keys = [bytes.fromhex(key) for key in record.side.member_keys]
        self.keyrings, self.statuses, self.assets, self.issuers, self.holds = {}, {}, {}, {}, {}
        self.issued, self.balances = Counter(), Counter()
        self.hold_limits, self.holds_by_member = [limit["holds"] for limit in record.side.limits], defaultdict(list)
        for found in record.start_register:
            self.start_from(found)

    def start_from(self, found):
        name = found.name
        if found.kind == "account":
            self.keyrings[name], self.statuses[name], self.assets[name] = found.keyring, found.status, found.asset
            self.balances[name] = found.balance
        elif found.kind == "asset":
            self.issuers[name], self.issued[name] = found.issuer, found.issued
        else:
            self.holds[name] = Fields(**vars(found.terms), remaining=found.remaining, ended_ms=found.ended_ms)
            self.holds_by_member[found.terms.payer % self.members].append(self.holds[name])

    def run(self, trade):
        self.trade, self.new_keyrings = trade, {}
        due = [
            (trade.height, trade.position, step, *entry, trade.body.reference)
            for step, operation in enumerate(trade.body.operations)
            for entry in getattr(self, operation.kind)(operation, step)
        ]
        self.keyrings.update(self.new_keyrings)
        for *_, account, change, _, _ in due:
            self.balances[account] += change
        return due

    def demand(self, check, holds):
        self.findings.demand(check, holds, self.trade.body.hash.hex())

    def has_signed(self, account):
        threshold, keys = self.keyrings.get(account, (1, frozenset()))
        return len(keys & self.trade.body.signers) >= threshold

    def member_has_signed(self, member):
        return self.member_keys[member % self.members] in self.trade.body.signers

    def signed_by(self, *accounts):
        for account in accounts:
            self.demand("owner-signed", self.has_signed(account))

    def signed_by_member(self, member):
        self.demand("owner-signed", self.member_has_signed(member))

    def usable(self, *accounts):
        self.demand("frozen-stays-still", all(self.statuses.get(account) == 0 for account in accounts))

    def payable(self, terms):
        self.signed_by(terms.payer)
        self.usable(terms.payer, terms.payee)
        self.demand("conserved-by-asset", self.assets.get(terms.payer) == self.assets.get(terms.payee))

    def transfer(self, terms, _):
        self.payable(terms)
        return [(TRANSFER, terms.payer, -terms.amount, 0), (TRANSFER, terms.payee, terms.amount, 0)]

    def define(self, terms, _):
        self.signed_by_member(terms.asset[0])
        self.signed_by(terms.issuer)
        self.issuers[terms.asset] = terms.issuer
        return []

    def supply(self, terms, kind, change):
        self.signed_by(self.issuers.get(terms.asset))
        self.usable(self.issuers.get(terms.asset), terms.account)
        self.issued[terms.asset] += change
        return [(kind, terms.account, change, 0)]

    def issue(self, terms, _):
        return self.supply(terms, ISSUE, terms.amount)

    def redeem(self, terms, _):
        self.signed_by(terms.account)
        return self.supply(terms, REDEEM, -terms.amount)

    def open(self, terms, _):
        self.signed_by_member(terms.account)
        self.demand("frozen-stays-still", terms.account not in self.statuses)
        self.keyrings[terms.account], self.statuses[terms.account], self.assets[terms.account] = terms.keyring, 0, terms.asset
        return [(OPEN, terms.account, 0, 0)]

    def status(self, terms, _):
        self.signed_by_member(terms.account)
        self.demand("frozen-stays-still", self.statuses.get(terms.account) != 2 or terms.status == 2)
        self.statuses[terms.account] = terms.status
        return [((THAW, FREEZE, CLOSE)[terms.status], terms.account, 0, 0)]

    def rekey(self, terms, _):
        self.signed_by(terms.account)
        if self.statuses.get(terms.account) == 1:
            self.signed_by_member(terms.account)
        self.new_keyrings[terms.account] = terms.keyring
        return [(REKEY, terms.account, 0, 0)]

    def place(self, terms, step):
        self.payable(terms)
        member = terms.payer % self.members
        half, share = self.hold_limits[member] // 2, max(32, self.hold_limits[member] // 100)
        if len(self.holds_by_member[member]) >= min(half, share) and not self.member_has_signed(member):
            payers = [hold.payer for hold in self.holds_by_member[member] if hold.remaining > 0 and not 0 < hold.expiry < self.trade.time_ms]
            self.demand("owner-signed", len(payers) < half and payers.count(terms.payer) < share)
        self.holds[self.trade.body.origin, self.trade.body.id, step] = Fields(**vars(terms), remaining=terms.amount, ended_ms=0)
        self.holds_by_member[member].append(self.holds[self.trade.body.origin, self.trade.body.id, step])
        return [(HOLD, terms.payer, -terms.amount, terms.amount)]

    def take(self, name, amount=None):
        """Takes that much from a hold, or else all that remains."""
        hold = self.holds[name]
        amount = hold.remaining if amount is None else amount
        self.demand("hold-used-once", 0 < amount <= hold.remaining and not 0 < hold.expiry < self.trade.time_ms)
        hold.remaining -= amount
        hold.ended_ms = 0 if hold.remaining else self.trade.time_ms
        return hold, amount

    def post(self, terms, _):
        hold, amount = self.take(terms.hold, terms.amount)
        self.signed_by(hold.poster)
        self.usable(hold.poster, hold.payee)
        return [(POST, hold.payer, 0, -amount), (POST, hold.payee, amount, 0)]

    def release(self, terms, _):
        hold, amount = self.take(terms.hold)
        if self.member_has_signed(hold.payer):
            self.demand("owner-signed", self.has_signed(hold.releaser) or self.has_signed(hold.payee))
        else:
            self.signed_by(hold.releaser)
            self.usable(hold.releaser)
        return [(RELEASE, hold.payer, amount, -amount)]


def judge_expiries(record, replay, findings):
    """What remains goes back to the payer, in the first block that is past the expiry."""
    heights, times = block_times(record)
    entries, expiries = side_entries(record), defaultdict(list)
    for entry in entries[entries["kind"] == EXPIRY]:
        uuid = int(entry["id_high"]).to_bytes(8, "big") + int(entry["id_low"]).to_bytes(8, "big")
        expiries[int(entry["origin"]), uuid, int(entry["step"])].append(entry[["height", "account", "change", "held_change", "reference"]].item())
    for name, hold in replay.holds.items():
        first_past = np.searchsorted(times, hold.expiry, "right")
        if hold.remaining and hold.expiry and first_past < len(times):
            due = [(heights[first_past], hold.payer, hold.remaining, -hold.remaining, b"")]
            findings.demand("hold-expires-on-time", expiries.pop(name, []) == due, name)
            # The feeds are followed a little further than the register was read, and there a later expiry is still to come.
            # No other answer need give the time of the register's block, so its own seal is asked too.
            if heights[first_past] <= record.run.balances_height or hold.expiry < record.run.balances_time_ms:
                replay.balances[hold.payer] += hold.remaining
                hold.remaining, hold.ended_ms = 0, int(times[first_past])
    findings.demand("hold-expires-on-time", not expiries, "an expiry that was not due")


def judge_register(record, replay, findings):
    filed = defaultdict(dict)
    for found in record.register:
        filed[found.kind][found.name] = found
    owned, set_aside = Counter(), Counter()
    forgotten = forgotten_holds(record, replay.holds)
    for name, hold in replay.holds.items():
        kept = filed["hold"].get(name)
        shown = kept and (kept.status == 0, kept.remaining, kept.ended_ms)
        due = None if name in forgotten else (hold.remaining > 0, hold.remaining, hold.ended_ms)
        findings.demand("hold-on-file", shown == due, name)
        set_aside[hold.payer] += hold.remaining
    findings.demand("hold-on-file", filed["hold"].keys() <= replay.holds.keys(), "a hold that nobody placed")
    # The load's own accounts hold UNIT@0, and are all in balances.csv, even the few that the register's file has too.
    owned[layouts.UNIT] = sum(record.closing.tolist())
    for number, account in filed["account"].items():
        if number < record.run.accounts:
            findings.demand("never-lost", account.balance == record.closing[number], number)
        else:
            owned[account.asset] += account.balance + account.held
            findings.demand("never-lost", account.balance == replay.balances[number], number)
        findings.demand("hold-on-file", account.held == set_aside[number], number)
    for number, keyring in replay.keyrings.items():
        kept = filed["account"].get(number)
        findings.demand("never-lost", kept and (kept.keyring, kept.status) == (keyring, replay.statuses[number]), number)
    for name in replay.issuers:
        asset = filed["asset"].get(name)
        findings.demand("conserved-by-asset", asset and owned[name] == asset.issued == replay.issued[name], name)
    findings.demand("conserved-by-asset", owned.keys() <= replay.issuers.keys(), "an asset that nobody defined")
    counts = len(replay.issuers), len(replay.keyrings), len(replay.holds), len(forgotten)
    findings.figures["assets, traders' accounts, holds, and those forgotten"] = counts


def forgotten_holds(record, holds):
    """A member keeps as many ended holds as it may have active ones: the last, by the time of ending and then by name."""
    ended = defaultdict(list)
    for name, hold in holds.items():
        if not hold.remaining:
            ended[hold.payer % record.run.members].append((hold.ended_ms, name))
    limits = [limit["holds"] for limit in record.side.limits]
    return {name for member, own in ended.items() for _, name in sorted(own, reverse=True)[limits[member] :]}
