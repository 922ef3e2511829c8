"""Finds the pieces in a storage node's closed volumes. It is written from docs/formats.md, and trusts no checksum."""

import hashlib
import io
from collections.abc import Iterator
from pathlib import Path

CHUNK_BYTES, CHUNK_TRAILER_BYTES = 64 << 10, 8
BLOCK_HEADER_BYTES = 96
INDEX_BYTES = 24


class Reader(io.BytesIO):
    def number(self, size: int) -> int:
        return int.from_bytes(self.read(size), "big")

    def path(self) -> list[bytes]:
        return [self.read(32) for _ in range(self.number(1))]


def contents(file: Path) -> bytes:
    raw = file.read_bytes()
    return b"".join(raw[at:at + CHUNK_BYTES][:-CHUNK_TRAILER_BYTES] for at in range(0, len(raw), CHUNK_BYTES))


def tagged_hash(tag: int, value: bytes) -> bytes:
    return hashlib.sha256(bytes([tag]) + value).digest()


def root_from(piece: bytes, index: int, count: int, path: list[bytes]) -> bytes:
    node, siblings, last = tagged_hash(0, piece), iter(path), count - 1
    while last:
        if index ^ 1 <= last:
            sibling = next(siblings, b"")
            node = tagged_hash(1, sibling + node if index % 2 else node + sibling)
        index, last = index // 2, last // 2
    return node


def batches_held(pack: Path, proofs: Path, seat: int, holders: int, needed: int) -> Iterator[str]:
    """Gives the name of each batch of which the volume has a piece that leads to the batch's root."""
    shards, parts = Reader(contents(pack)), Reader(whole := contents(proofs))
    head = Reader(whole[-4 - int.from_bytes(whole[-4:], "big"):])
    head.read(1 + 32 + 2 + 8 + 2 * BLOCK_HEADER_BYTES)
    for _ in range(head.number(4)):
        _, _, shard_bytes, _, batches, proofs_bytes, _ = map(head.number, (8, 4, 4, 32, 4, 4, 16))
        shard, records = shards.read(shard_bytes), Reader(parts.read(proofs_bytes)[batches * INDEX_BYTES:])
        for _ in range(batches):
            header = records.read(66)
            name, length, root = tagged_hash(4, header), int.from_bytes(header[12:16], "big"), header[18:50]
            if records.number(1):
                at, index = records.number(4), (seat + int.from_bytes(name[:8], "big", signed=True)) % holders
                pieces = [(index, shard[at:at + (length + needed - 1) // needed], records.path())]
            else:
                pieces = [(records.number(2), records.read(records.number(4)), records.path()) for _ in range(records.number(1))]
            if any(root_from(piece, index, holders, path) == root for index, piece, path in pieces):
                yield name.hex()
