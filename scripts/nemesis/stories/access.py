"""Tokens, TLS, foreign pages and `/ready`, on a member's own gateway."""

import json
import shutil
import socket
import ssl
import subprocess
import sys
import time

from forms import pain_001
from record import LAYERS
from .story import money, outcome_of, transfer

STREAM_END_SECONDS = 15
READY_SECONDS = 5
# For the answer's way to us, on a busy machine.
SLACK_SECONDS = 2
PROBE = """
import http.client, sys, time
connection, began = http.client.HTTPConnection("127.0.0.1", int(sys.argv[1]), timeout=int(sys.argv[3])), time.monotonic()
try:
    connection.request(sys.argv[2], "/ready")
    status = connection.getresponse().status
except (OSError, http.client.HTTPException):
    status = 0
print([status, round(time.monotonic() - began, 3)])
"""


def probe_readiness(port, method):
    """Gives the status and the seconds. A process of its own takes the time, since this one's threads hold each other up."""
    command = [sys.executable, "-c", PROBE, str(port), method, str(READY_SECONDS + SLACK_SECONDS)]
    return json.loads(subprocess.run(command, capture_output=True, check=True, start_new_session=True).stdout)


def use_tls(story, office):
    subprocess.run("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -subj /CN=localhost -addext subjectAltName=DNS:localhost"
                   " -keyout gateway.key -out gateway.crt".split(), cwd=office.folder, check=True, capture_output=True)
    (office.folder / "gateway.toml").write_text('tls_certificate = "gateway.crt"\ntls_key = "gateway.key"\n')
    office.tls = ssl.create_default_context(cafile=office.folder / "gateway.crt")


def tokens(story):
    (key,), made = story.new_keys(1), {}
    office, (mine, theirs, payee) = story.office(40, key[0]), story.open(key, 10_000, 10_000, 0)
    story.step("tls-and-origins", "plain HTTP beyond loopback", office.start(host="0.0.0.0") == "listening", False)
    office.stop()
    use_tls(story, office)
    office.start()
    with socket.create_connection(("127.0.0.1", office.port), 10) as plain:
        plain.sendall(b"GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n")
        story.step("tls-and-origins", "plain HTTP to a gateway with TLS", plain.recv(20).startswith(b"HTTP/1.1 2"), False)
    for name, options in {"reader": [], "payroll": ["--may", "sign", "--accounts", mine, "--ceiling", f"{money(40)}=100"]}.items():
        made[name] = office.granary("gateway", "token", "create", name, *options)[1]["token"]
    code, printed = office.granary("gateway", "token", "create", "nobody", "--may", "sign", "--accounts", ",")
    made["nobody"] = printed.get("token", "0" * 64)

    def pay(check, what, token, lawful, payers, amount, way="transfers", **headers):
        refs = [story.ref() for _ in payers]
        rows = [{"from": payer, "to": payee, "amount": str(amount), "reference": ref} for payer, ref in zip(payers, refs)]
        body = {"transfers": rows[0], "transfers/bulk": {"transfers": rows},
                "operations": {"operations": [transfer(payer, payee, amount) for payer in payers], "reference": refs[0]},
                "payment-files": pain_001(story.ref(), {ref: [["transfer", payer, payee, amount]] for payer, ref in zip(payers, refs)})}[way]
        status, answer = office.final(f"/v1/{way}", body, None if way == "payment-files" else story.ref(), token=token, **headers)
        if not isinstance(answer, dict) or outcome_of(answer) != "expired":
            story.step(check, f"{what}, by {way}", status, *lawful, answer=answer)
            story.claim(check, refs, "paid" if lawful == [200] else "unpaid", what)

    pay("token-limits", "within its limits", made["payroll"], [200], [mine], 100)
    for way in ("transfers", "transfers/bulk", "operations", "payment-files"):
        pay("token-limits", "no token", None, [401], [mine], 1, way)
        pay("token-limits", "a false token", "f" * 64, [401], [mine], 1, way)
        pay("token-limits", "a token that only reads", made["reader"], [403], [mine], 1, way)
        pay("token-limits", "a token made for no accounts", made["nobody"], [401, 403], [mine], 1, way)
        pay("token-limits", "another account", made["payroll"], [403], [theirs, mine], 1, way)
        pay("token-limits", "above the ceiling", made["payroll"], [403], [mine] * (1 if way == "transfers" else 2), 101 if way == "transfers" else 51, way)
    for path, token, lawful in [(f"/v1/accounts/{mine}", None, 401), ("/v1/members/40/entries", None, 401), ("/metrics", None, 401),
                                (f"/v1/accounts/{mine}", made["payroll"], 200), (f"/v1/accounts/{theirs}", made["payroll"], 403),
                                (f"/v1/accounts/{theirs}/statement", made["payroll"], 403), ("/v1/members/40/entries", made["payroll"], 403)]:
        story.step("token-limits", f"reading {path}", office.final(path, token=token)[0], lawful)
    rekey = {"operations": [{"type": "rekey", "account": mine, "keys": [key[1]]}]}
    story.step("token-limits", "a limited token rekeys", office.final("/v1/operations", rekey, story.ref(), token=made["payroll"])[0], 403)
    pay("tls-and-origins", "a foreign page", True, [403], [mine], 1, Origin="https://elsewhere.example")
    pay("tls-and-origins", "a foreign host name", True, [400, 421], [mine], 1, Host="elsewhere.example")

    office.stop()
    copy = shutil.copytree(office.folder / "gateway", story.folder / "copy")
    office.start()
    office.final(f"/v1/accounts/{mine}")

    stream = office.connect(STREAM_END_SECONDS + SLACK_SECONDS)
    cursor = story.final("/v1/members/43")["entries"]
    stream.request("GET", f"/v1/members/43/feed?cursor={cursor}", headers={"Authorization": f"Bearer {made['reader']}"})
    events = stream.getresponse()
    for _ in range(2):
        began = time.time()
        while events.readline().strip():
            pass
        story.step("stream-speaks", "a feed with no news", time.time() - began < STREAM_END_SECONDS + SLACK_SECONDS and not events.isclosed(), True)
    for name in ("payroll", "reader"):
        story.step("revoked-token-is-dead", f"revoking {name}", office.granary("gateway", "token", "revoke", name)[0], 0)
    end, has_ended = time.time() + STREAM_END_SECONDS + SLACK_SECONDS, False
    try:
        while not has_ended and time.time() < end:
            has_ended = not events.readline()
    except OSError as error:
        has_ended = not isinstance(error, TimeoutError)
    stream.close()
    story.step("revoked-token-is-dead", "its stream ends", has_ended, True)
    pay("revoked-token-is-dead", "at once", made["payroll"], [401], [mine], 1)
    office.stop()
    office.start()
    pay("revoked-token-is-dead", "after a kill", made["payroll"], [401], [mine], 1)

    logs = "".join(path.read_text(errors="replace") for path in [office.log, *office.folder.glob("gateway/access/*/*")])
    story.step("no-secret-in-logs", "a gateway's logs", [secret for secret in [key[0], office.token, made["reader"], made["payroll"]] if secret in logs], [])

    office.stop()
    shutil.rmtree(office.folder / "gateway")
    shutil.copytree(copy, office.folder / "gateway")
    office.start()
    story.step("revoked-token-is-dead", "after a restore of the gateway's data", office.final(f"/v1/accounts/{mine}", token=made["payroll"])[0], 401)


def unreachable_ledger(story):
    """The gateway's genesis names ports on which nobody listens."""
    office = story.office(41, story.new_keys(1)[0][0])
    genesis = json.loads((office.folder / "genesis.json").read_text())
    for port, seat in enumerate(seat for layer in LAYERS for seat in genesis[layer]):
        seat["port"] = port + 1
    (office.folder / "genesis.json").write_text(json.dumps(genesis))
    office.start()
    office.http("/openapi.json")
    hoarders = [socket.create_connection(("127.0.0.1", office.port)) for _ in range(300)]
    for crowd in ([], hoarders):
        for hoarder in crowd:
            hoarder.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1024)
            hoarder.sendall(b"GET /openapi.json HTTP/1.1\r\nHost: localhost\r\n\r\n" * 60)
        time.sleep(2 * bool(crowd))
        for method in ("GET", "HEAD"):
            status, seconds = probe_readiness(office.port, method)
            story.bound("ready-in-time", f"seconds for {method} /ready beside {len(crowd)} strangers", seconds, READY_SECONDS)
            story.step("ready-is-true", f"{method} /ready beside {len(crowd)} strangers that do not read", status, 503, *[405] * (method == "HEAD"))
    for hoarder in hoarders:
        hoarder.close()
