# B4: one flipped bit in a MANIFEST dropped synced writes unnoticed

Found by the reviewers who listed the bugs of `c6cf5506`.

## How it showed

A bit in the length of a late record of the `MANIFEST`, or a cut in it, left a store that opened without one of its tables, which RocksDB then deleted.
A gateway paid one idempotency key twice, and nodes were `ready` with blocks and pieces missing. `inspect` found nothing.

## Cause

RocksDB takes such a file for a crash, and goes on from the list before. The store compared only its last sequence number with its mark, so a hole in the middle passed.

## Fix

A store is whole if it has every commit from the first up to the mark. Each commit stores its own number, and has RocksDB add one to a count (`CommitTally`).
Those additions travel with the data, so any log or table that drops out leaves the count short. That needs no knowledge of RocksDB's files or of its messages.
`OpeningCheck` compares the two, and looks for every listed file, in an opening that writes nothing. Only then is the store opened to write.

The scrubbers are a second line, and a thorough `inspect` looks for the same. An orderer turns blocks that are absent into a gap, and fetches them again.
A storage node numbers the pieces that it keeps (`PieceIndex`). If one is absent, it follows the chain again and rebuilds it ([B146](B146-absent-piece-stops-node.md)).

## Cost

Each commit has two more small records, or four. Each piece that is kept has an entry of 49 bytes. Each opening replays the log once more. The store has a new format, and an older one is unreadable and left untouched.

Rot inside a table or a blob file is still found only when that part is read. A changed version number in a table's footer cannot be told from a newer release's table,
so it stops the node with its data untouched.

## Tests

`ManifestDamageTest`, which failed before. `DamageSweepTest` flips, cuts, zeroes and deletes each file of a store: it must give all its data, or report damage and change nothing.
`ScrubbingTest` and `AbsentPieceTest` remove blocks and pieces. On real processes, the gateway with the flipped bit now refuses to start.
The sweep was also run once with 600 offsets in each file, for each of its four kinds of harm, and passed.

## Attempts to break it

Each system call of an opening and of a few writes was made to fail in turn, once and for good. `ENOSPC`, at 139 places that included flushes, did no harm. `EMFILE` and `EIO` were taken for damage:
[B145](B145-passing-failure-taken-for-damage.md). An absent piece stopped its node: [B146](B146-absent-piece-stops-node.md).
