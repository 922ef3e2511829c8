"""Loopback ports, reserved as the commands reserve them: whoever listens on the first port of a block of 16 owns the block.

The blocks lie below the ports that Linux gives to outgoing connections, so nothing takes a port while its process is stopped.
"""

import random
import socket
import threading
import time
from contextlib import suppress

BLOCK = 16
BLOCKS = range(4096, 10_080, BLOCK)
GUARDS, SPARE, LOCK = {}, [], threading.Lock()


def is_free(port):
    with suppress(OSError), socket.create_server(("127.0.0.1", port)):
        return True
    return False


def try_to_guard(first):
    with suppress(OSError):
        GUARDS[first] = socket.create_server(("127.0.0.1", first))
    return first in GUARDS


def guard(ports):
    """Another network's search holds a block only for a moment."""
    for first in {port - port % BLOCK for port in ports} - GUARDS.keys():
        end = time.monotonic() + 10
        while not try_to_guard(first):
            if time.monotonic() > end:
                raise OSError(f"another network has taken the ports from {first}")
            time.sleep(0.1)


def reserved_port():
    with LOCK:
        while not SPARE:
            first = random.choice(BLOCKS)
            if first not in GUARDS and try_to_guard(first):
                ports = range(first + 1, first + BLOCK)
                if all(map(is_free, ports)):
                    SPARE.extend(ports)
                else:
                    GUARDS.pop(first).close()
        return SPARE.pop()
