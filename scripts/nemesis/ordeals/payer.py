"""Two accounts, and the gateways that pay from one to the other."""

import shutil
import time
from collections import Counter
from typing import Any

from stories.story import outcome_of

BANK = 41
# The commands' usual timeout. With every node up, an honest caller waits far less.
PATIENCE_SECONDS = 30


class Payer:
    def __init__(self, story: Any, check: str) -> None:
        self.story, self.check, (self.key,) = story, check, story.new_keys(1)
        self.payer, self.payee = story.open(self.key, 10 ** 9, 0, member=BANK)

    def office(self, member, party=None):
        """The switchboard carries its links if it is one of the parties."""
        office = self.story.office(member, self.key[0])
        if party:
            shutil.copy(self.story.network.switchboard.genesis_of(party), office.folder / "genesis.json")
        office.start()
        office.final(f"/v1/accounts/{self.payer}")
        return office

    def row(self, reference: str) -> dict[str, Any]:
        return {"from": self.payer, "to": self.payee, "amount": "1", "reference": reference}

    def pay(self, office: Any, wait: int = PATIENCE_SECONDS, ref: str | None = None) -> str:
        ref = ref or self.story.ref()
        outcome = outcome_of(office.http(f"/v1/transfers?wait={wait}", self.row(ref), ref, timeout=wait + 10)[1]) or "no answer"
        self.story.claim(self.check, [ref], {"settled": "paid", "expired": "unpaid"}.get(outcome, "unknown"), outcome)
        return outcome

    def pay_within(self, office, seconds):
        """Retries one transfer for so long, and gives its last outcome."""
        ref, end = self.story.ref(), time.time() + seconds
        while (outcome := self.pay(office, 10, ref)) not in ("settled", "expired") and time.time() < end:
            time.sleep(0.5)
        return outcome

    def read(self, office):
        return office.http(f"/v1/accounts/{self.payer}?wait={PATIENCE_SECONDS}")[0]

    def expect_service(self, office: Any, when: str) -> None:
        self.story.step(self.check, f"a read and a transfer {when}", [self.read(office), self.pay(office)], [200, "settled"])

    def expect_answers(self, statuses, what):
        self.story.bound(self.check, f"unanswered reads of {len(statuses)} {what}", len(statuses) - statuses.count(200), 0, statuses=Counter(statuses))


def expect_alive(story, office, when):
    story.step("gateway-survives", f"its exit code {when}", office.child.poll(), None, log=office.last_words())
    return office.child.poll() is None


def token(office, name, *options):
    return office.granary("gateway", "token", "create", name, *options)[1]["token"]
