"""Repeats what a replica has called settled, each time spoiled in one way. No answer may say that nothing was paid."""

import random
import time
from typing import Any

from .subjects import ASSET


class Repeats:
    def __init__(self, payers: Any) -> None:
        self.payers, self.story, self.fleet = payers, payers.story, payers.fleet

    def by_gateway(self, dice: random.Random) -> None:
        if not (paid := [it for it in self.payers.paid if not it[0].is_run()]):
            return
        (subject, variant), how = dice.choice(paid), dice.choice(["no keys", "no keys", "option", "token", "body"])
        gateway = self.fleet.keyless if how == "no keys" else dice.choice(self.fleet.gateways)
        (path, body, key), sent = subject.request(variant), time.time()
        if how == "body":
            body = body[:-20] if isinstance(body, str) else body | {"colour": "red"}
        status, answer = gateway.http(f"{path}?{'wiat' if how == 'option' else 'wait'}=2", body, key, token="mistyped" if how == "token" else True, timeout=12)
        rows, answer = subject.read(answer)
        if how == "body" and answer.get("code") == "key-reused":
            rows = []  # That is true of the spoiled body, and says nothing of the one that paid.
        self.payers.note(subject, rows, answer, action="pay", variant=variant, via=gateway.folder.name, sent=sent, floor=0, status=status,
                         final=status != 202 and answer.get("retry") != "same", spoiled=how)

    def by_command(self, dice: random.Random) -> None:
        kinds = dice.choice([("file",), ("run", "unnamed run")])
        if not (paid := [it for it in self.payers.paid if it[0].kind in kinds]):
            return
        (subject, variant), how = dice.choice(paid), dice.choice(["no keys", "no keys", "option", "damaged file", "missing file"])
        file = self.story.write(self.story.ref() + subject.suffix(), subject.text(variant, ASSET) + "\0\0\0\n" * (how == "damaged file"))
        report, sent = file.with_name(f"report-{file.name}"), time.time()
        if how == "missing file":
            file.unlink()
        words = ["pay", file, *["--run", subject.name] * (subject.kind == "run"), "--reprot" if how == "option" else "--report", report]
        code, printed = self.fleet.keyless.granary(*words, "--timeout", 5)
        self.payers.note(subject, subject.rows_of_report(report.read_text()) if report.exists() else [], printed, action="pay", variant=variant,
                         via="command", sent=sent, floor=0, status=code, final=code in (0, 1, 2), spoiled=how)
        self.fleet.is_calm.wait(dice.uniform(0, 6))
