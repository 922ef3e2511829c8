"""Judges what the record says of the processes: their exits, their logs, their disks, and the final audit."""

import re
from collections import defaultdict

BUGS = "NullPointer|IllegalState|IllegalArgument|IndexOutOfBounds|Arithmetic|ConcurrentModification|NoSuchElement|Assertion|OutOfMemory"
# What a node must not say of itself unless its disk was touched. A torn tail does not count as touching it.
LOSS = "lost its disk|older than|rolled back"
SECONDS_TO_REWRITE_MARK = 10
# A newcomer starts as a node that has lost its disk, and truly has no mark.
NEWCOMERS_FOLDER = r"\.[0-9a-f]{12}/mark/"
FILE_DAMAGE = r"WARN.* (A part of closed history is damaged or missing|the file of .* is damaged; check the disk)"
OLD_MARK = r"WARN the vote mark \S+ is missing, damaged or old, "


def judge_nodes(events, verdicts):
    judging = NodeJudge(events, verdicts)
    for step in (judging.waits, judging.exits, judging.logs, judging.disks, judging.strangers, judging.audit):
        step()


class NodeJudge:
    def __init__(self, events, verdicts):
        self.events, self.verdicts, self.check = events, verdicts, verdicts.check
        self.liars = {node for event in events["liars"] for node in event["nodes"]}
        self.fillings = [(name, event["done"]) for event in events["fault"] if event["what"] == "full disk" for name in event["targets"]]
        self.ends = defaultdict(list)
        for event in events["process"]:
            if event["state"] == "down" and event.get("signal") != "SIGSTOP":
                self.ends[event["name"]].append(event["done"])

    def harms_before(self, name, moment):
        return [event["how"] for event in self.events["disk"] if event["node"] == name and event["done"] <= moment and event["how"] != "newcomer"]

    def mark_went_back(self, name, moment):
        """Only the first process after such a rollback, or after a newcomer's first start was killed, may find the mark old, or one that starts within seconds of it."""
        rollbacks = [event["done"] for event in self.events["disk"] if event["node"] == name and event["done"] <= moment
                     and (event["how"] == "newcomer" or str(event.get("detail")).startswith("data and mark"))]
        if not rollbacks:
            return False
        starts = [event["done"] for event in self.events["process"] if event["name"] == name and event["state"] == "up" and rollbacks[-1] <= event["done"] < moment - 0.5]
        return not starts or moment - starts[0] < SECONDS_TO_REWRITE_MARK

    def is_gateway_full(self, event):
        return any(name == "gateway" and 0 < event["done"] - when < 60 for name, when in self.fillings)

    def met_full_disk(self, name, started):
        """A full disk explains the errors of the process that met it, and not those of a later one."""
        return any(filled == name and started <= when <= self.end_of(name, started) for filled, when in self.fillings)

    def end_of(self, name, started):
        return min((end for end in self.ends[name] if end > started), default=float("inf"))

    def waits(self):
        events = self.events
        for event in events["demand"]:
            self.check("goes-on", event["met"], event)
        for event in events["hang"] + events["gateway-fault"] + events["surprise"]:
            self.check("status-is-true", event.get("status") == 503 and self.is_gateway_full(event), event)

    def exits(self):
        self.verdicts.cases["damage-heals"] += sum(event["how"] == "damage" for event in self.events["disk"])
        for event in self.events["exit"]:
            last_harm = self.harms_before(event["name"], event["done"])[-1:]
            if last_harm == ["damage"]:
                self.check("damage-heals", False, event)
            else:
                self.check("no-exit", event["name"] == "gateway" and self.is_gateway_full(event), event)
        for event in self.events["process"]:
            if event.get("signal") == "SIGTERM":
                self.check("no-exit", event["code"] in (0, 143, -15), event)
            elif event["state"] == "up":
                self.check("no-exit", True)

    def logs(self):
        events = self.events
        self.verdicts.cases["clean-logs"] += len(events["log-read"])
        self.verdicts.cases["no-false-loss"] += sum(event.get("signal") == "SIGKILL" for event in events["process"])
        for event in events["log-read"]:
            self.check("no-secret-in-logs", not event["secrets"], event)
        for event in events["log"]:
            name, line = event["name"], event["line"]
            harms = self.harms_before(name, event.get("started") or event["done"])
            if accused := re.search(r"(\w+:\d+) misbehaved", line):
                self.check("only-liars-blamed", accused[1] in self.liars, name, line)
            elif re.search(OLD_MARK, line):
                is_new = not event.get("started") and re.search(NEWCOMERS_FOLDER, line)
                self.check("no-false-loss", is_new or self.mark_went_back(name, event.get("started") or event["done"]), name, line)
            elif re.search(FILE_DAMAGE, line):
                ended = self.end_of(name, event.get("started", 0))
                self.check("no-false-loss", any(it["node"] == name and it["done"] < ended for it in events["file-damage"]), name, line)
            elif "damaged" in line:
                self.check("no-false-loss", harms[-1:] == ["damage"], name, line)
            elif re.search(LOSS, line):
                self.check("no-false-loss", harms or name in self.liars, name, line)
            elif name != "database":
                has_cause = self.met_full_disk(name, event.get("started", 0)) or harms[-1:] == ["damage"]
                self.check("clean-logs", not re.search("ERROR|Exception|Error", line) or has_cause and not re.search(BUGS, line), name, line)

    def audited(self, field):
        return max((event["printed"].get(field, 0) for event in self.events["audit"]), default=0)

    def batches_above(self, packed_height):
        """A holder whose packs end below the open blocks must have all the pieces in its database."""
        for event in self.events["open-blocks"]:
            if packed_height >= event["above"]:
                return sum(event["batches"][packed_height - event["above"]:])
        return self.audited("batches")

    def disks(self):
        given_up = sum(event.get("most_given_up", 0) for event in self.events["disaster"])
        volume_blocks = max((event["blocks"] for event in self.events["volumes"]), default=0)
        for event in self.events["inspect"]:
            node, printed = event["node"], event["printed"]
            spoiled, filed = event.get("spoiled", []), {kind: count * volume_blocks for kind, count in event.get("volumes", {}).items()}
            is_true = event["code"] == bool(spoiled) and len(printed.get("damage", [])) >= len(spoiled) and not printed.get("unreadable")
            self.check("inspect-is-harmless", not event["changed"] and (is_true or event["lost"] not in (None, "late mount")), event)
            if event["when"] == "at the end" and is_true and node not in self.liars:
                tables = {name: table["records"] for name, table in printed["tables"].items()}
                if printed["layer"] == "ordering":
                    is_whole = printed["height"] - filed.get("chain", 0) <= tables["final_blocks"] <= printed["height"]
                    self.check("ready-is-whole", is_whole and not printed["blocks_missing"], node, tables, filed, "at height", printed["height"])
                elif printed["layer"] == "storage":
                    pieces, batches = tables.get("pieces", 0), self.batches_above(min(filed.get("packs", 0), filed.get("proofs", 0)))
                    lacking = [batch for packs in self.events["packs"] if packs["node"] == node for batch in packs["lacking"]]
                    self.check("ready-is-whole", pieces + printed["pieces_missing"] >= batches + len(lacking) - self.audited("void_batches"),
                               node, filed, "lacks in its packs", lacking[:3], printed, "of", batches)
                    # Only a liar's batch can be void.
                    sound = [batch for batch, disperser in lacking if disperser not in self.liars]
                    self.check("ready-is-whole", len(sound) <= printed["pieces_missing"], node, "lacks in its packs", sound[:3])
                    self.check("unordered-pieces-go", pieces <= batches + given_up, node, tables, "of", batches + given_up, "batches")
        for event in self.events["inspect-running"]:
            self.check("inspect-is-harmless", event["code"] == 2, event)
        for event in self.events["late-mount"]:
            before, after = event["before"], event["after"]
            self.check("late-disk-is-kept", after.get("height", -1) >= before.get("height", -1) and not after.get("damage"), event)

    def strangers(self):
        for event in self.events["stranger"]:
            is_stuck = any("main loop" in words for _, words in event["health"])
            self.check("strangers-stay-out", not is_stuck and not event["ends"].keys() & {"accepted", "left open"}, event)

    def audit(self):
        for event in self.events["evidence"]:
            self.check("only-liars-blamed", event["code"] == 0 and {it["accused"] for it in event["printed"]["evidence"]} <= self.liars, event)
        for event in self.events["console"]:
            self.check("console-blames-only-liars", set(event["lying"]) <= self.liars, event)
        for event in self.events["audit"]:
            printed = event["printed"]
            self.check("audit-agrees", "state_root" in printed and printed["state_root"] == printed["sealed_root"], event)
            for executor in printed.get("executors", []):
                if executor["node"] not in self.liars:
                    self.verdicts.cases["audit-agrees"] += executor["same"]
                    self.check("audit-agrees", executor["answered"] and not executor["different"], executor)
        for event in self.events["verify"]:
            self.check("files-verify", event["code"] == event["altered"], event)
