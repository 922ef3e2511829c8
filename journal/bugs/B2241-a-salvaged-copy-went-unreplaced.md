# B2241: a damaged database was deleted before anything had replaced its history

Found by a model, by reading the code.

## How it showed

In a test, a full disk deleted a blob file of which the salvage had missed a piece. So did a third damage, with room to spare. And sectors that could be read again were never salvaged.

## Cause

[B2060's fix](B2060-a-query-deleted-the-damaged-copy.md) took "salvaged" to mean that nothing of value was left. But a read that fails for a minute may work later, and the peers may lack those pieces too.

## Fix

- A file that was read without a flaw has only been moved into the new database, and may go when a write needs its room.
- Any other file gets a note, `NAME.keep`, and nothing deletes it. The notes go once the node is `ready`. With under 1 GiB free they also go once more than f peers of its layer say that they are, which a halted node can ask too. Until then it warns.
- A start salvages a copy again if a file of it with unreadable sectors can now be read.

Keeping every file until the peers are ready was rejected. Nodes with full disks that are damaged together would wait for each other.

## Cost

A full disk can stay halted for the room of the flawed files, while its layer has at most f ready nodes.

## Tests

In `DatabaseSalvageTest`, the two `aFileThatWasNotSalvagedWhole…` and the end of `aSectorThatCannotBeReadIsWaitedForAndThenCostsOnlyItsPieces` failed before. `suchAFileMayGo…` covers the release.
