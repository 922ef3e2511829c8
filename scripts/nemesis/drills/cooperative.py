"""Four members found a network by the real ceremony. The first keeps its keys in an HSM that can be made to fail, and runs the gateway."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from network import Network, Process, faked_clock, write_key
from ports import reserved_port
from record import LAYERS, Committees

MEMBERS = ("a", "b", "c", "d")
PIN = "pin-of-the-drill-7431"
SOFTHSM = Path("/usr/lib/softhsm/libsofthsm2.so")
METRICS_PORT_OFFSET = 6000


class HsmUser(Process):
    """SoftHSM runs inside its user, and empties and rewrites `token.object` at each login. A kill between the two erases the token,
    which no kill of a client does to a device. So only a file that the drill's own kill has left empty is put back."""

    def __init__(self, hsm, *arguments, **more):
        super().__init__(*arguments, **more)
        [self.token_file] = hsm.glob("tokens/*/token.object")
        self.token = self.token_file.read_bytes()

    def stop(self, how=signal.SIGKILL):
        with self.lock:
            was_running = self.child and not self.has_exited()
            super().stop(how)
            if was_running and how == signal.SIGKILL and not self.token_file.read_bytes():
                self.recorder.say("hsm-mended", name=self.name)
                self.token_file.write_bytes(self.token)


class Cooperative(Network):
    def __init__(self, checkout, out, recorder):
        self.checkout, self.out, self.folder, self.recorder, self.hsm = checkout, out, out / MEMBERS[0], recorder, out / "hsm"
        self.committees, self.ready_since, self.says, self.closed = Committees(len(MEMBERS)), {}, {}, threading.Event()
        self.nodes, self.token = self.committees.nodes, None
        self.ports = {name: reserved_port() for name in self.nodes + ["gateway"]}
        self.operator_urls = {node: f"http://127.0.0.1:{self.ports[node] + METRICS_PORT_OFFSET}" for node in self.nodes}
        self.url = f"http://127.0.0.1:{self.ports['gateway']}"
        self.hold_ceremony(self.make_hsm())
        self.processes = {node: Process(node, recorder, self.command("node", "run", "--config", self.home(node) / "node.toml"), out, log=f"{node}.log")
                          for node in self.nodes}
        (self.folder / "gateway.toml").write_text('reading = "open"\n')
        self.set_clock("gateway", 0)
        self.processes["gateway"] = HsmUser(self.hsm, "gateway", recorder, self.command("gateway", "run", "--listen", self.url.removeprefix("http://")),
                                            out, os.environ | faked_clock(self.home("gateway") / "clock"), log="gateway.log")
        for node in self.nodes:
            threading.Thread(target=self.watch, args=[node], daemon=True).start()

    def home(self, name):
        return self.folder if name == "gateway" else self.out / name.replace(":", "-")

    def must(self, *words, folder=None):
        code, printed = self.granary(*words, folder=folder)
        if code != 0:
            raise ValueError(f"granary {words} gave {code}: {printed}")
        return printed

    def make_hsm(self):
        """Each of its faults lasts while a file of that name is in its folder. Gives its URI."""
        (self.hsm / "tokens").mkdir(parents=True)
        (self.hsm / "softhsm2.conf").write_text(f"directories.tokendir = {self.hsm / 'tokens'}\n")
        write_key(self.hsm / "pin", PIN)
        source = self.checkout / "tools/cli/src/test/resources/granary/cli/faulty-hsm.c"
        for command in (["cc", "-shared", "-fPIC", "-Wl,-Bsymbolic", "-I/usr/include/p11-kit-1", f'-DFOLDER="{self.hsm}"', f'-DSOFTHSM="{SOFTHSM}"', "-o", "faulty.so", source],
                        ["softhsm2-util", "--init-token", "--free", "--label", "bank", "--so-pin", "00000000", "--pin", PIN]):
            subprocess.run(command, cwd=self.hsm, env=os.environ | {"SOFTHSM2_CONF": str(self.hsm / "softhsm2.conf")}, check=True, capture_output=True)
        return f"pkcs11:token=bank?module-path={self.hsm / 'faulty.so'}&pin-source=file:{self.hsm / 'pin'}"

    def hold_ceremony(self, hsm):
        assets, accounts, genesis = self.out / "assets.csv", self.out / "accounts.csv", self.out / "public/genesis.json"
        assets.write_text("code,scale,issuer,currency,commodity,grade,crop_year,measure\nUSD,0,0,US dollar,,,,\n")
        accounts.write_text("serial,asset,balance\n0,USD,100000000\n1,USD,0\n")
        for index, member in enumerate(MEMBERS):
            nodes = [word for layer in LAYERS for word in ("--node", f"{layer}=127.0.0.1:{self.ports[f'{layer}:{index}']}")]
            self.must("ceremony", "init", "--network", "drill", "--member", member, "--assets", assets, "--accounts", accounts, *nodes,
                      *["--hsm", hsm] * (index == 0), folder=self.out / member)
        self.must("ceremony", "assemble", *(self.out / member / "description.json" for member in MEMBERS), "--out", genesis.parent)
        with ThreadPoolExecutor(2) as pool:
            agreed = json.loads(genesis.read_text())["network"]
            list(pool.map(lambda member: self.must("ceremony", "sign", genesis, "--hash", agreed, folder=self.out / member), MEMBERS))
            self.must("ceremony", "gather", genesis, *(self.out / member / "signature.json" for member in MEMBERS))
            list(pool.map(lambda member: self.must("ceremony", "join", genesis, folder=self.out / member), MEMBERS))
            list(pool.map(lambda node: self.make_folder("create", node), self.nodes))

    def make_folder(self, verb, node):
        shutil.rmtree(self.home(node), ignore_errors=True)
        self.must("node", verb, node, "--shared-machine", "--out", self.home(node), folder=self.out / MEMBERS[int(node.split(":")[1])])

    def close(self):
        self.closed.set()
        for process in self.processes.values():
            process.stop()
