"""Judges what the stories recorded: each step by what the documents allow, and each claim by the final feeds."""

from collections import Counter, defaultdict

from record import id_millis


def judge_stories(events, check):
    for step in events["step"]:
        check(step["check"], step["got"] in step["lawful"], step["story"], f"'{step['what']}' got", step["got"], "and not", *step["lawful"], step["evidence"])
    for bound in events["bound"]:
        check(bound["check"], bound["measured"] <= bound["most"], bound["story"], f"{bound['what']}:", bound["measured"], "and not at most", bound["most"], bound["evidence"])
    if not events["story-feed"]:
        return
    runs, of_account = defaultdict(Counter), defaultdict(list)
    for entry in (entry for page in events["story-feed"] for entry in page["entries"]):
        runs[entry.ref][entry.id] += 1
        of_account[entry.account].append((entry.kind, entry.amount))
    harms = {event["story"]: event["harm"] for event in events["harm"]}
    for claim in events["claim"]:
        for ref in claim["refs"]:
            ran = runs.get(ref, {})
            is_true = {"paid": len(ran) == 1, "unpaid": not ran, "unknown": True,
                       "unsent": not any((claim["sent"] or 0) <= id_millis(it) / 1000 <= claim["done"] for it in ran)}[claim["told"]]
            is_whole = all(count == claim["legs"] for count in ran.values())
            check(claim["check"], len(ran) <= 1 and is_true and is_whole, claim["story"], harms.get(claim["story"], ""), ref, "was told", claim["told"],
                  claim["what"], "and ran as", dict(ran))
    for run in events["import"]:
        for account, balance in run["balances"]:
            whole = [("open", 0), ("issue", balance)]
            lawful = [[]] if run["code"] == 2 or run.get("is_bad") else [whole] if run["code"] == 0 else [whole, []]
            check(run["check"], of_account[account] in lawful,
                  run["story"], "exit code", run["code"], run["printed"], account, of_account[account])
