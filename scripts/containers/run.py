#!/usr/bin/env -S python3 -B
"""Moves a member's stopped nodes into the pods of a release's manifests, and pays through the gateway's two replicas.

It follows docs/containers.md with no container engine, and so builds no image. It must run as root.
Usage: run RELEASE FIRST_PORT, in the folder of scripts/smoke-release, while the other members' nodes run.
"""

import json
import os
import re
import secrets
import shutil
import ssl
import subprocess
import sys
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from pods import Cluster, Image, Pod, free_port

RELEASE = Path(sys.argv[1]).resolve()
MEMBER = Path("bank")
NODES = ("ordering-0", "storage-0", "execution-0")
TOKEN_COMMAND = [str(RELEASE / "bin/granary"), "gateway", "token"]
PATIENCE_SECONDS = 240


def await_that(what: str, holds: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_SECONDS
    while not holds():
        assert time.monotonic() < deadline, f"waited in vain until {what}"
        time.sleep(0.2)


def manifest(name: str, node: str = NODES[0]) -> str:
    return (RELEASE / "deploy/kubernetes" / name).read_text().replace(NODES[0], node)


def new_cluster() -> Cluster:
    certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt"
    subprocess.run(certify.split(), check=True, capture_output=True)
    folder = Path("cluster").resolve()
    image = Image(RELEASE / "deploy/Dockerfile", {".": RELEASE, "network": Path("public")}, folder / "image")
    return Cluster(folder, image, ssl.create_default_context(cafile="tls.crt"))


def printed_pipe() -> str:
    (pipe,) = re.findall(rf"^\(cd {NODES[0]} && (.*)\) \|$", (RELEASE / "docs/containers.md").read_text(), re.MULTILINE)
    return str(pipe)


def check_moved(nodes: list[Pod]) -> None:
    for node in nodes:
        metrics = urllib.request.urlopen(f"http://127.0.0.1:{node.ports['metrics']}/metrics").read().decode()
        assert not re.search(r"^granary_disk_losses_total [1-9]", metrics, re.MULTILINE), f"{node.name} counts its move as a loss"
        assert ("granary_index_height" in metrics) == node.name.startswith("execution"), f"{node.name} has the wrong setting for its index"


def move_in(cluster: Cluster, node: str, port: int) -> Pod:
    cluster.apply(manifest("node-volumes.yaml", node))
    importer = Pod(cluster, f"{node}-import", cluster.objects["Pod", f"{node}-import"]["spec"])
    importer.start()
    try:
        archive = subprocess.check_output(printed_pipe(), shell=True, cwd=node)
        subprocess.run(importer.inside("tar", "-x", "-C", "/var/lib/granary"), input=archive, check=True)
    finally:
        importer.kill()
    cluster.set_secret(node, Path(node, "node.key"))
    shutil.rmtree(node)
    cluster.apply(manifest("node.yaml", node))
    return cluster.replicas(node, port)[0]


def create_token(cluster: Cluster, name: str) -> str:
    token = subprocess.check_output([*TOKEN_COMMAND, "create", name, "--may", "pay", "--expires", "+1d", "--dir", MEMBER, "--json"])
    cluster.set_secret("gateway-tokens", Path("token"), *(MEMBER / "gateway/tokens").iterdir())
    return str(json.loads(token)["token"])


def call(gateway: Pod, token: str, path: str, key: str | None = None) -> Any:
    """Reads the path, or with a key, posts a transfer to it."""
    request = urllib.request.Request(f"https://127.0.0.1:{gateway.ports['https']}{path}?wait=120", headers={"Authorization": f"Bearer {token}"})
    if key:
        request.add_header("Idempotency-Key", key)
        request.data = b'{"from": 0, "to": 1, "amount": "5"}'
    try:
        return json.load(urllib.request.urlopen(request, context=gateway.cluster.trust))
    except urllib.error.HTTPError as problem:
        return json.load(problem)


def pay(gateway: Pod, token: str, key: str) -> str:
    outcome = call(gateway, token, "/v1/transfers", key)
    assert outcome.get("outcome") == "settled", outcome
    return str(outcome["id"])


def check_tokens(cluster: Cluster, gateways: list[Pod]) -> None:
    token = create_token(cluster, "later")
    for gateway in gateways:
        gateway.refresh()
        for valid in (token, Path("token").read_text()):
            assert "balance" in call(gateway, valid, "/v1/accounts/0")
    # The command would go on to wait until no gateway can have missed the revocation.
    with subprocess.Popen([*TOKEN_COMMAND, "revoke", "later", "--dir", MEMBER]) as revoking:
        await_that("both replicas refuse the token", lambda: all(call(pod, token, "/v1/accounts/0").get("code") == "no-token" for pod in gateways))
        revoking.terminate()


def check(cluster: Cluster, cleanup: ExitStack) -> None:
    nodes = [move_in(cluster, node, port) for port, node in enumerate(NODES, int(sys.argv[2]))]
    Path("token").write_text(secrets.token_hex(32))
    token = create_token(cluster, "payroll")
    cluster.set_secret("gateway-keys", MEMBER / "member.key", MEMBER / "accounts.key", MEMBER / "genesis.json")
    cluster.set_secret("gateway-tls", Path("tls.crt"), Path("tls.key"))
    cluster.apply(manifest("gateway.yaml"))
    first, second = cluster.replicas("gateway", free_port(), free_port())
    pods = [*nodes, first, second]
    for pod in pods:
        cleanup.callback(pod.kill)
        pod.start()
    await_that("every pod is ready", lambda: all(pod.passes_probes() for pod in pods))

    before = int(call(first, token, "/v1/accounts/0")["balance"])
    paid = pay(first, token, "one")
    assert pay(second, token, "one") == paid
    check_moved(nodes)

    for pod in (nodes[0], first):
        pod.kill()
    mark = cluster.claim(f"{NODES[0]}-mark") / NODES[0]
    old_mark = mark.read_bytes()
    for pod in (nodes[0], first):
        pod.start()
    await_that("the killed pods are ready again", lambda: all(pod.passes_probes() for pod in pods))
    assert pay(first, token, "one") == paid
    pay(first, token, "two")
    assert int(call(first, token, "/v1/accounts/0")["balance"]) == before - 10
    await_that("the orderer marks a vote on its volume", lambda: mark.read_bytes() != old_mark)
    check_tokens(cluster, [first, second])


def main() -> None:
    os.umask(0o022)
    os.environ["no_proxy"] = "*"
    cluster = new_cluster()
    try:
        with ExitStack() as cleanup:
            check(cluster, cleanup)
    except Exception:
        for log in sorted(cluster.folder.glob("*.log")):
            print(f"== {log.name}", *log.read_text().splitlines()[-15:], sep="\n", file=sys.stderr)
        raise
    print("Three nodes and two gateways ran as their manifests lay them out. No image was built.")


main()
