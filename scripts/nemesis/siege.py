"""Attacks the handshakes of a local network without a key, until it is ended. `scripts/fill-bounds` starts it.

A stranger shows every node certificates that are slow to parse. And the port of executor 0, which must not be listening,
passes its callers' handshakes on to the other executors and never passes on their close. Once orderer 0 has ended, its port
does so instead, to the other orderers. A caller's last flight is passed on at once, or held back for a time, so that it
reaches the victim beside a true link that it could replace. All of it goes to loopback.
Usage: siege.py NETWORK-FOLDER SCRATCH-FOLDER
"""

import collections
import contextlib
import itertools
import json
import random
import socket
import sys
import threading
import time
from pathlib import Path

sys.dont_write_bytecode = True

from strangers import Stranger

CERTIFICATES_A_SECOND = 10
KEPT_RELAYS = 400
# A caller that has seen who answered says goodbye in a record of this length.
GOODBYE_BYTES = 24
HANDSHAKE_RECORD = 22
HOLD_SECONDS = (0, 0.5, 2, 4, 10)


def in_background(action, *arguments):
    threading.Thread(target=action, args=arguments, daemon=True).start()


def pass_down(onward, call):
    try:
        while data := onward.recv(65536):
            call.sendall(data)
    except OSError:
        pass


def relay(call, port, kept):
    try:
        with call, call.makefile("rb") as stream:
            onward = socket.create_connection(("127.0.0.1", port))
            kept.append(onward)
            in_background(pass_down, onward, call)
            flight = b""
            while len(head := stream.read(5)) == 5:
                record = head + stream.read(int.from_bytes(head[3:], "big"))
                if len(record) == GOODBYE_BYTES:
                    break
                if record[0] == HANDSHAKE_RECORD:
                    onward.sendall(record)
                else:
                    flight += record
        time.sleep(random.choice(HOLD_SECONDS))
        onward.sendall(flight)
    except OSError:
        pass


def try_to_listen(port):
    try:
        return socket.create_server(("127.0.0.1", port))
    except OSError:
        return None


def relay_until(server, victims, is_over):
    kept = collections.deque(maxlen=KEPT_RELAYS)
    server.settimeout(1)
    with server:
        for count, port in enumerate(itertools.cycle(victims)):
            if ending := is_over():
                return ending
            with contextlib.suppress(TimeoutError):
                in_background(relay, server.accept()[0], port, kept)
                if count % 100 == 0:
                    print(f"Handshake {count} is relayed to port {port}.", file=sys.stderr, flush=True)


def keep_relaying(executors, orderers):
    # The orderer must have its port before the relay begins to wait for it.
    while True:
        with contextlib.suppress(OSError), socket.create_connection(("127.0.0.1", orderers[0])):
            break
        time.sleep(1)
    server = relay_until(socket.create_server(("127.0.0.1", executors[0])), executors[1:], lambda: try_to_listen(orderers[0]))
    relay_until(server, orderers[1:], lambda: None)


def main(network, scratch):
    genesis_file = network / "genesis.json"
    genesis = json.loads(genesis_file.read_text())
    ports = {layer: [seat["port"] for seat in genesis[layer]] for layer in ("storage", "ordering", "execution")}
    in_background(keep_relaying, ports["execution"], ports["ordering"])
    stranger = Stranger(scratch, genesis_file)
    # Each node in turn gets them all for ten seconds.
    for port in itertools.cycle(port for layer in ports.values() for port in layer[1:]):
        for _ in range(10 * CERTIFICATES_A_SECOND):
            in_background(stranger.call, port, "nested certificate")
            time.sleep(1 / CERTIFICATES_A_SECOND)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
