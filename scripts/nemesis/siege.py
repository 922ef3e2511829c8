"""Attacks the handshakes of a local network without a key, until it is ended. `scripts/fill-bounds` starts it.

A stranger shows every node certificates that are slow to parse. And the port of executor 0, which must not be listening,
passes its callers' handshakes on to the other executors and never passes on their close. All of it goes to loopback.
Usage: siege.py NETWORK-FOLDER SCRATCH-FOLDER
"""

import collections
import itertools
import json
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
            while len(head := stream.read(5)) == 5:
                record = head + stream.read(int.from_bytes(head[3:], "big"))
                if len(record) == GOODBYE_BYTES:
                    break
                onward.sendall(record)
    except OSError:
        pass


def keep_relaying(own_port, victims):
    kept = collections.deque(maxlen=KEPT_RELAYS)
    with socket.create_server(("127.0.0.1", own_port)) as server:
        for port in itertools.cycle(victims):
            in_background(relay, server.accept()[0], port, kept)


def main(network, scratch):
    genesis_file = network / "genesis.json"
    genesis = json.loads(genesis_file.read_text())
    ports = {layer: [seat["port"] for seat in genesis[layer]] for layer in ("storage", "ordering", "execution")}
    in_background(keep_relaying, ports["execution"][0], ports["execution"][1:])
    stranger = Stranger(scratch, genesis_file)
    # Each node in turn gets them all for ten seconds.
    for port in itertools.cycle(port for layer in ports.values() for port in layer[1:]):
        for _ in range(10 * CERTIFICATES_A_SECOND):
            in_background(stranger.call, port, "nested certificate")
            time.sleep(1 / CERTIFICATES_A_SECOND)


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
