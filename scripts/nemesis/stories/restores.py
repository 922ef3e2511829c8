"""Folders and caches that are restored, damaged or unwritable. Every request must still get its one final answer."""

import os
import shutil
import signal
import time

import disks
from forms import new_id, pain_001, pain_002
from .story import SERIALS, money, outcome_of

ANOTHER_FILE = object()


def restore(copy, target):
    shutil.rmtree(target, ignore_errors=True)
    if copy.exists():
        shutil.copytree(copy, target)


def payer_in_office(story):
    """Sometimes the folder is not that of the member who manages the payer's account."""
    key, other = story.new_keys(2)
    return story.office(story.dice.choice([40, 40, 41]), key[0]), *story.open(key, 1_000_000), *story.open(other, 0)


class Sender:
    """A caller of an office's gateway, which remembers its requests so as to retry them."""

    def __init__(self, story, check):
        self.story, self.check, self.repeated = story, check, set()
        self.office, self.payer, self.payee = payer_in_office(story)

    def transfers(self):
        one, many = self.story.ref(), [self.story.ref() for _ in range(3)]
        bodies = [{"from": self.payer, "to": self.payee, "amount": "5", "reference": ref} for ref in [one, *many]]
        return [("/v1/transfers", bodies[0], self.story.ref(), [one]), ("/v1/transfers/bulk", {"transfers": bodies[1:]}, self.story.ref(), many)]

    def bank_file(self):
        refs = [self.story.ref() for _ in range(3)]
        return [("/v1/payment-files", pain_001(self.story.ref(), self.payments(refs)), None, refs)]

    def in_another_file(self, requests):
        return [(path, pain_001(self.story.ref(), self.payments(refs)), ANOTHER_FILE, refs) for path, body, _, refs in requests if isinstance(body, str)]

    def payments(self, refs):
        return {ref: [["transfer", self.payer, self.payee, 5]] for ref in refs}

    def send(self, request, when, wait=5):
        """Says whether the answer was final."""
        (path, body, key, refs), sent = request, time.time()
        status, answer = self.office.http(f"{path}?wait={wait}", body, None if key is ANOTHER_FILE else key)
        if isinstance(answer, str):
            outcomes = [result.outcome for result in pain_002(answer)]
        else:
            outcomes = [it["outcome"] for it in answer.get("results", [])] or [answer.get("retry") or outcome_of(answer)] * len(refs)
        for ref, outcome in zip(refs, outcomes):
            told = {"settled": "paid", "paid-elsewhere": "paid", "corrected": "unsent", "new-key": "unpaid", "expired": "unpaid"}.get(outcome)
            told = told or ("unpaid" if outcome.startswith("refused") or isinstance(answer, str) and outcome != "unknown" else "unknown")
            # A rejection speaks only for its own file, and another file may pay the payment later.
            told = "unknown" if told == "unpaid" and (key is ANOTHER_FILE or ref in self.repeated) else told
            self.story.claim(self.check, [ref], told, [when, path, status, outcome, isinstance(answer, dict) and answer.get("code")], sent)
        return status != 202 and "same" not in outcomes

    def finish(self, requests, when):
        for request in requests:
            self.story.patiently(lambda: self.send(request, when) or None)


def go_back_in_time(story, check, make_requests, log):
    dice, sender = story.dice, Sender(story, check)
    office, copy = sender.office, story.folder / "copy"
    office.start()
    requests = make_requests(sender) * dice.choice([0, 1, 1])
    sender.finish(requests, "before the copy")
    if dice.random() < 0.5:
        office.stop(dice.choice([signal.SIGKILL, signal.SIGTERM]))
        shutil.copytree(office.folder, copy)
        office.start()
    else:
        office.child.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, office.child.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        shutil.copytree(office.folder, copy)
        office.child.send_signal(signal.SIGCONT)
    for _ in range(dice.choice([0, 1, 2])):
        later = make_requests(sender)
        sender.finish(later, "after the copy")
        requests += later
        if dice.random() < 0.5:  # A start moves the cache's log into a table.
            office.stop()
            office.start()
    under_way = make_requests(sender)
    repeated = [dice.choice(requests + under_way)]
    sender.repeated = {ref for _, body, _, refs in repeated if isinstance(body, str) for ref in refs}
    for request in under_way:
        sender.send(request, "under way", wait=dice.choice([0, 1]))
    requests += under_way
    shown = office.http(f"/v1/accounts/{sender.payer}")[1].get("height", 0)
    office.stop()

    harm = dice.choice(["old folder", "old gateway", "old cache", "damage", "damage", "missing cache", "nothing", "torn tail"])
    part, store = {"old folder": ".", "old gateway": "gateway"}.get(harm, "gateway/keys"), next(office.folder.glob(f"gateway/keys/{log}-*/"))
    if harm.startswith("old"):
        restore(copy / part, office.folder / part)
    elif harm == "damage":
        harm = disks.damage(store, dice)[1]
    elif harm == "missing cache":
        shutil.rmtree(office.folder / part)
    elif harm == "torn tail":
        disks.tear_tail(store, dice)
    state = office.start()
    story.recorder.note("harm", story=story.name, harm=harm)
    story.step("gateway-starts-rightly", f"after a kill and {harm}", state, "listening", log=office.last_words())
    if state != "listening":
        return
    requests += sender.in_another_file(repeated) + make_requests(sender)
    if dice.random() < 0.5:  # A read waits, so the others retry at once.
        height = office.final(f"/v1/accounts/{sender.payer}")[1]["height"]
        story.step("restore-keeps-floor", f"the first read after {harm}", height >= shown, True, height=height, shown=shown)
    sender.finish(dice.sample(requests, len(requests)), f"after {harm}")


def restored_gateway(story):
    go_back_in_time(story, "old-keys-pay-once", Sender.transfers, "requests")


def restored_bank_files(story):
    go_back_in_time(story, "old-files-pay-once", Sender.bank_file, "files")


def payment_file(story, payer, payee, rows):
    refs = [story.ref() for _ in range(rows)]
    lines = "".join(f"{payer},{payee},{number + 1},{money(40)},{ref}\n" for number, ref in enumerate(refs))
    return story.write(f"{refs[0]}.csv", "from,to,amount,asset,reference\n" + lines), refs


def run_and_claim(story, check, office, refs, when, *words, kill_after=600, entries=2):
    sent = time.time()
    code, printed = office.granary(*words, "--timeout", 15, kill_after=kill_after)
    story.claim(check, refs, {0: "paid", 2: "unsent"}.get(code, "unknown"), [when, "exit code", code, printed], sent, entries)
    return code


def restored_payments(story):
    dice, (office, payer, payee), copy = story.dice, payer_in_office(story), story.folder / "copy"
    is_named = dice.random() < 0.6

    def pay(file, when, kill_after=600):
        return run_and_claim(story, "old-payments-pay-once", office, file[1], when, "pay", file[0], *["--run", file[0].stem] * is_named, kill_after=kill_after)

    # A run with no name may not share a payer and a payee with another.
    payees = payee, payee if is_named else story.open(story.new_keys(1)[0], 0)[0]
    first, second = (payment_file(story, payer, it, dice.choice([2, 40])) for it in payees)
    story.patiently(lambda: pay(first, "before the copy") != 3 or None)
    shutil.copytree(office.folder, copy)
    pay(second, "after the copy", dice.choice([600, 600, dice.uniform(1, 4)]))
    harm = dice.choice(["key-cache", ".", "damage"])
    if harm == "damage":
        harm = disks.damage(office.folder / "key-cache", dice)[1]
    else:
        restore(copy / harm, office.folder / harm)
    story.recorder.note("harm", story=story.name, harm=harm)
    for file in (second, first, second):
        code = story.patiently(lambda: None if (code := pay(file, f"after the harm to {harm}")) == 3 else code)
        story.step("old-payments-pay-once", f"the exit code after the harm to {harm}", code, 0)


def unwritable_files(story):
    """A folder stands where a file should be written. A command that has paid must not say that nothing was sent."""
    dice, (office, payer, payee) = story.dice, payer_in_office(story)
    blocked = story.folder / "blocked.csv"
    (blocked / "in the way").mkdir(parents=True)
    for command in dice.sample(["pay", "transfer", "import"], 3):
        is_floor = command == "import" or dice.random() < 0.6
        shutil.rmtree(office.folder / "floor.lock", ignore_errors=True)
        (office.folder / "floor.lock").unlink(missing_ok=True)
        if is_floor:
            (office.folder / "floor.lock").mkdir()
        when = f"{command} with an unwritable {'floor' if is_floor else 'report'}"
        if command == "pay":
            file, refs = payment_file(story, payer, payee, 3)
            run_and_claim(story, "exit-code-is-true", office, refs, when, "pay", file, "--run", file.stem, *["--report", blocked] * (not is_floor))
        elif command == "transfer":
            ref = story.ref()
            run_and_claim(story, "exit-code-is-true", office, [ref], when, "transfer", "--from", payer, "--to", payee, "--amount", 1,
                          "--id", new_id(dice), "--reference", ref, *["--receipt", blocked] * (not is_floor))
        else:
            issuer, serial = story.office(40, story.network.seed("account", 40)), next(SERIALS)
            (issuer.folder / "floor.lock").mkdir()
            code, printed = issuer.granary("account", "import", story.write("one.csv", f"serial,asset,balance\n{serial},SIDE,7\n"), "--timeout", 15)
            story.recorder.note("import", check="exit-code-is-true", story=story.name, code=code, printed=printed, balances=[[serial * 45 + 40, 7]])
