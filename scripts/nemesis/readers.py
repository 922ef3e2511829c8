"""The callers that read: accounts, holds, outcomes, pages, statements, streams and tables, and at the end everything."""

import http.client
import json
import time
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from forms import HOT, STREAMED_MEMBERS, result_of
from network import FOLLOWED_MEMBER
from record import ACCOUNTS, ASSET, Entry, Result, entry_of, iso, millis


class Readers:
    """A part of `Callers`."""

    def read(self, dice):
        time.sleep(dice.uniform(0, 0.15))
        readers = {self.read_account: 20, self.read_hold: 3, self.read_outcome: 6, self.read_page: 1, self.read_statement: 1, self.read_console: 1}
        dice.choices(list(readers), list(readers.values()))[0](dice)

    def get(self, path, dice):
        """Gives the answer, and what every record of a read has. The floor is what the commands have seen."""
        sent, floor = time.time(), dice.choice([0, self.command_height])
        status, answer = self.http(f"{path}{'&' if '?' in path else '?'}wait={dice.choice([1, 5])}&floor={floor}")
        if status == 200:
            return answer, {"sent": sent, "floor": floor}
        if status != 202 and answer.get("retry") != "same":
            self.recorder.say("surprise", trace=f"GET {path}: {status} {answer}"[:400])
        return None, None

    def read_account(self, dice):
        shown, common = self.get(f"/v1/accounts/{dice.choice(HOT)}", dice)
        if shown:
            self.note_account(shown, "balance", **common)

    def note_account(self, shown, kind, **common):
        self.recorder.note(kind, account=shown["number"], height=shown["height"], time=millis(shown["time"]),
                           position=[int(shown["balance"]), int(shown["held"])], **common)

    def read_hold(self, dice):
        shown, common = self.get(f"/v1/holds/{dice.choice(self.holds)[0]}", dice) if self.holds else (None, None)
        if shown:
            self.recorder.note("hold", hold=shown["id"], height=shown["height"], time=millis(shown["time"]), state=shown["state"],
                               remaining=int(shown["remaining"]), **common)

    def read_outcome(self, dice):
        if self.watchable:
            known = dice.choice(dice.choice([self.watchable, self.watchable[-50:]]))
            shown, common = self.get(f"/v1/transactions/{known.origin}/{known.id}/{known.body_hash}", dice)
            if shown:
                self.note_watch(known.ref, shown, common["sent"])

    def note_watch(self, ref, shown, sent):
        self.recorder.note("try", request=None, way="watch", sent=sent, status=200, final=True, results=[result_of(ref, shown)])

    def read_page(self, dice):
        member = dice.choice(STREAMED_MEMBERS)
        cursor = dice.randint(0, self.cursors.get(member, 0))
        shown, common = self.get(f"/v1/members/{member}/entries?cursor={cursor}", dice)
        if shown:
            self.note_page("page", shown, cursor, **common)

    def note_page(self, kind, shown, cursor, **common):
        self.recorder.note(kind, member=shown["member"], cursor=cursor, next_cursor=shown["next_cursor"], more=shown["more"],
                           height=shown["height"], time=millis(shown["time"]), entries=[entry_of(it) for it in shown["entries"]], **common)

    def read_statement(self, dice):
        account, start = dice.choice(HOT), int((time.time() - dice.uniform(20, 600)) * 1000)
        end = start + dice.randint(1, 120_000)
        path = f"/v1/accounts/{account}/statement?from={iso(start)}&to={iso(end)}"
        if dice.random() < 0.3:
            text, _ = self.get(f"{path}&format=camt.053", dice)
            return text and self.note_camt(account, ElementTree.fromstring(text))
        shown, common = self.get(path, dice)
        if shown:
            self.statement_file = shown
            self.recorder.note("statement", account=account, asked=[start, end], period=[millis(shown["from"]), millis(shown["to"])],
                               height=shown["sealed_height"], entries=[entry_of(it, account) for it in shown["entries"]], **common,
                               **{end: [int(shown[end]["balance"]), int(shown[end]["held"])] for end in ("opening", "closing")})

    def note_camt(self, account, document):
        def amount(element):
            return int(element.findtext("{*}Amt")) * (-1 if element.findtext("{*}CdtDbtInd") == "DBIT" else 1)

        balances = {it.findtext(".//{*}Cd"): amount(it) for it in document.iterfind(".//{*}Bal")}
        period = [millis(document.findtext(".//{*}FrDtTm")), millis(document.findtext(".//{*}ToDtTm")) + 1]
        bookings = [[int(it.findtext("{*}NtryRef")), amount(it)] for it in document.iterfind(".//{*}Ntry")]
        self.recorder.note("camt", account=account, period=period, opening=balances["OPBD"], closing=balances["CLBD"], bookings=bookings)

    def read_console(self, dice):
        """Only whom it calls a liar is judged, but any fault of the gateway's is recorded."""
        known = dice.choice(self.watchable or [Result("", "")])
        of_old_blocks = [f"/v1/blocks/{known.height or 1}/batches/0", f"/v1/transactions/{known.origin}/{known.id}/{known.body_hash}/journey"]
        path = dice.choice(["/v1/network", "/v1/blocks", "/ready"] + of_old_blocks * (not self.spares_old_blocks.is_set()))
        status, shown = self.http(path, timeout=5)
        if status == 200 and path == "/v1/network":
            self.recorder.note("console", lying=[node["node"] for layer in shown["layers"] for node in layer["nodes"] if node["condition"] == "lying"])

    def probe_readiness(self, dice):
        time.sleep(2)
        connection, method, sent = self.connect(60), dice.choice(["GET", "HEAD"]), time.time()
        try:
            connection.request(method, "/ready")
            self.recorder.note("readiness", method=method, sent=sent, status=connection.getresponse().status)
        except (OSError, http.client.HTTPException):
            pass
        finally:
            connection.close()

    def stream(self, member):
        connection = self.connect(20)
        try:
            connection.request("GET", f"/v1/members/{member}/feed", headers={"Last-Event-ID": str(self.cursors.get(member, 0))})
            for line in connection.getresponse():
                if self.over.is_set():
                    return
                if line.startswith(b"id:"):
                    event_id = int(line[3:])
                elif line.startswith(b"data:"):
                    page = json.loads(line[5:])
                    self.note_page("stream", page, self.cursors.get(member, 0))
                    self.newest_entry = (page["entries"] or [self.newest_entry])[-1]
                    self.cursors[member] = event_id
        except (OSError, http.client.HTTPException, ValueError):
            pass
        finally:
            connection.close()
        time.sleep(0.2)

    def read_sql(self, _):
        time.sleep(2)
        for row in self.network.sql("SELECT next_sequence, (SELECT count(*) FROM granary_entries), height, "
                                    "(extract(epoch FROM complete_until) * 1000)::bigint FROM granary_feeds WHERE complete_until IS NOT NULL") or []:
            self.recorder.note("sql-cursor", member=FOLLOWED_MEMBER, **dict(zip(("next", "rows", "height", "complete_until"), map(int, row))))

    # The end

    def read_everything(self):
        """Reads every feed and balance, and the place of each transaction that no answer gave."""
        unplaced = {}
        for member, cursor in self.feed_ends.items():
            while (shown := self.insist(f"/v1/members/{member}/entries?cursor={cursor}"))["entries"]:
                self.note_page("feed", shown, cursor)
                cursor = self.feed_ends[member] = shown["next_cursor"]
                unplaced |= {f"/v1/transactions/{it['origin']}/{it['id']}/{it['body_hash']}": it["reference"] for it in shown["entries"]
                             if it["kind"] != "expiry" and (it["reference"], it["id"]) not in self.placed}
        with ThreadPoolExecutor(32) as pool:
            list(pool.map(lambda path: self.note_watch(unplaced[path], sent=time.time(), shown=self.insist(path)), unplaced))
            list(pool.map(lambda account: self.note_account(self.insist(f"/v1/accounts/{account}"), "closing"), [*range(ACCOUNTS), *self.opened]))
        self.recorder.note("issued", amount=int(self.insist(f"/v1/assets/{ASSET}")["issued"]))

    def read_table(self):
        rows = self.network.sql("SELECT sequence, account, amount::bigint, held_amount::bigint, balance::bigint, held::bigint, height, counterparty, "
                                "step, (extract(epoch FROM time) * 1000)::bigint, kind, id, reference FROM granary_entries ORDER BY sequence") or []
        numbers = ("sequence", "account", "amount", "held_amount", "balance", "held", "height", "counterparty", "step", "time")
        return [Entry(**{name: int(text or -1) for name, text in zip(numbers, row)}, kind=row[10], id=row[11], ref=row[12]) for row in rows]

    def verify_files(self):
        """Has the offline verifier judge some true files, and the same with one field changed."""
        conflicts = [receipt for receipt in self.receipts if "id_used_by" in receipt]
        for file in self.dice.sample(self.receipts, min(3, len(self.receipts))) + conflicts[:1] + [self.statement_file]:
            for altered in (False, True):
                path = self.files / f"proof-{next(self.numbers)}.json"
                path.write_text(json.dumps({**file, "sealed_height": file["sealed_height"] + altered}))
                code, _ = self.network.granary("verify", path, "--genesis", self.network.folder / "genesis.json")
                self.recorder.note("verify", altered=altered, code=code)
