"""Callers that send one subject to several replicas at once, give up on it, come back to it, and in the end ask all of them."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict
from functools import partial
from typing import Any

from .fleet import COUNT, MEMBER, Fleet
from .repeats import Repeats
from .subjects import ASSET, Json, Payment, Row, Subject

BALANCE = 10 ** 9
ACCOUNTS = 14
CALLERS = 8


class Payers:
    def __init__(self, story: Any) -> None:
        self.story, self.recorder = story, story.recorder
        self.subjects: list[Subject] = []
        # Each subject and variant of which some answer has had a settled row.
        self.paid: list[tuple[Subject, int]] = []
        self.folder_locks = [threading.Lock() for _ in range(COUNT)]
        self.has_ended = False

    def start(self) -> None:
        key, = self.story.new_keys(1)
        self.accounts: list[int] = self.story.open(key, *[BALANCE] * ACCOUNTS, member=MEMBER)
        # A run with no name pays only if no other run has its payer and payee. Named ones pay from the first account.
        self.unused_pairs = [(payer, payee) for payer in self.accounts[1:] for payee in self.accounts if payer != payee]
        self.fleet = Fleet(self.story, key[0])
        steps: list[Callable[[random.Random], None]] = [*[self.call_gateways] * CALLERS, self.run_commands]
        steps += [partial(self.fleet.strike, gateway) for gateway in self.fleet.gateways]
        repeats = Repeats(self)
        steps += [repeats.by_gateway, repeats.by_gateway, repeats.by_command]
        steps += [partial(self.fleet.skew_clock, office) for office in self.fleet.with_wrong_clocks]
        self.threads = [threading.Thread(target=self.repeat, args=[step, random.Random(self.story.dice.random())], daemon=True) for step in steps]
        for thread in self.threads:
            thread.start()

    def repeat(self, step: Callable[[random.Random], None], dice: random.Random) -> None:
        while not self.fleet.is_calm.wait(dice.uniform(0, 2)) and not self.story.callers.over.is_set():
            self.story.callers.attempt(step, dice)

    # Making subjects

    def payments(self, dice: random.Random, count: int, pair: tuple[int, int] | None = None) -> list[Payment]:
        """One in twenty cannot be afforded, unless it is of a run, which would then send nothing."""
        pairs = [pair or dice.sample(self.accounts, 2) for _ in range(count)]
        return [Payment(self.story.ref(), payer, payee, 100 * BALANCE if not pair and dice.random() < 0.05 else dice.randint(1, 9)) for payer, payee in pairs]

    def add(self, kind: str, variants: list[list[Payment]], not_after: int | None = None) -> Subject:
        subject = Subject(kind, variants[0][0].ref if kind == "end-to-end" else self.story.ref(), variants, not_after)
        self.recorder.note("subject", subject=asdict(subject))
        self.subjects.append(subject)
        return subject

    def new_key(self, dice: random.Random) -> list[Subject]:
        size = dice.choices([1, 5, 60, 600], [20, 5, 4, 1])[0]
        deadline = int((time.time() + dice.choice([dice.uniform(-0.2, 1.5), dice.uniform(1, 20)])) * 1000) if dice.random() < 0.3 else None
        return [self.add("bulk" if size > 1 else "transfer", [self.payments(dice, size) for _ in range(dice.choice([1, 1, 1, 2]))], deadline)]

    def new_files(self, dice: random.Random) -> list[Subject]:
        """Two files share half of their payments, one of which is asked about by itself. The first's `MsgId` may have a rival."""
        half = dice.choice([1, 4, 40])
        payments = self.payments(dice, 3 * half)
        return [self.add("file", [payments[:2 * half], *[self.payments(dice, 2 * half)] * (dice.random() < 0.2)]),
                self.add("file", [payments[half:][::-1]]), self.add("end-to-end", [[payments[half]]])]

    def new_run(self, dice: random.Random) -> Subject:
        """Its file is also sorted anew, and one edition has rows added, removed or changed."""
        is_named = dice.random() < 0.7 or not self.unused_pairs
        pair = (self.accounts[0], dice.choice(self.accounts[1:])) if is_named else self.unused_pairs.pop()
        rows = self.payments(dice, dice.choice([4, 200, 2000]), pair)
        edited = dice.choice([rows + self.payments(dice, 3, pair), rows[:-2], [*rows[:-1], rows[-1]._replace(amount=10)]])
        return self.add("run" if is_named else "unnamed run", [rows, rows[::-1], edited])

    # One try

    def note(self, subject: Subject, rows: list[Row], answer: Json, **fields: Any) -> None:
        run = answer.get("run") if isinstance(answer.get("run"), dict) else answer
        self.recorder.note("keyed", subject=subject.name, rows=rows, code=answer.get("code"), retry=answer.get("retry"), height=answer.get("height"),
                           run=run if run and "state" in run and subject.is_run() else None, detail=answer.get("detail") or answer.get("error"), **fields)
        subject.floor = max(subject.floor, *(row.height or 0 for row in rows), 0)
        if fields["variant"] is not None and any(row.outcome == "settled" for row in rows):
            self.paid.append((subject, fields["variant"]))

    def by_gateway(self, subject: Subject, action: str, gateway: Any, variant: int | None = None, wait: int = 10, timeout: float = 40) -> bool:
        """Says whether the answer was final."""
        sent, floor = time.time(), subject.floor
        if variant is not None:
            path, body, key = subject.request(variant)
            status, answer = gateway.http(f"{path}?wait={wait}", body, key, timeout=timeout)
        elif action == "look":
            status, answer = gateway.http(f"{subject.path()}?wait={wait}", timeout=timeout)
        else:
            status, answer = gateway.http(f"{subject.path()}?wait={wait}", method="DELETE", timeout=timeout)
        rows, answer = subject.read(answer)
        is_final = status != 202 and answer.get("retry") != "same"
        self.note(subject, rows, answer, action=action, variant=variant, via=gateway.folder.name, sent=sent, floor=floor, status=status, final=is_final)
        return bool(is_final)

    def by_command(self, subject: Subject, variant: int, index: int, dice: random.Random, kill_after: float = 600, replaces: int | None = None) -> bool:
        """An edition that finds another in its run is given again, as an edit of that one."""
        office = self.fleet.folders[index]
        file = self.story.write(self.story.ref() + subject.suffix(), subject.text(variant, ASSET))
        report = file.with_name(f"report-{file.name}")
        with self.folder_locks[index]:
            if not self.fleet.is_calm.is_set():
                self.fleet.harm(office, self.fleet.folders, "key-cache", dice)
            sent = time.time()
            code, printed = office.granary("pay", file, *["--run", subject.name] * (subject.kind == "run"), *["--replaces", replaces] * (replaces is not None),
                                           "--report", report, "--timeout", 15, kill_after=kill_after)
        rows = subject.rows_of_report(report.read_text()) if code is not None and report.exists() else []
        self.note(subject, rows, printed, action="pay", variant=variant, via="command", sent=sent, floor=0, status=code, final=code in (0, 1, 2))
        if replaces is None and "version" in printed:
            return self.by_command(subject, variant, index, dice, kill_after, printed["version"])
        return code in (0, 1, 2)

    # Races

    def race(self, tries: list[Callable[[], object]], spread: float, dice: random.Random) -> None:
        def after(seconds: float, attempt: Callable[[], object]) -> None:
            time.sleep(seconds)
            attempt()

        with ThreadPoolExecutor(len(tries)) as pool:
            list(pool.map(after, [dice.uniform(0, spread) for _ in tries], tries))

    def some_try(self, subject: Subject, dice: random.Random) -> Callable[[], object]:
        action = dice.choices(["pay", "look", "cancel"], [8 * (subject.kind in ("transfer", "bulk", "file")), 2, 1])[0]
        variant = dice.randrange(len(subject.variants)) if action == "pay" else None
        timeout = dice.choices([12, dice.uniform(0.02, 0.6)], [5, 1])[0]
        return partial(self.by_gateway, subject, action, dice.choice(self.fleet.gateways), variant, dice.choice([1, 1, 5, 5]), timeout)

    def call_gateways(self, dice: random.Random) -> None:
        earlier = [it for it in self.subjects[-dice.choice([30, 10 ** 6]):] if not it.is_run()]
        if earlier and dice.random() < 0.35:
            subjects = [dice.choice(earlier)]
        else:
            subjects = self.new_key(dice) if dice.random() < 0.75 else self.new_files(dice)
        self.race([self.some_try(it, dice) for it in subjects for _ in range(dice.randint(1, 4))], dice.choice([0, 0.3, 1.5]), dice)

    def run_commands(self, dice: random.Random) -> None:
        """Two folders pay at once, and gateways meanwhile ask about the run, cancel it, or pay the same bank files."""
        runs = [it for it in self.subjects if it.is_run()]
        if dice.random() < 0.25:
            subject, *others = self.new_files(dice)
            others.append(subject)
        else:
            subject = dice.choice(runs[-3:]) if runs and dice.random() < 0.4 else self.new_run(dice)
            others = [subject] * (subject.kind == "run")
        tries: list[Callable[[], object]] = [
            partial(self.by_command, subject, dice.randrange(len(subject.variants)), index, dice, dice.choice([600, 600, dice.uniform(1, 8)]))
            for index in dice.sample(range(len(self.fleet.folders)), 2)]
        with ThreadPoolExecutor(1) as pool:
            meanwhile = pool.submit(self.race, [self.some_try(it, dice) for it in others] or [lambda: None], 8, dice)
            self.race(tries, dice.choice([0, 2]), dice)
            meanwhile.result()
        self.fleet.is_calm.wait(dice.uniform(0, 4))

    # The end

    def insist(self, subject: Subject, action: str, gateway: Any, variant: int | None = None) -> None:
        self.story.patiently(lambda: self.by_gateway(subject, action, gateway, variant) or None)

    def conclude(self, subject: Subject, dice: random.Random) -> None:
        """Some edition of a run must always be payable. All else must get a final answer, and every replica must know of it."""
        if subject.is_run():
            self.story.patiently(lambda: any(self.by_command(subject, it, dice.randrange(len(self.fleet.folders)), dice) for it in (0, 2)) or None)
        elif subject.kind != "end-to-end":
            for variant in range(len(subject.variants)):
                self.insist(subject, "pay", dice.choice(self.fleet.gateways), variant)
        for gateway in self.fleet.gateways * (subject.kind != "unnamed run"):
            self.insist(subject, "look", gateway)

    def end(self) -> None:
        """No replica is restarted for this, so one that a fault has left stuck keeps it from ending."""
        self.fleet.is_calm.set()
        for thread in self.threads:
            thread.join()
        with ThreadPoolExecutor(3) as commands, ThreadPoolExecutor(24) as callers:
            for done in [(commands if it.is_run() else callers).submit(self.conclude, it, random.Random(self.story.dice.random())) for it in self.subjects]:
                done.result()
        self.fleet.close()
        self.recorder.note("replicas-ended")
        self.has_ended = True
