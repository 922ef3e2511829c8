"""The callers that use the command line, and are killed at random."""

import csv
import threading
import time

from forms import HOT, new_id, pain_001, pain_002
from record import ASSET, Result


class Commands:
    """A part of `Callers`."""

    def run_command(self, dice):
        must_end = self.no_more.is_set() or any(not request.path for request in self.recalled_and_unfinished())
        time.sleep(0.3 if must_end else dice.uniform(0, 8))
        request = self.take(by_command=True) if must_end or dice.random() < 0.7 else None
        if request:
            kill_after = 600 if must_end or dice.random() < 0.6 else dice.uniform(1, 10)
            sent, report = time.time(), self.files / f"report-{next(self.numbers)}{'.xml' if request.way == 'pay-bank-file' else '.csv'}"
            words = request.body + ([] if request.way == "transfer-command" else ["--report", report])
            code, printed = self.network.granary(*words, "--timeout", 30 if must_end else dice.choice([3, 10]), kill_after=kill_after)
            results = [] if code is None else self.results_of_command(request, printed, report)
            self.command_height = max([self.command_height] + [result.height or 0 for result in results])
            more = {"unsigned": request.refs} if code == 2 else {}
            lost_its_id = code == 3 and printed.get("outcome") == "refused:conflict" and printed.get("retry") == "after-correction"
            self.conclude(request, dice, sent, code, results, code in (0, 1, 2) or lost_its_id, reader="commands", detail=str(printed)[:300], **more)
        elif not must_end and not self.no_more.is_set():
            makers = [self.transfer_command, self.pay_command, self.pay_bank_file, self.balance_command, self.command_again]
            dice.choices(makers, [3, 3, 1, 2, 1] if sum(not it.path for it in list(self.unfinished)) < 8 else [0, 0, 0, 1, 0])[0](dice)

    def results_of_command(self, request, printed, report):
        if request.way == "transfer-command":
            place = printed.get("rival", printed)
            return [Result(request.refs[0], printed["outcome"], printed["id"], request.body[2], None, place.get("height"), place.get("position"), None, "rival" in printed)
                    ] if "outcome" in printed else []
        if not report.exists():
            return []
        if request.way == "pay-bank-file":
            return pain_002(report.read_text())
        return [Result(request.refs[int(row["line"]) - 2], row["outcome"], row["id"] or None, int(row["from"]), None,
                       *(int(row[name]) if row[name] else None for name in ("height", "position")))
                for row in csv.DictReader(report.read_text().splitlines())]

    def transfer_command(self, dice):
        (ref, [(_, payer, payee, amount)]), = self.payments([self.transfer(dice)]).items()
        transaction_id = new_id(dice, dice.choice([0, 0, dice.uniform(270, 295)]))
        self.chosen_ids.append((transaction_id, payer))
        self.add("transfer-command", None, ["transfer", "--from", payer, "--to", payee, "--amount", amount, "--id", transaction_id, "--reference", ref], [ref])

    def pay_command(self, dice):
        made = self.payments(*([self.transfer(dice, hot=False)] for _ in range(dice.choice([5, 300, 3000]))))
        name = f"run-{next(self.numbers)}"
        rows = [f"{payer},{payee},{amount},{ASSET},{ref}\n" for ref, [(_, payer, payee, amount)] in made.items()]
        (self.files / f"{name}.csv").write_text("from,to,amount,asset,reference\n" + "".join(rows))
        self.add("pay", None, ["pay", self.files / f"{name}.csv", "--run", name], made, name)

    def pay_bank_file(self, dice):
        """The gateway is sent the same file, since the two share their record of files."""
        made = self.payments(*([self.transfer(dice, hot=False)] for _ in range(200)))
        name = f"m{next(self.numbers)}"
        (self.files / f"{name}.xml").write_text(pain_001(name, made))
        self.add("pay-bank-file", None, ["pay", self.files / f"{name}.xml"], made, name)
        threading.Timer(dice.uniform(0, 20), self.add, ["bank-file", "/v1/payment-files", pain_001(name, made), made, name]).start()

    def command_again(self, dice):
        with self.lock:
            earlier = [request for request in self.finished if not request.path]
            self.waiting += dice.sample(earlier, min(1, len(earlier)))

    def balance_command(self, dice):
        sent, account = time.time(), dice.choice(HOT)
        code, shown = self.network.granary("balance", account, "--timeout", 5)
        if code == 0:
            self.recorder.note("balance", reader="commands", sent=sent, account=account, height=shown["height"], position=[shown["balance"], shown["held"]])
        elif code != 3:
            self.recorder.say("surprise", trace=f"balance exited with {code}: {shown}")
