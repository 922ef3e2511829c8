"""The accounts that the random callers use, and the forms of their requests and of the answers."""

import time
import uuid
from dataclasses import dataclass, field
from xml.etree import ElementTree

from record import ACCOUNTS, ASSET, BALLAST_MEMBERS, JUDGED_MEMBERS, MEMBERS, Result, iso, millis

# The hot accounts pay each other large amounts, and are frozen and thawed, so that verdicts depend on the exact order.
HOT = [member + MEMBERS * row for member in (7, 8, 9) for row in range(6)]
COLD = [account for account in range(2, ACCOUNTS) if account not in HOT and account % MEMBERS < JUDGED_MEMBERS]
BALLAST = [account for account in range(ACCOUNTS) if account % MEMBERS in BALLAST_MEMBERS]
STREAMED_MEMBERS = (7, 8)
FIELDS = {"transfer": "from to amount", "place-hold": "from to amount poster releaser expires", "post-hold": "hold amount",
          "release-hold": "hold", "set-status": "account status", "issue": "to amount", "redeem": "from amount",
          "open-account": "account keys", "rekey": "account keys"}
FILE_OUTCOMES = {"ACSC": "settled", "PDNG": "unknown", "DS02": "cancelled", "AM05": "paid-elsewhere",
                 "AM04": "refused:insufficient-funds", "AC06": "refused:account-frozen"}


@dataclass(eq=False)
class Request:
    name: str
    way: str
    path: str
    body: object
    refs: list
    due: float = 0
    made: float = field(default_factory=time.time)


def new_id(dice, age_seconds=0):
    when = int((time.time() - age_seconds) * 1000)
    return str(uuid.UUID(int=when << 80 | 7 << 76 | dice.getrandbits(12) << 64 | 2 << 62 | dice.getrandbits(62)))


def near_the_end_of_its_window(dice):
    """With such ids even a short fault makes a transaction race against its expiry."""
    return dice.choice([dice.uniform(298.5, 300.5), dice.uniform(280, 300)])


def operation_json(operation):
    fields = {name: value for name, value in zip(FIELDS[operation[0]].split(), operation[1:]) if value is not None}
    if "amount" in fields:
        fields.update(amount=str(fields["amount"]), asset=ASSET)
    if operation[0] == "open-account":
        fields["asset"] = ASSET
    if "expires" in fields:
        fields["expires"] = iso(fields["expires"])
    return {"type": operation[0], **fields}


def transfer_json(ref, operations):
    _, payer, payee, amount = operations[0]
    return {"from": payer, "to": payee, "amount": str(amount), "reference": ref}


def result_of(ref, shown):
    return Result(ref, shown["outcome"], shown.get("id"), int(shown["origin"]) if "origin" in shown else None, shown.get("body_hash"), shown.get("height"),
                  shown.get("position"), millis(shown["time"]) if "time" in shown else None, "displaced" in shown)


def signers_in(receipt):
    """The keys that a transaction names follow the network's 4 bytes, the id's 16, the origin's 8 and their count."""
    signed = bytes.fromhex(receipt["proof"]["transaction"])
    return [signed[29 + 32 * index:][:32].hex() for index in range(signed[28])]


def pain_001(name: str, payments: dict[str, list[list[object]]]) -> str:
    def block(ref, payer, payee, amount):
        return (f"<PmtInf><PmtInfId>{ref}</PmtInfId><PmtMtd>TRF</PmtMtd><ReqdExctnDt><Dt>2020-01-01</Dt></ReqdExctnDt><Dbtr><Nm>D</Nm></Dbtr>"
                f"<DbtrAcct><Id><Othr><Id>{payer}</Id></Othr></Id></DbtrAcct><DbtrAgt><FinInstnId><Nm>B</Nm></FinInstnId></DbtrAgt>"
                f'<CdtTrfTxInf><PmtId><EndToEndId>{ref}</EndToEndId></PmtId><Amt><InstdAmt Ccy="XXX">{amount}</InstdAmt></Amt>'
                f"<CdtrAcct><Id><Othr><Id>{payee}</Id></Othr></Id></CdtrAcct></CdtTrfTxInf></PmtInf>")

    return ('<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pain.001.001.09"><CstmrCdtTrfInitn>'
            f"<GrpHdr><MsgId>{name}</MsgId><CreDtTm>2020-01-01T00:00:00</CreDtTm><NbOfTxs>{len(payments)}</NbOfTxs><InitgPty><Nm>D</Nm></InitgPty></GrpHdr>"
            + "".join(block(ref, *operations[0][1:]) for ref, operations in payments.items()) + "</CstmrCdtTrfInitn></Document>")


def pain_002(text: str) -> list[Result]:
    results = []
    for row in ElementTree.fromstring(text).iterfind(".//{*}TxInfAndSts"):
        code, found = row.findtext(".//{*}Cd") or row.findtext("{*}TxSts"), row.findtext("{*}AcctSvcrRef")
        results.append(Result(row.findtext("{*}OrgnlEndToEndId"), FILE_OUTCOMES.get(code, code), found and str(uuid.UUID(found))))
    return results
