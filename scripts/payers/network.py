"""A local network, and what its answers have promised. Every transfer is of one unit."""

import hashlib
import json
import os
import subprocess
import sys
import time
import uuid
from collections import Counter
from contextlib import closing, suppress
from dataclasses import dataclass, field
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

BALANCES_READ = 1000
STANDARD_CAPACITY = 70_000
OPENING_BALANCE = 10**12
PATIENCE_SECONDS = 120

Transfer = tuple[int, int]


def digest(account: int, counterparty: int, amount: str, identifier: str, height: int) -> int:
    """Two sets of entries are the same if the sums of their digests are."""
    return int.from_bytes(hashlib.blake2s(f"{account} {counterparty} {amount} {identifier} {height}".encode()).digest(), "big")


def request_for(transfers: list[Transfer]) -> tuple[str, object]:
    bodies = [{"from": payer, "to": payee, "amount": "1"} for payer, payee in transfers]
    return ("/v1/transfers", bodies[0]) if len(bodies) == 1 else ("/v1/transfers/bulk", {"transfers": bodies})


def is_final(status: int, answer: Any) -> bool:
    """Raises for anything but success or the advice to send the same again."""
    if status not in (200, 202) and answer["retry"] != "same":
        raise RuntimeError(f"The gateway answered {answer}")
    return status == 200


@dataclass
class Promises:
    """How the balances must have moved, and the sum of the digests of the entries that must have been made."""

    moved: Counter[int] = field(default_factory=Counter)
    entries: int = 0

    def add(self, payer: int, payee: int) -> None:
        self.moved[payer] -= 1
        self.moved[payee] += 1

    def add_answer(self, payer: int, payee: int, identifier: str, height: int) -> None:
        self.add(payer, payee)
        self.entries += digest(payer, payee, "-1", identifier, height) + digest(payee, payer, "1", identifier, height)

    def add_reply(self, transfers: list[Transfer], reply: Any) -> None:
        for (payer, payee), result in zip(transfers, reply.get("results", [reply]), strict=True):
            if result["outcome"] != "settled":
                raise RuntimeError(f"A transfer was not settled: {result}")
            self.add_answer(payer, payee, result["id"], result["height"])

    def merge(self, other: "Promises") -> None:
        self.moved.update(other.moved)
        self.entries += other.entries


@dataclass(frozen=True)
class Gateway:
    address: str
    token: str
    pid: int

    def connect(self) -> closing[HTTPConnection]:
        return closing(HTTPConnection(self.address, timeout=PATIENCE_SECONDS))

    def call(self, link: HTTPConnection, path: str, body: object = None) -> Any:
        """Repeats the very same request until its answer is final."""
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": str(uuid.uuid4())}
        deadline = time.monotonic() + PATIENCE_SECONDS
        while time.monotonic() < deadline:
            try:
                link.request("POST" if body else "GET", path, json.dumps(body).encode() if body else None, headers)
                response = link.getresponse()
                answer = json.load(response)
                if is_final(response.status, answer):
                    return answer
            except ConnectionError:
                link.close()
            time.sleep(0.02)
        raise TimeoutError(f"{path}: no final answer in {PATIENCE_SECONDS} s")

    def cpu_seconds(self) -> float:
        user, system = Path(f"/proc/{self.pid}/stat").read_text().split()[13:15]
        return (int(user) + int(system)) / os.sysconf("SC_CLK_TCK")

    def thread_nanos(self) -> Counter[tuple[str, str]]:
        """Returns the processor time of each thread, by its number and name."""
        nanos: Counter[tuple[str, str]] = Counter()
        for task in Path(f"/proc/{self.pid}/task").iterdir():
            with suppress(OSError):
                user, system = (task / "stat").read_text().rpartition(")")[2].split()[11:13]
                nanos[task.name, (task / "comm").read_text().strip()] = (int(user) + int(system)) * 10**9 // os.sysconf("SC_CLK_TCK")
        return nanos


class Network:
    def __init__(self, granary: Path, scratch: Path, accounts: int) -> None:
        self.granary = granary
        self.scratch = scratch
        self.accounts = accounts
        self.folder = scratch / "network"
        self.noted: list[int] = []
        self.promised = Promises()

    def command(self, *words: object) -> Any:
        line = [str(word) for word in (self.granary, *words, "--json", "--dir", self.folder)]
        return json.loads(subprocess.run(line, check=True, stdout=subprocess.PIPE).stdout)

    def staged(self, *words: object) -> list[float]:
        """Returns the seconds until each line of a command's progress, and last until its end."""
        line = [str(word) for word in (self.granary, *words, "--json", "--dir", self.folder)]
        began = time.monotonic()
        with subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True) as process:
            progress = [(time.monotonic() - began, text) for text in process.stderr or []]
        if process.returncode:
            sys.exit("".join(text for _, text in progress))
        return [seconds for seconds, text in progress if text.startswith(("Run ", "["))] + [time.monotonic() - began]

    def timed(self, *words: object) -> tuple[float, Any]:
        began = time.monotonic()
        answer = self.command(*words)
        return time.monotonic() - began, answer

    def up(self, signing: str, capacity: int = STANDARD_CAPACITY) -> None:
        self.command("up", "--accounts", self.accounts, "--opening-balance", OPENING_BALANCE, "--signing", signing, "--capacity", capacity)
        status = self.command("status")
        token = Path(status["gateway_token_file"]).read_text().strip()
        self.gateway = Gateway(urlsplit(status["gateway"]).netloc, token, status["gateway_pid"])

    def connect(self) -> closing[HTTPConnection]:
        return self.gateway.connect()

    def pay(self, link: HTTPConnection, transfers: list[Transfer]) -> None:
        self.promised.add_reply(transfers, self.gateway.call(link, *request_for(transfers)))

    def balances(self) -> list[int]:
        with self.connect() as link:
            numbers = range(min(self.accounts, BALANCES_READ))
            return [int(self.gateway.call(link, f"/v1/accounts/{number}")["balance"]) for number in numbers]

    def note_balances(self) -> None:
        self.noted, self.promised = self.balances(), Promises()

    def expected(self, account: int) -> int:
        return self.noted[account] + self.promised.moved[account]

    def check_balances(self) -> None:
        wrong = sum(balance != self.expected(number) for number, balance in enumerate(self.balances()))
        if wrong:
            sys.exit(f"{wrong} of {len(self.noted):,} balances are wrong.")
        print(f"All {len(self.noted):,} balances that were read are right.")
