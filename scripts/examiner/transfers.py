"""The brief's five promises, and those made of plain transfers and reads."""

from collections import Counter

import numpy as np

from .record import BAD_AMOUNT, CONFLICT, EXPIRED, NO_ACCOUNT, NO_FUNDS, NO_ORIGIN, SAME_ACCOUNT, SETTLED, column, place

FRESH_MICROS = 30_000_000
# A signal takes a moment to stop a process, and what it had sent still arrives.
GRACE_MICROS = 2_000_000
# The junk of `bad-encoding` is in void batches, which have no results.
JUNK = ("lie:flood", "lie:hoard", "lie:withhold")


def judge(record, findings):
    rows = record.transfers
    findings.demand_all("has-outcome", rows.outcome <= EXPIRED, "id", rows.id)
    ran, first_sent = one_outcome(rows, record.run.id_window_ms * 1000, findings)
    judge_places(record, ran, findings)
    judge_time(record, ran, first_sent, findings)
    judge_money(record, ran, findings)
    judge_roots(record, findings)
    judge_outages(record, ran, first_sent, findings)


def starts(*sorted_keys):
    """Where each run of equal keys begins."""
    return np.r_[True, np.logical_or.reduce([key[1:] != key[:-1] for key in sorted_keys])]


def one_outcome(rows, window_micros, findings):
    """Gives one row for each body that has a place of its own, in the ledger's order, and when it was first sent."""
    places = place(rows.height, rows.position)
    order = np.lexsort((rows.sent_us, rows.amount, rows.payee, rows.payer, rows.id))
    is_first = starts(rows.id[order], rows.payer[order], rows.payee[order], rows.amount[order])
    bodies = order[is_first]
    retry, original = order[~is_first], bodies[np.cumsum(is_first) - 1][~is_first]
    same = (rows.outcome[retry] == rows.outcome[original]) & (places[retry] == places[original])
    findings.demand_all("retry-same-receipt", same, "id", rows.id[retry])
    late = rows.sent_us[retry] - rows.sent_us[original] > window_micros
    findings.figures["retries after the id window"] = int(late.sum())

    users = bodies[~np.isin(rows.outcome[bodies], (CONFLICT, NO_ORIGIN, EXPIRED))]
    findings.demand_all("id-runs-once", starts(rows.id[users], rows.payer[users]), "id", rows.id[users])
    rivals = bodies[rows.outcome[bodies] == CONFLICT]
    winners = users[np.minimum(np.searchsorted(rows.id[users], rows.id[rivals]), len(users) - 1)]
    beaten = (rows.id[winners] == rows.id[rivals]) & (places[winners] <= places[rivals])
    findings.demand_all("conflict-has-winner", beaten, "id", rows.id[rivals])

    # No outage outlasts the window, so only a body that was first sent after it may expire, and only if its id is unused.
    expired = bodies[rows.outcome[bodies] == EXPIRED]
    for row in expired:
        too_late = rows.sent_us[row] - rows.sent_us[rows.id == rows.id[row]].min() > window_micros
        findings.demand("expires-only-if-late", too_late and rows.id[row] not in rows.id[users], f"id {rows.id[row]}")

    ran = np.setdiff1d(bodies, np.r_[expired, rivals[places[winners] == places[rivals]]], assume_unique=True)
    ran = ran[np.argsort(places[ran], kind="stable")]
    return ran, rows.sent_us[ran]


def judge_places(record, ran, findings):
    rows = record.transfers
    trades = list({trade.body.hash: trade for trade in record.trades if trade.own_place == "true"}.values())
    places = np.sort(np.r_[
        place(rows.height[ran], rows.position[ran]), place(column(trades, "height"), column(trades, "position"))
    ])
    findings.demand_all("one-to-a-place", starts(places), "height", places >> 24)
    # A result that no client holds leaves a gap among its block's positions. Only a lying lane's junk may.
    follows = (places & 0xFFFFFF == 0) | (np.diff(places, prepend=-1) <= 1)
    heights, at = np.unique(rows.height[ran], return_index=True)
    saved = rows.saved_us[ran][at]
    excused = np.zeros(len(places), bool)
    for fault in record.run.faults:
        if fault["action"] in JUNK:
            # A batch that was held back may be ordered for 30 s more.
            during = heights[(saved >= fault["start_us"]) & (saved <= fault["end_us"] + 35_000_000)]
            excused |= np.isin(places >> 24, during)
    findings.demand_all("nothing-unasked", follows[~excused], "height", places[~excused] >> 24)


def highest_before(seen_micros, seen_heights, micros):
    order = np.argsort(seen_micros)
    highest = np.r_[0, np.maximum.accumulate(seen_heights[order])]
    return highest[np.searchsorted(seen_micros[order], micros)]


def judge_time(record, ran, first_sent, findings):
    rows, reads, others = record.transfers, record.reads, record.side_reads()
    answered = reads.height >= 0
    findings.figures["reads unanswered"] = int((~answered).sum())

    def of_reads(name):
        return np.r_[getattr(reads, name)[answered], column(others, name)]

    reader, asked, height = of_reads("member"), of_reads("sent_us"), of_reads("height")
    seer = np.r_[rows.payer % record.run.members, column(record.trades, "member"), reader]
    seen_at = np.r_[rows.saved_us, column(record.trades, "done_us"), of_reads("done_us")]
    seen = np.r_[rows.height, column(record.trades, "height"), height]

    after = rows.height[ran] > highest_before(seen_at, seen, first_sent)
    findings.demand_all("never-reordered", after, "id", rows.id[ran])
    fresh = height >= highest_before(seen_at, seen, asked - FRESH_MICROS)
    findings.demand_all("read-is-fresh", fresh, "read sent at", asked)
    for member in range(record.run.members):
        own, its = seer == member, reader == member
        floor = highest_before(seen_at[own], seen[own], asked[its])
        findings.demand_all("read-reflects-saved", height[its] >= floor, f"member {member}, read sent at", asked[its])


class Balances:
    """Every account's balance before any rank in the ledger's order, if exactly the settled transfers moved money."""

    def __init__(self, opening, ranks, payers, payees, amounts):
        keys = np.r_[(payers << 32) + ranks, (payees << 32) + ranks]
        order = np.argsort(keys)
        self.opening, self.keys = opening, keys[order]
        self.sums = np.r_[0, np.cumsum(np.r_[-amounts, amounts][order])]

    def before(self, accounts, ranks):
        keys = (accounts << 32) + ranks
        order = np.argsort(keys)
        moved = np.empty(len(keys), np.int64)
        moved[order] = self.sums[self.keys.searchsorted(keys[order])] - self.sums[self.keys.searchsorted(accounts[order] << 32)]
        return self.opening[accounts] + moved


def judge_money(record, ran, findings):
    rows, reads, accounts = record.transfers, record.reads, record.run.accounts
    payer, payee, amount, outcome = rows.payer[ran], rows.payee[ran], rows.amount[ran], rows.outcome[ran]
    paid = np.flatnonzero(outcome == SETTLED)
    balances = Balances(record.opening, paid, payer[paid], payee[paid], amount[paid])
    funds = balances.before(np.clip(payer, 0, accounts - 1), np.arange(len(ran)))
    due = np.select(
        [(payer < 0) | (payer >= accounts), outcome == CONFLICT, amount <= 0, (payee < 0) | (payee >= accounts),
         payer == payee, amount > funds],
        [NO_ORIGIN, CONFLICT, BAD_AMOUNT, NO_ACCOUNT, SAME_ACCOUNT, NO_FUNDS],
        SETTLED,
    )
    findings.demand_all("exact-verdict", outcome == due, "id", rows.id[ran])
    findings.figures["transfers settled, and refused for funds"] = len(paid), int((outcome == NO_FUNDS).sum())

    everyone = np.arange(accounts)
    findings.demand_all("never-lost", balances.before(everyone, len(ran)) == record.closing, "account", everyone)
    answered = reads.height >= 0
    true = balances.before(reads.account[answered], np.searchsorted(rows.height[ran], reads.height[answered], "right"))
    findings.demand_all("read-is-true", true == reads.balance[answered], "read sent at", reads.sent_us[answered])


def judge_roots(record, findings):
    """Only forging roots excuses a node: one that tells another lie must still sign the true ones."""
    forgers = {node for fault in record.run.faults if fault["action"] == "lie:false-root" for node in fault["nodes"]}
    agreed, signers = {str(record.run.balances_height): record.run.balances_state_root}, Counter()
    for node, height, root in record.roots:
        if node not in forgers:
            findings.demand("identical-roots", agreed.setdefault(height, root) == root, f"{node} at {height}")
            signers[height] += 1
    findings.figures["heights, and fewest honest signers of one"] = len(signers), min(signers.values())


def has_quorums(record, faults):
    sizes = record.run.committees
    needed = {
        "storage": sizes["storage"] - sizes["storage"] // 3,
        "ordering": sizes["ordering"] - (sizes["ordering"] - 1) // 3,
        "execution": sizes["execution"] - (sizes["execution"] - 1) // 3,
    }
    away = {node for fault in faults if not fault["action"].startswith("lie:") for node in fault["nodes"]}
    left = Counter(sizes) - Counter(node.split(":")[0] for node in away)
    return all(left[layer] >= needed[layer] for layer in needed)


def judge_outages(record, ran, first_sent, findings):
    rows, faults = record.transfers, record.run.faults
    saved = rows.saved_us[ran]
    for fault in faults:
        since, until = fault["struck_us"], fault["released_us"]
        meanwhile = [other for other in faults if other["struck_us"] < until and since < other["released_us"]]
        name = f"{fault['action']} {fault['target']} at {since}"
        if not has_quorums(record, meanwhile) and until - since > GRACE_MICROS:
            since, until = max(other["struck_us"] for other in meanwhile), min(other["released_us"] for other in meanwhile)
            sent = (first_sent > since + GRACE_MICROS) & (first_sent < until)
            findings.demand_all("no-quorum-no-save", saved[sent] >= until, f"{name}: id", rows.id[ran][sent])
        elif until - since > GRACE_MICROS:
            findings.demand("goes-on-with-quorum", np.any((first_sent > since) & (saved < until)), name)
