"""The network that judges, and a member's folder whose disk fails."""

import hashlib
import http.client
import itertools
import json
import mmap
import os
import shutil
import socket
import struct
import subprocess
import sys
import time
import uuid
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "nemesis"))
from network import write_key
from ports import reserved_port
from record import MEMBERS

GRANARY = HERE.parent.parent / "granary"
BANK, OTHER_BANK = 40, 42
NEVER = 1 << 60


def money(member=BANK):
    return f"SWEEP@{member}"


def request(port, token, path, body=None, key=None):
    """Gives the status, which is 0 for a broken connection, and the answer."""
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/xml" if isinstance(body, str) else "application/json"}
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=150)
    try:
        connection.request("GET" if body is None else "POST", path, json.dumps(body) if isinstance(body, dict) else body,
                           headers | ({"Idempotency-Key": key} if key else {}))
        reply = connection.getresponse()
        text = reply.read().decode()
        return reply.status, json.loads(text) if "json" in reply.getheader("Content-Type", "") else text
    except (OSError, http.client.HTTPException):
        return 0, {"retry": "same", "code": "cut"}
    finally:
        connection.close()


class Ledger:
    """A running local network. Its own gateway arranges each case, reads the balances, and signs for the other bank's route."""

    def __init__(self, folder, out):
        self.folder, self.out, self.numbers = folder, out, itertools.count()
        (folder / "keys").mkdir(mode=0o700, exist_ok=True)
        for bank in (BANK, OTHER_BANK):
            write_key(folder / f"keys/sweep-{bank}.key", self.seed("account", bank))
        self.granary("gateway", "stop")
        self.granary("gateway", "start")
        self.status = json.loads(self.granary("status"))
        self.port, self.token = int(self.status["gateway"].rsplit(":", 1)[1]), (folder / "gateway/token").read_text().strip()
        # Each sweep has serials of its own, so that a network can be used again.
        self.serials = itertools.count(int(time.time()) % 100_000 * 10_000)
        self.keys = {bank: self.final(f"/v1/accounts/{bank}")["keys"] for bank in (BANK, OTHER_BANK)}
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", out / "failing_disk.so", HERE / "failing_disk.c"], check=True)
        for bank in self.keys:
            definition = {"type": "define-asset", "asset": money(bank), "issuer": bank, "scale": 0, "currency": "XXX"}
            self.final("/v1/operations", {"operations": [definition]})
        way_in, way_out = self.open(0, member=OTHER_BANK), self.open(10**9, member=OTHER_BANK, issuer=OTHER_BANK)
        self.granary("route", "add", "--in", way_in, "--out", way_out)
        token = json.loads(self.granary("gateway", "token", "create", f"sweep-{way_in}", "--may", "route", "--accounts", way_out))["token"]
        write_key(out / "route.token", token)
        self.routes = None
        office = Office(self)
        office.run("route", "add", "--in", way_in, "--out", way_out, "--gateway", self.status["gateway"], "--token-file", out / "route.token").check_returncode()
        self.routes = office.folder / "routes.json"

    def granary(self, *words):
        return subprocess.run([GRANARY, *map(str, words), "--json", "--dir", self.folder], check=True, stdout=subprocess.PIPE).stdout

    def seed(self, purpose, number):
        secret = bytes.fromhex((self.folder / "secret").read_text().strip())
        return hashlib.sha256(secret + struct.pack(">i", len(purpose)) + purpose.encode() + struct.pack(">q", number)).hexdigest()

    def final(self, path, body=None):
        key = str(uuid.uuid4()) if path == "/v1/operations" else None
        while True:
            status, answer = request(self.port, self.token, path, body, key)
            if status != 202 and answer.get("retry") != "same":
                return answer
            time.sleep(0.5)

    def arrange(self, *operations):
        answer = self.final("/v1/operations", {"operations": operations})
        assert answer.get("outcome") == "settled", answer
        return answer

    def open(self, balance, member=BANK, issuer=BANK, keys_of=None, serial=None):
        account = (serial or next(self.serials)) * MEMBERS + member
        self.arrange({"type": "open-account", "account": account, "asset": money(issuer), "keys": self.keys[keys_of or member]},
                     *[{"type": "issue", "to": account, "amount": str(balance), "asset": money(issuer)}] * (balance > 0))
        return account

    def balance(self, accounts):
        """A transaction of our own runs first, so that the sum shows what was sent before this call."""
        self.arrange({"type": "transfer", "from": 1, "to": 2, "amount": "1", "asset": self.final("/v1/accounts/1")["asset"]})
        return self.sum_of(accounts)

    def sum_of(self, accounts):
        return sum(int(self.final(f"/v1/accounts/{account}").get("balance", 0)) for account in accounts)


class Disk:
    """The plan that `failing_disk.c` follows."""

    def __init__(self, file):
        file.write_bytes(bytes(256))
        with open(file, "r+b") as opened:
            self.plan = mmap.mmap(opened.fileno(), 256)
        self.fail()

    def fail(self, first=NEVER, last=NEVER):
        self.plan[:] = struct.pack("4q224x", 0, first, last, NEVER)

    def pause_from(self, step):
        self.plan[24:32] = struct.pack("q", step)

    def steps(self):
        return struct.unpack_from("q", self.plan)[0]

    def failed_call(self):
        return self.plan[32:].split(b"\0")[0].decode()


class Office:
    """A member's new folder, with its commands and its gateway."""

    def __init__(self, ledger):
        self.ledger, self.home, self.gateway = ledger, ledger.out / f"{next(ledger.numbers):05}", None
        self.folder = self.home / "folder"
        self.folder.mkdir(mode=0o700, parents=True)
        for file in filter(None, (ledger.folder / "genesis.json", ledger.folder / "accounts.bin", ledger.routes)):
            shutil.copy(file, self.folder)
        for name, purpose in (("member.key", "client"), ("accounts.key", "account")):
            write_key(self.folder / name, ledger.seed(purpose, BANK))
        self.disk = Disk(self.home / "plan")

    def write(self, text, suffix):
        file = self.home / f"{uuid.uuid4()}.{suffix}"
        file.write_text(text)
        return file

    def start(self, *words, **streams):
        environment = {"LD_PRELOAD": self.ledger.out / "failing_disk.so", "SWEEP_PLAN": self.home / "plan", "SWEPT_FOLDER": self.folder,
                       "GRANARY_JAVA_OPTS": "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2"}
        return subprocess.Popen([GRANARY, *map(str, words), "--dir", self.folder], env=os.environ | environment, stdin=subprocess.DEVNULL, text=True, **streams)

    def run(self, *words):
        child = self.start(*words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        printed = child.communicate(timeout=300)[0]
        return subprocess.CompletedProcess(words, child.returncode, printed)

    def serve(self):
        """Starts the gateway on a sound disk, unless it is running."""
        self.disk.fail()
        if self.gateway and self.gateway.poll() is None and request(self.port, self.token, "/v1/accounts/1")[0] == 200:
            return
        self.close()
        self.port = reserved_port()
        with open(self.home / "log", "a") as log:
            self.gateway = self.start("gateway", "run", "--listen", f"127.0.0.1:{self.port}", stdout=log, stderr=log)
        while True:
            assert self.gateway.poll() is None, f"the gateway does not start: see {self.home}/log"
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", self.port)) == 0:
                    break
            time.sleep(0.1)
        self.token = (self.folder / "gateway/token").read_text().strip()
        # The first read waits for the gateway's start, whose writes would otherwise count as a payment's.
        request(self.port, self.token, "/v1/accounts/1")

    def close(self):
        if self.gateway:
            self.gateway.terminate()
            self.gateway.wait()
