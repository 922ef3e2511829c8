"""Asks the TypeScript client, behind a lying proxy, what the other callers ask. Its answers are judged like theirs."""

import json
import subprocess
import time

from forms import HOT
from network import HERE

BUNDLE = "clients/gateway/src/main/resources/granary/gateway/console/granary.js"


class TypeScriptReader:
    def __init__(self, callers):
        self.callers, self.recorder, network = callers, callers.recorder, callers.network
        self.child = subprocess.Popen(["node", HERE / "typescript.mjs", network.checkout / BUNDLE, network.folder / "genesis.json", network.url],
                                      stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)

    def ask(self, **question):
        sent = time.time()
        print(json.dumps(question), file=self.child.stdin)
        shown = json.loads(self.child.stdout.readline())
        if "crash" in shown:
            self.recorder.say("surprise", trace=shown["crash"])
        return shown, {"reader": "typescript", "sent": sent, "lies": shown.pop("lies")}

    def read(self, dice):
        time.sleep(0.3)
        account, entry = dice.choice(HOT[:6]), self.callers.newest_entry
        if entry and dice.random() < 0.3:
            shown, common = self.ask(account=entry["account"], sequence=entry["sequence"])
            if shown:
                self.recorder.note("payee-receipt", height=shown["height"], **common)
        elif self.callers.watchable and dice.random() < 0.3:
            known = dice.choice(self.callers.watchable[-50:])
            shown, common = self.ask(key={"origin": str(known.origin), "id": known.id, "bodyHash": known.body_hash})
            result = known._replace(outcome=shown["outcome"], height=shown.get("height"), position=shown.get("position"), time=None, displaced=None)
            self.recorder.note("try", request=None, way="watch", status=200, final=True, results=[result], **common)
        shown, common = self.ask(account=account)
        if shown:
            self.recorder.note("balance", account=account, **shown, **common)
