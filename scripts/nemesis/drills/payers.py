"""Callers that pay one unit again and again through one gateway, and retry each payment until its answer is final."""

import itertools
import json
import threading
import time
import urllib.error
import urllib.request
from collections import Counter
from contextlib import contextmanager

from network import DIRECT
from record import entry_of
from stories.story import outcome_of

CALLERS = 16
PATIENCE_SECONDS = 240
REFERENCES = itertools.count()


class Payers:
    def __init__(self, network, payer, payee, member):
        self.network, self.recorder, self.payer, self.payee, self.member = network, network.recorder, payer, payee, member
        self.check, self.answers, self.newest_saved, self.paid = None, Counter(), 0, set()

    def step(self, what, got, *lawful, **evidence):
        self.recorder.say("step", check=self.check, story="", what=what, got=got, lawful=lawful, evidence=str(evidence)[:500])

    def within_patience(self, what, condition):
        began = time.time()
        while not (met := condition()) and time.time() < began + PATIENCE_SECONDS:
            time.sleep(0.25)
        self.step(what, bool(met), True, seconds=round(time.time() - began), **({} if met else {"says": self.network.says}))
        if not met:
            raise TimeoutError(what)

    def expect_ready(self, when):
        self.within_patience(f"every node is ready {when}", lambda: all(self.network.seconds_ready(node) >= 0 for node in self.network.nodes))

    def expect_progress(self, when):
        since = time.time()
        self.within_patience(f"a new payment is saved {when}", lambda: self.newest_saved > since)

    def http(self, path, body=None, **headers):
        headers |= {"Authorization": f"Bearer {self.network.token}", "Content-Type": "application/json"}
        try:
            with DIRECT.open(urllib.request.Request(self.network.url + path, body and json.dumps(body).encode(), headers), timeout=40) as reply:
                return json.load(reply)
        except urllib.error.HTTPError as error:
            return json.load(error)
        except Exception:
            return {"code": "no answer", "retry": "same"}

    def try_once(self, ref=None):
        ref = ref or f"d{next(REFERENCES)}"
        answer = self.http("/v1/transfers?wait=2", {"from": self.payer, "to": self.payee, "amount": "1", "reference": ref}, **{"Idempotency-Key": ref})
        if outcome_of(answer) == "settled":
            self.paid.add(ref)
        return answer

    def pay(self):
        ref, made = f"d{next(REFERENCES)}", time.time()
        while not self.network.closed.is_set():
            answer = self.try_once(ref)
            self.answers[outcome := outcome_of(answer)] += 1
            if outcome != "unknown" and answer.get("retry") != "same":
                self.recorder.note("claim", check=self.check, story="", refs=[ref], told="paid" if outcome == "settled" else "unpaid", what=outcome, sent=made, legs=2)
                if outcome == "settled":
                    self.newest_saved = max(self.newest_saved, made)
                return
            time.sleep(0.3)

    @contextmanager
    def paying(self, check):
        """Every payment must end, and none but as settled or expired."""
        self.check, self.answers, enough = check, Counter(), threading.Event()

        def keep_paying():
            while not enough.wait(0.05):
                self.pay()

        threads = [threading.Thread(target=keep_paying, daemon=True) for _ in range(CALLERS)]
        for thread in threads:
            thread.start()
        try:
            self.expect_progress("at first")
            yield
        finally:
            enough.set()
        self.within_patience("every payment ends", lambda: not any(thread.is_alive() for thread in threads))
        lawful = {"settled", "expired", "unknown", "unanswered", "no answer", "signer-unavailable"}
        self.step("answers that the documents do not allow", sorted(self.answers.keys() - lawful), [], answers=self.answers)

    def expect_whole_ledger(self):
        """Records the feed, by which the claims are judged, and audits the ledger."""
        cursor, refs = 0, set()
        while (shown := self.http(f"/v1/members/{self.member}/entries?cursor={cursor}"))["entries"]:
            self.recorder.note("story-feed", entries=[entry_of(it) for it in shown["entries"]])
            cursor, refs = shown["next_cursor"], refs | {it["reference"] for it in shown["entries"] if it["kind"] not in ("open", "issue")}
        self.step("entries that nobody was told of", sorted(refs - self.paid)[:10], [])
        printed = self.network.granary("audit")[1]
        self.step("the audit's root is the sealed one, and no executor differs",
                  ["state_root" in printed and printed["state_root"] == printed["sealed_root"], any(it["different"] for it in printed.get("executors", []))],
                  [True, False], printed=printed)
        for process in self.network.processes.values():
            process.has_exited()
