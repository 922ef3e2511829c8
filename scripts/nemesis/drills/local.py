"""A local network of 4/4/4 for one drill, with callers that pay through its gateway."""

import shutil
from collections.abc import Iterable
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import network
from record import MEMBERS

from . import payers

MEMBER = 7
# Those modules have no types.
NETWORK: Any = network.Network
PAYERS: Any = payers.Payers


class Local:
    def __init__(self, checkout: Path, out: Path, recorder: Any, check: str, up: str = "") -> None:
        out.mkdir()
        self.network = NETWORK(SimpleNamespace(checkout=checkout, out=out, size=4, clocks=False, cuts=False, sql=False, liars=False, up=up), recorder)
        self.payers = PAYERS(self.network, MEMBER + MEMBERS, MEMBER + 2 * MEMBERS, MEMBER)
        self.payers.check = check

    def close(self) -> None:
        self.network.close()
        # Commands start processes of their own.
        self.network.granary("down")

    def stop(self, names: Iterable[str]) -> None:
        for name in names:
            self.network.processes[name].stop()

    def start(self, names: Iterable[str]) -> None:
        for name in names:
            self.network.processes[name].start()

    def wipe(self, node: str) -> None:
        shutil.rmtree(self.network.home(node) / "data")
        (self.network.home(node) / "data").mkdir()

    def must(self, *words: object, folder: Path | None = None, codes: tuple[int, ...] = (0,)) -> Any:
        code, printed = self.network.granary(*words, folder=folder)
        if code not in codes:
            raise ValueError(f"granary {words} gave {code}: {printed}")
        return printed

    def final(self, path: str, body: object = None, key: str = "") -> Any:
        """Asks the gateway until the answer is final, and gives the result of a refusal like any other."""
        answer: dict[str, Any] = {}

        def is_final() -> bool:
            answer.clear()
            answer.update(self.payers.http(path, body, **({"Idempotency-Key": key} if key else {})))
            return answer.get("outcome") != "unknown" and answer.get("retry") != "same"

        if not is_final():
            self.payers.within_patience(f"{path} {key} is answered", is_final)
        return answer.get("result", answer)

    def places(self, refs: Iterable[str]) -> dict[str, list[object]]:
        """Repeats the requests of these payments."""
        answers = {ref: self.final("/v1/transfers", {"from": self.payers.payer, "to": self.payers.payee, "amount": "1", "reference": ref}, ref) for ref in refs}
        return {ref: [it.get(field) for field in ("outcome", "id", "height", "position")] for ref, it in answers.items()}

    def some_places(self, count: int = 100) -> dict[str, list[object]]:
        self.payers.within_patience("enough payments are saved", lambda: len(self.payers.paid) >= count)
        return self.places(sorted(self.payers.paid.copy())[:count])

    def expect_same_places(self, before: dict[str, list[object]], when: str) -> None:
        changed = {ref: place for ref, place in self.places(before).items() if place != before[ref] or place[0] != "settled"}
        self.payers.step(f"keys whose answers have changed {when}", changed, {})
