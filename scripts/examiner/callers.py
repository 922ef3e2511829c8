"""Callers that pay, read and follow a feed through a gateway, while it is killed and the nodes behind it fail."""

import json
import os
import random
import shutil
import signal
import subprocess
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPException
from pathlib import Path
from threading import Event

MEMBER = 7
ACCOUNTS = [MEMBER + 45 * at for at in range(20)]
PAYERS = 16
READERS = 4
PATIENCE_SECONDS = 240
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def without_proofs(fields):
    return {name: value for name, value in fields.items() if name not in ("proof", "receipt", "transaction")}


class Run:
    def __init__(self, folder):
        self.folder, self.events, self.faults_over, self.last_cursor = folder, [], Event(), None
        status = self.granary("status")
        self.url, self.token = status["gateway"], Path(status["gateway_token_file"]).read_text().strip()
        self.data = {f"{node['layer']}:{node['index']}": Path(node["data_dir"]) for node in status["nodes"]}

    def granary(self, *words):
        command = [Path(__file__).resolve().parents[2] / "granary", *words, "--json", "--dir", self.folder]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout)

    def note(self, kind, **fields):
        self.events.append({"kind": kind, "done": time.monotonic(), **fields})

    def play(self):
        self.read_all("opening")
        with ThreadPoolExecutor(3 * PAYERS + READERS + 1) as self.pool:
            follower = self.pool.submit(self.follow)
            callers = [self.pool.submit(self.pay, seed) for seed in range(PAYERS)]
            callers += [self.pool.submit(self.read, seed) for seed in range(READERS)]
            try:
                self.strike()
            finally:
                self.faults_over.set()
                self.pool.submit(self.finish, callers).result()
            follower.result()
        return self.events

    def finish(self, callers):
        cursor = 0
        try:
            for caller in callers:
                caller.result()
            self.read_all("closing")
            while page := self.until_final("page", f"/v1/members/{MEMBER}/entries?cursor={cursor}")["entries"]:
                cursor += len(page)
        finally:
            self.last_cursor = cursor

    def call(self, kind, path, key=None, body=None):
        """One try, which is recorded. Gives the answer if it is final."""
        headers = {"Authorization": f"Bearer {self.token}", "Idempotency-Key": key} if key else {}
        request = urllib.request.Request(self.url + path, json.dumps(body).encode() if body else None, headers)
        sent = time.monotonic()
        try:
            try:
                reply = DIRECT.open(request, timeout=60)
            except urllib.error.HTTPError as error:
                reply = error
            with reply:
                status, answer = reply.status, json.load(reply, object_hook=without_proofs)
        except (OSError, HTTPException, ValueError):
            status, answer = 0, {"retry": "same"}
        is_final = status != 202 and answer.get("retry") != "same"
        self.note(kind, sent=sent, key=key, body=body, status=status, final=is_final, answer=answer)
        return answer if is_final else None

    def until_final(self, *request):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while (answer := self.call(*request)) is None:
            if time.monotonic() > deadline:
                raise TimeoutError(request)
            time.sleep(0.05)
        return answer

    def read_all(self, kind):
        for account in ACCOUNTS:
            self.until_final(kind, f"/v1/accounts/{account}")

    def read(self, seed):
        """These keep knocking while the gateway is down, so they are the first to be answered after each restart."""
        dice = random.Random(seed)
        while not self.faults_over.wait(0.02):
            self.until_final("read", f"/v1/accounts/{dice.choice(ACCOUNTS)}")

    def pay(self, seed):
        dice, done = random.Random(seed), []

        def transfer():
            payer, payee = dice.sample(ACCOUNTS, 2)
            return {"from": payer, "to": payee, "amount": str(dice.randint(1, dice.choice([100, 100, 900_000])))}

        while not self.faults_over.is_set():
            path, body = "/v1/transfers?wait=2", transfer()
            if dice.random() < 0.1:
                path, body = "/v1/transfers/bulk?wait=2", {"transfers": [transfer() for _ in range(50)]}
            request = (path, f"{os.getpid()}-{seed}-{len(done)}", body)
            copies = [self.pool.submit(self.until_final, "pay", *request) for _ in range(dice.choice([1, 1, 2]))]
            for copy in copies:
                copy.result()
            done.append(request)
            self.until_final("read", f"/v1/accounts/{body.get('to', ACCOUNTS[0])}")
            self.until_final("pay", *dice.choice(done))
            if dice.random() < 0.1:
                self.until_final("reuse", "/v1/transfers", dice.choice(done)[1], {**transfer(), "memo": "another"})

    def follow(self):
        cursor = 0
        while self.last_cursor is None or cursor < self.last_cursor:
            request = urllib.request.Request(f"{self.url}/v1/members/{MEMBER}/feed", headers={"Last-Event-ID": str(cursor)})
            try:
                with DIRECT.open(request, timeout=2) as stream:
                    for line in stream:
                        if line.startswith(b"id:"):
                            event_id = int(line[3:])
                        elif line.startswith(b"data:"):
                            self.note("stream", answer=json.loads(line[5:], object_hook=without_proofs))
                            cursor = event_id
                        if self.last_cursor is not None and cursor >= self.last_cursor:
                            return
            except (OSError, HTTPException, ValueError):
                time.sleep(0.05)

    def send_signal(self, number, nodes):
        self.note("fault", what=f"{number.name} {' '.join(nodes)}")
        for node in self.granary("status")["nodes"]:
            if f"{node['layer']}:{node['index']}" in nodes:
                os.kill(node["pid"], number)
                yield node["pid"]

    def kill_gateway(self, times):
        for _ in range(times):
            time.sleep(2)
            pid = int((self.folder / "gateway" / "pid").read_text().split()[0])
            os.kill(pid, signal.SIGKILL)
            self.note("fault", what="SIGKILL gateway")
            while self.granary("gateway", "start")["gateway_pid"] == pid:
                time.sleep(0.1)
        time.sleep(2)

    def lie(self, lies):
        for node, lie in lies.items():
            self.note("fault", what=f"{lie} {node} {self.granary('node', 'lie', node, lie)}")
        self.kill_gateway(2)
        for node in lies:
            self.granary("node", "lie", node)

    def pause(self, *nodes):
        pids = list(self.send_signal(signal.SIGSTOP, nodes))
        try:
            self.kill_gateway(2)
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def crash(self, nodes, lose_disks=False):
        list(self.send_signal(signal.SIGKILL, nodes))
        self.kill_gateway(1)
        for node in nodes:
            if lose_disks:
                shutil.rmtree(self.data[node])
                self.data[node].mkdir()
        list(self.pool.map(lambda node: self.granary("node", "start", node), nodes))
        deadline = time.monotonic() + PATIENCE_SECONDS
        while any(node["state"] != "ready" for node in self.granary("status")["nodes"]):
            if time.monotonic() > deadline:
                raise TimeoutError(f"{nodes} did not get ready")
            self.kill_gateway(1)

    def strike(self):
        """A gateway may prefer any executor, so each takes its turn at giving old answers."""
        for index in range(4):
            self.lie({f"execution:{index}": "stale-read"})
        self.lie({"execution:0": "false-root", "ordering:0": "equivocate", "storage:0": "corrupt"})
        self.lie({"execution:1": "false-entries"})
        self.pause("ordering:1", "storage:1", "execution:1")
        self.pause("ordering:0", "ordering:1")
        self.crash(["ordering:2", "storage:2", "execution:2"], lose_disks=True)
        self.crash(list(self.data))
        self.kill_gateway(1)
