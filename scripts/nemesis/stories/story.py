"""What every story needs: accounts, a member's folder with a gateway, and the two kinds of record."""

import http.client
import itertools
import json
import shutil
import signal
import socket
import subprocess
from typing import Any

from network import write_key
from ports import reserved_port
from record import MEMBERS, SPARE_KEY_ACCOUNTS

MONEY = "SIDE"
NUMBERS = itertools.count()
SERIALS = itertools.count(1000)
# Each command is a JVM, and too many at once would starve the nodes.
COMMANDS_AT_ONCE = 2


class Abandoned(Exception):
    """The story cannot go on, for a lawful reason such as an expiry."""


def money(member):
    return f"{MONEY}@{member}"


def transfer(payer, payee, amount, member=40):
    return {"type": "transfer", "from": payer, "to": payee, "amount": str(amount), "asset": money(member)}


def outcome_of(answer: dict[str, Any]) -> Any:
    return answer.get("outcome") or answer.get("code")


class Story:
    def __init__(self, title, callers, dice, commands):
        self.title, self.callers, self.dice, self.network, self.recorder = title, callers, dice, callers.network, callers.recorder
        self.name, self.offices, self.commands = f"{title}-{next(NUMBERS)}", [], commands
        self.has_ended = False
        self.folder = self.network.out / "stories" / self.name
        self.folder.mkdir(parents=True)

    def step(self, check, what, got, *lawful, **evidence):
        self.recorder.note("step", check=check, story=self.name, what=what, got=got, lawful=lawful, evidence=str(evidence)[:500])

    def bound(self, check, what, measured, most, **evidence):
        self.recorder.note("bound", check=check, story=self.name, what=what, measured=measured, most=most, evidence=str(evidence)[:500])

    def claim(self, check, refs, told, what, sent=None, entries=2):
        """It was told `paid`, `unpaid` for good, `unsent` by the try that began at `sent`, or `unknown`."""
        self.recorder.note("claim", check=check, story=self.name, refs=list(refs), told=told, what=str(what)[:400], sent=sent, legs=entries)

    def ref(self):
        return f"s{next(NUMBERS)}"

    def write(self, name, text):
        (self.folder / name).write_text(text)
        return self.folder / name

    def patiently(self, attempt):
        """Repeats the attempt until it gives something."""
        while (result := attempt()) is None:
            if self.callers.over.wait(0.5):
                raise Abandoned
        return result

    def final(self, path, body=None, key=None):
        """Asks the network's own gateway until the answer is final."""

        def attempt():
            status, answer = self.callers.http(path, body, key)
            return None if status == 202 or isinstance(answer, dict) and answer.get("retry") == "same" else answer

        return self.patiently(attempt)

    def operate(self, *operations, reference=""):
        def attempt():
            answer = self.final("/v1/operations", {"operations": operations, "reference": reference}, self.ref())
            return None if outcome_of(answer) == "expired" else answer

        return self.patiently(attempt)

    def arrange(self, *operations):
        for start in range(0, len(operations), 32):
            answer = self.operate(*operations[start:start + 32])
            if outcome_of(answer) != "settled":
                raise ValueError(f"{self.name} could not arrange {operations[start]}: {str(answer)[:300]}")

    def signed(self, *operations, **more):
        draft = self.final("/v1/drafts", {"operations": operations, **more})["draft"]
        return self.final("/v1/drafts/sign", {"draft": draft})["transaction"]

    def new_keys(self, count):
        """Each is a seed and a public key, and the network's own gateway can sign with it."""
        return [(self.network.seed("account", number), self.final(f"/v1/accounts/{number}")["keys"][0])
                for number in self.dice.sample(SPARE_KEY_ACCOUNTS, count)]

    def open(self, key, *balances, member=40, issuer=None):
        numbers, asset = [next(SERIALS) * MEMBERS + member for _ in balances], money(issuer or member)
        self.arrange(*({"type": "open-account", "account": number, "asset": asset, "keys": [key[1]]} for number in numbers),
                     *({"type": "issue", "to": number, "amount": str(balance), "asset": asset} for number, balance in zip(numbers, balances) if balance))
        return numbers

    def granary(self, *words, folder=None, kill_after=600, environment=None):
        with self.commands:
            return self.network.granary(*words, folder=folder, kill_after=kill_after, environment=environment)

    def until_known(self, *words, folder=None):
        def attempt():
            code, printed = self.granary(*words, folder=folder)
            return None if code == 3 else (code, printed)

        return self.patiently(attempt)

    def office(self, member, seed):
        self.offices.append(office := Office(self, self.folder / f"office-{next(NUMBERS)}", member, seed))
        return office

    def close(self):
        for office in self.offices:
            office.stop()


class Office:
    """A member's own folder, as the ceremony leaves it, and the gateway that runs on it."""

    def __init__(self, story, folder, member, seed):
        self.story, self.folder, self.child, self.port, self.tls = story, folder, None, None, None
        folder.mkdir(mode=0o700)
        for name in ("genesis.json", "accounts.bin"):
            shutil.copy(story.network.folder / name, folder)
        for name, key in (("member.key", story.network.seed("client", member)), ("accounts.key", seed)):
            write_key(folder / name, key)
        self.log, self.environment = folder.with_suffix(".log"), None

    def granary(self, *words, kill_after=600):
        return self.story.granary(*words, folder=self.folder, kill_after=kill_after, environment=self.environment)

    def start(self, host="127.0.0.1"):
        """Gives `listening`, or the exit code of a gateway that refused to start."""
        if self.story.callers.over.is_set():
            raise Abandoned
        self.port = self.port or reserved_port()
        with open(self.log, "a") as log:
            self.child = subprocess.Popen(self.story.network.command("gateway", "run", "--listen", f"{host}:{self.port}", folder=self.folder),
                                          env=self.environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)

        def attempt():
            with socket.socket() as probe:
                return "listening" if probe.connect_ex(("127.0.0.1", self.port)) == 0 else self.child.poll()

        state = self.story.patiently(attempt)
        if state == "listening":
            self.token = (self.folder / "gateway/token").read_text().strip()
        return state

    def stop(self, how=signal.SIGKILL):
        if self.child:
            self.child.send_signal(how)
            self.child.wait()

    def last_words(self):
        return self.log.read_text(errors="replace")[-300:]

    def connect(self, timeout):
        if self.tls:
            return http.client.HTTPSConnection("localhost", self.port, timeout=timeout, context=self.tls)
        return http.client.HTTPConnection("127.0.0.1", self.port, timeout=timeout)

    def http(self, path, body=None, key=None, token=True, method=None, timeout=40, **headers):
        """As `Callers.http`. The token is the operator's unless another, or None, is given."""
        headers["Content-Type"] = "application/xml" if isinstance(body, str) else "application/json"
        headers |= {"Authorization": f"Bearer {self.token if token is True else token}"} if token else {}
        headers |= {"Idempotency-Key": key} if key else {}
        connection = self.connect(timeout)
        try:
            connection.request(method or ("GET" if body is None else "POST"), path, body if body is None or isinstance(body, str) else json.dumps(body), headers)
            reply = connection.getresponse()
            text = reply.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, {"retry": "same"}
        finally:
            connection.close()
        return reply.status, json.loads(text) if text and "json" in reply.getheader("Content-Type", "") else text

    def final(self, path, body=None, key=None, **more):
        def attempt():
            status, answer = self.http(path, body, key, **more)
            if self.child.poll() is not None:
                raise ValueError(f"the gateway in {self.folder} has exited: {self.last_words()}")
            return None if status == 202 or isinstance(answer, dict) and answer.get("retry") == "same" else (status, answer)

        return self.story.patiently(attempt)
