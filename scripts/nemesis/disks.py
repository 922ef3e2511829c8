"""What can happen to the files of a store while its process is stopped."""

import hashlib
import os
import shutil
import time
from pathlib import Path
from random import Random

LOG_BLOCK_BYTES = 32768
LOG_HEADER_BYTES = 7
PAGE_BYTES = 4096
# A store reads these only when it needs them, so damage there may lie unseen for a long time.
LAZILY_READ = (".sst", ".blob")
# The files of such a kind are damaged ones that the node has replaced.
SET_ASIDE = "-aside"


def copy_data(source, target):
    """A table never changes once it is whole, so one that is a minute old is linked."""

    def copy(old, new):
        is_settled = old.endswith(".sst") and os.stat(old).st_mtime < time.time() - 60
        return os.link(old, new) if is_settled else shutil.copy2(old, new)

    shutil.copytree(source, target, copy_function=copy, ignore=shutil.ignore_patterns("damaged-*"))


def files_under(folder):
    return sorted(file for file in folder.rglob("*") if file.is_file())


def closed_files(data: Path) -> dict[str, list[Path]]:
    """The files of closed history, by their kind and in the order of their numbers."""
    kinds = [kind for kind in sorted(data.glob("files/[a-z]*")) if not kind.name.endswith(SET_ASIDE)]
    return {kind.name: sorted((file for file in kind.glob("*/*") if file.name.isdigit()), key=lambda file: int(file.name)) for kind in kinds}


def flip_bit(file: Path, dice: Random) -> None:
    """It writes in place, so a node that has the file open reads the damage."""
    at = dice.randrange(file.stat().st_size)
    with open(file, "r+b") as opened:
        os.pwrite(opened.fileno(), bytes([os.pread(opened.fileno(), 1, at)[0] ^ 1 << dice.randrange(8)]), at)


def fingerprint(folder):
    return hashlib.sha256(repr([(file, hashlib.sha256(file.read_bytes()).digest()) for file in files_under(folder)]).encode()).hexdigest()


def damage(folder: Path, dice: Random) -> tuple[Path | None, str]:
    """Deletes, cuts or alters one file, most often near its end, where the newest writes are. Gives the file and the story."""
    files = [file for file in files_under(folder) if file.stat().st_size and not file.name.startswith("LOG") and not file.parents[1].name.endswith(SET_ASIDE)]
    if not files:
        return None, "nothing"
    kinds = {}
    for file in files:
        kinds.setdefault("closed" if file.name.isdigit() else file.suffix or file.name.split("-")[0], []).append(file)
    kind = dice.choices(list(kinds), [3 if kind in ("MANIFEST", ".log", "closed") else 1 for kind in kinds])[0]
    file, how = dice.choice(kinds[kind]), dice.choice(["delete", "cut", "cut", "flip a bit", "flip a bit", "overwrite"])
    content = file.read_bytes()
    size = len(content)
    at = dice.randrange(dice.choice([0, max(0, size - 300)]), size)
    if kind == "MANIFEST" and how == "flip a bit" and dice.random() < 0.5:
        at = dice.choice((records_in(content)[0] or [0])[-4:]) + 5  # The high byte of a record's length.
    middle = {"flip a bit": bytes([content[min(at, size - 1)] ^ 1 << dice.randrange(8)]), "overwrite": dice.randbytes(8)}.get(how)
    file.unlink()  # It may be linked to a copy.
    if how != "delete":
        file.write_bytes(content[:at] + (middle + content[at + len(middle):] if middle else b""))
    return file, f"{how} {file.relative_to(folder)} at {at} of {size}"


def records_in(content):
    """Gives where each record of a RocksDB log starts, and whether the log ends with a whole write."""
    starts, at, kind = [], 0, 1
    while at + LOG_HEADER_BYTES <= len(content):
        left = -at % LOG_BLOCK_BYTES
        if 0 < left < LOG_HEADER_BYTES:
            at += left
            continue
        starts.append(at)
        kind = content[at + 6]
        at += LOG_HEADER_BYTES + int.from_bytes(content[at + 4:at + 6], "little")
    return starts, at == len(content) and kind in (1, 4)


def tear_tail(store: Path, dice: Random) -> bool:
    """Ends the newest log as ext4 does when the power fails during a sync: with the start of a write that was never confirmed,
    and zeros from a page's boundary. No synced byte is touched."""
    logs = sorted(store.glob("*.log"))
    content = logs[-1].read_bytes() if logs else b""
    room = LOG_BLOCK_BYTES - len(content) % LOG_BLOCK_BYTES - LOG_HEADER_BYTES
    if not logs or room < 1 or not records_in(content)[1]:
        return False
    length = min(room, dice.randint(100, 12_000))
    write = dice.randbytes(4) + length.to_bytes(2, "little") + b"\1" + dice.randbytes(length)
    kept = dice.choice(range(-len(content) % PAGE_BYTES, len(write), PAGE_BYTES) or [0])
    with open(logs[-1], "ab") as log:
        log.write(write[:kept] + bytes(len(write) - kept))
    return True
