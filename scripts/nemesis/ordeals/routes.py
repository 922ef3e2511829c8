"""Another bank, whose gateway is slow, or which abuses its token for a route."""

import base64
import http.server
import json
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from forms import pain_001, pain_002
from stories.interbank import PAYEES_BANK, Route
from stories.story import transfer
from .payer import PATIENCE_SECONDS, expect_alive

# A route's gateway has 15 s for each signature, and one signature covers 128 payments.
LATE_SECONDS = 12
BODIES = 128
MOST_BYTES_KEPT = 1 << 20


def slow_front_of(owner, asked):
    class Dawdler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            asked.set()
            due, body = time.time() + LATE_SECONDS, json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            status, answer = owner.http(self.path, body, token=self.headers["Authorization"].split()[1])
            time.sleep(max(0, due - time.time()))
            with suppress(OSError):
                self.send_response(status)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(json.dumps(answer).encode())

        def log_message(self, *_):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Dawdler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def slow_route(story):
    route, asked, check = Route(story), threading.Event(), "slow-route-holds-nobody-up"
    (neighbour,), front, office = story.open(story.new_keys(1)[0], 0), slow_front_of(route.owner, asked), route.office
    route.join(front.server_port)
    office.start()

    def file_to(payee, count):
        return pain_001(story.ref(), {story.ref(): [["transfer", route.payer, payee, 1]] for _ in range(count)})

    def seconds_to_answer(file):
        began = time.time()
        office.http("/v1/payment-files?wait=5", file, timeout=120)
        return round(time.time() - began, 1)

    office.final("/v1/payment-files", file_to(neighbour, 1))
    routed, local = file_to(route.payee, 5 * BODIES), file_to(neighbour, 1)
    with ThreadPoolExecutor(1) as pool:
        first = pool.submit(seconds_to_answer, routed)
        story.step(check, "the route's gateway is asked", asked.wait(PATIENCE_SECONDS), True)
        story.bound(check, "seconds for a file that takes no route, with wait=5", seconds_to_answer(local), PATIENCE_SECONDS)
        story.bound(check, "seconds for the file that takes the route, with wait=5", first.result(), PATIENCE_SECONDS)
    for file, entries in ((local, 2), (routed, 4)):
        status, report = office.final("/v1/payment-files?wait=120", file, timeout=150)
        results = pain_002(report) if isinstance(report, str) else []
        story.step(check, "a file's outcomes in the end", sorted({it.outcome for it in results}), ["settled"], status=status)
        story.claim(check, [it.ref for it in results if it.outcome == "settled"], "paid", "beside a slow route", entries=entries)
    front.shutdown()


def greedy_route_token(story):
    """The token's holder has the two true legs signed again and again, and never sends them."""
    route, check = Route(story), "route-token-is-bounded"
    legs = [transfer(route.payer, route.way_in, 1), transfer(route.way_out, route.payee, 1, PAYEES_BANK)]
    true = base64.b64decode(story.final("/v1/drafts", {"operations": legs})["draft"]["body"])

    def ask():
        # The id follows the network's 4 bytes, and ends in random ones.
        bodies = [base64.b64encode(true[:14] + story.dice.randbytes(6) + true[20:]).decode() for _ in range(BODIES)]
        return route.owner.http("/v1/routes/sign", {"key": route.key[1], "bodies": bodies}, token=route.token)[0]

    statuses = Counter(ask() for _ in range(200))
    story.step(check, "some true legs are signed", statuses[200] > 0, True, statuses=statuses)
    kept = sum(path.stat().st_size for path in route.owner.folder.glob("gateway/access/signatures/*"))
    story.bound(check, "bytes kept for ever for 200 requests that paid nothing", kept, MOST_BYTES_KEPT, statuses=statuses)
    expect_alive(story, route.owner, "after a greedy token for a route")
