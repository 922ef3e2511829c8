"""What is sent, and how each kind of answer reads as rows."""

import csv
from dataclasses import dataclass, field
from typing import Any, NamedTuple
from xml.etree import ElementTree

from forms import FILE_OUTCOMES, pain_001, pain_002
from record import iso

from .fleet import MEMBER

ASSET = f"SIDE@{MEMBER}"
Json = dict[str, Any]


class Payment(NamedTuple):
    ref: str
    payer: int
    payee: int
    amount: int


class Row(NamedTuple):
    outcome: str
    id: str | None = None
    height: int | None = None
    position: int | None = None


@dataclass(eq=False)
class Subject:
    """Its kind is `transfer`, `bulk`, `file`, `end-to-end`, `run` or `unnamed run`. Its floor is the highest height that any replica has told of it."""

    kind: str
    name: str
    variants: list[list[Payment]]
    not_after: int | None = None
    floor: int = field(default=0, repr=False)

    def is_run(self) -> bool:
        return self.kind.endswith("run")

    def suffix(self) -> str:
        return ".csv" if self.is_run() else ".xml"

    def path(self) -> str:
        if self.kind == "end-to-end":
            return f"/v1/accounts/{self.variants[0][0].payer}/end-to-end-ids/{self.name}"
        return f"/v1/{ {'file': 'payment-files', 'run': 'runs'}.get(self.kind, 'keys')}/{self.name}"

    def request(self, variant: int) -> tuple[str, Json | str, str | None]:
        """Gives the path, the body and the key."""
        if self.kind == "file":
            return "/v1/payment-files", self.text(variant, ""), None
        rows: list[Json] = [{"from": it.payer, "to": it.payee, "amount": str(it.amount), "reference": it.ref} for it in self.variants[variant]]
        deadline = {"not_after": iso(self.not_after)} if self.not_after else {}
        if self.kind == "bulk":
            return "/v1/transfers/bulk", {"transfers": rows, **deadline}, self.name
        return "/v1/transfers", rows[0] | deadline, self.name

    def text(self, variant: int, asset: str) -> str:
        payments = self.variants[variant]
        if self.kind == "file":
            return pain_001(self.name, {it.ref: [["transfer", it.payer, it.payee, it.amount]] for it in payments})
        return "from,to,amount,asset,reference\n" + "".join(f"{it.payer},{it.payee},{it.amount},{asset},{it.ref}\n" for it in payments)

    def all_rows(self, row: Row) -> list[Row]:
        return [row] * len(self.variants[0])

    def read(self, answer: Json | str) -> tuple[list[Row], Json]:
        """Gives the rows of a gateway's answer, and its fields, of which a report has none."""
        return (self.rows_of_report(answer), {}) if isinstance(answer, str) else (self.rows_of_json(answer), answer)

    def rows_of_json(self, answer: Json) -> list[Row]:
        if answer.get("code") == "key-reused":
            return self.all_rows(Row("reused"))
        shown = answer.get("result") or answer.get("file") or answer.get("end_to_end") or answer
        if "results" in shown:
            return [key_row(it) for it in shown["results"]]
        if "outcome" in shown:
            return self.all_rows(key_row(shown))
        if payments := shown.get("payments") or [shown[it] for it in ("payment",) if it in shown]:
            return [Row(FILE_OUTCOMES.get(code := it.get("code") or it["status"], code), it.get("id")) for it in payments]
        return self.all_rows(Row("cancelled")) if shown.get("state") == "cancelled" and not self.is_run() else []

    def rows_of_report(self, text: str) -> list[Row]:
        if self.is_run():
            return [Row(it["outcome"], it["id"] or None, *(int(it[name]) if it[name] else None for name in ("height", "position")))
                    for it in sorted(csv.DictReader(text.splitlines()), key=lambda it: int(it["line"]))]
        whole = ElementTree.fromstring(text).findtext(".//{*}OrgnlGrpInfAndSts/{*}StsRsnInf/{*}Rsn/{*}Cd")
        if whole:
            return self.all_rows(Row({"DU01": "reused", "DS02": "cancelled"}.get(whole, whole)))
        return [Row(it.outcome, it.id) for it in pain_002(text)]


def key_row(shown: Json) -> Row:
    return Row(shown["outcome"], shown.get("id"), shown.get("height"), shown.get("position"))
